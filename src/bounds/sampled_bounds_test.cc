#include "bounds/sampled_bounds.h"

#include <gtest/gtest.h>

#include <boost/math/distributions/poisson.hpp>
#include <numeric>
#include <random>

namespace needlepoint::bounds {
namespace {

// The share of trials in which any key's bounds fail. The sampler's rate may differ from the
// stated.
double ShareThatFails(double chance, const std::vector<int64_t>& keys, int64_t stated,
                      double real) {
  constexpr int kTrials = 200;
  std::mt19937_64 random(keys.size());
  int failed = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    std::vector<int64_t> estimates;
    for (const int64_t packets : keys)
      estimates.push_back(stated * std::binomial_distribution<int64_t>(packets, 1 / real)(random));
    const SampledBounds bounds(chance, stated, std::reduce(estimates.begin(), estimates.end()));
    failed += !std::ranges::equal(keys, estimates, [&](int64_t packets, int64_t estimate) {
      return bounds.Fewest(estimate) <= packets && packets <= bounds.Most(estimate);
    });
  }
  return static_cast<double>(failed) / kTrials;
}

TEST(SampledBounds, FailNoMoreOftenThanStatedHoweverManyTheKeys) {
  std::vector<int64_t> uneven;
  for (int64_t rank = 1; rank <= 100; ++rank) uneven.push_back(100'000 / rank);
  for (const std::vector<int64_t>& keys : {{100'000}, std::vector<int64_t>(100, 20'000), uneven}) {
    EXPECT_LE(ShareThatFails(0.1, keys, 100, 100), 0.1) << keys.size();
    EXPECT_GT(ShareThatFails(0.1, keys, 100, 125), 0.5) << keys.size();
    EXPECT_GT(ShareThatFails(0.1, keys, 100, 80), 0.5) << keys.size();
  }
}

// By the exact tails, the chances of all keys of one size add up to no more than is stated.
TEST(SampledBounds, KeepATinyChanceToo) {
  constexpr int64_t kOneIn = 1'000;
  constexpr int64_t kAll = 10'000'000'000;
  const SampledBounds bounds(1e-9, kOneIn, kAll);
  for (const int64_t packets : {1, 30, 1'000, 30'000, 100'000, 3'000'000}) {
    const boost::math::poisson samples(static_cast<double>(packets) / kOneIn);
    int64_t fewest = 0;
    while (bounds.Most(fewest * kOneIn) < packets) ++fewest;
    int64_t most = fewest;
    while (bounds.Fewest((most + 1) * kOneIn) <= packets) ++most;
    const double chance =
        (fewest > 0 ? cdf(samples, fewest - 1) : 0) + cdf(complement(samples, most));
    EXPECT_LE(chance * kAll / static_cast<double>(packets), 1e-9) << packets;
  }
}

TEST(SampledBounds, OfOneKeyAreNearlyAsNarrowAsTheExactTailsAllow) {
  for (const int64_t samples : {30, 300, 3'000, 300'000}) {
    const SampledBounds bounds(1e-9, 1'000, samples * 1'000);
    const double least =
        boost::math::gamma_q_inv(samples + 1, 0.5e-9) - boost::math::gamma_p_inv(samples, 0.5e-9);
    EXPECT_LT(bounds.Most(samples * 1'000) - bounds.Fewest(samples * 1'000), 1.2 * 1'000 * least);
  }
}

TEST(SampledBounds, ScaleWithWhatAPacketCanAddAndNeverWrapAround) {
  const SampledBounds bounds(1e-9, 1'000, 1'000'000);
  EXPECT_NEAR(bounds.Most(1'500'000'000, 1'500), 1'500 * bounds.Most(1'000'000), 1'500);
  EXPECT_EQ(bounds.Most(int64_t{1} << 62, int64_t{1} << 32), int64_t{1} << 62);
  EXPECT_GT(bounds.Fewest(bounds.ProvedOver(30'000)), 30'000);
  EXPECT_LE(bounds.Fewest(bounds.ProvedOver(30'000) - 100), 30'000);
}

}  // namespace
}  // namespace needlepoint::bounds
