#include "planning/tuple_prices.h"

#include <algorithm>
#include <cmath>

#include "planning/budget.h"

namespace needlepoint::planning {
namespace {

using pipeline::TableKind;

constexpr double kQuietTuplesPerSwitch = 1;
constexpr double kReservedTuplesPerSwitch = 0.1;
constexpr double kReservedDoubtShare = 0.01;  // Of a node's budget; the pool pays for the rest.
constexpr int64_t kFewestTuples = 32;
constexpr double kStrayShare = 0.4;  // Of a key's packets, those that may enter at any switch.

// The fewest tuples that deliver what the tap is read for.
double LeastTuples(const Tap& tap, const PlannedQuery& query, const Network& network) {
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

// Cells that chance lifts over a switch's cutoff. At under a packet a switch, that is every cell.
double NoiseTuples(const Tap& leader, const Network& network) {
  if (network.IsBaseline()) return 0;
  const double used = std::min(leader.load.key_sightings,
                               static_cast<double>(leader.need.cells) * network.Switches()) /
                      (leader.source.shape.anonymous ? kAnonymousCellsFactor : 1);
  const double cutoff =
      std::ldexp(PacketsAtThreshold(leader), -leader.sample_shift) / network.Switches();
  return used * (network.config.levers.local_bounds ? std::exp(-cutoff) : 1);
}

}  // namespace

double PacketsAtThreshold(const Tap& tap) {
  const auto threshold = static_cast<double>(tap.threshold);
  if (tap.source.shape.kind == TableKind::kDistinct || tap.load.volume <= 0) return threshold;
  return threshold * tap.load.packets / tap.load.volume;
}

double Sightings(double packets, const Network& network) {
  const double strays = -std::expm1(-kStrayShare * packets / network.Switches());
  return std::min(packets, 1 + (network.Switches() - 1) * strays);
}

void PriceTuples(PlannedQuery& query, const Network& network) {
  const Tap* leader = LeaderOf(query);
  // Keys that only pass the first of several tests are not the answer, and may not all be read.
  const bool screens = leader != nullptr && query.split.leaves.size() > 1 && !network.IsBaseline();
  double certain = 0;
  double doubtful = leader == nullptr ? 0 : NoiseTuples(*leader, network);
  for (const Tap& tap : query.taps) {
    // Training overestimates distinct counts, so their keys pass less often than it says.
    const bool overestimated = tap.role == Role::kLeader &&
                               tap.source.shape.kind == TableKind::kDistinct &&
                               !network.IsBaseline();
    (screens || overestimated ? doubtful : certain) += LeastTuples(tap, query, network);
  }
  const auto node = static_cast<double>(CapacityOf(network.config).node);
  double reserved = certain + std::min(doubtful, kReservedDoubtShare * node);
  double expected = certain + doubtful + kQuietTuplesPerSwitch * network.Switches();
  if (query.coarse) {
    reserved = expected =
        query.coarseness == kCoarsest ? 0 : std::ldexp(reserved, -2 * query.coarseness);
  } else if (query.live_tuples) {
    reserved = expected = static_cast<double>(*query.live_tuples);
  }
  const int64_t floor =
      kFewestTuples + std::llround(std::ceil(kReservedTuplesPerSwitch * network.Switches()));
  query.reservation = floor + std::llround(reserved);
  query.expected_tuples =
      floor + std::llround(network.IsBaseline() ? expected : std::min(expected, node));
}

}  // namespace needlepoint::planning
