#include "allocate/layout.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "allocate/candidates.h"
#include "allocate/cell_widths.h"
#include "allocate/close_hosts.h"
#include "allocate/long_tables.h"
#include "allocate/slot_room.h"
#include "allocate/spill_quotas.h"
#include "allocate/surge_room.h"
#include "allocate/zoom_room.h"
#include "base/proto.h"
#include "program/direct_routes.h"
#include "program/limits.h"
#include "program/zoom_rows.h"

namespace needlepoint::allocate {
namespace {

using program::Program;
using program::Region;
using program::Table;

constexpr int64_t kFewestRegionCells = 4;
constexpr double kGreatWant = 4'096;  // Cells, pins or cache slots.
constexpr int kSignificantBits = 3;
constexpr double kPinPriority = 16;  // A pin does far more for exactness than a cell does.
constexpr double kSurgePriority = 8;
constexpr double kCloseCachePriority = 8;
constexpr uint8_t kDeepestCutForDenseSamples = 12;

constexpr int64_t kLateSpillsDivisor = 50;  // Late queries may need this part of the spills.
constexpr int64_t kMostSteadySpills = 4'096;

// A cache with this part of its want lets few repeats through, and the smallest this many times the
// pairs.
constexpr double kTightCacheShare = 0.25;
constexpr double kMostLeak = 3;

// Whole spills make a key exact before it is pinned. That matters most where rows come and go.
constexpr double kTapWorthWithRows = 2;
// A flood stands out far sooner behind a filter.
constexpr double kWorthToHotLeader = 0.25;
constexpr double kWorthIfOnlyBounded = 1.0 / 64;
// A distinct count that is only compared seldom needs all its spills.
constexpr double kWorthToVerdicts = 1.0 / 8;
// In a surge it has too many victims for their dense samples to be fetched.
constexpr double kWorthToWideSample = 1.0 / 64;
constexpr double kWorthIfKept = 4;
constexpr int64_t kKeptPoolDivisor = 4;  // A tap that wants more of the switch's keeps no place.

// How far a tap gets from its need towards its want, from 0 to 1.
double Satisfaction(const Tap& tap, int64_t Room::*part, double spare) {
  // Each repeat that a cache lets through lifts an upper bound. A hot table has the most repeats,
  // and they matter near the threshold.
  const bool close = tap.role == Role::kLeader && tap.load.hot && tap.load.rows > 0;
  if (part == &Room::cache_slots && close) spare *= kCloseCachePriority;
  if (part == &Room::pins) spare *= kPinPriority;
  // Modest wants are cut last, so that a few great ones cannot take everything from the rest.
  const double lack = static_cast<double>(std::max<int64_t>(1, tap.want.*part - tap.need.*part));
  const double kept = static_cast<double>(tap.kept.*part - tap.need.*part) / lack;
  const double share = std::min(1.0, spare * std::sqrt(std::max(1.0, kGreatWant / lack)));
  // In whole cells, pins or slots, as that is how they are kept.
  return std::clamp(kept, std::floor(share * lack + kRoundingError) / lack, 1.0);
}

double GrantedAt(double spare, const Tap& tap, const Atom::Reader& reader, int64_t Room::*part) {
  const double need = reader.share * static_cast<double>(tap.need.*part);
  const double want = reader.spare_share * static_cast<double>(tap.want.*part);
  return std::lerp(need, std::max(need, want), Satisfaction(tap, part, spare));
}

double Granted(const Tap& tap, const Atom::Reader& reader, int64_t Room::*part) {
  const double of_needs = tap.cut > kDeepestCut ? SpareShare(tap.cut - kDeepestCut) : 1;
  return of_needs * GrantedAt(SpareShare(tap.cut), tap, reader, part);
}

double SpareOf(const Tap& tap) { return std::max(SpareShare(tap.cut), tap.kept_spare); }

// Rounds up coarsely, so that a small change of plan leaves most regions as they are.
uint32_t Quantize(double amount) {
  const auto whole = static_cast<uint32_t>(std::ceil(amount));
  const uint32_t step = std::max(1U, std::bit_floor(whole) >> kSignificantBits);
  return (whole + step - 1) / step * step;
}

uint32_t PinQuota(const Tap& tap) {
  return std::max(FewestPins(tap), static_cast<uint32_t>(Granted(tap, {}, &Room::pins)));
}

// Of the room that the tap wants for a surge.
double SurgeShare(const Tap& tap, double priority) {
  return std::min(1.0, priority * SpareOf(tap));
}

// The pins that a table has beyond its readers' own: for its share of a surge's victims.
uint32_t PooledPins(const SharedTable& shared, const Network& network) {
  double pins = 0;
  for (const Tap* tap : shared.taps) {
    pins = std::max(pins, SurgeShare(*tap, kPinPriority) * SurgePins(*tap, network));
  }
  double nets = 0;
  for (const Atom& atom : shared.atoms) nets += atom.net_share;
  // A narrow scope can get well over its share by chance.
  return Quantize(std::sqrt(nets) * pins);
}

bool IsLate(const SharedTable& shared, const Atom& atom) {
  return std::ranges::all_of(
      atom.readers, [&](const Atom::Reader& reader) { return shared.taps[reader.tap]->late; });
}

// Calls `visit` with each tap that has demands on the atom, and the atom's shares of them.
void ForEachReader(const SharedTable& shared, const Atom& atom, const Network& network,
                   const auto& visit) {
  for (const Atom::Reader& reader : atom.readers) visit(*shared.taps[reader.tap], reader);
  if (!atom.close_for) return;
  const Tap& tap = *shared.taps[*atom.close_for];
  const bool dense = SpareOf(tap) >= SpareShare(kDeepestCutForDenseSamples);
  visit(ForCloseHost(tap, dense, network), Atom::Reader{});
}

// The most demanding reader decides everything but pins, of which each has its own. A late
// reader makes do with the sample and the spills of earlier ones.
Region RegionFor(const SharedTable& shared, const Atom& atom, const Network& network) {
  if (CountsByRoute(*shared.taps.front())) return {};
  const Table& shape = shared.taps.front()->source.shape;
  Region region{.sample_shift = program::kMaxSampleShift, .thinning = ~0U};
  const bool late = IsLate(shared, atom);
  const auto for_surge = [&](const Tap& tap, double amount) {
    return Quantize(SurgeShare(tap, kSurgePriority) * atom.net_share * amount);
  };
  ForEachReader(shared, atom, network, [&](const Tap& tap, const Atom::Reader& reader) {
    region.cells = std::max(region.cells, Quantize(Granted(tap, reader, &Room::cells)));
    region.cells = std::max(region.cells, for_surge(tap, SurgeCells(tap, network)));
    region.cache_slots =
        std::max({region.cache_slots, Quantize(Granted(tap, reader, &Room::cache_slots)),
                  for_surge(tap, SurgeCacheSlots(tap, network))});
    if (tap.late == late) {
      region.sample_shift = std::min(region.sample_shift, tap.sample_shift);
      region.thinning = std::min(region.thinning, tap.thinning);
    }
    if (shape.zoom_levels.empty()) {
      region.pins += static_cast<uint32_t>(std::ceil(reader.share * PinQuota(tap)));
    }
  });
  region.cells = shape.keys.empty() ? 1 : std::max<uint32_t>(region.cells, kFewestRegionCells);
  return region;
}

// How many times a pair is spilled, given how far the cache was cut. Measured spills include that.
double LeakOf(const Tap& tap) {
  if (tap.want.cache_slots == 0 || split::OnlyOpens(tap.source.shape) || tap.load.IsLive())
    return 1;
  const double kept =
      Granted(tap, {}, &Room::cache_slots) / static_cast<double>(tap.want.cache_slots);
  return std::lerp(kMostLeak, 1.0, std::min(1.0, kept / kTightCacheShare));
}

double WorthOfSpills(const Tap& tap) {
  const bool busy = tap.load.struggled || tap.load.rows > 0;
  if (tap.source.shape.kind == program::TableKind::kDistinct && tap.role == Role::kLeader &&
      !tap.exact_counts) {
    const bool wide_sample = tap.sample_shift > 0 && split::IsNetworkWide(tap.source);
    return wide_sample ? kWorthToWideSample : kWorthToVerdicts * (busy ? kTapWorthWithRows : 1);
  }
  if (tap.kept.spills > 0 && tap.load.rows > 0) return kWorthIfKept;
  if (busy) return kTapWorthWithRows;
  if (tap.role == Role::kFollower) return IsOnlyBounded(tap) ? kWorthIfOnlyBounded : 1;
  return tap.load.hot ? kWorthToHotLeader : 1;
}

SpillClaim ClaimFor(const SharedTable& shared, const Atom& atom, bool has_slots,
                    const Network& network) {
  const bool reduces = shared.taps.front()->source.shape.kind == program::TableKind::kReduce;
  // A count of hosts needs all its spills too, to show that a flooded network has few.
  const bool needs_all = reduces || has_slots;
  SpillClaim claim{.worth = kRoundingError, .late = IsLate(shared, atom)};
  claim.inherited = true;
  // All readers of a count estimate the same collisions, and the narrowest knows them best.
  double narrowest = 0;
  for (const Atom::Reader& reader : atom.readers) {
    if (shared.taps[reader.tap]->late == claim.late) narrowest = std::max(narrowest, reader.share);
  }
  ForEachReader(shared, atom, network, [&](const Tap& tap, const Atom::Reader& reader) {
    if (tap.late != claim.late) return;
    const double leak = LeakOf(tap);
    const auto part = [](int64_t spills, double share) {
      return std::llround(share * static_cast<double>(spills));
    };
    const bool has_margin = !reduces && tap.role == Role::kFollower;
    const double away = AwayShare(tap, network) / (has_margin ? kFollowerSpillMargin : 1);
    claim.need =
        std::max<int64_t>(claim.need, part(tap.need.spills, reader.share) + tap.need.burst);
    const bool takes_any = tap.load.small || tap.role == Role::kWhole;
    if (reduces && !takes_any && !CanBeWhole(tap, network)) return;
    const int64_t wanted = has_slots ? SpillsWithSlots(tap) : tap.want.spills;
    const int64_t spills = needs_all && reader.share < narrowest ? 0 : wanted;
    claim.usual = std::max<int64_t>(claim.usual, part(spills, leak * reader.share * away));
    claim.peak =
        std::max<int64_t>(claim.peak, part(spills, leak * reader.spare_share) + tap.want.burst);
    claim.inherited &= tap.need.spills <= tap.inherited_spills;
    claim.unpaced |= tap.load.small;
    // A query with rows reads spills in most windows, and a surge can empty its table's pool.
    if (tap.load.rows > 0 && tap.role == Role::kFollower && !reduces) {
      claim.steady = std::max<int64_t>(
          claim.steady, part(std::min(tap.want.spills, kMostSteadySpills), reader.share));
    }
    if (!claim.late) {
      claim.reserve = std::max<int64_t>({claim.reserve, SurgeReserve(tap, atom.net_share, network),
                                         part(PinnedReserve(tap), reader.share)});
    }
    // Narrower readers pay for some of a wide count's regions.
    claim.worth += std::min(1.0, 2 * reader.share) * WorthOfSpills(tap);
  });
  return claim;
}

// Keeps within the rate of mirrors, and within the agent's memory for them.
absl::Status SetSpillQuotas(const std::vector<SharedTable>& shared, const Network& network,
                            Program& program) {
  const Config& config = network.config;
  std::vector<std::vector<SpillClaim>> claims;
  for (const SharedTable& table : shared) {
    std::vector<SpillClaim>& of_table = claims.emplace_back();
    if (table.fixed != nullptr) continue;
    for (const Region& region : program.tables[claims.size() - 1].regions) {
      const Atom& atom = table.atoms[of_table.size()];
      of_table.push_back(ClaimFor(table, atom, region.own_slots > 0, network));
    }
  }
  int64_t memory = config.limits.agent_memory_bytes / program::kSnapshotsHeld -
                   UsableRegisterBits(config.limits) / program::kBanks / 8;
  int64_t budget = program::SpillsPerWindow(config.limits, config.window_length);
  std::vector<Table> long_tables = TakeLongTables(shared, budget, memory, claims, program);
  if (!network.IsBaseline()) NP_RETURN_IF_ERROR(LimitMirrors(claims, memory, budget, program));
  for (;; budget = budget / 4 * 3) {
    DivideSpills(claims, budget, program);
    if (program::MostSpillBytes(program) <= memory || budget == 0) break;
  }
  std::ranges::move(long_tables, std::back_inserter(program.tables));
  return absl::OkStatus();
}

// A tap keeps its id when a switch joins that its match must take in.
uint64_t IdOfCounts(const Tap& tap) {
  return TestsOrigin(tap.source) ? proto::Fingerprint(tap.id, tap.source) : tap.id;
}

// Two versions of a query can have the same tap, and then read one view.
void AddViews(const std::vector<SharedTable>& shared, Program& program) {
  absl::flat_hash_map<uint64_t, size_t> by_tap;
  for (uint32_t t = 0; t < shared.size(); ++t) {
    for (uint32_t r = 0; r < shared[t].atoms.size(); ++r) {
      const Region& region = program.tables[t].regions[r];
      const uint64_t content = proto::Fingerprint(shared[t].atoms[r].routes, region.cells,
                                                  region.sample_shift, region.thinning);
      for (const Atom::Reader& reader : shared[t].atoms[r].readers) {
        const Tap& tap = *shared[t].taps[reader.tap];
        const auto [entry, added] = by_tap.try_emplace(tap.id, program.views.size());
        if (added) program.views.push_back({.id = IdOfCounts(tap), .tap = tap.id, .table = t});
        program::View& view = program.views[entry->second];
        view.pin_quota = std::max(view.pin_quota, PinQuota(tap));
        if (!view.regions.empty() && view.regions.back() == r) continue;
        view.regions.push_back(r);
        view.id = Mix(view.id, content);
      }
    }
  }
  absl::flat_hash_set<uint64_t> pooling;
  for (const SharedTable& table : shared) {
    const bool late = table.IsLate();
    for (const Tap* tap : table.taps) {
      if (tap->late == late) pooling.insert(tap->id);
    }
  }
  for (program::View& view : program.views) {
    const Table& table = program.tables[view.table];
    if (view.pin_quota == 0 || !table.zoom_levels.empty() || !pooling.contains(view.tap)) continue;
    uint32_t pins = 0;
    for (const Region& region : table.regions) pins += region.pins;
    view.pooled_pins = pins - std::min(pins, view.pin_quota);
    view.pin_quota += view.pooled_pins;
  }
}

absl::Status Finish(const std::vector<SharedTable>& shared, const Network& network,
                    const program::HostRows& hosts, Program& program) {
  NP_RETURN_IF_ERROR(SetSpillQuotas(shared, network, program));
  NP_RETURN_IF_ERROR(program::PlaceAround(hosts, program, network.config.limits));
  return program::Check(program, network.config.limits, network.config.window_length);
}

void KeepSpills(const program::View& view, const Table& table, Tap& tap) {
  const auto draws = [&](uint32_t region) { return table.regions[region].pool_draw > 0; };
  if (!std::ranges::all_of(view.regions, draws)) {
    tap.kept.spills = 0;
  } else if (tap.kept.spills == 0 &&
             tap.want.spills <= table.spill_pool + table.switch_pool_draw / kKeptPoolDivisor) {
    tap.kept.spills = tap.want.spills;
  }
}

// Those with most routes save most. A long table that is running stays as it is.
void GiveDirectRoutes(const std::vector<SharedTable>& shared, const SwitchLimits& limits,
                      Program& program) {
  std::vector<size_t> order;
  for (size_t t = 0; t < shared.size(); ++t) {
    if (shared[t].fixed == nullptr) order.push_back(t);
  }
  std::ranges::stable_sort(order, std::greater(),
                           [&](size_t t) { return program.tables[t].routes.size(); });
  for (const size_t t : order) program::OfferDirectRoutes(t, limits, program);
}

// A flow's packets come close together. Opens, and a flood on a few hosts, repeat at any time.
bool CachesFlows(const Table& table) {
  const auto thins = [](const Region& region) { return region.thinning > 1; };
  return std::ranges::any_of(table.regions, &Region::cache_slots) && !split::OnlyOpens(table) &&
         std::ranges::none_of(table.regions, thins);
}

}  // namespace

int64_t UsableRegisterBits(const SwitchLimits& limits) {
  // The first stage looks fields up, and the last one meters.
  return std::max<int64_t>(1, limits.stages - 2) * limits.register_bits_per_stage;
}

int64_t RegisterBitsOf(const Program& program, const SwitchLimits& limits) {
  int64_t bits = 0;
  for (const Table& table : program.tables) {
    for (const program::Array& array : program::ArraysOf(table, limits)) bits += array.Bits();
  }
  return bits;
}

double SpareShare(uint8_t cut) { return cut >= kDeepestCut ? 0 : std::exp2(-0.5 * cut); }

Program BuildTables(const std::vector<SharedTable>& shared, const Network& network) {
  Program program;
  for (const SharedTable& from : shared) {
    if (from.fixed != nullptr) {
      program.tables.push_back(from.fixed->tables[0]);
      continue;
    }
    Table& table = program.tables.emplace_back(from.taps.front()->source.shape);
    table.route_field = from.taps.front()->source.scope_field;
    NarrowCells(from.taps, table);
    table.pin_bitmaps =
        std::ranges::all_of(from.taps, [](const Tap* tap) { return HasPinBitmaps(*tap); });
    for (const Tap* tap : from.taps) {
      const double skips = SurgeShare(*tap, kPinPriority) * SurgeSkips(*tap, network);
      table.skip_entries = std::max(table.skip_entries, Quantize(skips));
    }
    for (const Atom& atom : from.atoms) {
      for (const Prefix& route : atom.routes) {
        table.routes.push_back({route, static_cast<uint32_t>(table.regions.size())});
      }
      Region& region = table.regions.emplace_back(RegionFor(from, atom, network));
      // Where it thins, only pinned keys would use the cache.
      if (table.pin_bitmaps && region.thinning > 1) region.cache_slots = 0;
    }
    if (!table.regions.empty()) table.regions[0].pins += PooledPins(from, network);
    if (network.level >= program::kPairCacheLevel && CachesFlows(table) && HasNarrowPairs(table))
      table.keeps_latest_pairs = true;
  }
  if (network.HasDirectRoutes()) GiveDirectRoutes(shared, network.config.limits, program);
  return program;
}

absl::StatusOr<Program> BuildProgram(const std::vector<SharedTable>& shared,
                                     const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  Program program = BuildTables(shared, network);
  if (RegisterBitsOf(program, limits) > limits.stages * limits.register_bits_per_stage)
    return OverLimit("register_bits_per_stage is used up");
  AddViews(shared, program);
  AddFixedViews(shared, program);
  NP_RETURN_IF_ERROR(Finish(shared, network, {}, program));
  return program;
}

absl::Status CheckSlotsAndHostRows(const Allocation& before, SlotsToLeave leave,
                                   const std::vector<SharedTable>& shared, const Network& network,
                                   const Program& program) {
  std::optional<Program> with = WithKeptSlots(before, leave, shared, network, program);
  if (!with) return absl::OkStatus();
  const program::HostRows& hosts = before.program.zoom.hosts;
  NP_RETURN_IF_ERROR(Finish(shared, network, hosts, *with));
  return CheckHostRows(hosts.seats.size(), shared, network, *with);
}

absl::Status CheckLateSpills(const std::vector<SharedTable>& shared, const Network& network) {
  double needs = 0;
  for (const SharedTable& table : shared) {
    for (const Atom& atom : table.atoms) {
      if (IsLate(table, atom))
        needs += static_cast<double>(ClaimFor(table, atom, /*has_slots=*/false, network).need);
    }
  }
  if (needs <= network.SpillsPerWindow() / kLateSpillsDivisor) return absl::OkStatus();
  return OverLimit("mirrors_per_second is used up");
}

absl::Status CheckWholeSpills(const std::vector<SharedTable>& shared, const Network& network) {
  int64_t needs = 0;
  int64_t of_counts = 0;
  for (const SharedTable& table : shared) {
    std::vector<SpillClaim> claims;
    claims.reserve(table.atoms.size());
    for (const Atom& atom : table.atoms)
      claims.push_back(ClaimFor(table, atom, /*has_slots=*/false, network));
    const int64_t windows = table.taps.front()->source.shape.period.windows;
    if (std::ranges::none_of(table.taps, [](const Tap* tap) { return NeedsEverySpill(*tap); })) {
      of_counts += WantedSpills(claims) / windows;
      continue;
    }
    for (const SpillClaim& claim : claims) needs += claim.need / windows;
  }
  if (needs <= SpillsBesideCounts(of_counts, std::llround(network.SpillsPerWindow())))
    return absl::OkStatus();
  return OverLimit("mirrors_per_second is used up");
}

void KeepRegisters(double spare, Tap& tap) {
  for (const auto part : {&Room::cells, &Room::pins, &Room::cache_slots})
    tap.kept.*part = static_cast<int64_t>(GrantedAt(spare, tap, {}, part) + kRoundingError);
  tap.kept_spare = std::max(tap.kept_spare, spare);
}

void Adopt(const std::vector<SharedTable>& shared, Program program, const Network& network,
           Allocation& plan) {
  Program lent = program;
  const program::ZoomRows zoom = MakeRoomToZoom(shared, network, lent);
  const size_t host_rows =
      zoom.hosts.seats.empty()
          ? 0
          : std::min(plan.program.zoom.hosts.seats.size(), HostRowsBeside(shared, network, lent));
  const auto finish = [&](Program& with) {
    NP_RETURN_IF_ERROR(Finish(shared, network, zoom.hosts, with));
    return CheckHostRows(host_rows, shared, network, with);
  };
  lent = LendSlots(shared, plan, network, finish, std::move(lent));
  lent = LendZoomRows(shared, network, zoom, std::move(lent));
  // In their new seats other arrays share units, which can make the bank larger.
  if (program::Check(lent, network.config.limits, network.config.window_length).ok())
    program = std::move(lent);
  absl::flat_hash_map<uint64_t, const program::View*> views;
  for (const program::View& view : program.views) views[view.tap] = &view;
  for (AllocatedQuery& query : plan.queries) {
    for (bounds::Leaf& leaf : query.split.leaves) leaf.view = views.at(leaf.tap)->id;
    for (Tap& tap : query.taps) {
      const program::View& view = *views.at(tap.id);
      KeepSpills(view, program.tables[view.table], tap);
    }
  }
  program.secret = plan.program.secret;
  plan.program = std::move(program);
  FixLongTables(plan);
}

}  // namespace needlepoint::allocate
