#include "bounds/sampled_bounds.h"

#include <algorithm>
#include <cmath>

#include "bounds/bound.h"

namespace needlepoint::bounds {
namespace {

constexpr double kWaysToFail = 3;  // Either side of a key, and the number of all packets.
constexpr int kMeanHalvings = 14;

// No mean beyond this is plausible, whatever its key's share.
double HighestMean(double samples, double exponent) {
  return samples + exponent + std::sqrt(exponent * (exponent + 2 * samples));
}

int64_t WithinSums(double value) {
  return value < static_cast<double>(kMaxSum) ? static_cast<int64_t>(value) : kMaxSum;
}

}  // namespace

SampledBounds::SampledBounds(double chance, int64_t one_in, int64_t packets)
    : one_in_(static_cast<double>(std::max<int64_t>(one_in, 1))),
      exponent_(std::log(kWaysToFail / chance)) {
  exponent_ += std::log(one_in_ * HighestMean(static_cast<double>(packets) / one_in_, exponent_));
}

double SampledBounds::Furthest(double samples, double limit) const {
  double plausible = samples;
  for (int i = 0; i < kMeanHalvings; ++i) {
    const double mean = (plausible + limit) / 2;
    const double surprise = (samples > 0 ? samples * std::log(samples / mean) : 0) - samples + mean;
    const double share = std::min(std::log(std::max(mean * one_in_, 1.0)), exponent_ - 1);
    (surprise + share < exponent_ ? plausible : limit) = mean;
  }
  return limit;
}

int64_t SampledBounds::Fewest(int64_t estimate, int64_t each) const {
  if (estimate <= 0) return 0;
  const double unit = one_in_ * static_cast<double>(each);
  const double samples = static_cast<double>(estimate) / unit;
  const double limit = std::max(samples - std::sqrt(2 * samples * exponent_), 0.0);
  return std::min(WithinSums(Furthest(samples, limit) * unit), estimate);
}

int64_t SampledBounds::Most(int64_t estimate, int64_t each) const {
  const double unit = one_in_ * static_cast<double>(each);
  const double samples = static_cast<double>(estimate) / unit;
  return std::max(WithinSums(std::ceil(Furthest(samples, HighestMean(samples, exponent_)) * unit)),
                  estimate);
}

int64_t SampledBounds::ProvedOver(int64_t threshold, int64_t each) const {
  int64_t low = threshold;
  int64_t high = Most(Most(threshold, each), each);
  while (low < high) {
    const int64_t middle = low + (high - low) / 2;
    if (Fewest(middle, each) > threshold) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return high;
}

}  // namespace needlepoint::bounds
