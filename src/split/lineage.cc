#include "split/lineage.h"

#include <algorithm>

#include "split/expressions.h"
#include "split/split.h"
#include "split/step_list.h"

namespace needlepoint::split {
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
  const bool equality = expr.op == Op::kEqual || expr.op == Op::kNotEqual || expr.op == Op::kIn ||
                        !expr.table.empty();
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

// The key operands that a column holds.
struct HeldKeys {
  std::optional<uint32_t> leader;    // Or a prefix of it.
  std::optional<uint32_t> follower;  // As it is.
};
using KeysByColumn = std::map<std::string, HeldKeys>;

HeldKeys KeysHeldBy(const Expr& expr, KeysByColumn& input) {
  if (expr.op == Op::kPrefix) return {.leader = KeysHeldBy(expr.args[0], input).leader};
  return expr.op == Op::kColumn ? input[expr.column] : HeldKeys{};
}

}  // namespace

std::optional<bounds::Following> TraceKeys(const bounds::SplitQuery& query, uint32_t leader,
                                           uint32_t follower) {
  std::map<uint32_t, uint32_t> sources;
  std::vector<KeysByColumn> held;
  for (const query::Step& step : query.steps) {
    KeysByColumn input = step.inputs.empty() ? KeysByColumn{} : held[step.inputs[0]];
    KeysByColumn columns = DefinesColumns(step) ? KeysByColumn{} : input;
    for (const query::Item& item : step.items) columns[item.name] = KeysHeldBy(item.expr, input);
    if (step.kind == StepKind::kLeaf && (step.limit == leader || step.limit == follower)) {
      const bounds::Leaf& leaf = query.leaves[step.limit];
      for (uint32_t i = leaf.origins.size(); i < leaf.key_count; ++i) {
        HeldKeys& keys = columns[step.columns[i].name];
        (step.limit == leader ? keys.leader : keys.follower) = i - leaf.origins.size();
      }
    } else if (step.inputs.size() == 2) {
      KeysByColumn right = held[step.inputs[1]];
      for (const std::string& name : step.on) {
        HeldKeys& both = columns[name];
        if (!both.leader) both.leader = right[name].leader;
        if (!both.follower) both.follower = right[name].follower;
        if (both.leader && both.follower) sources.emplace(*both.follower, *both.leader);
      }
      if (step.kind != StepKind::kAntiJoin) columns.merge(right);
    }
    held.push_back(std::move(columns));
  }
  const bounds::Leaf& leaf = query.leaves[follower];
  if (sources.empty() || sources.size() + leaf.origins.size() < leaf.key_count) return std::nullopt;
  bounds::Following following{leader};
  for (const auto& [key, source] : sources) following.keys.push_back(source);
  return following;
}

MeasureUse TraceMeasure(const bounds::SplitQuery& query, uint32_t leaf, uint8_t measure) {
  MeasureUse use;
  std::vector<Names> derived;
  for (const query::Step& step : query.steps) {
    Names names;
    for (const uint32_t input : step.inputs) {
      names.insert(derived[input].begin(), derived[input].end());
      if (step.kind == StepKind::kAntiJoin || step.kind == StepKind::kKeep) break;
    }
    if (step.kind == StepKind::kLeaf && step.limit == leaf) {
      derived.push_back({step.columns[query.leaves[leaf].key_count + measure].name});
    } else if (step.kind == StepKind::kKeep) {
      for (const query::Item& item : step.items)
        use.exact |= Reads(item.expr, derived[step.inputs[1]]);
      derived.push_back(std::move(names));
    } else {
      derived.push_back(Follow(step, std::move(names), use));
    }
  }
  use.exact |= !derived.back().empty();
  return use;
}

}  // namespace needlepoint::split
