#include "bounds/operators.h"

#include <algorithm>

#include "base/require.h"
#include "bounds/expression.h"
#include "bounds/keep.h"
#include "bounds/totals.h"

namespace needlepoint::bounds {
namespace {

using query::StepKind;

// A row that is certainly absent is worth keeping only while it overrides one for "any other key".
void Tidy(Relation& relation, DoubtBundles& bundles) {
  bool any_absent = false;
  for (Row& row : relation.rows) {
    bundles.Tidy(row);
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

// Gives each row the expressions' values for its cells, and then to `finish`.
std::vector<Row> Computed(std::span<const Expression> expressions, std::vector<Row> rows,
                          Work& work, const auto& finish) {
  std::vector<Bound> cells(expressions.size());
  for (Row& row : rows) {
    if (work.ran_out()) return {};
    for (size_t i = 0; i < cells.size(); ++i) {
      cells[i] = expressions[i].Evaluate(row);
      if (cells[i].IsText() && expressions[i].Computes() &&
          !work.Spend(std::ssize(cells[i].text()) / kBytesPerWork))
        return {};
    }
    row.cells.resize(cells.size());
    std::ranges::move(cells, row.cells.begin());
    finish(row);
  }
  return rows;
}

// What the step takes for each row of its first input, apart from what it spends itself.
int64_t WorkPerRow(const query::Step& step, size_t input_columns) {
  constexpr int64_t kWorkOfHashing = 4;
  constexpr int64_t kWorkOfRanking = 32;
  if (step.kind == StepKind::kFilter) return 1 + WorkOf(step.condition);
  if (step.kind == StepKind::kTop) return kWorkOfRanking + static_cast<int64_t>(input_columns);
  const size_t columns = step.kind == StepKind::kLookup
                             ? step.columns.size()
                             : step.items.size() + step.aggregates.size();
  int64_t work = 1 + kWorkOfHashing * std::ssize(step.on);
  if (columns > input_columns) work += WorkOfNewRows(1, columns - input_columns);
  for (const query::Item& item : step.items) work += WorkOf(item.expr);
  for (const query::Aggregate& aggregate : step.aggregates) work += 1 + WorkOf(aggregate.argument);
  return work;
}

class Evaluator {
 public:
  Evaluator(const std::vector<query::Step>& steps, std::vector<Relation> leaves, Work& work,
            std::span<const Relation> earlier)
      : steps_(steps),
        leaves_(std::move(leaves)),
        earlier_(earlier),
        work_(work),
        readers_(steps.size()),
        outputs_(steps.size()) {
    for (const query::Step& step : steps) {
      for (const uint32_t input : step.inputs) ++readers_[input];
      if (step.kind != StepKind::kLeaf) continue;
      work.AllowFor(leaves_[step.limit].rows.size(), step.columns.size());
      for (const Row& row : leaves_[step.limit].rows) {
        if (row.doubts.empty() || row.most == 0 || row.IsExact()) continue;
        doubts_.insert(doubts_.end(), row.doubts.begin(), row.doubts.end());
      }
    }
  }

  Relation Run() && {
    for (size_t i = 0; i < steps_.size(); ++i) {
      outputs_[i] = Apply(steps_[i]);
      if (work_.ran_out()) return Anything();
      Tidy(outputs_[i], bundles_);
    }
    Relation& answer = outputs_.back();
    NP_REQUIRE(answer.columns.size() == steps_.back().columns.size());
    answer.columns = steps_.back().columns;
    std::erase_if(answer.rows, [](const Row& row) { return row.most == 0; });
    bundles_.Unbundle(answer);
    return std::move(answer);
  }

 private:
  Relation Apply(const query::Step& step) {
    if (step.kind == StepKind::kLeaf) {
      leaves_[step.limit].columns = step.columns;
      return std::move(leaves_[step.limit]);
    }
    if (step.kind == StepKind::kRows) {
      Relation listed = Listed(step);
      work_.Spend(WorkOfNewRows(listed.rows.size(), listed.columns.size()));
      return listed;
    }
    if (step.kind == StepKind::kEarlier) {
      if (earlier_.empty()) return {step.columns, {AnyRow(step.columns)}};
      work_.AllowFor(earlier_[step.limit].rows.size(), step.columns.size());
      return earlier_[step.limit];
    }
    Relation& stored = outputs_[step.inputs[0]];
    const bool is_last_reader = readers_[step.inputs[0]] == 1;
    const size_t columns = stored.columns.size();
    const int64_t each =
        WorkPerRow(step, columns) + (is_last_reader ? 0 : WorkOfNewRows(1, columns));
    if (!work_.Spend(each * std::ssize(stored.rows))) return {};
    Totals totals = TotalsAfter(step, stored, outputs_[step.inputs.back()]);
    Relation output = Operate(step, is_last_reader ? std::move(stored) : Relation(stored));
    output.totals = std::move(totals);
    for (const uint32_t input : step.inputs) {
      if (--readers_[input] == 0) outputs_[input] = {};
    }
    return output;
  }

  Relation Operate(const query::Step& step, Relation input) {
    switch (step.kind) {
      case StepKind::kFilter:
        return Filter(step, std::move(input), work_);
      case StepKind::kMap:
        return Project(step, std::move(input), work_);
      case StepKind::kLookup:
        return LookUp(step, std::move(input), work_);
      case StepKind::kDistinct:
      case StepKind::kReduce:
        return Reduce(step, std::move(input), bundles_, work_);
      case StepKind::kTop:
        return Top(step, std::move(input), bundles_);
      case StepKind::kKeep:
        return Keep(step, std::move(input), outputs_[step.inputs[1]]);
      default:
        NP_REQUIRE(step.inputs.size() == 2);
        return Join(step, std::move(input), outputs_[step.inputs[1]], work_);
    }
  }

  // Exact leaves have no rows for "any other key", so asking more may yet make the work fit.
  Relation Anything() {
    Relation answer{.columns = steps_.back().columns, .too_costly = true};
    Row& row = answer.rows.emplace_back(AnyRow(answer.columns));
    row.doubts = std::move(doubts_);
    bundles_.Tidy(row);
    bundles_.Unbundle(answer);
    return answer;
  }

  const std::vector<query::Step>& steps_;
  std::vector<Relation> leaves_;
  const std::span<const Relation> earlier_;
  Work& work_;
  std::vector<int> readers_;  // By step: how many have yet to read its output.
  std::vector<Relation> outputs_;
  DoubtBundles bundles_;
  Doubts doubts_;  // Of the leaves' inexact rows.
};

}  // namespace

Relation Filter(const query::Step& step, Relation input, Work& work) {
  const Expression condition(step.condition, input, work);
  const ColumnSet key = input.key.value_or(ColumnSet{});
  for (Row& row : input.rows) {
    if (work.ran_out()) return {};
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

Relation Project(const query::Step& step, Relation input, Work& work) {
  Relation output;
  std::vector<Expression> expressions;
  const auto add = [&](const std::string& name, const query::Expr& expr) {
    output.columns.push_back({name, expr.type});
    expressions.emplace_back(expr, input, work);
  };
  for (const query::Item& item : step.items) add(item.name, item.expr);
  for (const query::Aggregate& aggregate : step.aggregates) add(aggregate.name, aggregate.argument);
  output.key = KeyAfter(input, std::span(expressions).first(step.items.size()));
  output.rows = Computed(expressions, std::move(input.rows), work, [&](Row& row) {
    const std::span<Bound> cells(row.cells);
    for (Bound& item : cells.first(step.items.size())) {
      if (item.MayBeAbsent()) RequireOne({&item, 1}, row);
    }
    if (!step.aggregates.empty()) RequireOne(cells.subspan(step.items.size()), row);
  });
  return output;
}

Relation LookUp(const query::Step& step, Relation input, Work& work) {
  std::vector<query::Expr> values;
  values.reserve(step.columns.size());
  std::vector<Expression> expressions;
  for (const auto& [name, type, is_value] : step.columns) {
    const auto item = std::ranges::find(step.items, name, &query::Item::name);
    values.push_back(item != step.items.end() ? item->expr
                                              : query::Expr{query::Op::kColumn, type, name});
    expressions.emplace_back(values.back(), input, work);
  }
  std::optional<ColumnSet> key = KeyAfter(input, expressions);
  return {step.columns, Computed(expressions, std::move(input.rows), work, [](const Row&) {}),
          std::move(key)};
}

Relation Evaluate(const std::vector<query::Step>& steps, std::vector<Relation> leaves, Work& work,
                  std::span<const Relation> earlier) {
  return Evaluator(steps, std::move(leaves), work, earlier).Run();
}

Relation Evaluate(const std::vector<query::Step>& steps, std::vector<Relation> leaves) {
  Work work;
  return Evaluate(steps, std::move(leaves), work);
}

}  // namespace needlepoint::bounds
