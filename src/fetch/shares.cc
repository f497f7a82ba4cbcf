#include "fetch/shares.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace needlepoint::fetch {
namespace {

// Traffic is lumpy, so part of the bound is spread evenly whatever each switch's load.
constexpr double kEvenShare = 0.4;

}  // namespace

void Shares::Weigh(const std::function<uint64_t(uint32_t)>& volume_at) {
  double total = 0;
  for (uint32_t s = 0; s < weights_.size(); ++s) total += static_cast<double>(volume_at(s));
  for (uint32_t s = 0; s < weights_.size() && total > 0; ++s) {
    weights_[s] = kEvenShare / static_cast<double>(weights_.size()) +
                  (1 - kEvenShare) * static_cast<double>(volume_at(s)) / total;
  }
}

// Rounds so that the shares add up to the total, however small it is.
std::vector<uint64_t> Shares::Split(uint64_t samples, const std::vector<uint32_t>& among,
                                    int shift) const {
  std::vector<uint64_t> shares(among.size());
  if (samples == 0) return shares;
  if (samples < among.size()) {
    // A cutoff of 0 lists everything, so it goes to the switches with least to list.
    std::vector<size_t> order(among.size());
    std::iota(order.begin(), order.end(), 0);
    const auto last = order.begin() + static_cast<std::ptrdiff_t>(samples);
    std::ranges::nth_element(order, last, std::greater(),
                             [&](size_t i) { return weights_[among[i]]; });
    std::for_each(order.begin(), last, [&](size_t i) { shares[i] = uint64_t{1} << shift; });
    return shares;
  }
  const auto left = static_cast<double>(samples - among.size());
  double load = 0;
  for (const uint32_t s : among) load += weights_[s];
  // The rest goes to the switches whose share would be more than that.
  const auto excess = [&](uint32_t s) {
    return std::max(weights_[s] / load * static_cast<double>(samples) - 1, 1e-9);
  };
  double all = 0;
  for (const uint32_t s : among) all += excess(s);
  double weight = 0;
  uint64_t given = 0;
  for (size_t i = 0; i < among.size(); ++i) {
    weight += excess(among[i]);
    const auto due = static_cast<uint64_t>(left * std::min(1.0, weight / all));
    shares[i] = (1 + due - std::exchange(given, due)) << shift;
  }
  return shares;
}

}  // namespace needlepoint::fetch
