#include "dataflow/parts.h"

#include <algorithm>
#include <set>

namespace needlepoint::dataflow {
namespace {

using query::StepKind;

bool PassesOn(const query::Step& step, uint32_t input, std::vector<std::string>& keys) {
  if (step.kind == StepKind::kFilter) return true;
  if (step.kind >= StepKind::kJoin && step.kind <= StepKind::kAntiJoin) {
    return step.inputs[0] == input && step.inputs[1] != input;
  }
  return step.kind == StepKind::kMap && std::ranges::all_of(keys, [&](std::string& key) {
           const auto item = std::ranges::find_if(step.items, [&](const query::Item& item) {
             return item.expr.op == query::Op::kColumn && item.expr.column == key;
           });
           if (item != step.items.end()) key = item->name;
           return item != step.items.end();
         });
}

// Certain rows are kept first.
void MergeExcess(std::vector<Row>& rows, size_t most) {
  if (rows.size() <= most) return;
  std::stable_partition(rows.begin(), rows.end(), [](const Row& row) { return row.fewest > 0; });
  std::vector<const Row*> excess;
  for (const Row& row : std::span(rows).subspan(most - 1)) excess.push_back(&row);
  Row hull = Hull(excess);
  hull.doubts = {hull.doubts.begin(), hull.doubts.begin() + (hull.doubts.empty() ? 0 : 1)};
  rows.resize(most - 1);
  rows.push_back(std::move(hull));
}

// Takes from each list in turn, as each has its most important keys first.
std::vector<pipeline::Key> Interleave(const std::vector<const pipeline::Focus*>& lists,
                                      size_t most) {
  std::vector<pipeline::Key> pins;
  std::set<pipeline::Key> present;
  for (size_t i = 0, left = lists.size(); left > 0; ++i) {
    left = 0;
    for (const pipeline::Focus* list : lists) {
      if (i >= list->pins.size() || pins.size() == most) continue;
      ++left;
      if (present.insert(list->pins[i]).second) pins.push_back(list->pins[i]);
    }
  }
  return pins;
}

}  // namespace

bool IsDivisibleBy(const SplitQuery& query, uint32_t leaf) {
  const auto is_leaf = [&](const query::Step& step) {
    return step.kind == StepKind::kLeaf && step.limit == leaf;
  };
  uint32_t at = std::ranges::find_if(query.steps, is_leaf) - query.steps.begin();
  std::vector<std::string> keys;
  for (uint32_t i = 0; i < query.leaves[leaf].key_count; ++i) {
    keys.push_back(query.steps[at].columns[i].name);
  }
  const auto reads = [&](const query::Step& step) { return std::ranges::count(step.inputs, at); };
  while (at + 1 < query.steps.size()) {
    if (std::ranges::count_if(query.steps, reads) != 1) return false;
    const auto next = std::ranges::find_if(query.steps, reads);
    if (!PassesOn(*next, at, keys)) return false;
    at = next - query.steps.begin();
  }
  return true;
}

std::vector<pipeline::Slices> DivideRegions(const std::vector<int64_t>& weights, size_t parts) {
  std::vector<std::pair<int64_t, pipeline::Slices>> slices(
      std::min(weights.size(), pipeline::kSlices));
  for (size_t i = 0; i < weights.size(); ++i) {
    auto& [weight, slice] = slices[i % pipeline::kSlices];
    weight += weights[i];
    slice = pipeline::SliceOf(i);
  }
  std::ranges::sort(slices, std::greater());
  std::vector<pipeline::Slices> sets(std::min(parts, slices.size()));
  std::vector<int64_t> loads(sets.size());
  for (size_t i = 0; i < slices.size() && !sets.empty(); ++i) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += slices[i].first;
    sets[lightest - loads.begin()] |= slices[i].second;
  }
  return sets;
}

int64_t PartOutcome::Tuples() const {
  size_t tuples = 1 + seen.size() + bounded.size();
  for (const pipeline::Focus& one : focus) tuples += one.pins.size();
  return static_cast<int64_t>(tuples);
}

void Abridge(PartOutcome& part, int64_t max_tuples) {
  const int64_t relations = part.missing.empty() ? 1 : 2;
  const auto rows = static_cast<size_t>(std::max<int64_t>(1, (max_tuples - 1) / relations));
  MergeExcess(part.seen, rows);
  MergeExcess(part.bounded, rows);
  const int64_t left = max_tuples - 1 - std::ssize(part.seen) - std::ssize(part.bounded);
  for (pipeline::Focus& focus : part.focus) {
    const int64_t share = std::max<int64_t>(left, 0) / std::ssize(part.focus);
    focus.pins.resize(std::min(std::ssize(focus.pins), share));
  }
}

bool Fits(const PartOutcome& part, size_t columns, size_t switches) {
  const auto fits = [&](const Row& row) { return row.cells.size() == columns; };
  return std::ranges::all_of(part.seen, fits) && std::ranges::all_of(part.bounded, fits) &&
         std::ranges::all_of(part.missing, [&](uint32_t s) { return s < switches; });
}

void Append(const PartOutcome& part, PartOutcome& others) {
  if (!part.missing.empty() || !others.missing.empty()) {
    if (others.missing.empty()) others.bounded = others.seen;
    std::ranges::copy(part.missing.empty() ? part.seen : part.bounded,
                      std::back_inserter(others.bounded));
  }
  std::ranges::copy(part.seen, std::back_inserter(others.seen));
  std::set<uint32_t> missing(others.missing.begin(), others.missing.end());
  missing.insert(part.missing.begin(), part.missing.end());
  others.missing.assign(missing.begin(), missing.end());
  others.keyed &= part.keyed;
  if (!others.stopped) others.stopped = part.stopped;
}

void AddLessons(const std::vector<PartOutcome>& parts, const pipeline::Program& program,
                Outcome& outcome) {
  std::map<uint64_t, std::vector<const pipeline::Focus*>> by_tap;
  for (const pipeline::Focus& focus : outcome.focus) by_tap[focus.tap].push_back(&focus);
  for (const PartOutcome& part : parts) {
    for (const pipeline::Focus& focus : part.focus) by_tap[focus.tap].push_back(&focus);
    for (size_t i = 0; i < std::min(part.leaves.size(), outcome.usage.leaves.size()); ++i) {
      outcome.usage.leaves[i].AddDoubts(part.leaves[i]);
    }
  }
  std::vector<pipeline::Focus> all;
  for (const auto& [tap, lists] : by_tap) {
    const auto view = std::ranges::find(program.views, tap, &pipeline::View::tap);
    if (view != program.views.end()) all.push_back({tap, Interleave(lists, view->pin_quota)});
  }
  outcome.focus = std::move(all);
}

}  // namespace needlepoint::dataflow
