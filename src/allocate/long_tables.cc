#include "allocate/long_tables.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "allocate/lending.h"
#include "allocate/search.h"
#include "allocate/slot_room.h"
#include "base/wire.h"
#include "program/periods.h"
#include "query/compile.h"
#include "query/windows.h"

namespace needlepoint::allocate {
namespace {

// A count of 32 bits lasts this long at 71 million packets a second, and one of 40 over four hours.
constexpr Nanos kLongestNarrowCount = 60 * kSecond;
constexpr uint8_t kWideCountBits = 40;

// Spills cannot be taken back from a long table. So beyond their needs they all get at most the
// first part of a switch's, and a new one the second part of what is left of that.
constexpr int64_t kLongSpillsDivisor = 2;
constexpr int64_t kNewLongTableDivisor = 8;

constexpr uint32_t kFormerTablesLevel = 2;

// Of a query's registers. New tables start without its pins.
constexpr double kWorthRecalling = 0.25;

// Of one snapshot's part of the agent's memory.
int64_t BytesPerSpill(const program::Table& table) {
  return program::SpillBytes(table) * (program::kSnapshotsHeld + table.periods_kept) /
             program::kSnapshotsHeld +
         1;
}

program::Table WithSpills(program::Table table, std::vector<SpillClaim> claims, int64_t spare) {
  for (SpillClaim& claim : claims) {
    spare += claim.need;
    claim.unpaced = true;
  }
  program::Program alone{.tables = {std::move(table)}};
  DivideSpills({claims}, spare, alone);
  return std::move(alone.tables[0]);
}

// A second plan from the same window replaces tables that have counted nothing.
void RetireTables(Window from, AllocatedQuery& query) {
  const std::vector<program::Program> tables = std::exchange(query.long_tables, {});
  if (bounds::Lookback(query.split) == 0) return;
  auto& former = query.former_tables ? *query.former_tables : query.former_tables.emplace();
  if (former.empty() || former.back().last < from - 1)
    former.push_back({from - 1, program::Together(tables)});
}

void ForgetUnreadTables(Window from, AllocatedQuery& query) {
  if (!query.former_tables) return;
  const Window earliest = from - bounds::Lookback(query.split) * query.split.period.windows;
  std::erase_if(*query.former_tables, [&](const auto& former) { return former.last < earliest; });
  if (query.former_tables->empty()) query.former_tables.reset();
}

void CutLoan(AllocatedQuery& query) {
  for (Tap& tap : query.taps) tap.cut = std::max(tap.cut, kDeepestCut);
}

bool HasLoan(AllocatedQuery query, const Training& training, const Network& network) {
  const auto bits = [&](const program::Program& program) {
    return static_cast<double>(RegisterBitsOf(WithoutSlots(program), network.config.limits));
  };
  const double held = bits(program::Together(std::exchange(query.long_tables, {})));
  CutLoan(query);
  std::vector<AllocatedQuery> alone = {std::move(query)};
  return bits(BuildTables(Share(alone, training, network), network)) <=
         (1 - kWorthRecalling) * held;
}

}  // namespace

void SetWindows(const query::Query& query, Nanos window_length, split::Split& split) {
  const Period period = query::PeriodOf(query, window_length);
  split.query.period = period;
  split.query.every = query.every;
  split.query.ceilings = bounds::Ceilings::For(period.windows * window_length);
  if (!period.IsLong()) return;
  for (split::Source& source : split.sources) {
    source.shape.period = period;
    source.shape.periods_kept = query::Lookback(query);
    if (query.every > kLongestNarrowCount) source.shape.measures[0].bits = kWideCountBits;
  }
}

void KeepApart(AllocatedQuery& query) {
  if (!query.split.period.IsLong()) return;
  uint64_t form = query.meaning;
  for (const Tap& tap : query.taps) form = Mix(form, tap.id);
  for (Tap& tap : query.taps) {
    tap.id = Mix(tap.id, form);
    tap.long_form = form;
  }
  for (bounds::Leaf& leaf : query.split.leaves) leaf.tap = Mix(leaf.tap, form);
}

void FindLongTables(const std::vector<AllocatedQuery>& queries, std::vector<SharedTable>& shared) {
  absl::flat_hash_map<uint64_t, const program::Program*> by_tap;
  for (const AllocatedQuery& query : queries) {
    for (const program::Program& fixed : query.long_tables) {
      for (const program::View& view : fixed.views) by_tap[view.tap] = &fixed;
    }
  }
  for (SharedTable& table :
       std::ranges::stable_partition(shared, std::not_fn(&SharedTable::IsLong))) {
    table.fixed = by_tap[table.taps.front()->id];
    if (table.fixed != nullptr) table.atoms.clear();
  }
}

void AddFixedViews(const std::vector<SharedTable>& shared, program::Program& program) {
  for (uint32_t t = 0; t < shared.size(); ++t) {
    if (shared[t].fixed == nullptr) continue;
    for (const program::View& view : shared[t].fixed->views)
      program.views.emplace_back(view).table = t;
  }
}

std::vector<program::Table> TakeLongTables(const std::vector<SharedTable>& shared, int64_t& budget,
                                           int64_t& memory,
                                           std::vector<std::vector<SpillClaim>>& claims,
                                           program::Program& program) {
  const size_t first = std::ranges::find_if(shared, &SharedTable::IsLong) - shared.begin();
  const int64_t others_budget = budget - budget / kLongSpillsDivisor;
  const int64_t others_memory = memory - memory / kLongSpillsDivisor;
  std::vector<program::Table> taken(shared.size() - first);
  for (const bool fixed : {true, false}) {
    for (size_t t = first; t < shared.size(); ++t) {
      if ((shared[t].fixed != nullptr) != fixed) continue;
      const int64_t bytes = BytesPerSpill(program.tables[t]);
      const int64_t spare = std::min(budget - others_budget, (memory - others_memory) / bytes);
      program::Table& table = taken[t - first];
      table = fixed ? shared[t].fixed->tables[0]
                    : WithSpills(program.tables[t], claims[t],
                                 std::max<int64_t>(spare, 0) / kNewLongTableDivisor);
      budget = std::max<int64_t>(budget - program::MostSpills(table), 0);
      memory -= program::MostSpills(table) * bytes;
    }
  }
  program.tables.resize(first);
  claims.resize(first);
  return taken;
}

void FixLongTables(Allocation& plan) {
  const std::vector<program::Program> tables = program::LongTablesOf(plan.program);
  for (AllocatedQuery& query : plan.queries) {
    const auto is_read = [&](const program::View& view) {
      return std::ranges::count(query.taps, view.tap, &Tap::id) > 0;
    };
    query.long_tables.clear();
    for (const program::Program& table : tables) {
      if (std::ranges::any_of(table.views, is_read)) query.long_tables.push_back(table);
    }
  }
}

bool MatchInPlace(const AllocatedQuery& form, AllocatedQuery& running) {
  if (running.long_tables.empty()) return false;
  std::map<program::Match, program::Match> new_matches;  // By the old ones.
  std::set<program::Match> distinct;
  std::map<uint64_t, uint64_t> ids;
  for (size_t i = 0; i < running.taps.size(); ++i) {
    split::Source source = running.taps[i].source;
    const program::Match& match = form.taps[i].source.shape.match;
    const auto known = new_matches.emplace(std::exchange(source.shape.match, match), match).first;
    if (known->second != match || wire::Encode(source) != wire::Encode(form.taps[i].source))
      return false;
    distinct.insert(match);
    ids[form.taps[i].id] = running.taps[i].id;
  }
  const auto old_tap = [&](const bounds::Leaf& leaf) { return ids.at(leaf.tap); };
  if (distinct.size() != new_matches.size() ||
      !std::ranges::equal(form.split.leaves, running.split.leaves, {}, old_tap, &bounds::Leaf::tap))
    return false;
  for (Tap& tap : running.taps) tap.source.shape.match = new_matches.at(tap.source.shape.match);
  for (program::Program& own : running.long_tables)
    own.tables[0].match = new_matches.at(own.tables[0].match);
  return true;
}

bool CanChangeTables(const AllocatedQuery& query, Window from, uint32_t level) {
  return query.split.period.FirstOf(from) == from &&
         (level >= kFormerTablesLevel || bounds::Lookback(query.split) == 0);
}

void FollowTables(AllocatedQuery running, Window from, AllocatedQuery& query) {
  if (wire::Encode(running.long_tables) != wire::Encode(query.long_tables))
    RetireTables(from, running);
  ForgetUnreadTables(from, running);
  query.former_tables = std::move(running.former_tables);
}

bool RecallLoans(const std::map<size_t, AllocatedQuery>& grown, const Training& training,
                 const Network& network, Allocation& plan) {
  if (grown.empty()) return false;
  const Seniority rank =
      std::ranges::min(grown | std::views::values | std::views::transform(&AllocatedQuery::Rank));
  std::vector<size_t> borrowers;
  for (size_t i = 0; i < plan.queries.size(); ++i) {
    const AllocatedQuery& query = plan.queries[i];
    if (!query.long_tables.empty() && query.Rank() > rank &&
        CanChangeTables(query, 0, plan.members.level) && HasLoan(query, training, network))
      borrowers.push_back(i);
  }
  if (borrowers.empty()) return false;
  std::ranges::stable_sort(borrowers, {}, [&](size_t i) { return plan.queries[i].Rank(); });
  std::vector<AllocatedQuery> wanted = plan.queries;
  for (const auto& [i, query] : grown) {
    if (query.Rank() != rank || query.IsLate()) continue;
    wanted[i] = query;
    for (Tap& tap : wanted[i].taps)
      KeepRegisters(std::max(SpareShare(tap.cut), tap.kept_spare), tap);
  }
  const Lender lender(Claim::kGrowth, plan, training, network);
  const size_t spared = MostThatFit(borrowers.size(), [&](size_t count) {
    std::vector<AllocatedQuery> renewed = wanted;
    for (const size_t i : std::span(borrowers).subspan(count)) renewed[i].long_tables.clear();
    return lender.CheckRoom(std::move(renewed)).ok();
  });
  for (const size_t i : std::span(borrowers).subspan(spared)) {
    plan.queries[i].outgrown = true;
    CutLoan(plan.queries[i]);
  }
  return spared < borrowers.size();
}

void RenewLongTables(Allocation& plan, const Training& training, const Network& network) {
  const auto is_due = [&](const AllocatedQuery& query) {
    return query.outgrown && CanChangeTables(query, plan.from, plan.members.level);
  };
  for (AllocatedQuery& query : plan.queries) ForgetUnreadTables(plan.from, query);
  if (std::ranges::none_of(plan.queries, is_due)) return;
  Allocation renewed = plan;
  for (size_t i = 0; i < plan.queries.size(); ++i) {
    if (!is_due(plan.queries[i])) continue;
    plan.queries[i].outgrown = false;
    plan.queries[i].revised_for = plan.from;
    AllocatedQuery& query = renewed.queries[i] = plan.queries[i];
    const bool grows = !HasLoan(query, training, network);
    RetireTables(plan.from, query);
    if (grows) {
      while (KeepLess(query)) continue;  // It has never had that room.
    }
  }
  if (Lender(Claim::kGrowth, plan, training, network).LayOut(renewed).ok())
    plan = std::move(renewed);
}

}  // namespace needlepoint::allocate
