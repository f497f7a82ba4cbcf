#include "dataflow/split_query.h"

#include <algorithm>

#include "dataflow/operators.h"

namespace needlepoint::dataflow {
namespace {

// Stands for whatever the leaf could hold.
Relation UnknownLeaf(const Leaf& leaf, const std::vector<query::Column>& columns,
                     Ceilings ceilings) {
  Relation relation{.columns = columns, .rows = {AnyRow(columns)}};
  Row& row = relation.rows[0];
  row.most = ceilings.packets;
  if (leaf.kind == pipeline::TableKind::kMirror) return relation;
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

// The last number from 1 up to `high` that passes, if those before it all do.
std::optional<int64_t> LastPassing(int64_t high, const auto& passes) {
  int64_t low = 1;
  if (!passes(low)) return std::nullopt;
  while (high - low > 1) {
    const int64_t middle = low + (high - low) / 2;
    (passes(middle) ? low : high) = middle;
  }
  return low;
}

}  // namespace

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

int64_t FollowerBound(const SplitQuery& query, uint32_t leader, int64_t least, uint32_t follower) {
  std::vector<Relation> leaves = UnknownLeaves(query);
  const uint32_t keys = query.leaves[leader].key_count;
  const std::optional<Threshold>& threshold = query.leaves[leader].threshold;
  if (!threshold || !leaves[leader].key || leaves[leader].key != leaves[follower].key) return 0;
  Row& led = leaves[leader].rows[0];
  Row& following = leaves[follower].rows[0];
  for (uint32_t i = 0; i < keys; ++i) {
    // Which key it is makes no difference to the usual query.
    const Type type = leaves[leader].columns[i].type;
    if (type == Type::kText) return 0;
    following.cells[i] = led.cells[i] =
        type == Type::kNumber ? Bound::Of(int64_t{0}) : Bound::Of(Prefix::V4(0));
  }
  led.fewest = led.most = following.most = 1;
  Bound& count = led.cells[keys + threshold->measure];
  count = Bound::Between(std::min(least, count.high()), count.high());
  const auto gives_row = [&](int64_t bound) {
    following.cells[keys] = Bound::Between(1, bound);
    return std::ranges::any_of(Evaluate(query.steps, leaves).rows,
                               [](const Row& row) { return row.fewest > 0; });
  };
  return LastPassing(query.ceilings.packets, gives_row).value_or(0);
}

std::optional<int64_t> QuietBound(const SplitQuery& query, uint32_t leaf, uint8_t measure,
                                  std::optional<uint8_t> lowest) {
  std::vector<Relation> leaves = UnknownLeaves(query);
  const size_t column = query.leaves[leaf].key_count + measure;
  if (!leaves[leaf].key || column >= leaves[leaf].columns.size()) return std::nullopt;

  if (lowest) {
    leaves[leaf].rows[0].cells[query.leaves[leaf].key_count + *lowest] =
        Bound::Of(int64_t{*lowest == 0 ? 1 : 0});
  }
  Bound& cell = leaves[leaf].rows[0].cells[column];
  const int64_t floor = std::max<int64_t>(cell.low(), 0);
  return LastPassing(cell.high(), [&](int64_t bound) {
    cell = Bound::Between(floor, bound);
    return Evaluate(query.steps, leaves).rows.empty();
  });
}

}  // namespace needlepoint::dataflow
