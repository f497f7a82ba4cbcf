// What a mixed seed must show besides. Each fault excuses only its own node, around its own time.
#pragma once

#include "sim/checkers.h"

namespace needlepoint::sim {

std::vector<Violation> CheckStrictly(const Workload& workload, const Schedule& schedule,
                                     const History& history, Counters& counters);

}  // namespace needlepoint::sim
