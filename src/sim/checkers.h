// One checker for each promise of docs/reference/results.md. They see only what clients could see.
#pragma once

#include <string>
#include <vector>

#include "sim/faults.h"

namespace needlepoint::sim {

enum class Promise : uint8_t {
  kOneResultPerWindow,
  kExactOrMarked,
  kChangesAtBoundaries,
  kBudget,
  kDurableQueries,
};

struct Violation {
  Promise promise = Promise::kOneResultPerWindow;
  std::string what;
};

// Adds what the results show to `counters`.
std::vector<Violation> Check(const Workload& workload, Severity severity, const History& history,
                             Counters& counters);

}  // namespace needlepoint::sim
