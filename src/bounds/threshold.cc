#include "bounds/threshold.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "bounds/keep.h"
#include "bounds/looked_up_keys.h"
#include "bounds/operators.h"
#include "query/table.h"

namespace needlepoint::bounds {
namespace {

using query::Op;
using query::StepKind;

// What further packets can do to a value. A field of a packet has both properties.
struct Trend {
  bool fixed = false;   // They leave it as it is.
  bool rising = false;  // It is not negative, and they cannot lower it.
};

// What further packets can do to a step's rows.
struct Growth {
  bool constant = false;    // They do nothing.
  bool keeps_rows = false;  // They take no row away. Otherwise the trends mean nothing.
  std::map<std::string, Trend> columns;
};

Trend TrendOf(const query::Expr& expr, const Growth& input) {
  if (expr.op == Op::kColumn) return input.columns.at(expr.column);
  if (expr.op == Op::kLiteral) {
    const auto* number = std::get_if<int64_t>(&expr.literals[0]);
    return {.fixed = true, .rising = number == nullptr || *number >= 0};
  }
  std::vector<Trend> args;
  for (const query::Expr& arg : expr.args) args.push_back(TrendOf(arg, input));
  const bool fixed = std::ranges::all_of(args, &Trend::fixed);
  const bool rising = std::ranges::all_of(args, &Trend::rising);
  // A condition rises if it cannot turn false.
  switch (expr.op) {
    case Op::kSubtract:
    case Op::kNegate:
      return {fixed, false};
    case Op::kLookup: {
      const query::Table& table = *expr.table;
      const std::vector<Value>& values =
          table.columns()[table.IndexOf(std::get<std::string>(expr.literals[1]))].values;
      return {fixed, fixed && (values.size() == 1 || values[1] >= Value(int64_t{0}))};
    }
    case Op::kOr:
    case Op::kAnd:
    case Op::kAdd:
    case Op::kMultiply:
    case Op::kLeast:
      return {fixed, rising};
    case Op::kGreater:
    case Op::kGreaterEqual:
    case Op::kDivide:
      return {fixed, rising && args[1].fixed};
    case Op::kLess:
    case Op::kLessEqual:
      return {fixed, rising && args[0].fixed};
    default:
      return {fixed, rising && fixed};
  }
}

Growth GrowthOfLeaf(const query::Step& step, const Leaf& leaf, const program::Program& program) {
  const auto view = std::ranges::find(program.views, leaf.tap, &program::View::tap);
  Growth growth{.keeps_rows = true};
  for (size_t i = 0; i < step.columns.size(); ++i) {
    const bool is_field = leaf.kind == program::TableKind::kMirror || i < leaf.key_count;
    growth.columns[step.columns[i].name] = {
        .fixed = is_field,
        .rising = is_field || (view != program.views.end() &&
                               Adds(program.tables[view->table].measures[i - leaf.key_count]))};
  }
  return growth;
}

// Of a map, a distinct or a reduce.
Growth GrowthOfItems(const query::Step& step, const Growth& input) {
  const bool groups = step.kind != StepKind::kMap;
  Growth growth{input.constant, input.keeps_rows};
  for (const query::Item& item : step.items) {
    const Trend trend = growth.columns[item.name] = TrendOf(item.expr, input);
    // Any other value may turn absent, and then its row is dropped.
    growth.keeps_rows &= trend.fixed || (trend.rising && !groups);
  }
  for (const query::Aggregate& aggregate : step.aggregates) {
    const Trend trend = TrendOf(aggregate.argument, input);
    growth.columns[aggregate.name] =
        groups ? Trend{.rising = trend.rising && aggregate.fold <= query::Fold::kSum} : trend;
  }
  return growth;
}

Growth GrowthOfJoin(const query::Step& step, Growth left, const Growth& right) {
  const auto is_fixed = [&](const std::string& name) {
    return left.columns.at(name).fixed && right.columns.at(name).fixed;
  };
  left.constant &= right.constant;
  left.keeps_rows &= std::ranges::all_of(step.on, is_fixed) &&
                     (step.kind == StepKind::kAntiJoin ? right.constant : right.keeps_rows);
  if (step.kind == StepKind::kAntiJoin) return left;
  for (auto [name, trend] : right.columns) {
    trend.fixed &= step.kind == StepKind::kJoin || right.constant;
    left.columns.try_emplace(name, trend);
  }
  return left;
}

Growth NoGrowth(const query::Step& step) {
  Growth growth{.constant = true, .keeps_rows = true};
  for (const query::Column& column : step.columns) growth.columns[column.name] = {.fixed = true};
  return growth;
}

// `earlier` is by step.
Growth GrowthOfStep(const query::Step& step, const std::vector<Growth>& earlier) {
  if (step.kind == StepKind::kRows || step.kind == StepKind::kEarlier) return NoGrowth(step);
  Growth input = earlier[step.inputs[0]];
  if (step.inputs.size() == 2) return GrowthOfJoin(step, input, earlier[step.inputs[1]]);
  if (step.kind == StepKind::kFilter) {
    const Trend condition = TrendOf(step.condition, input);
    input.keeps_rows &= condition.fixed || condition.rising;
  } else if (step.kind == StepKind::kTop) {
    input.keeps_rows = input.constant;
  } else if (step.kind == StepKind::kLookup) {
    for (const query::Item& item : step.items) {
      input.columns[item.name] = TrendOf(item.expr, earlier[step.inputs[0]]);
    }
  } else {
    return GrowthOfItems(step, input);
  }
  return input;
}

// 0 stands for silence, so that a ratio of two counts is not taken for a threshold.
void MakeCountsSmall(const Growth& growth, Relation& relation) {
  for (size_t i = 0; i < relation.columns.size(); ++i) {
    const Trend trend = growth.columns.at(relation.columns[i].name);
    if (trend.fixed || !trend.rising) continue;
    for (Row& row : relation.rows) row.cells[i] = Bound::Between(0, 1);
  }
}

// The query as it runs while each of its counts and sums is 0 or 1. With `only_present`, those of
// `previous` may be anything.
class SmallCounts {
 public:
  SmallCounts(const SplitQuery& query, const program::Program& program, bool only_present = false)
      : written_(query::StepsLeadingTo(AnswerStepOf(query.steps), query.steps)),
        steps_(written_),
        leaves_(UnknownLeaves(query)) {
    for (uint32_t i = 0; i < steps_.size(); ++i) {
      query::Step& step = steps_[i];
      const Leaf* leaf = step.kind == StepKind::kLeaf ? &query.leaves[step.limit] : nullptr;
      const Growth& growth = growths_.emplace_back(leaf == nullptr ? GrowthOfStep(step, growths_)
                                                   : only_present && leaf->lag > 0
                                                       ? NoGrowth(step)
                                                       : GrowthOfLeaf(step, *leaf, program));
      // Counts that the stream side makes are then read from a further leaf.
      if (step.kind == StepKind::kReduce && growth.keeps_rows && !growth.constant)
        step = AddLeaf(Evaluate(query::StepsLeadingTo(i, steps_), leaves_));
      if (step.kind == StepKind::kLeaf) MakeCountsSmall(growth, leaves_[step.limit]);
    }
  }

