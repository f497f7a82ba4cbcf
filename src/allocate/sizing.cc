#include "allocate/sizing.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "allocate/bands.h"
#include "allocate/budget.h"
#include "allocate/coarse_forms.h"
#include "allocate/inspection.h"
#include "allocate/surge_room.h"
#include "allocate/training.h"
#include "allocate/tuple_prices.h"
#include "program/direct_routes.h"
#include "program/limits.h"

namespace needlepoint::allocate {
namespace {

using program::TableKind;

// Cells are summed over switches, and a switch keeps quiet up to 3/4 of its share of the threshold.
// These are cells for each threshold's worth of volume.
constexpr double kNeededCellsPerThreshold = 1.75;
constexpr double kWantedCellsPerThreshold = 16;
constexpr double kWantedHotCellsPerThreshold = 8;  // Larger hot tables fall out of the CPU's cache.
// Anonymous cells are cheap. Under this cutoff a few keys in one cell break it, so they are
// doubled.
constexpr double kAnonymousCellsPerThreshold = 8;
constexpr double kTightCutoff = 3;
constexpr double kNeededAnonymousCacheShare = 0.25;  // Of the mean switch's packets.
constexpr double kPairsPerNeededSlot = 8;            // Of the cache, at the busiest switch.
constexpr double kCellsPerKey = 3;
constexpr double kIsolatingCellsPerKey = 8;
constexpr int64_t kIsolatingStages = 2;  // The most registers that one tap may want for that.
constexpr int64_t kFewestCells = 16;
constexpr int64_t kLeanestCells = 4;
constexpr int64_t kLeanestPins = 2;
constexpr int64_t kFewestWantedCells = 64;
constexpr int64_t kMostNeededFollowerCells = 128;  // Its pins settle the keys that stay in doubt.
constexpr int64_t kMostSpareCells = 16'384;
constexpr double kCrowdedListedShare = 1.0 / 16;
constexpr double kCrowdedFetchedShare = 1.0 / 512;
constexpr int64_t kCellsPerPart = 96;
constexpr uint32_t kFewestWideParts = 8;
constexpr uint32_t kMostParts = 64;
constexpr uint32_t kMostSpillingParts = 8;  // Each part needs a burst of spills of its own.

constexpr int64_t kFewestPins = 8;
constexpr int64_t kFewestWantedPins = 24;
// At one switch. Where such keys share cells, fetching their spills costs more than the whole
// table.
constexpr double kPacketsOfBusyKey = 256;
constexpr double kNeededPins = 64;  // For a query that has rows: its next ones are among these.
constexpr double kNeededWidePins = 1'024;
constexpr int64_t kMostPins = 4'096;

constexpr double kFewestSamples = 256;
constexpr double kVerdictsPerNode = 10;  // In a window.
// What a key at the leader's threshold should spill, for each element that a follower must show.
constexpr double kSpillsPerElement = 8;
constexpr double kFewestFollowerSpills = 256;
// A follower is not thinned if this many like it could spill every packet at their busiest switch.
constexpr double kUnthinnedFollowers = 16;
constexpr double kSpillingLeaders = 64;  // None needs more than its share among so many.
constexpr double kPairsPerPin = 32;      // At one switch. Pinned keys are not thinned.
constexpr double kSpillMargin = 1.25;    // Over what was measured.
constexpr double kLargeFlowsAtOnce = 6;
constexpr double kSpillsPerKey = 1.5;
constexpr double kLargeFlowSpills = 2'048;
constexpr int64_t kFewestSpills = 32;
constexpr int64_t kMirrorBurst = 1'024;
constexpr uint32_t kBaselineSampling = 2'000;

// Enough for a small network's every packet.
constexpr Room kSmallRoom = {.cells = 1'024, .pins = 128, .cache_slots = 8'192, .burst = 65'536};
constexpr double kSmallSharesOfMirrors = 8;

constexpr double kBusySwitchLoad = 2;  // Times the mean.

constexpr double kLargestAmount = 1 << 28;

int64_t Whole(double amount) { return std::llround(std::ceil(std::min(amount, kLargestAmount))); }

double Thresholds(const Tap& tap) {
  const double busiest_origin = std::min(1.0, tap.load.busiest_share + 1 / tap.origins);
  return tap.load.volume * tap.load.cell_share * busiest_origin /
         static_cast<double>(std::max<int64_t>(tap.threshold, 1));
}

// Whether keys that share a cell would stay in doubt: the threshold leaves the switches no slack,
// or most keys are near it, and there are too many spills to tell them apart by.
bool NeedsSparseCells(const Tap& tap, const Network& network) {
  const Load& load = tap.load;
  const bool no_slack = tap.source.shape.kind == TableKind::kDistinct &&
                        static_cast<double>(tap.threshold) < network.Switches();
  const bool spills_fit =
      load.packets * load.busiest_share * kSpillingLeaders <= network.SpillsPerWindow();
  return !load.small && !spills_fit && (no_slack || kPinReach * Thresholds(tap) > 2 * load.keys);
}

int64_t LeaderCells(const Tap& tap, double per_threshold) {
  return Whole(
      std::min(per_threshold * Thresholds(tap), per_threshold * tap.load.keys + kFewestCells));
}

void SizeLeader(Tap& tap, const Network& network) {
  const Load& load = tap.load;
  const auto cells = [&](double per_threshold) { return LeaderCells(tap, per_threshold); };
  tap.need.cells = NeededCells(tap);
  tap.want.cells =
      cells(load.crowding * (load.hot ? kWantedHotCellsPerThreshold : kWantedCellsPerThreshold));
  if (tap.source.shape.anonymous) {
    const bool tight = static_cast<double>(tap.threshold) < kTightCutoff * network.Switches();
    const double per_threshold = kAnonymousCellsPerThreshold * (tight ? 2 : 1);
    tap.need.cells = cells(per_threshold);
    tap.want.cells = cells(load.crowding * 2 * per_threshold);
    tap.need.pins = tap.want.pins = kFewestPins;
    return;
  }
  if (NeedsSparseCells(tap, network) && !HasScatteredScope(tap))
    tap.need.cells = cells(kIsolatingCellsPerKey);
  const double near =
      std::min(load.heavy_keys, split::IsNetworkWide(tap.source) ? kNeededWidePins : kNeededPins);
  tap.need.pins =
      std::clamp(Whole(std::max(2 * load.rows, load.rows > 0 ? near : 0)), kFewestPins, kMostPins);
  tap.want.pins = std::clamp(Whole(load.heavy_keys), kFewestWantedPins, kMostPins);
  if (!HasScatteredScope(tap)) return;
  // Keys share a cell only where they enter at one switch.
  const int64_t keys = Whole(load.busiest_keys) + kFewestWantedCells;
  tap.want.cells = std::min(tap.want.cells, Whole(load.crowding * kCellsPerKey) * keys);
  tap.want.pins = std::min(tap.want.pins, std::max(keys, tap.need.pins));
}

// A follower is often compared with its leader, so its cells should be as quiet where that is
// cheap.
void SizeFollower(Tap& tap, const Tap& leader) {
  const double quiet =
      kWantedHotCellsPerThreshold * tap.load.packets / std::max(1.0, PacketsAtThreshold(leader));
  const int64_t cheap = std::min(8 * leader.want.cells, kMostSpareCells);
  // A volume dwarfs a distinct count, so there no number of cells would do.
  const bool counts =
      tap.source.shape.kind == TableKind::kReduce && leader.source.shape.kind == TableKind::kReduce;
  tap.need.cells = std::min(leader.need.cells, kMostNeededFollowerCells);
  tap.want.cells = std::max(leader.want.cells, counts ? std::min(Whole(quiet), cheap) : 0);
  tap.want.cells = Whole(tap.load.crowding * static_cast<double>(tap.want.cells));
  tap.need.pins = leader.need.pins;
  tap.want.pins = leader.want.pins;
}

void SizeWhole(Tap& tap) {
  tap.need.cells = Whole(tap.load.crowding * tap.load.busiest_keys);
  tap.want.cells = Whole(kCellsPerKey * static_cast<double>(tap.need.cells));
  tap.want.pins = kFewestWantedPins;
  // Without these, newcomers could take all that tells apart two keys in one cell.
  if (tap.source.shape.keys.empty()) return;
  tap.need.pins = kFewestPins;
  tap.need.burst = kFewestSpills;
  const double keys = tap.load.busiest_keys;
  if (keys > kFewKeys) return;
  tap.want.pins += Whole(1.5 * keys);
  if (tap.load.packets * tap.load.busiest_share >= kPacketsOfBusyKey * keys)
    tap.need.pins += Whole(keys);
}

// Each zoomed prefix takes a block of cells.
void SizeZooms(Tap& tap) {
  const std::vector<uint8_t>& levels = tap.source.shape.zoom_levels;
  const auto depth = static_cast<double>(levels.size());
  for (const auto& [room, spare] : {std::pair(&tap.need, 1), std::pair(&tap.want, 4)}) {
    room->pins = Whole(spare * (tap.load.heavy_keys + depth));
    room->cells = (room->pins + 1) << levels[0];
  }
}

// A verdict costs about as many tuples as the threshold has samples, and one node must afford it.
uint8_t SampleShiftFor(const Tap& leader, const AllocatedQuery& query, const Network& network) {
  int64_t threshold = leader.threshold;
  for (const bounds::Leaf& leaf : query.split.leaves) {
    // A second, lower threshold is tested for few keys, and may have half the samples.
    if (leaf.threshold)
      threshold = leaf.threshold->value / 2 < threshold ? leaf.threshold->value : 2 * threshold;
  }
  const double samples =
      std::clamp(static_cast<double>(CapacityOf(network.config).node) / kVerdictsPerNode,
                 kFewestSamples, kSampledThreshold);
  const int shift = std::ilogb(std::max(static_cast<double>(threshold) / samples, 1.0));
  return std::min<int>(shift, program::kMaxSampleShift);
}

void ChooseSampling(Tap& tap, const AllocatedQuery& query, const Network& network) {
  const Tap* leader = LeaderOf(query);
  tap.sample_shift = 0;
  tap.thinning = network.config.strategy == Strategy::kSampling ? kBaselineSampling
                                                                : SampleThinning(query, tap);
  if (tap.source.shape.kind != TableKind::kDistinct || tap.load.small || network.IsBaseline())
    return;
  if (tap.role == Role::kLeader && !tap.exact_counts && !tap.source.shape.anonymous &&
      network.config.levers.sampled_distinct) {
    tap.sample_shift = SampleShiftFor(tap, query, network);
  }
  if (tap.role == Role::kFollower && network.config.levers.pins) {
    // Thinning also bypasses the cache, so it must cut the spills by more than the cache would.
    const double proof = kSpillsPerElement * static_cast<double>(tap.threshold);
    const double by_leader =
        PacketsAtThreshold(*leader) /
        (proof > 0 ? std::max(proof, kFewestFollowerSpills) : kSampledThreshold);
    tap.thinning = std::bit_floor(static_cast<uint32_t>(std::max<int64_t>(1, Whole(by_leader))));
    const bool affordable = kUnthinnedFollowers * tap.load.packets * tap.load.busiest_share <=
                            network.SpillsPerWindow();
    if (affordable || tap.load.packets / tap.thinning > tap.load.volume) tap.thinning = 1;
  }
}

void SizeDistinct(Tap& tap, const Tap* leader, const Network& network) {
  const Load& load = tap.load;
  // Opens seldom repeat a pair, but a sampled count has no margin for those that do.
  const bool repeats = !split::OnlyOpens(tap.source.shape);
  const bool cached = repeats || tap.sample_shift > 0;
  const double passed = cached && tap.thinning == 1 ? load.volume : load.packets;
  const double pinned = tap.thinning > 1 ? kPairsPerPin * leader->load.heavy_keys : 0;
  const double pairs = load.busiest_share * std::ldexp(passed, -tap.sample_shift) / tap.thinning +
                       std::min(pinned, load.busiest_share * load.volume);
  const double sampled = leader == nullptr ? 0 : PacketsAtThreshold(*leader) / tap.thinning;
  const double attack = std::min(std::ldexp(sampled, -tap.sample_shift), 2 * kSampledThreshold);
  // Where most keys stay quiet, a lost spill only weakens a lower bound that is seldom asked for.
  const bool all_read = tap.role == Role::kWhole;
  const double fair = network.SpillsPerWindow() / kSpillingLeaders;
  tap.need.spills = Whole(all_read ? pairs : std::min(pairs / 16, fair));
  if (tap.role == Role::kFollower) tap.load.rows = leader->load.rows;
  tap.need.burst = kFewestSpills;
  tap.want.spills = Whole((tap.role == Role::kFollower ? kFollowerSpillMargin : 1.25) * pairs);
  if (load.spills) tap.want.spills = std::min(tap.want.spills, Whole(2 * *load.spills));
  // An attack of another kind can crowd a leader's cells, and only their spills can clear them.
  tap.want.burst =
      Whole(tap.role == Role::kLeader ? 2 * kSampledThreshold : attack) + 4 * kFewestSpills;
  if (tap.source.shape.anonymous) {
    // A repeat enters where its pair did, and so breaks a low cutoff. The most repeated pairs come
    // early, so a small cache stops most of that.
    const double usual = load.packets / network.Switches();
    tap.need.cache_slots = Whole(kNeededAnonymousCacheShare * usual);
    tap.want.cache_slots = Whole(usual);
    return;
  }
  if (!cached) return;
  const double per_slot = kPairsPerNeededSlot * (HasNarrowPairs(tap.source.shape) ? 1 : 2);
  tap.need.cache_slots =
      kFewestCells + Whole(all_read || network.IsBaseline() ? pairs : pairs / per_slot);
  tap.want.cache_slots = Whole(load.crowding * ((repeats ? 3 : 1) * pairs + attack));
}

void SizeSpills(Tap& tap, const Tap* leader, const Network& network) {
  const double busiest = tap.load.packets * tap.load.busiest_share / tap.thinning;
  const TableKind kind = tap.source.shape.kind;
  if (kind == TableKind::kDistinct) return SizeDistinct(tap, leader, network);
  if (kind == TableKind::kMirror) {
    tap.need = {.spills = Whole(busiest), .burst = kFewestSpills};
    tap.want = {.spills = Whole(2 * busiest), .burst = kMirrorBurst};
    return;
  }
  if (tap.source.shape.keys.empty()) return;
  // An attack soon takes its cell's seat, so what spills is the usual traffic of colliding keys.
  const double collided =
      tap.load.busiest_keys / static_cast<double>(std::max(tap.need.cells, kFewestCells));
  // Under a threshold, pins and seats take the heavy keys, and each of the others has few packets.
  const double most =
      tap.role == Role::kWhole ? kLargestAmount : kSpillsPerKey * tap.load.busiest_keys;
  const double unseated = std::min(1.5 * busiest, most);
  tap.want.spills = Whole(unseated * std::min(1.0, collided));
  if (const std::optional<double> seen = tap.load.spills) {
    const double large_flows = std::min(2 * *seen, kLargeFlowsAtOnce * kLargeFlowSpills);
    tap.want.spills = Whole(std::min(1.5 * busiest, kSpillMargin * *seen + large_flows));
  }
  tap.want.burst = 2 * kFewestSpills;
  // One large flow can make a row, and all of it spills if a larger one has its seat.
  if (tap.load.rows > 0 && !split::OnlyOpens(tap.source.shape)) {
    tap.want.burst += Whole(std::min(PacketsAtThreshold(tap), kLargeFlowSpills));
  }
}

void ApplyFloors(Tap& tap, const Network& network) {
  const program::Table& shape = tap.source.shape;
  const bool zooms = !shape.zoom_levels.empty();
  tap.need.cells = std::max(tap.need.cells, kFewestCells);
  tap.want.cells = std::clamp(tap.want.cells, std::max(tap.need.cells, kFewestWantedCells),
                              std::max(4 * tap.need.cells, kMostSpareCells));
  if (tap.load.small) {
    tap.want.cells = std::max(tap.want.cells, kSmallRoom.cells << (zooms ? 3 : 0));
    tap.want.pins = std::max(tap.want.pins, kSmallRoom.pins);
    tap.want.burst = shape.kind != TableKind::kReduce || !shape.keys.empty() ? kSmallRoom.burst : 0;
    if (tap.need.cache_slots > 0) {
      tap.want.cache_slots = std::max(tap.want.cache_slots, kSmallRoom.cache_slots);
    }
  }
  // Every region has the burst, so on a switch with few spills one table could need them all.
  // A mirror keeps its own, as it cannot borrow from the switch's pool.
  if (shape.kind != TableKind::kMirror)
    tap.need.burst = std::min(tap.need.burst, Whole(network.SpillsPerWindow() / kSpillingLeaders));
  if (tap.load.struggled)
    tap.want.spills = std::max(tap.want.spills, Whole(1.25 * tap.load.spills.value_or(0)));
  if (shape.keys.empty()) tap.need.cells = tap.want.cells = 1;
  const bool pins = network.config.levers.pins && !network.IsBaseline();
  if (shape.keys.empty() || !(pins || zooms)) tap.need.pins = tap.want.pins = 0;
}

// What is spare is cut for all taps alike, so a want that can never be met would starve the others.
void LimitWants(Tap& tap, const SwitchLimits& limits) {
  const program::Prices prices = program::PricesOf(tap.source.shape, limits);
  for (const auto& [part, price] :
       {std::pair(&Room::cells, prices.cell), std::pair(&Room::cache_slots, prices.cache_slot)}) {
    const int64_t spare = limits.register_bits_per_stage / std::max<int64_t>(price, 1);
    tap.want.*part = std::min(tap.want.*part, tap.need.*part + spare);
  }
}

// With few collisions, incumbents count nearly everything and the spills of the rest stay whole.
void Isolate(Tap& tap, const Network& network) {
  const SwitchLimits& limits = network.config.limits;
  const int64_t cells = Whole(kIsolatingCellsPerKey * tap.load.busiest_keys);
  const int64_t bits = cells * program::PricesOf(tap.source.shape, limits).cell;
  tap.isolated = tap.load.restless && bits <= kIsolatingStages * limits.register_bits_per_stage;
  if (tap.isolated) tap.want.cells = std::max(tap.want.cells, cells);
}

// A higher bound saves cells by itself. It also lets a query do without some of the rest.
void CutRoom(Tap& tap, uint8_t coarseness) {
  const auto cut = [&](int64_t Room::*part, int64_t floor) {
    int64_t& need = tap.need.*part;
    need = std::max(need >> (2 * coarseness), std::min(need, floor));
  };
  if (tap.role == Role::kWhole || coarseness == kCoarsest) cut(&Room::cells, kLeanestCells);
  for (const auto part : {&Room::pins, &Room::cache_slots, &Room::spills, &Room::burst})
    cut(part, 0);
  // It may still use a little of what is spare, but no arrays and lookups that it did not reserve.
  for (const auto part : {&Room::cells, &Room::pins, &Room::cache_slots, &Room::spills})
    tap.want.*part = std::min(tap.want.*part, 16 * tap.need.*part);
}

void SizeRooms(AllocatedQuery& query, const Network& network) {
  const Tap* leader = LeaderOf(query);
  for (const bool leading : {true, false}) {
    for (Tap& tap : query.taps) {
      if ((&tap == leader) != leading) continue;
      tap.need = tap.want = {};
      if (CountsByRoute(tap)) {
        tap.need.cells = tap.want.cells = std::ssize(tap.source.shape.region_keys);
        continue;
      }
      if (!tap.source.shape.zoom_levels.empty()) {
        SizeZooms(tap);
      } else if (tap.role == Role::kWhole || network.IsBaseline()) {
        SizeWhole(tap);
      } else if (leading) {
        SizeLeader(tap, network);
      } else {
        SizeFollower(tap, *leader);
      }
      ChooseSampling(tap, query, network);
      SizeSpills(tap, leader, network);
      ApplyFloors(tap, network);
      LimitWants(tap, network.config.limits);
      Isolate(tap, network);
    }
  }
}

}  // namespace

bool Network::HasDirectRoutes() const { return level >= program::kDirectRoutesLevel; }

double Network::SpillsPerWindow() const {
  return static_cast<double>(program::SpillsPerWindow(config.limits, config.window_length));
}

bool Network::IsSmall(double busiest_packets) const {
  return busiest_packets * kSmallSharesOfMirrors <= SpillsPerWindow();
}

void Size(AllocatedQuery& query, const Network& network) {
  if (HasBands(query)) {
    ChangeEachBand(query, [&](AllocatedQuery& band) { Size(band, network); });
    query.coarse = query.coarseness > 0;
    return PriceTuples(query, network);
  }
  const bool was_coarse = std::exchange(query.coarse, query.coarseness > 0);
  if (!query.coarse) {
    if (was_coarse) SetQuietBound(query, network);
    SizeRooms(query, network);
    return PriceTuples(query, network);
  }
  // Its taps keep their own roles and loads, for when it can be whole again.
  std::vector<Tap> own = std::exchange(query.taps, SetQuietBound(query, network));
  SizeRooms(query, network);
  PriceTuples(query, network);
  for (size_t i = 0; i < own.size(); ++i) {
    Tap& sized = query.taps[i];
    CutRoom(sized, query.coarseness);
    sized.role = own[i].role;
    sized.threshold = own[i].threshold;
    sized.load = own[i].load;
  }
}

int64_t NeededCells(const Tap& tap) {
  if (tap.role == Role::kWhole) return Whole(tap.load.crowding * tap.load.busiest_keys);
  // Many cells are evenly loaded; a few are at the mercy of each heavy key.
  const int64_t cells = std::min(LeaderCells(tap, 2 * kNeededCellsPerThreshold),
                                 LeaderCells(tap, kNeededCellsPerThreshold) + kFewestWantedCells);
  return HasScatteredScope(tap) && !tap.source.shape.anonymous
             ? std::min(cells, Whole(tap.load.busiest_keys) + kFewestWantedCells)
             : cells;
}

AllocatedQuery WithLessRoom(AllocatedQuery query, int64_t divisor, const Network& network) {
  double tuples = 0;
  for (Tap& tap : query.taps) {
    const int64_t cells = tap.need.cells;
    // Spills cannot make up for the cells of a table that fills a stage of a large network.
    const SwitchLimits& limits = network.config.limits;
    const int64_t bits = cells * program::PricesOf(tap.source.shape, limits).cell;
    if (!tap.load.small && bits > limits.register_bits_per_stage) continue;
    tap.need.cells = std::max(cells / divisor, std::min(cells, kLeanestCells));
    tap.need.pins = std::max(tap.need.pins / divisor, std::min(tap.need.pins, kLeanestPins));
    tap.need.cache_slots /= divisor;
    if (tap.need.cells == cells || tap.role == Role::kFollower) continue;
    const double entries = static_cast<double>(tap.need.cells) * network.Switches();
    tuples += kCrowdedListedShare * entries + kCrowdedFetchedShare * tap.load.packets;
  }
  query.expected_tuples += Whole(tuples);
  query.reservation += Whole(tuples);
  return query;
}

double AwayShare(const Tap& tap, const Network& network) {
  return std::min(1.0, kBusySwitchLoad / network.Switches() / tap.load.busiest_share);
}

uint32_t PartsFor(const Tap& tap, const Network& network) {
  // One region pools its cells and spills, wherever the traffic falls.
  if (tap.load.small || network.IsBaseline() || !split::ScopedKey(tap.source)) return 1;
  if (tap.isolated) return split::IsNetworkWide(tap.source) ? kFewestWideParts : 1;
  const bool spills = tap.source.shape.kind == TableKind::kDistinct;
  const auto parts = static_cast<uint32_t>(tap.need.cells / kCellsPerPart / (spills ? 4 : 1));
  return std::clamp(std::bit_floor(parts), split::IsNetworkWide(tap.source) ? kFewestWideParts : 1,
                    spills ? kMostSpillingParts : kMostParts);
}

uint32_t MainLeafOf(const Tap& tap, const AllocatedQuery& query) {
  const std::vector<bounds::Leaf>& leaves = query.split.leaves;
  const auto rank = [&](const bounds::Leaf& leaf) {
    return std::tuple(leaf.tap != tap.id, !leaf.threshold, leaf.bag, leaf.lag);
  };
  return std::ranges::min_element(leaves, {}, rank) - leaves.begin();
}

const Tap* LeaderOf(const AllocatedQuery& query) {
  const auto leader = std::ranges::find(query.taps, Role::kLeader, &Tap::role);
  return leader == query.taps.end() ? nullptr : &*leader;
}

}  // namespace needlepoint::allocate
