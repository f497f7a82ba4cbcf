// Holds each notice and early alert event to the truth, and to the rules that receivers rely on.
#pragma once

#include "sim/checkers.h"
#include "sim/truth.h"

namespace needlepoint::sim {

std::vector<Violation> CheckEarlyAlerts(const Workload& workload, const History& history,
                                        const std::map<Slot, query::Result>& truths,
                                        Counters& counters);

}  // namespace needlepoint::sim