  Relation Answer() const {
    return Evaluate(query::StepsLeadingTo(steps_.size() - 1, steps_), leaves_);
  }

  bool KeepsRows() const { return growths_.back().keeps_rows; }

  // Makes the answer one about the keys of these rows alone. Returns its columns that hold a key.
  ColumnSet ConfineTo(const std::vector<query::Row>& rows) {
    Origins origins;
    for (const query::Column& column : steps_.back().columns)
      origins.emplace(origins.size(), column.name);
    std::vector<query::Step> path;  // Copies, as other steps may read the same ones for all keys.
    size_t source = steps_.size() - 1;
    for (; !steps_[source].inputs.empty(); source = steps_[source].inputs[0])
      TraceBack(*path.insert(path.begin(), steps_[source]), origins);
    if (steps_[source].kind != StepKind::kLeaf) return {};
    std::erase_if(origins, [&](const auto& origin) {
      const auto trend = growths_[source].columns.find(origin.second);
      return trend == growths_[source].columns.end() || !trend->second.fixed;
    });
    Relation confined = WithKeysOf(rows, origins, leaves_[steps_[source].limit]);
    ColumnSet known;
    for (const auto& [column, name] : origins) known.push_back(confined.IndexOf(name));
    NarrowLookedUp(written_, source, known, confined);
    steps_.push_back(AddLeaf(std::move(confined)));
    for (query::Step& step : path) {
      step.inputs[0] = steps_.size() - 1;
      steps_.push_back(std::move(step));
    }
    ColumnSet columns;
    for (const auto& [column, name] : origins) columns.push_back(column);
    return columns;
  }

