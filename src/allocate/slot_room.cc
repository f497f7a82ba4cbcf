#include "allocate/slot_room.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "allocate/layout.h"
#include "allocate/surge_room.h"
#include "program/resources.h"
#include "program/zoom_rows.h"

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
// A table's slots take four units, so those that are guaranteed take at most a quarter of all.
constexpr int64_t kUnitsPerKeepingTable = 16;

struct SlotWish {
  uint32_t table = 0;
  bool wanted = false;
  double shared = 0;
  std::vector<double> own;  // By region.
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

// By each table's oldest readers, and then by how many those are. So no later query can change the
// order.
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
  std::ranges::stable_sort(wishes, {}, [&](const SlotWish& wish) { return places[wish.table]; });
}

Program WithSlots(std::span<const SlotWish> wishes, double scale, Program program) {
  const auto scaled = [&](double slots) { return static_cast<uint32_t>(std::ceil(scale * slots)); };
  for (const SlotWish& wish : wishes) {
    program::Table& table = program.tables[wish.table];
    table.shared_slots = program::kSharedWays * scaled(wish.shared / program::kSharedWays);
    for (size_t r = 0; r < wish.own.size(); ++r) table.regions[r].own_slots = scaled(wish.own[r]);
  }
  return program;
}

using SlotsByTap = absl::flat_hash_map<uint64_t, double>;

// The shared slots of the first tables with a tap that `keeps` them. A small network has spills
// enough to do without.
SlotsByTap SlotsIn(const Allocation& plan, int64_t most_tables, bool (*keeps)(const Tap&)) {
  absl::flat_hash_map<uint64_t, uint32_t> table_of;
  for (const program::View& view : plan.program.views) {
    if (plan.program.tables[view.table].shared_slots > 0) table_of[view.tap] = view.table;
  }
  SlotsByTap slots;
  std::set<uint32_t> tables;
  for (const AllocatedQuery& query : plan.queries) {
    for (const Tap& tap : query.taps) {
      const auto table = table_of.find(tap.id);
      if (table == table_of.end() || tap.late || tap.load.small || !keeps(tap)) continue;
      if (std::ssize(tables) < most_tables) tables.insert(table->second);
      if (tables.contains(table->second))
        slots[tap.id] = plan.program.tables[table->second].shared_slots;
    }
  }
  return slots;
}

SlotsByTap KeptSlots(const Allocation& plan, const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  const int64_t most_tables = limits.stages * limits.stateful_per_stage / kUnitsPerKeepingTable;
  return SlotsIn(plan, most_tables, [](const Tap& tap) { return tap.load.rows > 0; });
}

Program WithSlotsOf(const SlotsByTap& slots, double most_scale,
                    const std::vector<SharedTable>& shared, const Network& network,
                    Program program) {
  for (const SlotWish& wish : WishesOf(shared, network)) {
    const std::vector<const Tap*>& taps = shared[wish.table].taps;
    const auto tap = std::ranges::find_if(taps, [&](auto* one) { return slots.contains(one->id); });
    if (tap == taps.end()) continue;
    const double scale = std::min(most_scale, slots.at((*tap)->id) / wish.shared);
    program = WithSlots({&wish, 1}, scale, std::move(program));
  }
  return program;
}

double ShareOf(std::span<const SlotWish> wishes, const Program& program, const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  return static_cast<double>(RegisterBitsOf(WithSlots(wishes, 1, program), limits) -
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
  std::vector<SlotWish> wishes = WishesOf(shared, network);
  SortBySeniority(shared, plan.queries, wishes);
  std::ranges::stable_partition(wishes, [&, kept = KeptSlots(plan, network)](const SlotWish& wish) {
    return std::ranges::any_of(shared[wish.table].taps,
                               [&](const Tap* tap) { return kept.contains(tap->id); });
  });
  // Units and stages decide which tables have any, and bits how many.
  std::vector<SlotWish> granted = wishes;
  const auto fit = [&](double scale) {
    Program with = WithSlots(granted, scale, program);
    return finish(with).ok() ? std::optional(std::move(with)) : std::nullopt;
  };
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

absl::Status CheckKeptSlots(const Allocation& before, const std::vector<SharedTable>& shared,
                            const Network& network, const Program& program) {
  const SlotsByTap kept = KeptSlots(before, network);
  if (kept.empty()) return absl::OkStatus();
  Program with = WithSlotsOf(kept, kLeastSlotScale, shared, network, program);
  return program::PlaceAround(before.program.zoom.hosts, with, network.config.limits);
}

absl::Status CheckAllSlots(const Allocation& before, const std::vector<SharedTable>& shared,
                           const Network& network, const Program& program) {
  const SlotsByTap all =
      SlotsIn(before, std::ssize(before.program.tables), [](const Tap&) { return true; });
  if (all.empty()) return absl::OkStatus();
  const bool adds_table = program.tables.size() > before.program.tables.size();
  Program with = WithSlotsOf(all, adds_table ? 1 : kLeastSlotScale, shared, network, program);
  return program::PlaceAround(before.program.zoom.hosts, with, network.config.limits);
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
