#include "allocate/close_hosts.h"

#include <algorithm>
#include <cmath>

#include "allocate/budget.h"

namespace needlepoint::allocate {
namespace {

constexpr size_t kMaxCloseHosts = 4;
constexpr double kNodeShareOfSamples = 0.6;  // A verdict may take all the samples.
constexpr double kMostThresholds = 1.25;     // A host with more is decided by part of its samples.
constexpr double kLeastHomeShare = 0.16;     // Of one host's pairs, at the switch that sees most.
constexpr double kSpillsPerPair = 1.5;       // The cache lets some repeats through.

bool IsHost(const Prefix& prefix) { return prefix.length == (prefix.v6 ? 128 : 32); }

uint8_t DenseShift(const Tap& tap, const Network& network) {
  const double samples = kNodeShareOfSamples * static_cast<double>(CapacityOf(network.config).node);
  const double thinning = static_cast<double>(tap.threshold) / std::max(samples, 1.0);
  return std::min<int>(std::ceil(std::log2(std::max(thinning, 1.0))), tap.sample_shift);
}

}  // namespace

std::vector<Prefix> CloseHostsOf(const Tap& tap) {
  std::vector<Prefix> hosts;
  if (tap.sample_shift > 0) std::ranges::copy_if(tap.crowded, std::back_inserter(hosts), IsHost);
  return hosts;
}

bool NoteCloseHosts(std::span<const Prefix> hosts, const Network& network, Tap& tap) {
  // More at once are a surge, which would push them all out again with each plan.
  if (hosts.size() > kMaxCloseHosts || DenseShift(tap, network) == tap.sample_shift) return false;
  bool added = false;
  for (const Prefix& host : hosts) {
    if (!IsHost(host)) continue;
    added |= std::erase(tap.crowded, host) == 0;
    tap.crowded.push_back(host);
  }
  while (CloseHostsOf(tap).size() > kMaxCloseHosts) {
    tap.crowded.erase(std::ranges::find_if(tap.crowded, IsHost));
  }
  return added;
}

Tap ForCloseHost(const Tap& tap, bool dense, const Network& network) {
  Tap alone = tap;
  if (dense) alone.sample_shift = DenseShift(tap, network);
  alone.load.busiest_share = std::max(tap.load.busiest_share, kLeastHomeShare);
  const double samples =
      kMostThresholds * std::ldexp(static_cast<double>(tap.threshold), -alone.sample_shift);
  const double pairs = alone.load.busiest_share * samples;
  alone.need = {.cache_slots = std::llround(pairs), .burst = tap.need.burst};
  alone.kept = alone.want = alone.need;
  alone.want.spills = std::llround(kSpillsPerPair * pairs);
  alone.want.burst = std::llround(samples);  // An attack on it may enter at one switch.
  return alone;
}

}  // namespace needlepoint::allocate
