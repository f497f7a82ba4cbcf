#include "bounds/split_query.h"

#include <algorithm>

#include "bounds/prober.h"

namespace needlepoint::bounds {
namespace {

// Stands for whatever the leaf could hold.
Relation UnknownLeaf(const Leaf& leaf, const std::vector<query::Column>& columns,
                     Ceilings ceilings) {
  Relation relation{.columns = columns, .rows = {AnyRow(columns)}};
  Row& row = relation.rows[0];
  row.most = ceilings.packets;
  if (leaf.kind == program::TableKind::kMirror) return relation;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (i < leaf.key_count) {
      row.cells[i].AssumePresent();
    } else if (i == leaf.key_count) {
      row.cells[i] = Bound::Between(1, ceilings.packets);
    } else {
      row.cells[i] = Bound::Between(ceilings.sum == kHighest ? kLowest : 0, ceilings.sum);
    }
  }
  if (!leaf.bag) relation.key = FirstColumns(leaf.key_count);
  return relation;
}

}  // namespace

SplitQuery BandOf(const SplitQuery& query, uint32_t leaf) {
  SplitQuery band = query;
  band.bands.clear();
  band.band_prices.reset();
  band.leaves = {query.leaves[leaf]};
  band.steps.insert(band.steps.begin() + 1,
                    {query::StepKind::kFilter, {}, query.steps[0].columns, query.bands[leaf]});
  for (uint32_t i = 1; i < band.steps.size(); ++i) band.steps[i].inputs = {i - 1};
  return band;
}

int Lookback(const SplitQuery& query) {
  int lookback = 0;
  for (const Leaf& leaf : query.leaves) lookback = std::max(lookback, leaf.lag);
  for (const query::Step& step : query.steps) {
    if (step.kind == query::StepKind::kRows)
      lookback = std::max(lookback, static_cast<int>(step.limit));
  }
  return lookback;
}

const Leaf* LeafWithThreshold(const SplitQuery& query) {
  const auto leaf =
      std::ranges::find_if(query.leaves, [](const Leaf& one) { return one.threshold.has_value(); });
  return leaf != query.leaves.end() ? &*leaf : nullptr;
}

std::vector<Relation> UnknownLeaves(const SplitQuery& query) {
  std::vector<Relation> leaves(query.leaves.size());
  for (const query::Step& step : query.steps) {
    if (step.kind != query::StepKind::kLeaf) continue;
    leaves[step.limit] = UnknownLeaf(query.leaves[step.limit], step.columns, query.ceilings);
  }
  return leaves;
}

std::optional<int64_t> QuietBound(const SplitQuery& query, uint32_t leaf, uint8_t measure,
                                  std::optional<uint8_t> lowest) {
  if (!query.bands.empty()) return QuietBound(BandOf(query, leaf), 0, measure, lowest);
  return Prober(query).QuietBound(leaf, measure, lowest);
}

}  // namespace needlepoint::bounds
