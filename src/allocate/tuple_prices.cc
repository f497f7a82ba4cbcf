#include "allocate/tuple_prices.h"

#include <algorithm>
#include <cmath>

#include "allocate/bands.h"
#include "allocate/coarse_forms.h"

namespace needlepoint::allocate {
namespace {

using program::TableKind;

constexpr double kLeastTuplesPerSwitch = 0.05;  // Now and then, a summary.
constexpr int64_t kFewestTuples = 32;
constexpr double kPacketsPerSighting = 8;  // Where they come in flows.
constexpr double kStrayShare = 0.4;  // Of a key's packets, those that may enter at any switch.

// Of a leader's volume, the parts that lie in entries over their cutoffs, counted in cutoffs. Flows
// lift a count or a sum over any cutoff under kLargeFlowPackets. Pairs come one at a time.
constexpr double kListedLumpyShare = 0.12;
constexpr double kListedSmoothShare = 0.03;
constexpr double kListedPairShare = 0.03;
constexpr double kListedChanceShare = 0.08;  // More, where chance can break a cutoff.
constexpr double kMostListedPackets = 0.3;   // Rare packets come in short flows.
constexpr double kListedMargin = 1.25;       // Keys that share a cell are listed sooner.
constexpr double kChanceCutoff = 8;
constexpr double kLargeFlowPackets = 2'000;
constexpr double kLightSwitchLoad = 0.35;  // Times the mean, at the first to get a cutoff of 0.
// Training counts repeats of a pair as new, so that far fewer keys pass than it says.
constexpr double kPassingDistinctShare = 0.15;
// A glance at a count that follows rules out nearly every key.
constexpr double kFollowedCountShare = 0.05;

// Over a query's usual cost, which nine windows in ten stay under.
constexpr double kReservedMargin = 1.125;

// The fewest tuples that deliver what the tap is read for.
double LeastTuples(const Tap& tap, const AllocatedQuery& query, const Network& network) {
  const Load& load = tap.load;
  const TableKind kind = tap.source.shape.kind;
  if (kind == TableKind::kMirror) return load.packets / tap.thinning;
  const double pairs = kind == TableKind::kDistinct ? load.volume : 0;
  if (tap.role == Role::kWhole) return load.key_sightings + pairs;

  // A key's elements are fetched only if no other leaf rules it out, which one mostly does.
  const Tap& leader = *LeaderOf(query);
  const double rows =
      query.split.leaves.size() > 1 ? std::min(leader.load.rows, 1.0) : leader.load.rows;
  const double proof = std::ldexp(PacketsAtThreshold(leader), -tap.sample_shift) / tap.thinning;
  const double elements = std::min(pairs, rows * std::min(proof, 2 * kSampledThreshold));
  if (!tap.source.shape.zoom_levels.empty()) return load.row_sightings + elements;
  if (network.IsBaseline()) return load.key_sightings + elements;
  return leader.load.row_sightings + elements;
}

// Entries that a scan lists although their keys are no rows.
double NoiseTuples(const Tap& leader, const Network& network) {
  const Load& load = leader.load;
  const double switches = network.Switches();
  const program::Table& shape = leader.source.shape;
  const bool distinct = shape.kind == TableKind::kDistinct;
  // A key of an anonymous table seldom has two pairs at one switch.
  const double keys = shape.anonymous
                          ? load.volume
                          : std::min(load.key_sightings, load.packets / PacketsPerSighting(shape));
  const double entries = std::min(keys, static_cast<double>(leader.need.cells) * switches);
  if (!network.config.levers.local_bounds) return entries;
  const double sharers = switches / leader.origins;  // Of one threshold.
  const double cutoff = std::ldexp(PacketsAtThreshold(leader), -leader.sample_shift) / sharers;
  double share =
      std::lerp(kListedSmoothShare, kListedLumpyShare, std::exp(-cutoff / kLargeFlowPackets));
  if (distinct) {
    share = kListedPairShare + kListedChanceShare * std::exp(-cutoff);
  } else if (split::OnlyOpens(shape)) {
    share = kListedSmoothShare + kListedChanceShare * std::exp(-cutoff / kChanceCutoff);
  }
  const double cutoffs = load.volume * load.cell_share * sharers /
                         std::max(static_cast<double>(leader.threshold), sharers);
  const double unbounded = std::max(0.0, 1 - cutoff);  // Of the switches, those that list all.
  const double most = std::min(static_cast<double>(leader.need.cells) * switches,
                               std::max(keys, kMostListedPackets * load.key_sightings));
  return std::min(
      most, share * cutoffs + unbounded * std::lerp(kLightSwitchLoad, 1.0, unbounded) * entries);
}

double ExpectedTuples(const AllocatedQuery& query, const Network& network) {
  const Tap* leader = LeaderOf(query);
  const bool bounded = leader != nullptr && !network.IsBaseline();
  double rows = 0;
  for (const Tap& tap : query.taps) {
    const TableKind kind = tap.source.shape.kind;
    const bool glanced = bounded && tap.role == Role::kFollower && kind == TableKind::kReduce;
    const double least = LeastTuples(tap, query, network) * (glanced ? kFollowedCountShare : 1);
    // No bound makes a whole leaf cheaper, so a coarse query reads only a part of one.
    rows += std::ldexp(least, tap.role == Role::kWhole ? -2 * query.coarseness : 0);
  }
  if (!bounded) return rows;
  if (leader->source.shape.kind == TableKind::kDistinct) rows *= kPassingDistinctShare;
  // What training shows to be listed includes most of the rows' readings.
  if (leader->load.listed && network.config.levers.local_bounds)
    return kListedMargin * *leader->load.listed + rows / 2;
  return rows + NoiseTuples(*leader, network);
}

double ExpectedOfBands(const AllocatedQuery& query, const Network& network) {
  double tuples = 0;
  for (uint32_t i = 0; i < query.split.bands.size(); ++i) {
    AllocatedQuery band = BandOf(query, i);
    if (band.coarse) band.taps = SetQuietBound(band, network);
    tuples += static_cast<double>(FixedTuples(network)) + ExpectedTuples(band, network);
  }
  return tuples;
}

}  // namespace

double PacketsAtThreshold(const Tap& tap) {
  const auto threshold = static_cast<double>(tap.threshold);
  if (tap.source.shape.kind == TableKind::kDistinct || tap.load.volume <= 0) return threshold;
  return threshold * tap.load.packets / tap.load.volume;
}

double PacketsPerSighting(const program::Table& shape) {
  return split::OnlyOpens(shape) ? 1 : kPacketsPerSighting;
}

double Sightings(double packets, const Network& network) {
  const double strays = -std::expm1(-kStrayShare * packets / network.Switches());
  return std::min(packets, 1 + (network.Switches() - 1) * strays);
}

int64_t FixedTuples(const Network& network) {
  return kFewestTuples + std::llround(kLeastTuplesPerSwitch * network.Switches());
}

void PriceTuples(AllocatedQuery& query, const Network& network) {
  const auto least = static_cast<double>(FixedTuples(network));
  const double tuples = query.live_tuples ? static_cast<double>(*query.live_tuples)
                        : HasBands(query) ? ExpectedOfBands(query, network)
                                          : ExpectedTuples(query, network);
  query.expected_tuples = std::llround(least + tuples);
  if (query.fallback) return;
  query.reservation = std::llround(least + (query.live_tuples ? kReservedMargin : 1) * tuples);
}

}  // namespace needlepoint::allocate
