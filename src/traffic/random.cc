#include "traffic/random.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <numeric>

namespace needlepoint::traffic {

double Random::LogUniform(double low, double high) { return low * std::pow(high / low, Unit()); }

double Random::Normal() {
  const double radius = std::sqrt(-2 * std::log1p(-Unit()));
  return radius * std::cos(2 * std::numbers::pi * Unit());
}

int64_t Random::Poisson(double mean) {
  constexpr double kNearlyNormal = 64;
  if (mean > kNearlyNormal) return std::max(0L, std::lround(mean + std::sqrt(mean) * Normal()));
  const double limit = std::exp(-mean);
  int64_t count = 0;
  double product = Unit();
  for (; product > limit; ++count) product *= Unit();
  return count;
}

WeightedChoice::WeightedChoice(std::span<const double> weights) : columns_(weights.size()) {
  const double mean = std::reduce(weights.begin(), weights.end()) / weights.size();
  std::vector<double> heights(weights.size());
  std::vector<uint32_t> low;
  std::vector<uint32_t> high;
  for (uint32_t i = 0; i < weights.size(); ++i) {
    heights[i] = weights[i] / mean;
    columns_[i] = {std::numeric_limits<uint32_t>::max(), i};
    (heights[i] < 1 ? low : high).push_back(i);
  }
  while (!low.empty() && !high.empty()) {
    const uint32_t filled = low.back();
    const uint32_t donor = high.back();
    low.pop_back();
    columns_[filled] = {static_cast<uint32_t>(std::max(0.0, heights[filled]) * 0x1p32), donor};
    heights[donor] -= 1 - heights[filled];
    if (heights[donor] < 1) {
      high.pop_back();
      low.push_back(donor);
    }
  }
}

// A rank's weight is the integral of 1/x over the unit interval around rank + offset.
RankLaw::RankLaw(uint32_t count, double offset)
    : count_(count), origin_(offset - 0.5), log_range_(std::log1p(count / origin_)) {
  for (size_t i = 0; i < quantiles_.size(); ++i) {
    const double rank = origin_ * std::expm1(log_range_ * i / (1 << kStepBits));
    quantiles_[i] = std::min(rank, count - 1e-3);
  }
}

double RankLaw::Share(double first, double end) const {
  return std::log1p((end - first) / (first + origin_)) / log_range_;
}

double RankLaw::Distinct(double draws) const {
  constexpr int kBands = 64;  // Of equal probability.
  constexpr int kStride = (1 << kStepBits) / kBands;
  double distinct = 0;
  for (size_t i = 0; i + kStride < quantiles_.size(); i += kStride) {
    const double ranks = quantiles_[i + kStride] - quantiles_[i];
    distinct -= ranks * std::expm1(-draws / kBands / ranks);
  }
  return distinct;
}

}  // namespace needlepoint::traffic
