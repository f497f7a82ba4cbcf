#include "split/either_threshold.h"

#include <algorithm>

#include "program/limits.h"
#include "split/step_list.h"

namespace needlepoint::split {
namespace {

using program::Measure;
using query::Op;
using query::Step;

// Follows the leaf with a map that changes no value, but lets a bound on the new sum bound the two.
void AddCounter(Split& split, uint32_t leaf, size_t sum, uint16_t floor) {
  std::vector<Measure>& measures = split.sources[leaf].shape.measures;
  Measure both = measures[sum];
  both.floor = floor;
  measures.push_back(both);
  const query::Expr total = ColumnExpr(NameOf(both), Type::kNumber);
  const uint32_t keys = split.query.leaves[leaf].key_count;
  const auto rewrite = [&](Step step, StepList& list) -> std::optional<uint32_t> {
    if (step.kind != query::StepKind::kLeaf || step.limit != leaf) return std::nullopt;
    std::vector<query::Item> items;
    items.reserve(step.columns.size());
    for (const query::Column& column : step.columns) {
      items.push_back({column.name, ColumnExpr(column.name, column.type)});
    }
    items[keys].expr =
        Apply(Op::kLeast, items[keys].expr, Apply(Op::kDivide, total, NumberExpr(floor)));
    items[keys + sum].expr = Apply(Op::kLeast, items[keys + sum].expr, total);
    step.columns.push_back({total.column, Type::kNumber, true});
    return list.Project(query::StepKind::kMap, list.Add(std::move(step)), std::move(items));
  };
  split.query.steps = RewriteEach(split.query.steps, rewrite);
}

}  // namespace

std::optional<Split> WithOneCounterForBoth(const Split& split) {
  for (uint32_t leaf = 0; leaf < split.sources.size(); ++leaf) {
    const std::vector<Measure>& measures = split.sources[leaf].shape.measures;
    for (size_t sum = 1; sum < measures.size() && measures.size() < program::kMaxMeasures; ++sum) {
      if (measures[sum].fold != query::Fold::kSum) continue;
      const auto packets = bounds::QuietBound(split.query, leaf, 0, sum);
      const auto amount = bounds::QuietBound(split.query, leaf, sum, 0);
      if (!packets || !amount) continue;
      Split changed = split;
      AddCounter(changed, leaf, sum, std::min<int64_t>((*amount - 1) / *packets + 1, UINT16_MAX));
      return changed;
    }
  }
  return std::nullopt;
}

}  // namespace needlepoint::split
