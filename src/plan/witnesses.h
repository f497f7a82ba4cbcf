// The switches by which a node tells the time, and judges its own links.
#pragma once

#include <vector>

#include "plan/drains.h"

namespace needlepoint::plan {

// The ids of the window's members, in order. Drained ones may be off or have any time, so they are
// left out.
std::vector<uint32_t> WitnessesIn(const Members& members, const std::vector<Drain>& drains,
                                  Window window);

}  // namespace needlepoint::plan
