#include "allocate/allocation.h"

#include <absl/container/flat_hash_set.h>

#include "allocate/chooser.h"
#include "allocate/coarse_forms.h"
#include "allocate/sizing.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

plan::PlannedQuery PlannedQueryOf(const AllocatedQuery& query) {
  plan::PlannedQuery planned{.name = query.name,
                             .version = query.version,
                             .labels = query.labels,
                             .first_window = query.first_window,
                             .last_window = query.last_window,
                             .split = query.split,
                             .owner = query.owner,
                             .reservation = query.reservation,
                             .expected_tuples = query.expected_tuples,
                             .coarse = query.coarse,
                             .fallback = query.fallback,
                             .measured = query.live_tuples.has_value(),
                             .late = query.IsLate(),
                             .worth = WorthOf(query),
                             .admission = query.admission};
  planned.past = query.past;
  planned.former_tables = query.former_tables;
  if (const Tap* leader = LeaderOf(query)) {
    planned.leader = {MainLeafOf(*leader, query), {leader->measure, leader->threshold}};
  }
  if (KeepsThreshold(query)) {
    planned.split = WithOwnThreshold(query);
    planned.coarse = false;
    if (!planned.measured) planned.expected_tuples = query.trained_tuples;
  }
  return planned;
}

}  // namespace

int64_t Allocation::Lookback() const {
  int64_t windows = 0;
  for (const AllocatedQuery& query : queries)
    windows =
        std::max(windows, (bounds::Lookback(query.split) + 1) * query.split.period.windows - 1);
  return windows;
}

absl::Status CheckRunnable(const Allocation& allocation, const Config& config) {
  absl::flat_hash_set<uint64_t> views;
  for (const program::View& view : allocation.program.views) views.insert(view.id);
  for (const AllocatedQuery& query : allocation.queries) {
    for (const bounds::Leaf& leaf : query.split.leaves) {
      if (!views.contains(leaf.view)) return OverLimit("the query {} has no table", query.name);
    }
  }
  return program::Check(allocation.program, config.limits, config.window_length);
}

plan::Plan PlanOf(const Allocation& allocation) {
  plan::Plan plan{.from = allocation.from,
                  .program = allocation.program,
                  .drains = allocation.drains,
                  .members = allocation.members};
  for (const AllocatedQuery& query : allocation.queries) {
    plan.queries.push_back(PlannedQueryOf(query));
  }
  return plan;
}

}  // namespace needlepoint::allocate
