#include "dataflow/split_query.h"

#include <algorithm>

#include "dataflow/operators.h"

namespace needlepoint::dataflow {
namespace {

// Stands for whatever the leaf could hold.
Relation UnknownLeaf(const Leaf& leaf, const std::vector<query::Column>& columns) {
  Relation relation{.columns = columns, .rows = {AnyRow(columns)}};
  Row& row = relation.rows[0];
  row.most = kMaxPacketsPerWindow;
  if (leaf.kind == pipeline::TableKind::kMirror) return relation;
  for (size_t i = 0; i < columns.size(); ++i) {
    if (i == leaf.key_count) {
      row.cells[i] = Bound::Between(1, kMaxPacketsPerWindow);
    } else {
      row.cells[i] =
          i < leaf.key_count ? row.cells[i].Present() : Bound::Between(0, kMaxSumPerWindow);
    }
  }
  if (!leaf.bag) relation.key = FirstColumns(leaf.key_count);
  return relation;
}

}  // namespace

std::optional<int64_t> QuietBound(const SplitQuery& query, uint32_t leaf, uint8_t measure) {
  std::vector<Relation> leaves(query.leaves.size());
  for (const query::Step& step : query.steps) {
    if (step.kind != query::StepKind::kLeaf) continue;
    leaves[step.limit] = UnknownLeaf(query.leaves[step.limit], step.columns);
  }
  const size_t column = query.leaves[leaf].key_count + measure;
  if (!leaves[leaf].key || column >= leaves[leaf].columns.size()) return std::nullopt;

  Bound& cell = leaves[leaf].rows[0].cells[column];
  const int64_t floor = cell.low();
  int64_t loud = cell.high();
  const auto is_quiet = [&](int64_t bound) {
    cell = Bound::Between(floor, bound);
    return Evaluate(query.steps, leaves).rows.empty();
  };
  int64_t quiet = 1;
  if (!is_quiet(quiet)) return std::nullopt;
  while (loud - quiet > 1) {
    const int64_t middle = quiet + (loud - quiet) / 2;
    (is_quiet(middle) ? quiet : loud) = middle;
  }
  return quiet;
}

}  // namespace needlepoint::dataflow
