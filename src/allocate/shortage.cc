#include "allocate/shortage.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "allocate/sizing.h"
#include "allocate/tap.h"
#include "program/program.h"
#include "query/result.h"

namespace needlepoint::allocate {
namespace {

// Needs are estimates, so a tap that has this part of one is not short.
constexpr double kEnough = 0.75;

struct Lack {
  double has = 1;
  double needs = 0;

  bool Binds() const { return has < kEnough * needs; }
  double Factor() const { return needs / std::max(has, 1.0); }
};

using LackOf = Lack (*)(const Tap&, const program::Table&, const program::View&);

Lack OfCells(const Tap& tap, const program::Table& table, const program::View& view) {
  if (tap.role == Role::kFollower || CountsByRoute(tap) || table.keys.empty()) return {};
  return {static_cast<double>(program::CellsOf(table, view)),
          static_cast<double>(NeededCells(tap))};
}

// Most counts lose spills all the time, and are exact by their pins.
Lack OfSpills(const Tap& tap, const program::Table& table, const program::View& view) {
  if (!NeedsEverySpill(tap) && !tap.load.struggled) return {};
  double quota = 0;
  double draw = 0;
  for (const uint32_t region : view.regions) {
    quota += table.regions[region].spill_quota;
    draw += table.regions[region].pool_draw;
  }
  return {quota + std::min(draw, static_cast<double>(table.spill_pool) + table.switch_pool_draw),
          tap.load.spills.value_or(static_cast<double>(tap.need.spills))};
}

Lack Worst(LackOf lack_of, const Allocation& plan, const AllocatedQuery& query) {
  Lack worst;
  for (const Tap& tap : query.taps) {
    const auto view = std::ranges::find(plan.program.views, tap.id, &program::View::tap);
    if (view == plan.program.views.end()) continue;
    const Lack lack = lack_of(tap, plan.program.tables[view->table], *view);
    if (lack.Factor() > worst.Factor()) worst = lack;
  }
  return worst;
}

const char* Cheaper(const AllocatedQuery& query) {
  return bounds::LeafWithThreshold(query.split) != nullptr ? "a higher threshold, a narrower filter"
                                                           : "a narrower filter";
}

Shortage OfRegisters(const Lack& cells, const AllocatedQuery& query) {
  return {"registers",
          fmt::format("it has {:.0f} of the {:.0f} cells that it needs in each switch. To be exact "
                      "it needs about {:.0f} times `register_bits_per_stage`, {} or fewer other "
                      "queries",
                      cells.has, cells.needs, std::ceil(cells.Factor()), Cheaper(query))};
}

Shortage OfMirrors(const Lack& spills, const AllocatedQuery& query) {
  return {"spills",
          fmt::format("its busiest switch may keep {:.0f} of {:.0f} a window. To be exact it needs "
                      "about {:.0f} times `mirrors_per_second`, or {}",
                      spills.has, spills.needs, std::ceil(spills.Factor()),
                      NeedsEverySpill(query.taps.front()) ? "a narrower filter"
                                                          : "more registers, so that less spills")};
}

Shortage OfTuples(const AllocatedQuery& query) {
  const int64_t reserved = query.IsLate() ? 0 : query.reservation - query.withheld;
  return {"tuples",
          fmt::format("{} a window are reserved for it, and {}. To be exact it needs a larger "
                      "`budget`, {} or fewer other queries",
                      reserved,
                      query.expected_tuples > reserved
                          ? fmt::format("it takes about {}", query.expected_tuples)
                          : "it needed more than the cluster had to spare",
                      Cheaper(query))};
}

}  // namespace

std::optional<Shortage> FindShortage(const Allocation& plan, const AllocatedQuery& query) {
  if (const Lack cells = Worst(OfCells, plan, query); cells.Binds())
    return OfRegisters(cells, query);
  if (query.IsCoarse() || query.expected_tuples > query.reservation - query.withheld)
    return OfTuples(query);
  if (const Lack spills = Worst(OfSpills, plan, query); spills.Binds())
    return OfMirrors(spills, query);
  return std::nullopt;
}

std::optional<Shortage> FindShortage(const Allocation& plan, const AllocatedQuery& query,
                                     std::string_view reason) {
  using enum query::Reason;
  const auto is = [&](query::Reason one) { return reason == query::ReasonName(one); };
  if (!is(kThrottled) && !is(kOverflow) && !is(kCoarse)) return std::nullopt;
  if (const Lack cells = Worst(OfCells, plan, query); cells.Binds())
    return OfRegisters(cells, query);
  if (!is(kOverflow)) return OfTuples(query);
  // The planner has yet to measure a new overflow, and some come from the query's own steps.
  const Lack spills = Worst(OfSpills, plan, query);
  return spills.Binds() ? std::optional(OfMirrors(spills, query)) : std::nullopt;
}

}  // namespace needlepoint::allocate
