#include "traffic/popularity.h"

#include <cmath>
#include <numbers>
#include <numeric>

#include "traffic/hosts_inl.h"

namespace needlepoint::traffic {
namespace {

constexpr double kCorrelation = 0.8;  // Of z, between neighbouring windows.
constexpr int kMemoryWindows = 24;    // Older shocks hold 0.002% of the variance.
constexpr double kMaxZ = 3.5;
constexpr double kHostLifeSeconds = 100 * 60;  // So that 1% are replaced each minute.

// Nearly normal, with variance 1: the sum of four uniform numbers.
double Shock(uint64_t bits) {
  const uint32_t sum =
      (bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff) + (bits >> 48);
  return (sum * 0x1p-16 - 2) * std::numbers::sqrt3;
}

}  // namespace

Popularity::Popularity(const Settings& settings, const Destinations& destinations, int64_t window)
    : destinations_(destinations),
      salt_(Key(settings.seed, Topic::kDrift)),
      max_drift_(static_cast<float>(std::exp(settings.network.drift * kMaxZ))) {
  DrawDrift(settings, window);
  ReplaceHosts(settings, window);
}

Destinations::Host Popularity::HostOf(uint32_t rank) const {
  return {0, static_cast<uint32_t>(HWY_NAMESPACE::HostOf(*this, rank).First())};
}

void Popularity::DrawDrift(const Settings& settings, int64_t window) {
  const double scale = settings.network.drift * std::sqrt((1 - kCorrelation * kCorrelation) / 2);
  for (size_t half = 0; half < factors_.size(); ++half) {
    std::array<double, kSeries> series = {};
    for (int64_t past = window - kMemoryWindows + 1; past <= window; ++past) {
      Random random(Key(salt_, half, past));
      for (double& z : series) z = kCorrelation * z + Shock(random.Bits());
    }
    std::ranges::transform(series, factors_[half].begin(),
                           [&](double z) { return static_cast<float>(std::exp(scale * z)); });
    mean_drift_ *= std::accumulate(factors_[half].begin(), factors_[half].end(), 0.0) / kSeries;
  }
}

void Popularity::ReplaceHosts(const Settings& settings, int64_t window) {
  const uint64_t key = Key(settings.seed, Topic::kTurnover);
  const double age = window * settings.WindowSeconds() / kHostLifeSeconds;
  top_hosts_.resize(std::min(kReplacedRanks, destinations_.law().count()));
  for (uint32_t rank = 0; rank < top_hosts_.size(); ++rank) {
    const double lives = age + ToUnit(key + rank * kGoldenRatio);  // The phases are evenly spaced.
    if (lives >= 0 && lives < 1) {
      top_hosts_[rank] = destinations_.HostOf(rank);
    } else {
      Random random(Key(key, rank, static_cast<int64_t>(std::floor(lives))));
      top_hosts_[rank] = destinations_.Newcomer(rank, random);
    }
  }
}

}  // namespace needlepoint::traffic
