#include "bounds/totals.h"

#include "bounds/expression.h"
#include "bounds/operators.h"

namespace needlepoint::bounds {
namespace {

using query::Op;
using query::StepKind;

std::optional<Wide> PositiveConstant(const query::Expr& expr) {
  const auto* number = expr.op == Op::kLiteral ? std::get_if<int64_t>(&expr.literals[0]) : nullptr;
  return number != nullptr && *number > 0 ? std::optional<Wide>(*number) : std::nullopt;
}

std::optional<Wide> TotalOf(const query::Expr& expr, const Totals& input) {
  if (expr.op == Op::kColumn) {
    const auto found = input.find(expr.column);
    return found != input.end() ? std::optional<Wide>(found->second) : std::nullopt;
  }
  if (expr.op == Op::kDivide && PositiveConstant(expr.args[1])) return TotalOf(expr.args[0], input);
  if (expr.op != Op::kAdd && expr.op != Op::kMultiply) return std::nullopt;
  const size_t varying = PositiveConstant(expr.args[0]) ? 1 : 0;
  const query::Expr& other = expr.args[1 - varying];
  const std::optional<Wide> a = TotalOf(expr.args[varying], input);
  const std::optional<Wide> b =
      expr.op == Op::kAdd ? TotalOf(other, input) : PositiveConstant(other);
  if (!a || !b) return std::nullopt;
  const Wide total = expr.op == Op::kAdd ? *a + *b : *a * *b;
  return total <= kHighest ? std::optional(total) : std::nullopt;
}

bool Reduces(const SplitQuery& query) {
  return std::ranges::count(query.steps, StepKind::kReduce, &query::Step::kind) > 0;
}

// Whether a row of the other side has at most one match here.
bool MatchesOnce(const query::Step& join, const Relation& side) {
  ColumnSet on;
  for (const std::string& name : join.on) on.push_back(side.IndexOf(name));
  return side.IsKeyedWithin(on);
}

}  // namespace

void LimitTotals(const SplitQuery& query, std::vector<Relation>& leaves) {
  if (!Reduces(query)) return;
  for (const query::Step& step : query.steps) {
    if (step.kind != StepKind::kLeaf) continue;
    const Leaf& leaf = query.leaves[step.limit];
    for (size_t i = 0; i < step.columns.size(); ++i) {
      if (step.columns[i].type != Type::kNumber) continue;
      const bool counts = leaf.kind != program::TableKind::kMirror && i == leaf.key_count;
      leaves[step.limit].totals[step.columns[i].name] =
          counts ? query.ceilings.packets : std::min(query.ceilings.sum, kMaxSum);
    }
  }
}

Totals TotalsOf(const std::vector<query::Step>& steps, const SplitQuery& query) {
  if (!Reduces(query)) return {};
  std::vector<Relation> leaves = UnknownLeaves(query);
  LimitTotals(query, leaves);
  return Evaluate(steps, std::move(leaves)).totals;
}

Totals TotalsAfter(const query::Step& step, const Relation& first, const Relation& second) {
  if (first.totals.empty() && second.totals.empty()) return {};
  Totals totals;
  if (step.kind == StepKind::kJoin || step.kind == StepKind::kLeftJoin) {
    if (MatchesOnce(step, first)) totals = second.totals;
    for (const query::Column& column : first.columns) totals.erase(column.name);
    if (MatchesOnce(step, second)) totals.insert(first.totals.begin(), first.totals.end());
    return totals;
  }
  const bool has_new_columns = step.kind == StepKind::kMap || step.kind == StepKind::kDistinct ||
                               step.kind == StepKind::kReduce;
  if (!has_new_columns) totals = first.totals;
  const auto compute = [&](const std::string& name, const query::Expr& expr) {
    totals.erase(name);
    if (const std::optional<Wide> total = TotalOf(expr, first.totals))
      totals[name] = static_cast<int64_t>(*total);
  };
  for (const query::Item& item : step.items) compute(item.name, item.expr);
  for (const query::Aggregate& aggregate : step.aggregates)
    compute(aggregate.name, aggregate.argument);
  return totals;
}

}  // namespace needlepoint::bounds
