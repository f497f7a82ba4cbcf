// Everything that switches and stream nodes need for a stretch of windows.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "bounds/split_query.h"
#include "plan/drains.h"
#include "plan/members.h"

namespace needlepoint::plan {

// How much more a result with rows is worth than an empty one.
inline constexpr int64_t kWorthWithRows = 8;

using LeafThresholds = std::vector<std::optional<bounds::Threshold>>;  // One for each leaf.

inline LeafThresholds ThresholdsOf(const bounds::SplitQuery& split) {
  LeafThresholds thresholds;
  for (const bounds::Leaf& leaf : split.leaves) thresholds.push_back(leaf.threshold);
  return thresholds;
}

// The leaf whose keys a run finds first, and the threshold that the planner expects there. A `top`
// has one too, though its leaf has none.
struct Leader {
  uint32_t leaf = 0;
  bounds::Threshold threshold;
};

// Kept columns that were text up to that window, and now hold numbers from a `left lookup`.
struct FormerText {
  Window last = 0;
  std::vector<std::string> columns;
};

// The version that began to keep a query's rows for `earlier`, and its first window.
struct Past {
  int64_t version = 1;
  Window first_window = 0;
  // Those of its lists, one list after another, if this version has them in another order.
  std::vector<std::string> columns;
  std::optional<FormerText> former_text;
};

// The long tables that a query had up to that window, for as long as `previous` reads them.
struct FormerTables {
  Window last = 0;
  program::Program program;
};

struct PlannedQuery {
  std::string name;
  int64_t version = 1;
  std::map<std::string, std::string> labels;
  // It has results for these windows. It is in the plans from its lookback before the first, so two
  // versions can be in one plan; their windows do not overlap.
  Window first_window = 0;
  Window last_window = kNever;

  bounds::SplitQuery split;
  uint32_t owner = 0;           // A stream node.
  int64_t reservation = 0;      // Tuples a window that no other query can take.
  int64_t expected_tuples = 0;  // A window.
  bool coarse = false;
  // If set, the reservation is only for a run with these thresholds. The query
  // runs whole as far as the others leave it tuples.
  std::optional<LeafThresholds> fallback;

  bool measured = false;  // `expected_tuples` is from live usage, and not from training.
  // It came to a full cluster, so it gets only the tuples that the others leave. It has a fallback.
  bool late = false;
  double worth = kWorthWithRows;  // Of a result, as expected.
  std::optional<Leader> leader;
  int64_t admission = 0;     // Lower is older. The queries of one request have the same.
  std::optional<Past> past;  // If it goes on with the rows that earlier versions kept.
  std::optional<std::vector<FormerTables>> former_tables;  // The oldest first. From level 2.
};

struct Plan {
  Window from = 0;  // In force until the next plan's.
  program::Program program;
  std::vector<PlannedQuery> queries;
  std::vector<Drain> drains;
  Members members;

  std::vector<uint32_t> DrainedIn(Window window) const {
    return plan::DrainedIn(drains, members, window);
  }
};

}  // namespace needlepoint::plan
