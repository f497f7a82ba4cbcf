#include "allocate/slot_room.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "allocate/layout.h"
#include "allocate/surge_room.h"
#include "program/resources.h"

namespace needlepoint::allocate {
namespace {

using program::Program;

// A slot takes a flow's packets in one spill. A filter that few packets pass takes few of each
// flow.
constexpr double kHotPacketsPerSpill = 48;
constexpr double kPacketsPerSpill = 3;
constexpr double kMostUnderestimate = 4;

// Of a switch's, the most for one tap. One that has been inexact may have twice that.
constexpr double kWholeSpillShare = 1.0 / 3;

constexpr double kOwnSlotsPerSpill = 0.02;
constexpr double kSharedSlotsPerSpill = 0.09;
constexpr double kFewestOwnSlots = 16;
constexpr double kFewestSharedSlots = 384;
constexpr double kMostSlotShare = 0.3;  // Of the registers.

// Where slots do not all fit, each try has this part of the last one's.
constexpr double kSlotCut = 0.8;
constexpr double kLeastSlotScale = 0.1;
constexpr std::array kKeptSlotScales = {kSlotsLeftByNewcomers, 0.4, 0.3, kSlotsLeftByGrowth, 0.0};
// A table's slots take four units, so those that are guaranteed take at most a quarter of all.
constexpr int64_t kUnitsPerKeepingTable = 16;

struct SlotWish {
  uint32_t table = 0;
  bool wanted = false;
  double shared = 0;
  std::vector<double> own;  // By region.
  double kept = 0;          // The part of it that the table has now, if that is guaranteed.
};

// A flood on a few hosts repeats the pairs of a table that counts hosts.
bool SuitsSlots(const Tap* tap) {
  const program::Table& shape = tap->source.shape;
  return (shape.kind == program::TableKind::kReduce || HasPinBitmaps(*tap)) &&
         program::BitsOf(shape.keys) > 0 && shape.zoom_levels.empty() && !CountsByRoute(*tap);
}

// Where a count cannot be whole, slots still name the victims that share a cell. But a hot table's
// other keys would run down every lease.
bool NamesVictims(const Tap& tap) { return tap.role == Role::kLeader && !tap.load.hot; }

SlotWish WishOf(const SharedTable& shared, uint32_t index, const Network& network) {
  SlotWish wish{index};
  double spills = 0;
  double nets = 0;
  for (const Atom& atom : shared.atoms) {
    bool wanted = false;
    double own_spills = 0;
    for (const Atom::Reader& reader : atom.readers) {
      const Tap& tap = *shared.taps[reader.tap];
      wanted |= NamesVictims(tap);
      if (!CanBeWhole(tap, network) || IsOnlyBounded(tap)) continue;
      wanted = true;
      own_spills = std::max(own_spills, reader.share * AwayShare(tap, network) *
                                            static_cast<double>(SpillsWithSlots(tap)));
    }
    wish.own.push_back(wanted ? kFewestOwnSlots + kOwnSlotsPerSpill * own_spills : 0);
    spills += own_spills;
    nets += wanted ? atom.net_share : 0;
    wish.wanted |= wanted;
  }
  for (const Tap* tap : shared.taps) {
    wish.shared = std::max(wish.shared, std::sqrt(nets) * SurgeSlots(*tap, network));
  }
  wish.shared =
      std::max(std::hypot(wish.shared, kSharedSlotsPerSpill * spills), kFewestSharedSlots);
  return wish;
}

std::vector<SlotWish> WishesOf(const std::vector<SharedTable>& shared, const Network& network) {
  std::vector<SlotWish> wishes;
  if (network.IsBaseline() || !network.config.levers.slots) return wishes;
  for (uint32_t t = 0; t < shared.size(); ++t) {
    if (!shared[t].IsLate() && std::ranges::all_of(shared[t].taps, SuitsSlots))
      wishes.push_back(WishOf(shared[t], t, network));
  }
  std::erase_if(wishes, [](const SlotWish& wish) { return !wish.wanted; });
  return wishes;
}

// By each table's oldest readers, then by the slots that it keeps, and then by how many those
// readers are. So no later query can change the order.
void SortBySeniority(const std::vector<SharedTable>& shared,
                     const std::vector<AllocatedQuery>& queries, std::vector<SlotWish>& wishes) {
  absl::flat_hash_map<const Tap*, Seniority> ranks;
  for (const AllocatedQuery& query : queries) {
    for (const Tap& tap : query.taps) ranks[&tap] = query.Rank();
  }
  std::vector<std::pair<Seniority, int>> places;
  for (const SharedTable& table : shared) {
    std::map<Seniority, int> readers;
    for (const Tap* tap : table.taps) ++readers[ranks[tap]];
    places.emplace_back(readers.begin()->first, -readers.begin()->second);
  }
  std::ranges::stable_sort(wishes, {}, [&](const SlotWish& wish) {
    const auto& [rank, fewer_readers] = places[wish.table];
    return std::tuple(rank, -wish.kept * wish.shared, fewer_readers);
  });
}

// Each table gets `scale` of its wish, or what it keeps up to `kept_scale`, whichever is more.
Program WithSlots(std::span<const SlotWish> wishes, double scale, double kept_scale,
                  Program program) {
  for (const SlotWish& wish : wishes) {
    const double part = std::max(scale, std::min(wish.kept, kept_scale));
    const auto scaled = [&](double slots) {
      return static_cast<uint32_t>(std::ceil(part * slots * (1 - kRoundingError)));
    };
    program::Table& table = program.tables[wish.table];
    table.shared_slots = program::kSharedWays * scaled(wish.shared / program::kSharedWays);
    for (size_t r = 0; r < wish.own.size(); ++r) table.regions[r].own_slots = scaled(wish.own[r]);
  }
  return program;
}

using SlotsByTap = absl::flat_hash_map<uint64_t, double>;

// The shared slots of the first tables with a tap that `keeps` them: the oldest queries', and of
// those the ones that have most. A small network has spills enough to do without.
SlotsByTap SlotsIn(const Allocation& plan, int64_t most_tables, bool (*keeps)(const Tap&)) {
  absl::flat_hash_map<uint64_t, uint32_t> table_of;
  for (const program::View& view : plan.program.views) {
    if (plan.program.tables[view.table].shared_slots > 0) table_of[view.tap] = view.table;
  }
  SlotsByTap slots;
  std::set<uint32_t> tables;
  std::vector<std::tuple<Seniority, int64_t, uint32_t, uint64_t>> turns;
  for (const AllocatedQuery& query : plan.queries) {
    for (const Tap& tap : query.taps) {
      const auto table = table_of.find(tap.id);
      if (table == table_of.end() || tap.late || tap.load.small || !keeps(tap)) continue;
      const int64_t count = plan.program.tables[table->second].shared_slots;
      turns.emplace_back(query.Rank(), -count, table->second, tap.id);
    }
  }
  std::ranges::sort(turns);
  for (const auto& [rank, fewer, table, tap] : turns) {
    if (std::ssize(tables) < most_tables) tables.insert(table);
    if (tables.contains(table)) slots[tap] = plan.program.tables[table].shared_slots;
  }
  return slots;
}

SlotsByTap KeptSlots(const Allocation& plan, const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  const int64_t most_tables = limits.stages * limits.stateful_per_stage / kUnitsPerKeepingTable;
  return SlotsIn(plan, most_tables,
                 [](const Tap& tap) { return tap.load.rows > 0 || tap.load.hot; });
}

std::vector<SlotWish> WishesKeeping(const SlotsByTap& slots, const std::vector<SharedTable>& shared,
                                    const Network& network) {
  std::vector<SlotWish> wishes = WishesOf(shared, network);
  for (SlotWish& wish : wishes) {
    const std::vector<const Tap*>& taps = shared[wish.table].taps;
    const auto tap = std::ranges::find_if(taps, [&](auto* one) { return slots.contains(one->id); });
    if (tap != taps.end()) wish.kept = slots.at((*tap)->id) / wish.shared;
  }
  return wishes;
}

double ShareOf(std::span<const SlotWish> wishes, const Program& program, const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  return static_cast<double>(RegisterBitsOf(WithSlots(wishes, 1, 1, program), limits) -
                             RegisterBitsOf(program, limits)) /
         static_cast<double>(UsableRegisterBits(limits));
}

}  // namespace

bool IsOnlyBounded(const Tap& tap) {
  return tap.role == Role::kFollower && tap.load.hot && tap.source.shape.measures.size() > 1 &&
         !tap.load.struggled;
}

int64_t SpillsWithSlots(const Tap& tap) {
  const Load& load = tap.load;
  if (tap.source.shape.kind == program::TableKind::kDistinct)
    return std::llround(kFollowerSpillMargin * load.volume * load.busiest_share);
  const double flows =
      load.packets * load.busiest_share /
      (load.hot && !split::IsNetworkWide(tap.source) ? kHotPacketsPerSpill : kPacketsPerSpill);
  // What was measured may have been without slots.
  const double most = load.IsLive() || load.small ? kMostUnderestimate * flows : flows;
  return std::min<int64_t>(tap.want.spills, std::llround(most));
}

bool CanBeWhole(const Tap& tap, const Network& network) {
  const double busiest =
      std::min(static_cast<double>(SpillsWithSlots(tap)), tap.load.spills.value_or(INFINITY));
  // The whole network has no home switch, though a surge makes it seem to.
  const double away = split::IsNetworkWide(tap.source) ? 1 : AwayShare(tap, network);
  return away * busiest <=
         (tap.load.struggled ? 2 : 1) * kWholeSpillShare * network.SpillsPerWindow();
}

double SlotShare(const std::vector<SharedTable>& shared, const Program& program,
                 const Network& network) {
  return std::min(ShareOf(WishesOf(shared, network), program, network), kMostSlotShare);
}

Program LendSlots(const std::vector<SharedTable>& shared, const Allocation& plan,
                  const Network& network, const Finisher& finish, Program program) {
  std::vector<SlotWish> wishes = WishesKeeping(KeptSlots(plan, network), shared, network);
  SortBySeniority(shared, plan.queries, wishes);
  std::ranges::stable_partition(wishes, [](const SlotWish& wish) { return wish.kept > 0; });
  // Units and stages decide which tables have any, and bits how many.
  std::vector<SlotWish> granted = wishes;
  const double* kept_scale = kKeptSlotScales.data();
  const auto fit = [&](double scale) {
    Program with = WithSlots(granted, scale, *kept_scale, program);
    return finish(with).ok() ? std::optional(std::move(with)) : std::nullopt;
  };
  if (!wishes.empty() && wishes[0].kept > 0) {
    // They regain what growth has taken, if they all can.
    for (SlotWish& wish : granted) wish.kept = std::ceil(wish.kept);
    // Placement is a heuristic, so more may fit where less does not.
    const auto fits = [&] { return fit(0) || fit(kLeastSlotScale); };
    if (fits()) {
      wishes = granted;
    } else {
      granted = wishes;
      while (*kept_scale > 0 && !fits()) ++kept_scale;
    }
  }
  if (!fit(kLeastSlotScale)) {
    granted.clear();
    for (const SlotWish& wish : wishes) {
      granted.push_back(wish);
      if (!fit(kLeastSlotScale)) granted.pop_back();
    }
  }
  for (double scale = 1; !granted.empty(); scale *= kSlotCut) {
    if (std::optional<Program> with = fit(std::max(scale, kLeastSlotScale)))
      return *std::move(with);
  }
  return program;
}

std::optional<Program> WithKeptSlots(const Allocation& before, SlotsToLeave leave,
                                     const std::vector<SharedTable>& shared, const Network& network,
                                     const Program& program) {
  const auto any = [](const Tap&) { return true; };
  const SlotsByTap kept = leave.of_every_table
                              ? SlotsIn(before, std::ssize(before.program.tables), any)
                              : KeptSlots(before, network);
  if (kept.empty()) return std::nullopt;
  return WithSlots(WishesKeeping(kept, shared, network), 0, leave.part, program);
}

Program WithoutSlots(Program program) {
  program.zoom = {};
  for (program::Table& table : program.tables) {
    table.shared_slots = 0;
    for (program::Region& region : table.regions) region.own_slots = 0;
  }
  return program;
}

}  // namespace needlepoint::allocate
