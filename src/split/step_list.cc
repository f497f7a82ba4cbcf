#include "split/step_list.h"

#include <algorithm>

#include "split/expressions.h"

namespace needlepoint::split {

using query::Item;
using query::Step;
using query::StepKind;

uint32_t StepList::Add(Step step) {
  chains_.push_back(NextChain(step, chains_));
  steps_.push_back(std::move(step));
  return steps_.size() - 1;
}

uint32_t StepList::Filter(uint32_t input, query::Expr condition) {
  return Add({StepKind::kFilter, {input}, steps_[input].columns, std::move(condition)});
}

uint32_t StepList::Project(StepKind kind, uint32_t input, std::vector<Item> items,
                           std::vector<query::Aggregate> aggregates) {
  Step step{.kind = kind,
            .inputs = {input},
            .items = std::move(items),
            .aggregates = std::move(aggregates)};
  for (const Item& item : query::ColumnsComputed(step)) {
    step.columns.push_back({item.name, item.expr.type});
  }
  return Add(std::move(step));
}

uint32_t StepList::Join(StepKind kind, uint32_t left, uint32_t right, std::vector<std::string> on) {
  Step step{
      .kind = kind, .inputs = {left, right}, .columns = steps_[left].columns, .on = std::move(on)};
  for (const query::Column& column : steps_[right].columns) {
    if (kind != StepKind::kAntiJoin && std::ranges::count(step.on, column.name) == 0) {
      step.columns.push_back(column);
    }
  }
  return Add(std::move(step));
}

std::vector<Step> RewriteEach(const std::vector<Step>& steps, const Rewrite& rewrite) {
  StepList list;
  std::vector<uint32_t> moved_to;
  for (Step step : steps) {
    for (uint32_t& input : step.inputs) input = moved_to[input];
    const std::optional<uint32_t> rewritten = rewrite(step, list);
    moved_to.push_back(rewritten ? *rewritten : list.Add(std::move(step)));
  }
  std::vector<Step> rewritten = query::StepsLeadingTo(moved_to.back(), list.steps());
  rewritten.back().columns = steps.back().columns;
  return rewritten;
}

std::vector<Item> Copies(const std::vector<Item>& items) {
  std::vector<Item> copies;
  copies.reserve(items.size());
  for (const Item& item : items)
    copies.push_back({item.name, ColumnExpr(item.name, item.expr.type)});
  return copies;
}

std::vector<std::string> ItemNames(const std::vector<Item>& items) {
  std::vector<std::string> names;
  std::ranges::transform(items, std::back_inserter(names), &Item::name);
  return names;
}

std::vector<std::string> ColumnNames(const std::vector<query::Column>& columns) {
  std::vector<std::string> names;
  std::ranges::transform(columns, std::back_inserter(names), &query::Column::name);
  return names;
}

}  // namespace needlepoint::split
