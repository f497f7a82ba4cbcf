#include "reference/past.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "base/wire.h"
#include "query/query.h"

namespace needlepoint::reference {
namespace {

using query::Step;
using query::StepKind;
using Names = std::set<std::string>;

// What later steps take from one.
struct Use {
  Names columns;
  std::set<int> lags;  // How many `previous` lie on each way to the output.
};

void ForEachExpr(auto& step, const auto& visit) {
  const auto descend = [&](const auto& self, auto& expr) -> void {
    visit(expr);
    for (auto& arg : expr.args) self(self, arg);
  };
  descend(descend, step.condition);
  for (auto& item : step.items) descend(descend, item.expr);
  for (auto& aggregate : step.aggregates) descend(descend, aggregate.argument);
}

std::vector<Use> UsesOf(const std::vector<Step>& steps, Names output) {
  std::vector<Use> uses(steps.size());
  uses.back() = {std::move(output), {0}};
  for (size_t i = steps.size(); i-- > 0;) {
    const Step& step = steps[i];
    Names read(step.on.begin(), step.on.end());
    ForEachExpr(step, [&](const query::Expr& expr) { read.insert(expr.column); });
    const bool makes_rows = step.kind == StepKind::kMap || step.kind == StepKind::kDistinct ||
                            step.kind == StepKind::kReduce;
    for (const uint32_t input : step.inputs) {
      const bool passes =
          !makes_rows && (step.kind != StepKind::kAntiJoin || input == step.inputs[0]);
      for (const query::Column& column : steps[input].columns) {
        // Every column can break a tie in a `top`.
        if (step.kind == StepKind::kTop || read.contains(column.name) ||
            (passes && uses[i].columns.contains(column.name)))
          uses[input].columns.insert(column.name);
      }
      for (const int lag : uses[i].lags)
        uses[input].lags.insert(step.kind == StepKind::kPrevious ? lag + 1 : lag);
    }
  }
  return uses;
}

// The steps without their tables' rows, or the tables' columns that `output` does not need.
std::string Outline(std::vector<Step> steps, const Names& output) {
  const std::vector<Use> uses = UsesOf(steps, output);
  for (size_t i = 0; i < steps.size(); ++i) {
    Step& step = steps[i];
    step.columns.clear();
    ForEachExpr(step, [](query::Expr& expr) { expr.table = {}; });
    if (step.kind != StepKind::kLookup) continue;
    std::erase_if(step.items,
                  [&](const query::Item& item) { return !uses[i].columns.contains(item.name); });
    std::ranges::sort(step.items, {}, &query::Item::name);
  }
  return wire::Encode(steps);
}

// All that an edit must leave as it is.
auto MeaningOfPast(const query::Query& query) {
  const std::vector<Step>& steps = query.steps;
  Names output;
  for (const query::Column& column : steps.back().columns) output.insert(column.name);
  const std::vector<Use> uses = UsesOf(steps, output);
  std::vector<std::tuple<Names, int, std::string>> readings;
  for (uint32_t i = 0; i < steps.size(); ++i) {
    if (steps[i].kind != StepKind::kEarlier) continue;
    const Names& columns = uses[i].columns;
    for (const int lag : uses[i].lags)
      readings.emplace_back(columns, lag, Outline(query::StepsLeadingTo(i, steps), columns));
  }
  const auto customer = query.labels.find("customer");
  return std::tuple(
      query.every, readings, readings.size() > 1 ? Outline(steps, {}) : "",
      customer == query.labels.end() ? std::nullopt : std::optional(customer->second));
}

}  // namespace

void LinkVersions(std::vector<Assignment>& assignments) {
  std::map<std::string, const Assignment*> latest;
  for (Assignment& each : assignments) {
    const Assignment*& before = latest[each.query.name];
    if (before != nullptr && query::UsesEarlier(each.query.steps) &&
        MeaningOfPast(before->query) == MeaningOfPast(each.query))
      each.before = std::make_shared<Assignment>(*before);
    if (!each.refused) before = &each;
  }
}

}  // namespace needlepoint::reference
