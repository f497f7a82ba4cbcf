#include "split/chain.h"

#include <algorithm>

namespace needlepoint::split {
namespace {

using query::Expr;
using query::StepKind;

bool IsAlwaysPresent(const Expr& expr) {
  return expr.op == query::Op::kLiteral || IsCondition(expr);
}

std::optional<Chain> Extend(Chain chain, const query::Step& step) {
  if (step.kind == StepKind::kPrevious) {
    ++chain.lag;
  } else if (step.kind == StepKind::kFilter) {
    const Expr condition = Substitute(step.condition, chain.columns);
    if (!chain.columns.empty() && CountNodes(condition) > kMaxInlinedNodes) return std::nullopt;
    CollectConjuncts(condition, chain.conjuncts);
  } else if (step.kind == StepKind::kMap) {
    chain.Map(step.items);
  } else if (step.kind == StepKind::kLookup) {
    for (const auto& [name, expr] : step.items)
      chain.columns[name] = Substitute(expr, chain.columns);
    chain.looked_up = true;
  } else {
    return std::nullopt;
  }
  for (const auto& [name, expr] : chain.columns) {
    if (CountNodes(expr) > kMaxInlinedNodes) return std::nullopt;
  }
  return chain;
}

}  // namespace

std::vector<query::Item> Chain::Use(std::vector<query::Item> items) {
  for (query::Item& item : items) {
    item.expr = Substitute(item.expr, columns);
    if (!IsAlwaysPresent(item.expr)) CollectConjuncts(IsPresent(item.expr), conjuncts);
  }
  return items;
}

std::vector<query::Aggregate> Chain::Use(std::vector<query::Aggregate> aggregates) {
  std::vector<Expr> presences;
  for (query::Aggregate& aggregate : aggregates) {
    aggregate.argument = Substitute(aggregate.argument, columns);
    CollectConjuncts(IsPresent(aggregate.argument), presences);
  }
  if (presences.empty() ||
      std::ranges::any_of(aggregates, IsAlwaysPresent, &query::Aggregate::argument)) {
    return aggregates;
  }
  CollectConjuncts(AnyOf(presences), conjuncts);
  return aggregates;
}

void Chain::Map(const std::vector<query::Item>& items) {
  columns = BindingsOf(Use(items));
  looked_up = false;
}

std::optional<Chain> NextChain(const query::Step& step,
                               const std::vector<std::optional<Chain>>& earlier) {
  if (step.kind == StepKind::kPackets) return Chain{};
  if (step.inputs.empty()) return std::nullopt;
  const std::optional<Chain>& input = earlier[step.inputs[0]];
  return input ? Extend(*input, step) : std::nullopt;
}

}  // namespace needlepoint::split
