// One interface may show several sides of a bridge, as when captures were merged or a switch
// mirrors several ports. A bridge changes no byte, so no one frame can be told from a repeat. But
// on such an interface a sender seems to send most of its frames equally often.
#pragma once

#include <functional>
#include <span>

#include "capture/sighting.h"

namespace needlepoint {

inline constexpr int64_t kMostSides = 4;  // More often is a flood.

// Calls `doubt` for the repeats on such interfaces. Takes the sightings in the order of time.
void FindDoubled(std::span<Sighting* const> sightings, const std::function<void(Sighting&)>& doubt);

}  // namespace needlepoint
