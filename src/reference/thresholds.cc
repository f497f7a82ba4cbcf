#include "reference/thresholds.h"

#include <algorithm>

#include "reference/expression.h"

namespace needlepoint::reference {
namespace {

using query::Expr;
using query::Item;
using query::Op;
using query::Query;
using query::Step;
using query::StepKind;

bool Mentions(const Expr& expr, const std::string& column) {
  return (expr.op == Op::kColumn && expr.column == column) ||
         std::ranges::any_of(expr.args, [&](const Expr& arg) { return Mentions(arg, column); });
}

bool Mentions(const Step& step, const std::string& column) {
  const auto in = [&](const Expr& expr) { return Mentions(expr, column); };
  return in(step.condition) || std::ranges::any_of(step.items, in, &Item::expr) ||
         std::ranges::any_of(step.aggregates, in, &query::Aggregate::argument) ||
         std::ranges::count(step.on, column) > 0;
}

// Adds the N of each later `column > N`. False if the value of step `index`'s column matters in
// any other way: in another expression, to a `top`, or as output.
bool CollectTests(const Query& query, uint32_t index, const std::string& column,
                  std::vector<int64_t>& tests) {
  std::vector<bool> has_column(query.steps.size());
  has_column[index] = true;
  for (uint32_t i = index + 1; i < query.steps.size(); ++i) {
    const Step& step = query.steps[i];
    if (std::ranges::none_of(step.inputs, [&](uint32_t input) { return has_column[input]; })) {
      continue;
    }
    if (const std::optional<int64_t> bound = BoundOn(column, step.condition)) {
      tests.push_back(*bound);
    } else if (Mentions(step, column) || step.kind == StepKind::kTop) {
      return false;
    }
    has_column[i] = std::ranges::count(step.columns, column, &query::Column::name) > 0;
  }
  return !has_column.back();
}

bool NeverFalls(const query::Aggregate& aggregate) {
  if (aggregate.fold != query::Fold::kSum) return aggregate.fold == query::Fold::kCount;
  const std::optional<Field> field = FindField(aggregate.argument.column);
  return aggregate.argument.op == Op::kColumn && field && Info(*field).storage == Storage::kBits;
}

// The items of `source` that `items` copy. Empty if any of them is computed instead.
std::vector<Item> Through(const Step& source, const std::vector<Item>& items) {
  std::vector<Item> copied;
  for (const Item& item : items) {
    if (item.expr.op != Op::kColumn) return {};
    copied.push_back(
        {item.name, std::ranges::find(source.items, item.expr.column, &Item::name)->expr});
  }
  return copied;
}

}  // namespace

std::optional<int64_t> BoundOn(const std::string& column, const Expr& test) {
  if (test.op != Op::kGreater || test.args[0].op != Op::kColumn || test.args[0].column != column) {
    return std::nullopt;
  }
  return ConstantOf(test.args[1]);
}

bool HoldsPackets(const Query& query, uint32_t index) {
  const Step& step = query.steps[index];
  return step.kind == StepKind::kPackets ||
         ((step.kind == StepKind::kFilter || step.kind == StepKind::kPrevious) &&
          HoldsPackets(query, step.inputs[0]));
}

std::optional<Thresholded> FindThresholded(const Query& query, uint32_t index) {
  const Step& filter = query.steps[index];
  if (filter.kind != StepKind::kFilter) return std::nullopt;
  const Step& reduce = query.steps[filter.inputs[0]];
  const auto tested = std::ranges::find_if(reduce.aggregates, [&](const query::Aggregate& each) {
    return BoundOn(each.name, filter.condition).value_or(-1) >= 0 && NeverFalls(each);
  });
  if (tested == reduce.aggregates.end()) return std::nullopt;

  Thresholded found = {.reduce = filter.inputs[0],
                       .grouping = filter.inputs[0],
                       .keys = reduce.items,
                       .weight = tested->argument,
                       .threshold = BoundOn(tested->name, filter.condition).value_or(0)};
  const Step& source = query.steps[reduce.inputs[0]];
  if (source.kind == StepKind::kDistinct && tested->fold == query::Fold::kCount) {
    found.grouping = reduce.inputs[0];
    found.keys = Through(source, reduce.items);
    found.only_tests = {found.threshold};
    if (reduce.aggregates.size() > 1 ||
        !CollectTests(query, index, tested->name, found.only_tests)) {
      found.only_tests.clear();
    }
  }
  if (found.keys.empty() || !HoldsPackets(query, query.steps[found.grouping].inputs[0])) {
    return std::nullopt;
  }
  return found;
}

std::vector<Item> KeysOnRight(const Query& query, const Step& join, const Thresholded& left) {
  const Step& right = query.steps[join.inputs[1]];
  if (right.kind != StepKind::kReduce || !HoldsPackets(query, right.inputs[0])) return {};
  std::vector<Item> keys;
  for (const Item& key : left.keys) {
    const auto item = std::ranges::find(right.items, key.name, &Item::name);
    if (item == right.items.end() || std::ranges::count(join.on, key.name) == 0) return {};
    keys.push_back(*item);
  }
  return keys;
}

}  // namespace needlepoint::reference
