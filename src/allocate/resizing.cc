#include "allocate/resizing.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <cmath>

#include "allocate/cell_widths.h"
#include "allocate/close_hosts.h"
#include "allocate/tuple_prices.h"

namespace needlepoint::allocate {
namespace {

using fetch::LeafUsage;
using program::TableKind;

// From a window's usage to the first window under a plan made from it.
constexpr Window kPlanDelayWindows = 4;
// An attack leaves its victim in doubt for two windows, until it is pinned.
constexpr int kInexactWindows = 3;
constexpr int kCrowdedWindows = 2;
constexpr int64_t kCalmWindows = 100;  // Exact for so long, a query gives back what crowding won.
constexpr double kGrowth = 2;
constexpr double kShrinkage = 4;
constexpr int64_t kNoticeableTuples = 200;
constexpr int64_t kPriceErrorDivisor = 5;
constexpr double kNoticeableCells = 64;
constexpr double kMostCrowding = 64;
constexpr size_t kMaxCrowdedRoutes = 32;
constexpr double kMostKeysPerCell = 8;

// Whether the last `count` windows were all under the present layout, and all show the symptom.
template <typename Symptom>
bool Persists(const AllocatedQuery& query, const History& history, int count, Symptom symptom) {
  const auto shows = [&](const Observation& seen) {
    return seen.window >= query.revised_for && !seen.usage.exact && symptom(seen.usage);
  };
  return std::ssize(history.recent) >= count &&
         std::all_of(history.recent.end() - count, history.recent.end(), shows);
}

bool IsNew(const AllocatedQuery& query, const History& history) {
  return !query.live_tuples && std::ssize(history.recent) <= kCrowdedWindows;
}

bool MayTurnOutRestless(const Tap& tap) {
  return tap.load.struggled && !tap.load.restless && tap.source.shape.kind == TableKind::kReduce;
}

bool IsStruggling(const AllocatedQuery& query, const History& history) {
  const auto crowded = [](const fetch::Usage& usage) {
    return usage.throttled || std::ranges::any_of(usage.leaves, &LeafUsage::crowded_cells);
  };
  // A query that is crowded from its start was planned for other traffic. One that is throttled may
  // only lack the standing bounds that it is about to learn.
  const bool misplanned = IsNew(query, history) && !history.recent.back().usage.throttled;
  // If more room did not settle its keys, there is one more remedy, and no time to lose.
  const bool unrelieved = history.recent.back().window == query.revised_for &&
                          std::ranges::any_of(query.taps, MayTurnOutRestless);
  return Persists(query, history, misplanned ? 1 : kCrowdedWindows, crowded) ||
         Persists(query, history, unrelieved ? 1 : kInexactWindows,
                  [](const fetch::Usage&) { return true; });
}

const fetch::Usage* LastMeasured(const AllocatedQuery& query, const History& history, size_t leaf) {
  for (const Observation& seen : boost::adaptors::reverse(history.recent)) {
    if (seen.window < query.revised_for) break;
    if (leaf < seen.usage.leaves.size() && seen.usage.leaves[leaf].measured) return &seen.usage;
  }
  return nullptr;
}

// Those that were close in both of the last two windows: an attack's first may be close by chance.
std::vector<Prefix> HoveringHosts(const History& history, const Tap& tap) {
  const auto close_in = [&](const Observation& seen) {
    const auto leaf = std::ranges::find(seen.usage.leaves, tap.id, &LeafUsage::tap);
    return leaf != seen.usage.leaves.end() ? leaf->close_hosts : std::vector<Prefix>();
  };
  if (history.recent.size() < 2) return {};
  const std::vector<Prefix> before = close_in(*(history.recent.end() - 2));
  std::vector<Prefix> hosts = close_in(history.recent.back());
  std::erase_if(hosts, [&](const Prefix& host) { return std::ranges::count(before, host) == 0; });
  return hosts;
}

// What a tap was really given. Other readers of its regions can have made them finer.
struct Given {
  double entries = 0;
  int sample_shift = 0;
  bool counts_packets = true;  // kDistinct: repeats of a pair count too.
};

Given GivenTo(const Tap& tap, const program::Program& program) {
  Given given{.sample_shift = tap.sample_shift};
  const auto view = std::ranges::find(program.views, tap.id, &program::View::tap);
  if (view == program.views.end()) return given;
  for (const uint32_t index : view->regions) {
    const program::Region& region = program.tables[view->table].regions[index];
    given.entries += region.cells;
    given.sample_shift = std::min<int>(given.sample_shift, region.sample_shift);
    given.counts_packets &=
        region.own_slots == 0 && (region.cache_slots == 0 || region.thinning > 1);
  }
  return given;
}

void MeasureVolume(const LeafUsage& usage, const Given& given, Tap& tap) {
  Load& load = tap.load;
  const double counted = std::ldexp(static_cast<double>(usage.packets), given.sample_shift);
  const auto in_cells = static_cast<double>(usage.cell_volume);
  const double per_packet = load.volume > 0 && load.packets > 0 ? load.volume / load.packets : 0;
  if (tap.source.shape.kind != TableKind::kDistinct) {
    load.packets = counted;
    load.volume = tap.measure == 0 ? counted : std::max(in_cells, per_packet * counted);
  } else if (given.counts_packets) {
    load.packets = std::max(counted, in_cells);
    load.volume = load.packets * (per_packet > 0 ? per_packet : 1);
  } else {
    load.volume = std::max(counted, in_cells);
    load.packets = std::max(load.packets, load.volume);
  }
  load.cell_share = load.volume > 0 ? std::min(1.0, in_cells / load.volume) : 1;
  if (usage.packets > 0) {
    load.busiest_share =
        static_cast<double>(usage.busiest_packets) / static_cast<double>(usage.packets);
  }
}

// Linear counting: the share of cells left empty tells how many keys fell into them.
void MeasureKeys(const LeafUsage& usage, const Given& given, const Network& network, Load& load) {
  const double empty = 1 - usage.busiest_entries_used / std::max(given.entries, 1.0);
  const bool full = empty <= std::exp(-kMostKeysPerCell);
  const double keys = given.entries * (full ? kMostKeysPerCell : -std::log(empty));
  load.busiest_keys = std::min(keys, static_cast<double>(usage.busiest_packets));
  load.key_sightings = std::min(load.packets, load.busiest_keys * network.Switches());
  load.keys = full ? load.packets : load.key_sightings;
}

void Measure(const LeafUsage& usage, const Given& given, const Network& network, Tap& tap) {
  if (usage.packets != program::kUnbounded && usage.cell_volume != program::kUnbounded) {
    MeasureVolume(usage, given, tap);
    MeasureKeys(usage, given, network, tap.load);
  }
  tap.load.heavy_keys = std::max<double>(tap.load.heavy_keys / 2, usage.pins_wanted);
  tap.load.spills = static_cast<double>(usage.busiest_spills_wanted);
}

// For what the volumes alone do not explain.
void Relieve(const LeafUsage& usage, bool grew, Tap& tap) {
  Load& load = tap.load;
  load.rows = std::max(load.rows, usage.pins_wanted / 2.0);
  load.struggled = true;
  if (usage.packets == program::kUnbounded || usage.cell_volume == program::kUnbounded)
    load.switch_packets.reset();
  load.restless |= usage.keys_in_doubt > 0 && !grew && tap.source.shape.kind == TableKind::kReduce;
  if (usage.crowded_cells == 0 && !load.restless) return;
  if (usage.crowded_cells > 0 && !grew)
    load.crowding = std::min(kMostCrowding, load.crowding * kGrowth);
  for (const Prefix& route : usage.crowded_prefixes) {
    if (std::ranges::count(tap.crowded, route) > 0) continue;
    if (tap.crowded.size() == kMaxCrowdedRoutes) tap.crowded.erase(tap.crowded.begin());
    tap.crowded.push_back(route);
  }
}

bool Differs(double before, double after, double noticeable) {
  return std::abs(after - before) > noticeable &&
         (after > kGrowth * before || before > kShrinkage * after);
}

bool DiffersMuch(const AllocatedQuery& before, const AllocatedQuery& after) {
  const auto moved = [](const Tap& a, const Tap& b) {
    const auto differs = [&](int64_t Room::*part) {
      // Spills come and go with single flows, so one quiet window is no reason for a plan.
      if (part == &Room::spills && b.want.spills < a.want.spills) return false;
      return Differs(static_cast<double>(a.want.*part), static_cast<double>(b.want.*part),
                     kNoticeableCells);
    };
    return std::ranges::any_of(kRoomParts, differs);
  };
  return !std::ranges::equal(before.taps, after.taps, std::not_fn(moved));
}

// The query with its room as it is, if its reservation no longer suits what it takes.
std::optional<Revision> Reprice(AllocatedQuery query, const AllocatedQuery& revised,
                                const Network& network) {
  const int64_t error = std::abs(revised.Demand() - query.Demand());
  if (error * kPriceErrorDivisor <= query.Demand() ||
      error * kPriceErrorDivisor <= std::llround(network.Switches()) + kNoticeableTuples) {
    return std::nullopt;
  }
  const bool guessed = !query.live_tuples;
  query.live_tuples = revised.live_tuples;
  PriceTuples(query, network);
  return Revision{std::move(query), guessed};
}

bool GainsRoom(const Tap& before, const Tap& after) {
  const auto gains = [&](int64_t Room::*part) {
    return 2 * after.need.*part > 3 * before.need.*part ||
           2 * after.want.*part > 3 * before.want.*part;
  };
  return std::ranges::any_of(kRoomParts, gains) || after.crowded.size() > before.crowded.size() ||
         (after.load.struggled && !before.load.struggled) || after.parts < before.parts ||
         (before.load.switch_packets && !after.load.switch_packets);
}

bool HasFixedThreshold(const AllocatedQuery& query) {
  return bounds::LeafWithThreshold(query.split) != nullptr;
}

}  // namespace

int64_t UsualTuples(const AllocatedQuery& query, const History& history) {
  const int64_t price = query.live_tuples.value_or(query.expected_tuples);
  // A throttled run may have been given nothing. It shows only that it wanted more than it got, and
  // than was reserved for it.
  const int64_t unmet = query.fallback ? price : std::max(price, 2 * query.reservation);
  std::vector<int64_t> tuples;
  bool helped = query.coarse;  // By more tuples; an overflow takes any number, and stays one.
  for (const auto& [window, usage] : history.recent) {
    tuples.push_back(usage.throttled ? std::max(2 * usage.tuples, unmet)
                                     : std::max(usage.tuples, usage.lacked_switch ? price : 0));
    helped |= usage.exact || usage.throttled;
  }
  std::ranges::sort(tuples);
  const int64_t median = tuples[(tuples.size() - 1) / 2];
  return helped ? median : std::min(median, price);
}

double BusiestPackets(const History& history) {
  double packets = 0;
  for (const Observation& seen : history.recent) {
    for (const LeafUsage& leaf : seen.usage.leaves) {
      if (leaf.busiest_packets != program::kUnbounded)  // A saturated counter measures nothing.
        packets = std::max(packets, static_cast<double>(leaf.busiest_packets));
    }
  }
  return packets;
}

std::optional<Revision> Revise(const AllocatedQuery& query, const History& history, bool small,
                               const program::Program& program, const Network& network) {
  if (history.recent.empty() || history.recent.back().window < query.revised_for || query.outgrown)
    return std::nullopt;
  const bool struggling = !query.coarse && IsStruggling(query, history);
  Revision revision{query, struggling};
  AllocatedQuery& revised = revision.query;
  bool outgrown = false;
  for (Tap& tap : revised.taps) {
    // Of the tap's leaves, only the one that leads counts in the tap's measure.
    const size_t leaf = MainLeafOf(tap, query);
    const fetch::Usage* last = LastMeasured(query, history, leaf);
    if (last == nullptr) continue;
    const LeafUsage* usage = &last->leaves[leaf];
    const Load before = tap.load;
    const double volume = before.volume * before.cell_share;
    Measure(*usage, GivenTo(tap, program), network, tap);
    if (last->lacked_switch && tap.load.volume < before.volume) tap.load = before;
    if (tap.role == Role::kLeader && !HasFixedThreshold(query) && usage->threshold > 0) {
      tap.threshold = std::max(usage->threshold, last->lacked_switch ? tap.threshold : 0);
    }
    if (struggling) Relieve(*usage, tap.load.volume * tap.load.cell_share > kGrowth * volume, tap);
    if (history.exact_streak >= kCalmWindows) {
      tap.load.crowding = 1;
      tap.load.struggled = false;
      tap.crowded.clear();
    }
    outgrown |= tap.load.small && !small;
  }
  bool watches = false;
  for (Tap& tap : revised.taps) {
    tap.load.small &= !outgrown;
    watches |= NoteCloseHosts(HoveringHosts(history, tap), network, tap);
  }
  revised.live_tuples = UsualTuples(query, history);
  revised.revised_for = history.recent.back().window + kPlanDelayWindows;
  // An earlier release may have planned it.
  const bool widens = std::ssize(history.recent) < kWindowsToPrice && WidenCellsToDecide(revised);
  Size(revised, network);
  for (size_t i = 0; i < query.taps.size(); ++i) {
    Tap& tap = revised.taps[i];
    if (outgrown || tap.isolated != query.taps[i].isolated) tap.parts = PartsFor(tap, network);
  }

  const bool changed = DiffersMuch(query, revised);
  revision.urgent |= outgrown || watches || (IsNew(query, history) && !small);
  const bool helps =
      struggling && !std::ranges::equal(query.taps, revised.taps, std::not_fn(GainsRoom));
  revised.outgrown = query.split.period.IsLong();
  if (changed || outgrown || watches || helps || widens) return revision;
  if (std::ssize(history.recent) < kWindowsToPrice) return std::nullopt;
  return Reprice(query, revised, network);
}

}  // namespace needlepoint::allocate
