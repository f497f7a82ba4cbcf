// Compares runs of one seed that differ only in a surge, or in a failure at the surge's peak.
#pragma once

#include "sim/checkers.h"

namespace needlepoint::sim {

// Two promises that no single run can show, as a result may be degraded for honest reasons:
//   - A surge leaves exact the queries that it misses.
//   - A stream node that dies or pauses in the surge, with a planner, costs that window neither
//     exactness nor time, for the queries that are light enough to fit beside a successor's own.
std::vector<Violation> CheckPeak(Workload workload, Dice dice, Counters& counters);

}  // namespace needlepoint::sim
