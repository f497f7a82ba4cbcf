#include "allocate/deciding_value.h"

#include <algorithm>

#include "bounds/expression.h"
#include "bounds/operators.h"
#include "split/expressions.h"

namespace needlepoint::allocate {
namespace {

using query::Expr;
using query::Op;
using query::StepKind;
using split::Names;

// A part of a filter's condition that reads the measure, or something that is computed from it.
struct Test {
  uint32_t input = 0;  // The filter's.
  const Expr* condition = nullptr;
};

bool Reads(const Expr& expr, const Names& columns) {
  if (expr.op == Op::kColumn) return columns.contains(expr.column);
  return std::ranges::any_of(expr.args, [&](const Expr& arg) { return Reads(arg, columns); });
}

void AddTests(uint32_t input, const Expr& condition, const Names& derived,
              std::vector<Test>& tests) {
  if (condition.op == Op::kAnd || condition.op == Op::kOr || condition.op == Op::kNot) {
    for (const Expr& part : condition.args) AddTests(input, part, derived, tests);
  } else if (Reads(condition, derived)) {
    tests.push_back({input, &condition});
  }
}

// The step's columns that are computed from these of its inputs. None if it needs their values.
std::optional<Names> DerivedBy(const query::Step& step, Names read) {
  if (std::ranges::any_of(step.on, [&](const std::string& name) { return read.contains(name); }))
    return std::nullopt;
  const bool maps = step.kind == StepKind::kMap;
  const bool groups = step.kind == StepKind::kReduce || step.kind == StepKind::kDistinct;
  Names derived = maps || groups ? Names() : read;
  for (const query::Item& item : step.items) {
    if (!Reads(item.expr, read)) continue;
    if (!maps) return std::nullopt;
    derived.insert(item.name);
  }
  for (const query::Aggregate& aggregate : step.aggregates) {
    if (Reads(aggregate.argument, read)) derived.insert(aggregate.name);
  }
  return derived;
}

// None if more than tests depend on the value.
std::optional<std::vector<Test>> TestsOf(const bounds::SplitQuery& query, uint32_t leaf,
                                         size_t column) {
  std::vector<Test> tests;
  std::vector<Names> derived;  // By step.
  for (const query::Step& step : query.steps) {
    Names read;
    for (const uint32_t input : step.inputs)
      read.insert(derived[input].begin(), derived[input].end());
    if (step.kind == StepKind::kLeaf && step.limit == leaf) read = {step.columns[column].name};
    if (step.kind == StepKind::kFilter) AddTests(step.inputs[0], step.condition, read, tests);
    std::optional<Names> own = DerivedBy(step, std::move(read));
    if (!own) return std::nullopt;
    derived.push_back(*std::move(own));
  }
  const auto is_key = [&](const query::Column& one) {
    return !one.is_value && derived.back().contains(one.name);
  };
  if (std::ranges::any_of(query.steps.back().columns, is_key)) return std::nullopt;
  return tests;
}

// A threshold that a table lacks for some keys fails the test whatever the count is.
bool IsSettled(const Expr& condition, const bounds::Relation& input) {
  bounds::Work work;
  const bool compares = condition.op >= Op::kEqual && condition.op <= Op::kGreaterEqual;
  const auto of = [&](const Expr& expr, const bounds::Row& row) {
    return bounds::Expression(expr, input, work).Evaluate(row);
  };
  return std::ranges::all_of(input.rows, [&](const bounds::Row& row) {
    return compares ? !of(condition.args[0], row).MayEqual(of(condition.args[1], row))
                    : of(condition, row).IsSingle();
  });
}

}  // namespace

std::optional<int64_t> DecidingValue(const bounds::SplitQuery& query, uint32_t leaf,
                                     uint8_t measure, int64_t least, int64_t most) {
  if (query.leaves[leaf].bag) return std::nullopt;
  const size_t column = query.leaves[leaf].key_count + measure;
  std::vector<bounds::Relation> leaves = bounds::UnknownLeaves(query);
  if (column >= leaves[leaf].columns.size()) return least;
  const std::optional<std::vector<Test>> tests = TestsOf(query, leaf, column);
  if (!tests) return std::nullopt;
  bounds::Bound& cell = leaves[leaf].rows[0].cells[column];
  const auto decides = [&, ceiling = cell.high()](int64_t value) {
    cell = bounds::Bound::Between(std::min(value, ceiling), ceiling);
    return std::ranges::all_of(*tests, [&](const Test& test) {
      return IsSettled(*test.condition,
                       bounds::Evaluate(query::StepsLeadingTo(test.input, query.steps), leaves));
    });
  };
  if (decides(least)) return least;
  if (!decides(most)) return std::nullopt;
  int64_t value = 2 * least;
  while (value < most && !decides(value)) value *= 2;
  return std::min(value, most);
}

}  // namespace needlepoint::allocate
