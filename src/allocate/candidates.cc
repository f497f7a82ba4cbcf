#include "allocate/candidates.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "allocate/bands.h"
#include "allocate/cell_widths.h"
#include "allocate/chooser.h"
#include "allocate/coarse_forms.h"
#include "allocate/inspection.h"
#include "allocate/long_tables.h"
#include "allocate/tuple_prices.h"
#include "allocate/zooms.h"
#include "base/proto.h"
#include "base/wire.h"
#include "program/key.h"
#include "program/resources.h"
#include "program/zoom_rows.h"
#include "query/rates.h"
#include "split/bands.h"
#include "split/by_route.h"
#include "split/lineage.h"
#include "split/split.h"

namespace needlepoint::allocate {
namespace {

using program::TableKind;

constexpr double kDrift = 0.3;       // The deviation of the logarithm of a key's rate.
constexpr double kLumpPackets = 50;  // The size of the flow that a typical packet is part of.
constexpr double kChanceWorthAPin = 0.001;
constexpr double kCutoffShare = 0.85;  // Of the threshold, as runs divide it among the switches.
constexpr double kHotShare = 0.1;
constexpr int64_t kAnonymousBelow = 4'096;  // A higher threshold is sampled.
constexpr double kAnonymousBelowPerSwitch = 20;
constexpr uint8_t kAnonymousCountBits = 16;
constexpr uint8_t kSampledCountBits = 20;  // Far more than any sampled threshold.
constexpr size_t kCommonElements = 32;
constexpr int64_t kThresholdPerCommonElement = 3;
// A leader that spills costs more than one that does not, so it must be this much more selective.
constexpr double kDistinctHandicap = 2;

// Routes take entries in the switches. So bands get the next number of them only while the query
// would take a share of the cluster, and only if they save a good part of that.
struct RouteRule {
  std::array<size_t, 3> for_bands;
  double cost_worth_more = 0;
  size_t to_count_cheaply_by = 0;  // For a query that would cost less than that without.
};
constexpr size_t kMostRoutes = 65'536;  // A default switch looks these up in one stage.
constexpr RouteRule kDirectRoutes = {{256, 4'096, kMostRoutes}, 1.0 / 256, kMostRoutes};
// Each of these takes an entry in every network-wide table. With the last number, a default switch
// can still write three queries' entries in a window.
constexpr RouteRule kRoutesByClass = {{256, 4'096, 35'000}, 1.0 / 4, 4'096};
constexpr double kSavingWorthRoutes = 1.0 / 3;

const RouteRule& RouteRuleOf(const Network& network) {
  return network.HasDirectRoutes() ? kDirectRoutes : kRoutesByClass;
}

struct Method {
  split::Depth depth = split::Depth::kAggregates;
  int zoom_step_bits = 0;  // 0 counts whole keys.
  bool routes = false;     // If it looks up its threshold or its groups.
  // That costs CPU time, and pays where thousands of thresholds call for a large cache.
  bool hashes_pairs = false;
};

std::vector<Method> MethodsOf(Strategy strategy) {
  switch (strategy) {
    case Strategy::kNeedlepoint:
      return {{.routes = true}, {split::Depth::kFilters}};
    case Strategy::kAllStream:
      return {{split::Depth::kNothing}};
    case Strategy::kFilterOnly:
    case Strategy::kSampling:
      return {{split::Depth::kFilters}};
    case Strategy::kNoRefinement:
      return {{}};
    case Strategy::kFixedRefinement:
      return {{.zoom_step_bits = 8}};
    case Strategy::kSonata:
      return {{.zoom_step_bits = 8},
              {.zoom_step_bits = 4},
              {.zoom_step_bits = 12},
              {},
              {split::Depth::kFilters}};
  }
  return {};
}

struct Leader {
  uint32_t leaf = 0;
  uint8_t measure = 0;
  int64_t threshold = 0;  // To size for.
  std::optional<int64_t> bound;
  double cost = 0;
};

// For `top`, the threshold is whatever the last row has.
int64_t RankedValue(const Profile& profile, int64_t rank) {
  if (std::ssize(profile.heaviest) < rank || rank < 1) return 1;
  return std::max<int64_t>(1, std::llround(profile.heaviest[rank - 1].value));
}

std::optional<Leader> AsLeader(const split::Split& split, uint32_t leaf, uint8_t measure,
                               const Training& training) {
  const split::Source& source = split.sources[leaf];
  if (source.shape.measures[measure].fold > query::Fold::kSum) return std::nullopt;
  Leader leader{
      .leaf = leaf, .measure = measure, .bound = bounds::QuietBound(split.query, leaf, measure)};
  const split::MeasureUse use = split::TraceMeasure(split.query, leaf, measure);
  if (!leader.bound && !use.top) return std::nullopt;

  const std::shared_ptr<const Profile> profile = training.ProfileOf(source, measure);
  leader.threshold = leader.bound.value_or(0);
  if (use.top) leader.threshold = std::max(leader.threshold, RankedValue(*profile, *use.top));
  // A threshold of 0 only says that a key must be there, which nearly always holds.
  const double selectivity = leader.threshold > 0 ? static_cast<double>(leader.threshold) : 1e-9;
  leader.cost = (profile->volume + 1) / selectivity;
  if (source.shape.kind == TableKind::kDistinct) leader.cost *= kDistinctHandicap;
  return leader;
}

std::optional<Leader> ChooseLeader(const split::Split& split, const Training& training) {
  std::optional<Leader> best;
  for (uint32_t i = 0; i < split.sources.size(); ++i) {
    const bounds::Leaf& leaf = split.query.leaves[i];
    if (leaf.kind == TableKind::kMirror || leaf.bag) continue;
    const size_t measures = std::min<size_t>(split.sources[i].shape.measures.size(), UINT8_MAX);
    for (size_t measure = 0; measure < measures; ++measure) {
      const std::optional<Leader> leader = AsLeader(split, i, measure, training);
      if (leader && (!best || leader->cost < best->cost)) best = leader;
    }
  }
  return best;
}

// Takes a key's value in a window to be log-normal: it drifts, and it comes in whole flows.
double ChanceOfPassing(const Profile::HeavyKey& key, double threshold) {
  const double variance = kDrift * kDrift + std::log1p(kLumpPackets / key.packets);
  const double distance = std::log(threshold / key.value) + variance / 2;
  return std::erfc(distance / std::sqrt(2 * variance)) / 2;
}

bool IsSmallFor(const Tap& tap, const Training& training, const Network& network) {
  const auto windows = static_cast<double>(tap.source.shape.period.windows);
  return network.IsSmall(windows * training.busiest_switch_packets());
}

Load LoadOf(const Tap& tap, const Training& training, const Network& network) {
  const std::shared_ptr<const Profile> profile = training.ProfileOf(tap.source, tap.measure);
  const auto keys_in = [&](double share) {
    return std::min(profile->keys * std::pow(share, profile->key_growth), profile->packets * share);
  };
  Load load{.packets = profile->packets,
            .volume = profile->volume,
            .keys = profile->keys,
            .busiest_share = profile->busiest_share,
            .busiest_keys = keys_in(profile->busiest_share),
            .key_sightings = keys_in(1 / network.Switches()) * network.Switches(),
            .hot = profile->table_share > kHotShare,
            .small = IsSmallFor(tap, training, network)};
  if (LacksCells(training.busiest_switch_packets(), network))
    load.switch_packets = training.busiest_switch_packets();
  if (CountsByRoute(tap)) {
    const auto regions = static_cast<double>(tap.source.shape.region_keys.size());
    load.key_sightings = std::min(load.key_sightings, regions * network.Switches());
  }
  if (tap.role != Role::kLeader) return load;
  const auto threshold = static_cast<double>(tap.threshold);
  const double packets_per_flow = PacketsPerSighting(tap.source.shape);
  load.listed = profile->SightingsOver(kCutoffShare * threshold / network.Switches());
  double rank = 0;
  for (const Profile::HeavyKey& heavy : profile->heaviest) {
    if (heavy.value <= 0) break;
    const double chance = ChanceOfPassing(heavy, threshold);
    ++rank;
    if (heavy.value * kPinReach > threshold || chance > kChanceWorthAPin) load.heavy_keys = rank;
    load.rows += chance;
    const double packets = heavy.packets * std::max(1.0, threshold / heavy.value);
    load.row_sightings += chance * Sightings(packets / packets_per_flow, network);
  }
  if (load.rows < 1) load.rows = 0;
  // The hosts of a flooded net get counters of their own, so it must not size the cells.
  for (const Profile::HeavyNet& net : profile->heavy_nets) {
    if (net.volume * load.volume * kPinReach > program::kBlockCounters * threshold && threshold > 0)
      load.cell_share = std::max(load.cell_share - net.volume, threshold / load.volume);
  }
  return load;
}

// Where a query only asks whether a distinct count passes, the table may count less.
void TrimForVerdicts(Tap& tap, Method method, const Training& training, const Network& network) {
  if (tap.source.shape.kind != TableKind::kDistinct || tap.role != Role::kLeader ||
      tap.exact_counts || network.IsBaseline())
    return;
  if (network.config.levers.sampled_distinct) tap.source.shape.measures[0].bits = kSampledCountBits;
  if (IsSmallFor(tap, training, network)) return;
  program::Table& shape = tap.source.shape;
  if (method.hashes_pairs && network.config.levers.sampled_distinct &&
      network.level >= program::kPairCacheLevel &&
      program::CachedBits(shape) > program::kPairHashBits)
    shape.hashes_pairs = true;
  if (tap.threshold >= kThresholdPerCommonElement * int64_t{kCommonElements}) {
    shape.common_elements = training.CommonElements(shape, kCommonElements);
  }
  // With a low threshold over very many keys, a cell that is in doubt has few enough spills to
  // fetch, and those name its keys.
  const bool low =
      tap.threshold < kAnonymousBelow &&
      static_cast<double>(tap.threshold) < kAnonymousBelowPerSwitch * network.Switches();
  shape.anonymous = low && split::OnlyOpens(shape) && shape.common_elements.empty();
  if (shape.anonymous) shape.measures[0].bits = kAnonymousCountBits;
}

void ChooseFollowers(split::Split& split, uint32_t leader, const Training& training) {
  for (uint32_t i = 0; i < split.sources.size(); ++i) {
    const split::Source& source = split.sources[i];
    bounds::Leaf& leaf = split.query.leaves[i];
    if (i == leader || leaf.kind == TableKind::kMirror || leaf.bag) continue;
    // A small table of other keys is exact from the start if it is read whole.
    if (source.shape.keys != split.sources[leader].shape.keys &&
        source.shape.kind == TableKind::kReduce && !training.empty() &&
        training.ProfileOf(source, 0)->keys <= kFewKeys) {
      continue;
    }
    leaf.follows = split::TraceKeys(split.query, leader, i);
  }
}

double CountOrigins(const bounds::Leaf& leaf, const Topology& topology) {
  if (leaf.origins.empty()) return 1;
  return static_cast<double>(leaf.origins[0] == Field::kSwitch ? topology.switches.size()
                                                               : topology.sites.size());
}

// Leaves that differ only in lag read one tap. Returns each leaf's.
std::vector<size_t> MakeTaps(const split::Split& split, const std::optional<Leader>& leader,
                             std::vector<Tap>& taps) {
  std::vector<size_t> tap_of;
  std::map<std::string, size_t> known;
  for (uint32_t i = 0; i < split.sources.size(); ++i) {
    const split::Source& source = split.sources[i];
    const auto [entry, added] = known.try_emplace(wire::Encode(source), taps.size());
    tap_of.push_back(entry->second);
    if (added) taps.push_back({.source = source});
    if (split.query.leaves[i].follows) taps[tap_of.back()].role = Role::kFollower;
  }
  if (leader) {
    Tap& tap = taps[tap_of[leader->leaf]];
    tap.role = Role::kLeader;
    tap.measure = leader->measure;
    tap.threshold = leader->threshold;
  }
  for (uint32_t i = 0; i < split.sources.size(); ++i) {
    Tap& tap = taps[tap_of[i]];
    if (tap.source.shape.kind != TableKind::kDistinct) continue;
    const split::MeasureUse use = split::TraceMeasure(split.query, i, 0);
    tap.exact_counts |= use.exact;
    if (tap.role == Role::kFollower) tap.threshold = use.lowest_literal.value_or(0);
    if (tap.role == Role::kLeader && i != leader->leaf && use.lowest_literal) {
      tap.threshold = std::min(tap.threshold, *use.lowest_literal);
    }
  }
  return tap_of;
}

void PriceZooms(AllocatedQuery& planned, const Training& training, const Network& network) {
  const Tap* leader = LeaderOf(planned);
  if (leader == nullptr || leader->source.shape.zoom_levels.empty()) return;
  const Zooms zooms = FindZooms(*leader, training, network);
  for (Tap& tap : planned.taps) {
    tap.load.heavy_keys = static_cast<double>(zooms.prefixes.size());
    tap.load.row_sightings = zooms.cell_sightings;
  }
}

const bounds::Following& FollowingOf(const AllocatedQuery& query, const Tap& follower) {
  return *std::ranges::find_if(query.split.leaves, [&](const bounds::Leaf& leaf) {
            return leaf.tap == follower.id && leaf.follows;
          })->follows;
}

// Fills in the split, the taps and their sizes.
AllocatedQuery ProposeSplit(AllocatedQuery planned, split::Split split, Method method,
                            const Training& training, const Network& network) {
  const std::optional<Leader> leader = ChooseLeader(split, training);
  if (leader) ChooseFollowers(split, leader->leaf, training);
  planned.taps.clear();
  const std::vector<size_t> tap_of = MakeTaps(split, leader, planned.taps);
  for (size_t i = 0; i < tap_of.size(); ++i) {
    planned.taps[tap_of[i]].origins = CountOrigins(split.query.leaves[i], network.topology);
  }
  for (Tap& tap : planned.taps) {
    TrimForVerdicts(tap, method, training, network);
    tap.load = LoadOf(tap, training, network);
    SizeAsInspection(planned, tap);
    const auto has_leaders_keys = [&] {
      return tap.source.shape.keys == split.sources[leader->leaf].shape.keys;
    };
    if (method.zoom_step_bits > 0 && tap.role != Role::kWhole && has_leaders_keys()) {
      AddZoomLevels(tap.source, method.zoom_step_bits);
    }
    tap.id = proto::Fingerprint(planned.name, tap.source, SharingClass(tap));
    // A running tap keeps its id as switches join, when the same source may mean other packets.
    if (TestsOrigin(tap.source)) tap.id = Mix(tap.id, network.topology.switches.size());
  }
  PriceZooms(planned, training, network);

  planned.split = std::move(split.query);
  for (size_t i = 0; i < tap_of.size(); ++i)
    planned.split.leaves[i].tap = planned.taps[tap_of[i]].id;
  if (leader && leader->bound) {
    planned.split.leaves[leader->leaf].threshold = {leader->measure, *leader->bound};
  }
  WidenCellsToDecide(planned);
  Size(planned, network);
  for (Tap& tap : planned.taps) tap.parts = PartsFor(tap, network);
  return planned;
}

AllocatedQuery ProposeBands(AllocatedQuery planned, split::Split split, const Training& training,
                            const Network& network) {
  planned.split = std::move(split.query);
  planned.taps.clear();
  for (split::Source& source : split.sources) planned.taps.push_back({.source = std::move(source)});
  std::vector<int64_t> prices;
  ChangeEachBand(planned, [&](AllocatedQuery& band) {
    band = ProposeSplit({.name = planned.name}, {band.split, {band.taps[0].source}},
                        {.hashes_pairs = true}, training, network);
    prices.push_back(band.expected_tuples);
  });
  if (network.level >= bounds::kBandPricesLevel) planned.split.band_prices = std::move(prices);
  PriceTuples(planned, network);
  return planned;
}

AllocatedQuery OrByRoute(AllocatedQuery plain, const split::Split& split, const Training& training,
                         const Network& network) {
  const RouteRule& rule = RouteRuleOf(network);
  const bool dear = CostOf(plain, network) * WorthOf(plain) >= rule.cost_worth_more;
  std::optional<split::Split> routed =
      split::CountedByRoute(split, dear ? kMostRoutes : rule.to_count_cheaply_by);
  if (!routed) return plain;
  AllocatedQuery form = ProposeSplit(std::move(plain), *std::move(routed), {}, training, network);
  KeepApart(form);
  return form;
}

AllocatedQuery Propose(const AllocatedQuery& planned, const query::Query& query, Method method,
                       const Training& training, const Network& network) {
  const Config& config = network.config;
  split::Split split =
      split::SplitAt(method.depth, query::ForWindow(query, config.window_length), network.topology);
  SetWindows(query, config.window_length, split);
  AllocatedQuery best = ProposeSplit(planned, split, method, training, network);
  KeepApart(best);
  const auto rows =
      method.routes && config.levers.local_bounds ? split::FindRowBounds(split) : std::nullopt;
  if (!rows) return method.routes ? OrByRoute(std::move(best), split, training, network) : best;
  const program::Table& shape = split.sources[0].shape;
  const SampleIndex::Selection sample = training.index().Select(shape, shape.keys[rows->key].field);
  const auto sampled_in = [&](const Prefix& prefix) { return sample.CountAllIn(prefix); };
  const RouteRule& rule = RouteRuleOf(network);
  for (const size_t routes : rule.for_bands) {
    const bool few = routes == rule.for_bands[0];
    const double cost = CostOf(best, network);
    if (!few && cost < rule.cost_worth_more) break;
    std::optional<split::Split> banded = split::InBands(split, *rows, routes, sampled_in);
    if (!banded) continue;
    AllocatedQuery form = ProposeBands(planned, *std::move(banded), training, network);
    KeepApart(form);
    if (few || CostOf(form, network) < (1 - kSavingWorthRoutes) * cost) best = std::move(form);
  }
  return best;
}

bool SameButForMatch(split::Source one, const split::Source& other) {
  one.shape.match = other.shape.match;
  return wire::Encode(one) == wire::Encode(other);
}

}  // namespace

AllocatedQuery BestCandidate(const query::Query& query, const Training& training,
                             const Network& network) {
  AllocatedQuery best =
      Propose({.name = query.name,
               .text = query.text,
               .labels = query.labels,
               .meaning = MeaningOf(query, network.config.window_length)},
              query, MethodsOf(network.config.strategy).front(), training, network);
  best.trained_tuples = best.reservation;
  return best;
}

std::vector<AllocatedQuery> AllCandidates(const query::Query& query, const AllocatedQuery& best,
                                          const Training& training, const Network& network) {
  std::vector<AllocatedQuery> candidates = {best};
  const std::vector<Method> methods = MethodsOf(network.config.strategy);
  for (size_t i = 1; i < methods.size(); ++i) {
    candidates.push_back(Propose(best, query, methods[i], training, network));
  }
  if (network.IsBaseline()) {
    std::ranges::stable_sort(candidates, {}, &AllocatedQuery::expected_tuples);
  } else {
    std::vector<AllocatedQuery> coarser = CoarserForms(best, network);
    std::move(coarser.begin() + 1, coarser.end(), std::back_inserter(candidates));
  }
  if (HasBands(best) ||
      CountsByRoute(best.taps[0])) {  // The switches may have no room for its routes.
    std::vector<AllocatedQuery> plain =
        CoarserForms(Propose(best, query, {}, training, network), network);
    candidates.insert(std::ranges::find(candidates, true, &AllocatedQuery::coarse), plain[0]);
    std::move(plain.begin() + 1, plain.end(), std::back_inserter(candidates));
  }
  return candidates;
}

void CountAs(AllocatedQuery form, bool alone, AllocatedQuery& running) {
  std::map<uint64_t, uint64_t> ids;
  for (size_t i = 0; i < running.taps.size(); ++i) {
    Tap& tap = running.taps[i];
    Tap& fresh = form.taps[i];
    if (tap.role != fresh.role || SharingClass(tap) != SharingClass(fresh) ||
        !SameButForMatch(tap.source, fresh.source)) {
      fresh.late = tap.late;
      fresh.cut = tap.cut;
      tap = fresh;
    } else {
      const bool same = tap.source.shape.match == fresh.source.shape.match;
      if (!same && !(alone && TestsOrigin(tap.source))) tap.id = fresh.id;
      tap.source = fresh.source;
      tap.origins = fresh.origins;
      tap.long_form = fresh.long_form;
    }
    ids[fresh.id] = tap.id;
  }
  running.split = std::move(form.split);
  running.long_tables.clear();
  for (bounds::Leaf& leaf : running.split.leaves) leaf.tap = ids.at(leaf.tap);
}

void Seed(program::View& view, const AllocatedQuery& query, const Tap& tap, size_t max_pins,
          const Training& training, const Network& network) {
  if (view.pin_quota == 0) return;
  // Every key of a whole leaf matters, and two busy ones in a cell would overrun its spills.
  const bool whole = tap.role == Role::kWhole;
  const Tap& leader = tap.role == Role::kFollower ? *LeaderOf(query) : tap;
  if (!tap.source.shape.zoom_levels.empty()) {
    view.first_zooms = FindZooms(leader, training, network).prefixes;
    view.first_zooms.resize(std::min<size_t>(view.first_zooms.size(), view.pin_quota));
    return;
  }
  const size_t count =
      std::min<size_t>({whole ? max_pins : static_cast<size_t>(leader.load.heavy_keys), max_pins,
                        view.pin_quota - view.pooled_pins});
  const std::shared_ptr<const Profile> profile = training.ProfileOf(leader.source, leader.measure);
  std::set<program::Key> known;
  for (size_t i = 0; i < std::min(count, profile->heaviest.size()); ++i) {
    std::optional<program::Key> key = profile->heaviest[i].key;
    if (tap.role == Role::kFollower) {
      key = program::ConvertKey(leader.source.shape.keys, *key, tap.source.shape.keys,
                                FollowingOf(query, tap).keys);
    }
    if (key && known.insert(*key).second) view.first_pins.push_back(*std::move(key));
  }
}

bool TestsOrigin(const split::Source& source) {
  return std::ranges::any_of(source.shape.match | std::views::join, [](const program::Test& test) {
    return Info(test.field).storage == Storage::kOrigin;
  });
}

uint64_t MeaningOf(const query::Query& query, Nanos window_length) {
  const uint64_t hash = HashOfSteps(query);
  return query::ComputesWithFractions(query, window_length) ? Mix(hash) : hash;
}

bool RoundsOtherwise(const AllocatedQuery& old, const AllocatedQuery& fresh) {
  return old.meaning != fresh.meaning && Mix(old.meaning) == fresh.meaning;
}

uint64_t HashOfSteps(const query::Query& query) {
  return proto::Fingerprint(query.steps, query.tables, query.every);
}

}  // namespace needlepoint::allocate
