// The true answers to queries, computed in one process from every packet.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <vector>

#include "base/parallel.h"
#include "packet/source.h"
#include "query/result.h"

namespace needlepoint::reference {

inline constexpr Timeline::Stretch kAllWindows = {std::numeric_limits<Window>::min(), kNever};

// One version of a query, and the windows that it answers. Its `previous` reaches before them,
// and its `earlier` does only through versions whose past it keeps.
struct Assignment {
  query::Query query;
  int64_t version = 1;
  Timeline::Stretch windows = kAllWindows;
  bool refused = false;         // By the cluster. It has a true answer all the same.
  std::optional<Window> since;  // The version's first window, if it answers only later ones here.
  std::shared_ptr<const Assignment> before;  // The version before, if the past is the same.

  // The same version, for only those of its windows.
  Assignment Within(Timeline::Stretch some) const {
    return {
        query,   version, {std::max(some.first, windows.first), std::min(some.last, windows.last)},
        refused, Since(), before};
  }
  Window Since() const { return since.value_or(windows.first); }
  bool Answers(Window window) const { return windows.first <= window && window <= windows.last; }
};

// Half of the machine's memory.
size_t DefaultGroupBytes();

struct EvaluationOptions {
  Timeline::Stretch windows = kAllWindows;  // Only these, of the traffic's timeline.
  size_t threads = CoreCount();
  // For the groups that one reading of the packets fills. Those that do not fit take another.
  // Joins that multiply rows past this size, and past 1 GB, are an error: kResourceExhausted.
  size_t group_bytes = DefaultGroupBytes();
  // Spends further readings on ruling out keys before it groups them. The answers are the same.
  bool sieve = false;
};

// Delivers results window by window, with their rows sorted. Those of long queries come first, and
// the others in the order of `assignments`.
// Stops at the first error, whether from reading packets or from `deliver`.
absl::Status Evaluate(const Traffic& traffic, const std::vector<Assignment>& assignments,
                      const EvaluationOptions& options,
                      const std::function<absl::Status(query::Result)>& deliver);

// Every query in every window, on the calling thread.
absl::StatusOr<std::vector<query::Result>> EvaluateAll(const Traffic& traffic,
                                                       const std::vector<query::Query>& queries,
                                                       size_t group_bytes = DefaultGroupBytes());

}  // namespace needlepoint::reference
