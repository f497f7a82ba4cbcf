#include "dataflow/operators.h"

#include <algorithm>

#include "base/status.h"
#include "dataflow/expression.h"

namespace needlepoint::dataflow {
namespace {

using query::StepKind;

// Doubts pile up in aggregates and joins, and would otherwise be copied again by each later step.
void TidyDoubts(Row& row) {
  if (row.most == 0) row.doubts.clear();
  if (row.doubts.size() < 2) return;
  std::ranges::sort(row.doubts);
  row.doubts.erase(std::unique(row.doubts.begin(), row.doubts.end()), row.doubts.end());
}

// A row that is certainly absent is worth keeping only while it overrides one for "any other key".
void Tidy(Relation& relation) {
  bool any_absent = false;
  for (Row& row : relation.rows) {
    TidyDoubts(row);
    any_absent |= row.most == 0;
  }
  if (!any_absent) return;
  const auto is_open = [&](const Row& row) { return row.most > 0 && !IsPoint(row, *relation.key); };
  const bool overrides = relation.key && std::ranges::any_of(relation.rows, is_open);
  std::erase_if(relation.rows, [&](const Row& row) {
    return row.most == 0 && !(overrides && IsPoint(row, *relation.key));
  });
}

std::optional<ColumnSet> KeyAfter(const Relation& input, std::span<const Expression> items) {
  if (!input.key) return std::nullopt;
  ColumnSet key;
  for (const uint32_t column : *input.key) {
    const auto kept = std::ranges::find(items, std::optional(column), &Expression::column);
    if (kept == items.end()) return std::nullopt;
    key.push_back(kept - items.begin());
  }
  return key;
}

Relation Listed(const query::Step& step) {
  Relation relation{.columns = step.columns, .key = FirstColumns(step.columns.size())};
  for (const std::vector<Value>& values : query::ListedRows(step)) {
    std::ranges::transform(values, std::back_inserter(relation.rows.emplace_back().cells),
                           Bound::Of);
  }
  return relation;
}

// Keeps the row only where at least one of the cells is present.
void RequireOne(std::span<Bound> cells, Row& row) {
  if (!std::ranges::all_of(cells, &Bound::MayBeAbsent)) return;
  row.fewest = 0;
  const auto possible = std::ranges::count_if(cells, &Bound::MayBePresent);
  if (possible == 0) row.most = 0;
  if (possible == 1) std::ranges::find_if(cells, &Bound::MayBePresent)->AssumePresent();
}

}  // namespace

Relation Filter(const query::Step& step, Relation input) {
  const Expression condition(step.condition, input);
  const ColumnSet key = input.key.value_or(ColumnSet{});
  for (Row& row : input.rows) {
    if (row.most == 0) continue;
    const Truth truth = condition.Test(row);
    if (truth != Truth::kTrue) row.fewest = 0;
    if (truth == Truth::kFalse) row.most = 0;
    if (truth != Truth::kMaybe) continue;
    // Whichever of its rows pass have narrower values, and one test may then rule out another.
    if (condition.Narrow(row, key) && condition.Test(row) == Truth::kFalse) row.most = 0;
  }
  return input;
}

Relation Project(const query::Step& step, Relation input) {
  Relation output;
  std::vector<Expression> expressions;
  const auto add = [&](const std::string& name, const query::Expr& expr) {
    output.columns.push_back({name, expr.type});
    expressions.emplace_back(expr, input);
  };
  for (const query::Item& item : step.items) add(item.name, item.expr);
  for (const query::Aggregate& aggregate : step.aggregates) add(aggregate.name, aggregate.argument);
  output.key = KeyAfter(input, std::span(expressions).first(step.items.size()));

  std::vector<Bound> cells(expressions.size());
  for (Row& row : input.rows) {
    for (size_t i = 0; i < cells.size(); ++i) {
      cells[i] = expressions[i].Evaluate(row);
      if (i < step.items.size() && cells[i].MayBeAbsent()) RequireOne({&cells[i], 1}, row);
    }
    if (!step.aggregates.empty()) RequireOne(std::span(cells).subspan(step.items.size()), row);
    row.cells.resize(cells.size());
    std::ranges::move(cells, row.cells.begin());
  }
  output.rows = std::move(input.rows);
  return output;
}

Relation Evaluate(const std::vector<query::Step>& steps, std::vector<Relation> leaves) {
  std::vector<int> readers(steps.size());
  for (const query::Step& step : steps) {
    for (const uint32_t input : step.inputs) ++readers[input];
  }
  std::vector<Relation> outputs(steps.size());
  const auto take = [&](uint32_t i) {
    if (--readers[i] > 0) return outputs[i];
    return std::move(outputs[i]);
  };
  for (size_t i = 0; i < steps.size(); ++i) {
    const query::Step& step = steps[i];
    Relation& output = outputs[i];
    switch (step.kind) {
      case StepKind::kLeaf:
        output = std::move(leaves[step.limit]);
        output.columns = step.columns;
        break;
      case StepKind::kRows:
        output = Listed(step);
        break;
      case StepKind::kFilter:
        output = Filter(step, take(step.inputs[0]));
        break;
      case StepKind::kMap:
        output = Project(step, take(step.inputs[0]));
        break;
      case StepKind::kDistinct:
      case StepKind::kReduce:
        output = Reduce(step, take(step.inputs[0]));
        break;
      case StepKind::kTop:
        output = Top(step, take(step.inputs[0]));
        break;
      default:
        NP_CHECK(step.inputs.size() == 2);
        output = Join(step, take(step.inputs[0]), take(step.inputs[1]));
    }
    Tidy(output);
  }
  Relation& answer = outputs.back();
  NP_CHECK(answer.columns.size() == steps.back().columns.size());
  answer.columns = steps.back().columns;
  std::erase_if(answer.rows, [](const Row& row) { return row.most == 0; });
  return std::move(answer);
}

}  // namespace needlepoint::dataflow
