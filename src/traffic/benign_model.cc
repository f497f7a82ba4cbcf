#include "traffic/benign_model.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "traffic/flow_maker.h"
#include "traffic/packet_writer.h"

namespace needlepoint::traffic {
namespace {

constexpr int kReplays = 3;
constexpr int64_t kMaxModelledWindows = 8;
constexpr size_t kListedKeys = 256;
constexpr double kLargestFlows = 64;
constexpr int64_t kMaxSummedFlows = 128;  // A longer sum is drawn at once, as a log-normal.
constexpr int kWeighedAtOnce = 32;
constexpr uint32_t kSampledPackets = 19;  // Of a flow: its first two, its last, 16 between.

// What each of the first `count` flows adds to the kind's measure.
std::vector<double> WeighFlows(const KindInfo& kind, const Flows& flows, uint32_t count,
                               uint32_t packets, PacketBatch& batch) {
  const uint32_t sampled = std::min(packets, kSampledPackets);
  std::vector<double> totals(count);
  for (uint32_t k = 0; k < sampled; ++k) {
    batch.Clear();
    batch.size = count;
    Placer placer(batch, 0);
    WritePackets(flows, 0, count, std::vector(count + kMostLanes, k).data(), sampled, placer);
    const bool middle = k >= 2 && k + 1 < sampled;
    for (uint32_t i = 0; i < count; ++i)
      totals[i] += kind.weigh(batch.packets[i]) * (middle ? (packets - 3.0) / (sampled - 3) : 1);
  }
  if (!kind.IsTotal())
    std::ranges::replace_if(
        totals, [](double total) { return total > 0; }, 1);
  return totals;
}

double DistinctPorts(double connections) {
  constexpr auto is_request = [](const Application& a) {
    return a.pattern == Pattern::kTcpRequest;
  };
  double requests = 0;
  for (const Application& a : Applications()) requests += is_request(a) ? a.share : 0;
  double ports = 0;
  for (const Application& a : Applications()) {
    if (is_request(a)) ports -= std::expm1(-connections * a.share / requests);
  }
  return ports;
}

// The mean of a Poisson number, plus what the largest of a few such is likely to exceed it by.
double NearTop(double mean) { return mean + 1.5 * std::sqrt(mean); }

}  // namespace

double BenignModel::FlowValues::DrawSum(double flows, Random& random) const {
  const int64_t count = random.Poisson(flows * share);
  if (count > kMaxSummedFlows) {
    const double spread = std::log1p(variance / (count * mean * mean));
    return count * mean * std::exp(std::sqrt(spread) * random.Normal() - spread / 2);
  }
  double sum = 0;
  for (int64_t i = 0; i < count; ++i) sum += values[choice.Draw(random.Bits())];
  return sum;
}

void BenignModel::FlowValues::DrawLargest(double flows, Random& random,
                                          std::vector<double>& drawn) const {
  const double top_share = std::min(share, kLargestFlows / flows);
  for (int64_t left = random.Poisson(flows * top_share); left > 0; --left) {
    const auto place = std::ranges::lower_bound(at_least, random.Unit() * top_share);
    drawn.push_back(values[place - at_least.begin()]);
  }
}

BenignModel::FlowValues BenignModel::MeasureFlows(Kind kind, bool v6) {
  const auto batch = std::make_unique<PacketBatch>();
  Flows flows(kWeighedAtOnce);
  Random random(Key(0, Topic::kThreshold));
  std::map<double, double, std::greater<>> shares;  // By value.
  for (const Application& application : Applications()) {
    for (const FlowSize& size : FlowSizes()) {
      const double share = size.share * FlowShare(application, size.packets);
      const int samples = share == 0 ? 0 : size.packets == 1 ? 2'048 : kWeighedAtOnce;
      for (int i = 0; i < samples; i += kWeighedAtOnce) {
        MakeSampleFlows(application, v6, size.packets, kWeighedAtOnce, random, flows);
        for (const double value :
             WeighFlows(Describe(kind), flows, kWeighedAtOnce, size.packets, *batch)) {
          if (value > 0) shares[value] += share / samples;
        }
      }
    }
  }
  FlowValues result;
  std::vector<double> weights;
  for (const auto& [value, share] : shares) {
    result.values.push_back(value);
    weights.push_back(share);
    result.share += share;
    result.at_least.push_back(result.share);
    result.mean += share * value;
    result.variance += share * value * value;
  }
  result.choice = WeightedChoice(weights);
  result.mean /= result.share;
  result.variance = std::max(0.0, result.variance / result.share - result.mean * result.mean);
  return result;
}

const BenignModel::FlowValues& BenignModel::FlowValuesOf(Kind kind, bool v6) const {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = flow_values_.try_emplace({kind, v6});
  if (is_new) entry->second = MeasureFlows(kind, v6);
  return entry->second;
}

const std::vector<Popularity>& BenignModel::Training() const {
  const std::lock_guard lock(mutex_);
  const size_t windows =
      std::clamp<int64_t>(network_.settings.training_windows, 1, kMaxModelledWindows);
  while (training_.size() < windows) {
    training_.emplace_back(network_.settings, network_.destinations, -1 - std::ssize(training_));
  }
  return training_;
}

double BenignModel::FlowsPerWindow() const {
  return network_.settings.PacketsPerWindow() / kMeanFlowPackets;
}

std::vector<double> BenignModel::DrawWindow(Kind kind, const FlowValues& flow_values,
                                            const Destinations::Census& census,
                                            const Popularity& popularity, Random& random) const {
  const Destinations& destinations = network_.destinations;
  const double flows = FlowsPerWindow();
  std::vector<double> values;
  double unlisted_share = census.share;
  for (const uint32_t rank : census.ranks) {
    const double share = destinations.law().Share(rank);
    const double drift = popularity.Drift(rank) / popularity.mean_drift();
    values.push_back(flow_values.DrawSum(flows * share * drift, random));
    unlisted_share -= share;
  }
  if (Describe(kind).measure == Measure::kNetTotal) {
    absl::flat_hash_map<uint32_t, size_t> places;
    std::vector<double> totals;
    for (size_t i = 0; i < values.size(); ++i) {
      const uint32_t net = destinations.HostOf(census.ranks[i]).net();
      const auto [place, is_new] = places.try_emplace(net, totals.size());
      if (is_new) {
        const double rest_of_net = census.unlisted_key_share * destinations.KeysIn(net);
        totals.push_back(flow_values.DrawSum(flows * rest_of_net, random));
        unlisted_share -= rest_of_net;
      }
      totals[place->second] += values[i];
    }
    values = std::move(totals);
  }
  // Where flows are rare, one large flow to an obscure key can outdo the popular keys.
  if (unlisted_share > 0) flow_values.DrawLargest(flows * unlisted_share, random, values);
  return values;
}

BenignModel::Replays BenignModel::Replay(Kind kind, const Scope& scope,
                                         const Destinations::Census& census) const {
  const FlowValues& flow_values = FlowValuesOf(kind, scope.v6);
  Random random(
      Key(network_.settings.seed, Topic::kThreshold, kind, scope.customer.value_or(-1), scope.v6));
  Replays replays(kReplays);
  for (auto& windows : replays) {
    for (const Popularity& popularity : Training()) {
      windows.push_back(DrawWindow(kind, flow_values, census, popularity, random));
    }
  }
  return replays;
}

double BenignModel::Largest(Kind kind, const Scope& scope) const {
  const Destinations::Census census = network_.destinations.TakeCensus(scope, kListedKeys);
  if (census.ranks.empty()) return 0;
  const RankLaw& sources = network_.sources[scope.v6].law();
  // Flows that two switches share count twice in a total, and once as distinct.
  const double unique = 1 - network_.ingress.shared_flow_share() / 2;
  const Measure measure = Describe(kind).measure;
  if (measure == Measure::kSourceTargets) {
    const double flows = FlowsPerWindow() * sources.Share(0) * FlowValuesOf(kind, scope.v6).share;
    return NearTop(census.share * network_.destinations.law().Distinct(unique * flows));
  }

  std::vector<double> tops;
  for (const auto& windows : Replay(kind, scope, census)) {
    tops.push_back(0);
    for (const auto& values : windows)
      tops.back() = std::max(tops.back(), std::ranges::max(values));
  }
  std::ranges::sort(tops);
  const double top = tops[tops.size() / 2];
  if (measure == Measure::kHostConnections) return unique * top;
  if (measure == Measure::kHostSources) return sources.Distinct(unique * top);
  if (measure == Measure::kPairPorts) {
    const double connections = NearTop(top * sources.Share(0));
    return DistinctPorts(connections) +
           NearTop(connections * network_.settings.network.probe_share);
  }
  return top;
}

BenignModel::Cut BenignModel::CutAt(Kind kind, const Scope& scope, double keys) const {
  const Destinations::Census census = network_.destinations.TakeCensus(scope, kListedKeys);
  std::vector<int64_t> pooled;
  for (const auto& windows : Replay(kind, scope, census)) {
    for (const auto& values : windows) pooled.insert(pooled.end(), values.begin(), values.end());
  }
  const double windows = kReplays * Training().size();
  const auto wanted = static_cast<size_t>(keys * windows);
  pooled.resize(std::max(pooled.size(), wanted + 1));
  std::ranges::nth_element(pooled, pooled.begin() + wanted, std::greater());
  const auto cut = [&](int64_t threshold) {
    threshold = std::max<int64_t>(1, threshold);
    return Cut{threshold,
               std::ranges::count_if(pooled, [&](int64_t v) { return v > threshold; }) / windows};
  };
  // Small values tie, so that all keys at the border pass or none does.
  const Cut fewer = cut(pooled[wanted]);
  const Cut more = cut(pooled[wanted] - 1);
  return fewer.keys * more.keys >= keys * keys ? fewer : more;
}

}  // namespace needlepoint::traffic
