#include "api/step_rules.h"

#include <algorithm>
#include <vector>

#include "query/compile.h"

namespace needlepoint::api {
namespace {

using query::Op;
using query::StepKind;
using ColumnNames = std::set<std::string>;

// Of one step's output.
struct RowsOverTime {
  bool are_packets = false;  // A longer time has the rows of all its windows.
  ColumnNames sums;
  std::optional<ColumnNames> identity;  // No two rows agree in all of these columns.
};

bool ReadsValue(const query::Expr& expr, const query::Step& input) {
  if (expr.op == Op::kColumn) {
    const auto column = std::ranges::find(input.columns, expr.column, &query::Column::name);
    return column != input.columns.end() && column->is_value;
  }
  return std::ranges::any_of(expr.args, [&](const auto& arg) { return ReadsValue(arg, input); });
}

bool IsLinearIn(const ColumnNames& sums, const query::Expr& expr, const query::Step& input) {
  const auto is_linear = [&](const query::Expr& arg) { return IsLinearIn(sums, arg, input); };
  if (expr.op == Op::kColumn) return sums.contains(expr.column);
  if (expr.op == Op::kMultiply) {
    return (is_linear(expr.args[0]) && !ReadsValue(expr.args[1], input)) ||
           (is_linear(expr.args[1]) && !ReadsValue(expr.args[0], input));
  }
  return (expr.op == Op::kAdd || expr.op == Op::kSubtract || expr.op == Op::kNegate) &&
         std::ranges::all_of(expr.args, is_linear);
}

RowsOverTime AfterMap(const query::Step& step, const query::Step& input, const RowsOverTime& in) {
  RowsOverTime out{in.are_packets};
  std::map<std::string, std::string> copies;
  for (const query::Column& column : step.columns) {
    const auto item = std::ranges::find(step.items, column.name, &query::Item::name);
    const query::Expr expr =
        item != step.items.end() ? item->expr : query::Expr{Op::kColumn, column.type, column.name};
    if (IsLinearIn(in.sums, expr, input)) out.sums.insert(column.name);
    if (expr.op == Op::kColumn) copies.emplace(expr.column, column.name);
  }
  if (!in.identity) return out;
  ColumnNames identity;
  for (const std::string& name : *in.identity) {
    if (!copies.contains(name)) return out;
    identity.insert(copies[name]);
  }
  out.identity = std::move(identity);
  return out;
}

RowsOverTime AfterGrouping(const query::Step& step, const query::Step& input,
                           const RowsOverTime& in) {
  RowsOverTime out;
  ColumnNames identity;
  for (const query::Item& item : step.items) identity.insert(item.name);
  out.identity = std::move(identity);
  for (const query::Aggregate& aggregate : step.aggregates) {
    if (aggregate.fold != query::Fold::kCount && aggregate.fold != query::Fold::kSum) continue;
    if (in.are_packets ? !ReadsValue(aggregate.argument, input)
                       : IsLinearIn(in.sums, aggregate.argument, input))
      out.sums.insert(aggregate.name);
  }
  return out;
}

RowsOverTime AfterJoin(const query::Step& step, RowsOverTime left, RowsOverTime right) {
  left.are_packets |= right.are_packets;
  left.sums.merge(right.sums);
  if (!left.identity || !right.identity) return {left.are_packets, left.sums};
  for (const std::string& name : *right.identity) {
    if (std::ranges::count(step.on, name) == 0) left.identity->insert(name);
  }
  return left;
}

}  // namespace

StepRules StepRulesOf(const query::Query& query) {
  std::vector<RowsOverTime> rows;
  for (const query::Step& step : query.steps) {
    RowsOverTime out{.are_packets = step.kind == StepKind::kPackets};
    if (step.kind == StepKind::kRows) {
      out.identity.emplace();
      for (const query::Column& column : step.columns) out.identity->insert(column.name);
    } else if (!step.inputs.empty() && step.kind != StepKind::kEarlier) {
      const query::Step& input = query.steps[step.inputs[0]];
      out = rows[step.inputs[0]];
      if (step.kind == StepKind::kMap || step.kind == StepKind::kLookup) {
        out = AfterMap(step, input, out);
      } else if (step.kind == StepKind::kReduce || step.kind == StepKind::kDistinct) {
        out = AfterGrouping(step, input, out);
      } else if (step.kind == StepKind::kJoin || step.kind == StepKind::kLeftJoin) {
        out = AfterJoin(step, out, rows[step.inputs[1]]);
      }
    }
    rows.push_back(std::move(out));
  }
  const RowsOverTime& last = rows.back();
  StepRules rules{.keys_repeat = !last.identity};
  ColumnNames& sums = rules.sums.emplace();
  for (const query::Column& column : query.steps.back().columns) {
    if (!column.is_value) continue;
    (last.sums.contains(column.name) ? sums : rules.not_sums).insert(column.name);
    rules.keys_repeat |= last.identity && last.identity->contains(column.name);
  }
  return rules;
}

std::optional<StepRules> StepRulesOf(const std::string& stored_text) {
  const auto queries = query::CompileStored({"-", stored_text});
  if (!queries.ok() || queries->size() != 1) return std::nullopt;
  return StepRulesOf(queries->front());
}

}  // namespace needlepoint::api
