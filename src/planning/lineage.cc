#include "planning/lineage.h"

#include <algorithm>

#include "planning/expressions.h"
#include "planning/split.h"

namespace needlepoint::planning {
namespace {

using query::Expr;
using query::Op;
using query::StepKind;

bool Reads(const Expr& expr, const Names& columns) {
  if (expr.op == Op::kColumn) return columns.contains(expr.column);
  return std::ranges::any_of(expr.args, [&](const Expr& arg) { return Reads(arg, columns); });
}

void NoteComparisons(const Expr& expr, const Names& derived, MeasureUse& use) {
  for (const Expr& arg : expr.args) NoteComparisons(arg, derived, use);
  const bool equality = expr.op == Op::kEqual || expr.op == Op::kNotEqual || expr.op == Op::kIn;
  if (equality && Reads(expr, derived)) use.exact = true;
  if (expr.op < Op::kLess || expr.op > Op::kGreaterEqual) return;
  for (const size_t side : {0, 1}) {
    const Expr& column = expr.args[side];
    const Expr& literal = expr.args[1 - side];
    if (column.op != Op::kColumn || !Reads(column, derived) || literal.op != Op::kLiteral) continue;
    const int64_t value = std::get<int64_t>(literal.literals[0]);
    if (value > 0) use.lowest_literal = std::min(value, use.lowest_literal.value_or(value));
  }
}

// Returns the step's columns that are computed from the `derived` ones of its inputs.
Names Follow(const query::Step& step, Names derived, MeasureUse& use) {
  const auto is_derived = [&](const std::string& name) { return derived.contains(name); };
  if (step.kind == StepKind::kFilter) {
    NoteComparisons(step.condition, derived, use);
    return derived;
  }
  if (step.kind == StepKind::kMap) {
    Names mapped;
    for (const query::Item& item : query::ColumnsComputed(step)) {
      if (Reads(item.expr, derived)) mapped.insert(item.name);
    }
    return mapped;
  }
  if (std::ranges::any_of(ColumnsRead(step), is_derived)) {
    use.exact = true;
    if (step.kind == StepKind::kTop) use.top = step.limit;
  }
  if (step.kind == StepKind::kReduce || step.kind == StepKind::kDistinct) return {};
  return derived;
}

}  // namespace

MeasureUse TraceMeasure(const dataflow::SplitQuery& query, uint32_t leaf, uint8_t measure) {
  MeasureUse use;
  std::vector<Names> derived;
  for (const query::Step& step : query.steps) {
    Names names;
    for (const uint32_t input : step.inputs) {
      names.insert(derived[input].begin(), derived[input].end());
      if (step.kind == StepKind::kAntiJoin) break;
    }
    if (step.kind == StepKind::kLeaf && step.limit == leaf) {
      derived.push_back({step.columns[query.leaves[leaf].key_count + measure].name});
    } else {
      derived.push_back(Follow(step, std::move(names), use));
    }
  }
  use.exact |= !derived.back().empty();
  return use;
}

}  // namespace needlepoint::planning
