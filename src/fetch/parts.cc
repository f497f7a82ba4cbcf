#include "fetch/parts.h"

#include <algorithm>
#include <cmath>

#include "base/require.h"

namespace needlepoint::fetch {
namespace {

using query::Step;
using query::StepKind;

// From one window to the next, the k-th value seldom falls by more than this over the root of k.
constexpr double kLastPlaceFall = 0.7;
constexpr double kLowestFloorShare = 0.5;

Step RowsOverFloor(const Step& top, uint32_t input, int64_t floor) {
  const query::Expr rank{.op = query::Op::kColumn, .column = top.on[0]};
  return {.kind = StepKind::kFilter,
          .inputs = {input},
          .columns = top.columns,
          .condition = {.op = query::Op::kGreater, .args = {rank, {.literals = {floor}}}}};
}

bool TreatsRowsApart(const Step& step, uint32_t input) {
  switch (step.kind) {
    case StepKind::kFilter:
    case StepKind::kMap:
    case StepKind::kLookup:
      return true;
    case StepKind::kJoin:
      return step.inputs[0] != step.inputs[1];
    case StepKind::kLeftJoin:
    case StepKind::kAntiJoin:
      return step.inputs[1] != input;
    default:
      return false;
  }
}

// The last step whose rows each stem from one row of the leaf, if all its rows pass through it.
std::optional<uint32_t> LastStepOfParts(const bounds::SplitQuery& query, uint32_t leaf) {
  const auto is_leaf = [&](const Step& step) {
    return step.kind == StepKind::kLeaf && step.limit == leaf;
  };
  uint32_t at = std::ranges::find_if(query.steps, is_leaf) - query.steps.begin();
  const auto reads = [&](const Step& step) { return std::ranges::count(step.inputs, at) > 0; };
  while (std::ranges::count_if(query.steps, reads) == 1) {
    const auto next = std::ranges::find_if(query.steps, reads);
    if (!TreatsRowsApart(*next, at)) break;
    at = next - query.steps.begin();
  }
  const auto needs_other_rows = [&](const Step& step) {
    return step.inputs.empty() || std::ranges::min(step.inputs) < at;
  };
  if (std::ranges::any_of(std::span(query.steps).subspan(at + 1), needs_other_rows)) {
    return std::nullopt;
  }
  return at;
}

// Where the owner only counts rows, parts send their groups, and need not find exact values.
void LeaveOutValues(Division& division) {
  const auto reads_parts = [](const Step& step) { return std::ranges::count(step.inputs, 0) > 0; };
  if (std::ranges::count_if(division.owner, reads_parts) != 1) return;
  Step& group = division.owner[1];
  const auto counts = [](const query::Aggregate& one) { return one.fold == query::Fold::kCount; };
  if ((group.kind != StepKind::kReduce && group.kind != StepKind::kDistinct) ||
      !std::ranges::all_of(group.aggregates, counts)) {
    return;
  }
  Step map{.kind = StepKind::kMap,
           .inputs = {static_cast<uint32_t>(division.part.size() - 1)},
           .columns = {group.columns.begin(), group.columns.begin() + std::ssize(group.items)},
           .items = group.items};
  for (query::Item& item : group.items) {
    item.expr = {.op = query::Op::kColumn, .type = item.expr.type, .column = item.name};
  }
  division.owner[0].columns = map.columns;
  division.part.push_back(std::move(map));
}

}  // namespace

const Step* Division::Top() const {
  const auto reads_parts = [](const Step& step) { return std::ranges::count(step.inputs, 0) > 0; };
  const bool only_reader = std::ranges::count_if(owner, reads_parts) == 1;
  return only_reader && owner[1].kind == StepKind::kTop ? &owner[1] : nullptr;
}

std::optional<Division> DivideSteps(const bounds::SplitQuery& query, uint32_t leaf) {
  const std::optional<uint32_t> last = LastStepOfParts(query, leaf);
  // Only the owner has the rows of earlier windows.
  if (!last || query::UsesEarlier(query.steps)) return std::nullopt;
  Division division{.part = {query.steps.begin(), query.steps.begin() + *last + 1},
                    .owner = {{.kind = StepKind::kLeaf, .columns = query.steps[*last].columns}}};
  for (Step step : std::span(query.steps).subspan(*last + 1)) {
    for (uint32_t& input : step.inputs) input -= *last;
    division.owner.push_back(std::move(step));
  }
  LeaveOutValues(division);
  return division;
}

int64_t TopFloor(int64_t rows, int64_t last_place) {
  const double share =
      std::max(kLowestFloorShare, 1 - kLastPlaceFall / std::sqrt(static_cast<double>(rows)));
  return static_cast<int64_t>(share * static_cast<double>(std::max<int64_t>(last_place, 0)));
}

bounds::SplitQuery PartQuery(const bounds::SplitQuery& query, uint32_t leaf, int64_t top_floor) {
  const std::optional<Division> division = DivideSteps(query, leaf);
  NP_REQUIRE(division.has_value());
  bounds::SplitQuery part = query;
  part.steps = division->part;
  const auto last = [&] { return static_cast<uint32_t>(part.steps.size() - 1); };
  if (const Step* top = division->Top()) {
    if (top_floor > 0) part.steps.push_back(RowsOverFloor(*top, last(), top_floor));
    Step own = *top;
    own.inputs = {last()};
    part.steps.push_back(std::move(own));
  }
  return part;
}

std::vector<program::Slices> DivideSlices(program::Slices slices, std::span<const double> weights,
                                          size_t count) {
  std::vector<size_t> order;
  program::Slices unused = slices;
  for (size_t slice = 0; slice < weights.size(); ++slice) {
    if ((slices & program::SliceOf(slice)) == 0) continue;
    order.push_back(slice);
    unused &= ~program::SliceOf(slice);
  }
  std::ranges::stable_sort(order, std::greater(), [&](size_t slice) { return weights[slice]; });
  std::vector<program::Slices> sets(std::max<size_t>(std::min(count, order.size()), 1));
  std::vector<std::pair<double, size_t>> loads(sets.size());  // With the number of slices.
  for (const size_t slice : order) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest = {lightest->first + weights[slice], lightest->second + 1};
    sets[lightest - loads.begin()] |= program::SliceOf(slice);
  }
  sets.back() |= unused;
  return sets;
}

}  // namespace needlepoint::fetch
