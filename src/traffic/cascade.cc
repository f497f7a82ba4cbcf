#include "traffic/cascade.h"

#include <algorithm>
#include <numeric>

#include "base/status.h"

namespace needlepoint::traffic {
namespace {

// The share of a prefix's keys that its fuller half takes.
constexpr double kLeastShare = 0.55;
constexpr double kLeastShareInOrder = 0.7;  // Higher, as a well-filled block evens out.
constexpr double kMostShare = 0.85;

double LowerShare(double least, Random& random) {
  const uint64_t bits = random.Bits();
  const double fuller = least + (kMostShare - least) * ToUnit(bits);
  return bits % 2 == 0 ? fuller : 1 - fuller;
}

}  // namespace

std::vector<Prefix> UnroutedPrefixes() {
  std::vector<Prefix> prefixes;
  for (const char* text : {"0.0.0.0/8", "10.0.0.0/8", "127.0.0.0/8", "224.0.0.0/3"}) {
    prefixes.push_back(*ParsePrefix(text));
  }
  return prefixes;
}

uint64_t FreeBlocks(const Prefix& space, int length, std::span<const Prefix> taken) {
  uint64_t blocks = uint64_t{1} << (length - space.length);
  for (const Prefix& prefix : taken) blocks -= uint64_t{1} << (length - prefix.length);
  return blocks;
}

void ScatterBlocks(const Prefix& space, int length, std::span<const Prefix> taken, uint64_t count,
                   Random& random, std::vector<uint64_t>& blocks) {
  if (count == 0) return;
  if (count == 1 && taken.empty()) {
    blocks.push_back((space.high | random.Bits() >> space.length) & ~0ULL << (64 - length));
    return;
  }
  const Prefix lower = space.Half(false);
  const Prefix upper = space.Half(true);
  const auto lower_taken = taken.first(std::ranges::lower_bound(taken, upper) - taken.begin());
  const auto upper_taken = taken.subspan(lower_taken.size());
  const uint64_t least = count - std::min(count, FreeBlocks(upper, length, upper_taken));
  const uint64_t most = std::min(count, FreeBlocks(lower, length, lower_taken));
  NP_CHECK(least <= most);
  const double share = LowerShare(kLeastShare, random);
  const auto in_lower = std::clamp<uint64_t>(count * share + random.Unit(), least, most);
  ScatterBlocks(lower, length, lower_taken, in_lower, random, blocks);
  ScatterBlocks(upper, length, upper_taken, count - in_lower, random, blocks);
}

std::vector<uint16_t> ClusteredOrder(int bits, Random& random) {
  std::vector<double> weights = {1};
  for (int level = 0; level < bits; ++level) {
    std::vector<double> halves;
    for (const double weight : weights) {
      const double lower = weight * LowerShare(kLeastShareInOrder, random);
      halves.insert(halves.end(), {lower, weight - lower});
    }
    weights = std::move(halves);
  }
  std::vector<uint16_t> order(weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint16_t i) { return weights[i]; });
  return order;
}

}  // namespace needlepoint::traffic
