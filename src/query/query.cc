#include "query/query.h"

#include <algorithm>

namespace needlepoint::query {

std::vector<Item> ColumnsComputed(const Step& step) {
  std::vector<Item> items = step.items;
  for (const Aggregate& each : step.aggregates) items.push_back({each.name, each.argument});
  return items;
}

std::vector<std::vector<Value>> ListedRows(const Step& step) {
  std::vector<std::vector<Value>> rows = {{}};
  for (const Item& item : step.items) {
    std::vector<std::vector<Value>> longer;
    for (const std::vector<Value>& row : rows) {
      for (const Value& value : item.expr.literals) longer.emplace_back(row).push_back(value);
    }
    rows = std::move(longer);
  }
  return rows;
}

bool UsesEarlier(const std::vector<Step>& steps) {
  return std::ranges::count(steps, StepKind::kEarlier, &Step::kind) > 0;
}

std::vector<Step> StepsLeadingTo(uint32_t output, std::vector<Step> steps) {
  std::vector<bool> needed(output + 1);
  needed[output] = true;
  for (uint32_t i = output; i > 0; --i) {
    if (!needed[i]) continue;
    for (const uint32_t input : steps[i].inputs) needed[input] = true;
  }
  std::vector<Step> kept;
  std::vector<uint32_t> new_index(output + 1);
  for (uint32_t i = 0; i <= output; ++i) {
    if (!needed[i]) continue;
    for (uint32_t& input : steps[i].inputs) input = new_index[input];
    new_index[i] = kept.size();
    kept.push_back(std::move(steps[i]));
  }
  return kept;
}

}  // namespace needlepoint::query
