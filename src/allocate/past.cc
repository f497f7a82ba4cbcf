#include "allocate/past.h"

#include <algorithm>
#include <set>

#include "allocate/candidates.h"
#include "base/wire.h"
#include "fetch/kept_order.h"
#include "query/compile.h"

namespace needlepoint::allocate {
namespace {

constexpr uint32_t kFormerTextLevel = 3;

// One cell can turn a table's column of numbers into text, or back.
void ForgetWhetherText(Type& type) {
  if (type == Type::kText) type = Type::kNumber;
}

// Adds the columns that it reads to `read`.
void ForgetTableRows(query::Expr& expr, std::set<std::string>& read) {
  expr.table = {};
  ForgetWhetherText(expr.type);
  if (expr.op == query::Op::kLookup) expr.literals.pop_back();  // It goes by the type.
  if (expr.op == query::Op::kColumn) read.insert(expr.column);
  for (query::Expr& arg : expr.args) ForgetTableRows(arg, read);
}

// Leaves of the tables only the columns that a step reads, or that are `read` afterwards.
std::vector<query::Step> WithoutTables(std::vector<query::Step> steps, std::set<std::string> read) {
  for (query::Step& step : steps) {
    ForgetTableRows(step.condition, read);
    for (query::Item& item : step.items) ForgetTableRows(item.expr, read);
    for (query::Aggregate& aggregate : step.aggregates) ForgetTableRows(aggregate.argument, read);
    read.insert(step.on.begin(), step.on.end());
    step.columns.clear();
  }
  for (query::Step& step : steps) {
    if (step.kind != query::StepKind::kLookup) continue;
    std::erase_if(step.items, [&](const query::Item& item) { return !read.contains(item.name); });
    std::ranges::sort(step.items, {}, &query::Item::name);
  }
  return steps;
}

// A hash of what the query's kept rows mean, and of all that fetch::KeptOrder cannot convert.
std::optional<uint64_t> MeaningOfPast(const AllocatedQuery& query) {
  auto compiled = query::CompileStored({query.name, query.text});
  if (!compiled.ok()) return std::nullopt;
  uint64_t hash = query.split.period.windows;
  const std::vector<query::Step>& steps = compiled->at(0).steps;
  std::set<std::string> kept;
  for (const query::Step& step : query.split.steps) {
    if (step.kind != query::StepKind::kEarlier) continue;
    query::Step sorted = step;
    std::ranges::sort(sorted.columns, {}, &query::Column::name);
    for (query::Column& column : sorted.columns) ForgetWhetherText(column.type);
    hash = wire::Fingerprint(hash, sorted);
    for (const query::Column& column : step.columns) kept.insert(column.name);
    // Several lists are numbered in the order of their use, which any other step can change.
    if (step.limit > 0) hash = wire::Fingerprint(hash, WithoutTables(steps, kept));
  }
  for (uint32_t i = 0; i < steps.size(); ++i) {
    if (steps[i].kind == query::StepKind::kEarlier)
      hash = wire::Fingerprint(hash, WithoutTables(query::StepsLeadingTo(i, steps), kept));
  }
  return hash;
}

bool HasOp(const query::Expr& expr, query::Op op) {
  return expr.op == op ||
         std::ranges::any_of(expr.args, [op](const query::Expr& arg) { return HasOp(arg, op); });
}

bool ScalesColumnByRate(const query::Expr& expr) {
  if (expr.op == query::Op::kMultiply || expr.op == query::Op::kDivide)
    return HasOp(expr, query::Op::kRate) && HasOp(expr, query::Op::kColumn);
  return std::ranges::any_of(expr.args, ScalesColumnByRate);
}

// Whether the rounding of a rate can change its kept rows by more than a threshold's last digits.
bool KeepsScaledRows(const AllocatedQuery& query) {
  const auto scales = [](const query::Step& step) {
    return ScalesColumnByRate(step.condition) ||
           std::ranges::any_of(step.items, ScalesColumnByRate, &query::Item::expr) ||
           std::ranges::any_of(step.aggregates, ScalesColumnByRate, &query::Aggregate::argument);
  };
  const auto compiled = query::CompileStored({query.name, query.text});
  if (!compiled.ok()) return true;
  const std::vector<query::Step>& steps = compiled->at(0).steps;
  for (uint32_t i = 0; i < steps.size(); ++i) {
    if (steps[i].kind == query::StepKind::kEarlier &&
        std::ranges::any_of(query::StepsLeadingTo(i, steps), scales))
      return true;
  }
  return false;
}

bool GivesZeroIfUnmatched(const query::Item& item) {
  return item.expr.literals.back() == Value(int64_t{0});
}

std::set<std::string> KeptColumnsOfType(Type type, const AllocatedQuery& query) {
  std::set<std::string> names;
  for (const query::Step& step : query.split.steps) {
    for (const query::Column& column : step.columns) {
      if (step.kind == query::StepKind::kEarlier && column.type == type) names.insert(column.name);
    }
  }
  return names;
}

// The looked-up columns that the rows for `earlier` depend on, and that pass the test.
std::set<std::string> LookupsInPast(const AllocatedQuery& query, auto passes) {
  std::set<std::string> names;
  const auto compiled = query::CompileStored({query.name, query.text});
  if (!compiled.ok()) return names;
  const std::vector<query::Step>& steps = compiled->at(0).steps;
  for (uint32_t i = 0; i < steps.size(); ++i) {
    if (steps[i].kind != query::StepKind::kEarlier) continue;
    for (const query::Step& step : query::StepsLeadingTo(i, steps)) {
      for (const query::Item& item : step.items) {
        if (item.expr.op == query::Op::kLookup && passes(item)) names.insert(item.name);
      }
    }
  }
  return names;
}

// An unmatched row had nothing in a column of text, and has 0 in one of numbers. False if the past
// cannot tell which of its rows that leaves out.
bool NoteFormerText(const AllocatedQuery& old, const AllocatedQuery& next, uint32_t level,
                    Window last, plan::Past& past) {
  const auto is_text = [](const query::Item& item) { return item.expr.type == Type::kText; };
  std::vector<std::string> retyped;
  std::ranges::set_intersection(LookupsInPast(old, is_text),
                                LookupsInPast(next, GivesZeroIfUnmatched),
                                std::back_inserter(retyped));
  if (retyped.empty()) return true;
  std::set<std::string> columns;
  std::ranges::set_intersection(KeptColumnsOfType(Type::kText, old),
                                KeptColumnsOfType(Type::kNumber, next),
                                std::inserter(columns, columns.end()));
  if (level < kFormerTextLevel || !std::ranges::includes(columns, retyped)) return false;
  if (past.former_text)
    columns.insert(past.former_text->columns.begin(), past.former_text->columns.end());
  past.former_text = {last, {columns.begin(), columns.end()}};
  return true;
}

bool ChangesHands(const AllocatedQuery& old, const Change& change) {
  std::vector<std::pair<std::string, std::string>> edited;
  std::ranges::set_symmetric_difference(old.labels, change.query->labels,
                                        std::back_inserter(edited));
  return std::ranges::any_of(edited, [&](const auto& label) {
    return label.first == kCustomerLabel || !change.token_labels ||
           change.token_labels->contains(label.first);
  });
}

}  // namespace

std::optional<plan::Past> InheritedPast(const Change& change, const AllocatedQuery& next,
                                        Window first_window, const Allocation& plan) {
  if (plan.members.level < kInheritedPastLevel || !query::UsesEarlier(next.split.steps))
    return std::nullopt;
  const Window before = first_window - next.split.period.windows;
  const auto old = std::ranges::find_if(plan.queries, [&](const AllocatedQuery& query) {
    // The version that ended just now has left the plan, but its heir knows the past.
    const Window from =
        query.past && query.first_window == first_window ? before : query.first_window;
    return query.name == change.name && from <= before && before <= query.last_window;
  });
  if (old == plan.queries.end() || ChangesHands(*old, change)) return std::nullopt;
  const std::optional<uint64_t> meaning = MeaningOfPast(next);
  if (!meaning || meaning != MeaningOfPast(*old)) return std::nullopt;
  plan::Past past = old->past.value_or(plan::Past{old->version, old->first_window});
  // No rows are stored under that version, so those windows are in doubt, and not empty.
  if ((RoundsOtherwise(*old, next) && KeepsScaledRows(next)) ||
      !NoteFormerText(*old, next, plan.members.level, before, past))
    return plan::Past{old->version + 1, past.first_window};
  if (past.columns.empty()) past.columns = fetch::KeptColumns(old->split);
  if (past.columns == fetch::KeptColumns(next.split)) past.columns.clear();
  return past;
}

}  // namespace needlepoint::allocate
