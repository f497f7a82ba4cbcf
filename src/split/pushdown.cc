#include "split/pushdown.h"

#include <algorithm>
#include <set>

#include "split/expressions.h"

namespace needlepoint::split {
namespace {

using program::Measure;
using program::Operand;
using program::TableKind;
using query::Expr;
using query::Fold;
using query::Op;

constexpr uint8_t kSumBits = 48;

// A counter takes a shifted operand's bits where they lie.
Expr ReadMeasure(Measure measure, std::set<Measure>& measures) {
  const int shift = std::exchange(measure.operand.shift, 0);
  measures.insert(measure);
  const Expr counter = ColumnExpr(NameOf(measure), Type::kNumber);
  return shift == 0 ? counter : Apply(Op::kDivide, counter, NumberExpr(int64_t{1} << shift));
}

// Registers only add what is not negative, so each term of a sum gets its own.
Expr SumOf(const Linear& linear, std::set<Measure>& measures) {
  std::optional<Expr> sum;
  const auto add = [&](const Measure& measure, int64_t factor) {
    Expr term = ReadMeasure(measure, measures);
    if (factor != 1) term = Apply(Op::kMultiply, NumberExpr(factor), std::move(term));
    sum = sum ? Apply(Op::kAdd, *std::move(sum), std::move(term)) : std::move(term);
  };
  for (const auto& [operand, factor] : linear.factors) add({Fold::kSum, operand, kSumBits}, factor);
  if (linear.constant != 0 || !sum) add(kCountMeasure, linear.constant);
  return *sum;
}

std::optional<Expr> FromMeasures(const query::Aggregate& aggregate, std::set<Measure>& measures) {
  if (aggregate.fold == Fold::kCount) return ReadMeasure(kCountMeasure, measures);
  if (aggregate.fold == Fold::kSum) {
    const std::optional<Linear> linear = AsLinear(aggregate.argument);
    return linear ? std::optional(SumOf(*linear, measures)) : std::nullopt;
  }
  const std::optional<Operand> operand = AsOperand(aggregate.argument);
  if (!operand || aggregate.argument.type != Type::kNumber) return std::nullopt;
  // One bit more than the field, so that its largest value does not read as saturated.
  const auto bits = static_cast<uint8_t>(Info(operand->field).width + 1);
  return ReadMeasure({aggregate.fold, *operand, bits}, measures);
}

std::set<Operand> PlainOperands(const std::vector<query::Item>& items) {
  std::set<Operand> operands;
  for (const query::Item& item : items) {
    if (const std::optional<Operand> operand = AsOperand(item.expr)) operands.insert(*operand);
  }
  return operands;
}

}  // namespace

std::optional<Pushdown> PushReduce(const std::vector<query::Item>& keys,
                                   const std::vector<query::Aggregate>& aggregates,
                                   const std::vector<Expr>& tests) {
  Pushdown pushdown;
  // Whatever follows from the plain keys alone, such as a lookup, merges none of their groups.
  std::set<Operand> operands = PlainOperands(keys);
  const size_t plain = operands.size();
  for (const query::Item& key : keys) {
    std::optional<Expr> over = OverOperands(key.expr, operands);
    if (!over) return std::nullopt;
    pushdown.keys.push_back({key.name, *std::move(over)});
  }
  for (const Expr& test : tests) {
    std::optional<Expr> over = OverOperands(test, operands);
    if (!over) return std::nullopt;
    pushdown.tests.push_back(*std::move(over));
  }
  pushdown.regroups = operands.size() > plain;
  std::set<Measure> measures = {kCountMeasure};
  for (const query::Aggregate& aggregate : aggregates) {
    std::optional<Expr> value = FromMeasures(aggregate, measures);
    if (!value) return std::nullopt;
    pushdown.values.push_back(
        {aggregate.name, std::max(aggregate.fold, Fold::kSum), *std::move(value)});
  }
  pushdown.shape = {.keys = {operands.begin(), operands.end()},
                    .measures = {measures.begin(), measures.end()}};
  return pushdown;
}

std::optional<Pushdown> PushDistinctCount(const std::vector<query::Item>& columns,
                                          const std::vector<query::Item>& keys,
                                          const std::vector<query::Aggregate>& aggregates,
                                          const std::vector<Expr>& tests) {
  const auto counts = [](const query::Aggregate& one) { return one.fold == Fold::kCount; };
  std::set<Operand> elements = PlainOperands(columns);
  const size_t plain = elements.size();
  for (const query::Item& column : columns) {
    if (!OverOperands(column.expr, elements) || elements.size() > plain) return std::nullopt;
  }
  std::optional<Pushdown> pushdown = PushReduce(keys, aggregates, tests);
  if (!pushdown || pushdown->regroups || !std::ranges::all_of(aggregates, counts)) {
    return std::nullopt;
  }
  for (const Operand& key : pushdown->shape.keys) elements.erase(key);
  if (elements.empty()) return std::nullopt;
  pushdown->shape.kind = TableKind::kDistinct;
  pushdown->shape.elements.assign(elements.begin(), elements.end());
  return pushdown;
}

std::vector<query::Column> LeafColumns(const program::Table& shape, bool bag) {
  std::vector<query::Column> columns;
  for (const Field field : shape.carried) {
    columns.push_back({std::string(Info(field).name), Info(field).type});
  }
  for (const Operand& key : shape.keys) columns.push_back({NameOf(key), TypeOf(key)});
  if (shape.kind == TableKind::kMirror || bag) return columns;
  for (const Measure& measure : shape.measures) {
    columns.push_back({NameOf(measure), Type::kNumber, true});
  }
  return columns;
}

}  // namespace needlepoint::split