 private:
  using Origins = std::map<uint32_t, std::string>;  // By the answer's column, its name in a step.

  // To the step's first input.
  void TraceBack(const query::Step& step, Origins& origins) const {
    for (auto& [column, name] : origins) {
      const auto item = std::ranges::find(step.items, name, &query::Item::name);
      if (item != step.items.end()) {
        name = item->expr.op == Op::kColumn ? item->expr.column : "";
      } else if (std::ranges::count(step.aggregates, name, &query::Aggregate::name) > 0) {
        name.clear();
      }
    }
    const std::vector<query::Column>& before = steps_[step.inputs[0]].columns;
    std::erase_if(origins, [&](const auto& origin) {
      return std::ranges::count(before, origin.second, &query::Column::name) == 0;
    });
  }

  static Relation WithKeysOf(const std::vector<query::Row>& rows, const Origins& origins,
                             const Relation& leaf) {
    Relation confined{.columns = leaf.columns};
    std::vector<const Row*> all;
    for (const Row& row : leaf.rows) all.push_back(&row);
    if (all.empty()) return confined;
    Row any = Hull(all);
    any.fewest = 0;
    for (const query::Row& row : rows) {
      Row& own = confined.rows.emplace_back(any);
      for (const auto& [column, name] : origins)
        own.cells[leaf.IndexOf(name)] = Bound::Of(row[column]);
    }
    return confined;
  }

  query::Step AddLeaf(Relation leaf) {
    leaves_.push_back(std::move(leaf));
    return {.kind = StepKind::kLeaf,
            .columns = leaves_.back().columns,
            .limit = std::ssize(leaves_) - 1};
  }

  const std::vector<query::Step> written_;  // Before any became a leaf.
  std::vector<query::Step> steps_;
  std::vector<Relation> leaves_;
  std::vector<Growth> growths_;  // By step.
};

}  // namespace

bool HasThreshold(const SplitQuery& query, const program::Program& program) {
  return SmallCounts(query, program).Answer().rows.empty();
}

bool RowsNeedPackets(const SplitQuery& query, const program::Program& program) {
  const SmallCounts small(query, program, /*only_present=*/true);
  return small.KeepsRows() || small.Answer().rows.empty();
}

bool LowerPastCanMakeRows(const SplitQuery& query, const program::Program& program) {
  const uint32_t answer = AnswerStepOf(query.steps);
  std::vector<Growth> any;  // By step, for further packets in any window.
  for (const query::Step& step : std::span(query.steps).first(answer + 1)) {
    any.push_back(step.kind == StepKind::kLeaf
                      ? GrowthOfLeaf(step, query.leaves[step.limit], program)
                      : GrowthOfStep(step, any));
  }
  std::map<int64_t, Growth> kept;  // By list.
  for (const query::Step& keep : std::span(query.steps).subspan(answer + 1))
    kept[keep.limit] = any[keep.inputs[1]];
  std::vector<Growth> past;
  for (const query::Step& step : std::span(query.steps).first(answer + 1)) {
    if (step.kind == StepKind::kLeaf) {
      past.push_back(query.leaves[step.limit].lag > 0 ? any[past.size()] : NoGrowth(step));
    } else {
      past.push_back(step.kind == StepKind::kEarlier ? kept.at(step.limit)
                                                     : GrowthOfStep(step, past));
    }
  }
  return !past.back().keeps_rows;
}

std::vector<query::Row> RowsWithThreshold(const SplitQuery& query, const program::Program& program,
                                          std::vector<query::Row> rows) {
  if (rows.empty()) return rows;
  SmallCounts small(query, program);
  if (small.Answer().rows.empty()) return rows;
  if (query.tables.empty()) return {};
  const ColumnSet columns = small.ConfineTo(rows);
  std::set<query::Row> without;
  for (const Relation answer = small.Answer(); const Row& row : answer.rows) {
    query::Row key;
    for (const uint32_t column : columns) {
      if (!row.cells[column].IsExact()) return {};
      key.push_back(row.cells[column].value());
    }
    without.insert(std::move(key));
  }
  std::erase_if(rows, [&](const query::Row& row) {
    query::Row key;
    for (const uint32_t column : columns) key.push_back(row[column]);
    return without.contains(key);
  });
  return rows;
}

}  // namespace needlepoint::bounds
