#include "fetch/sampling.h"

#include <gtest/gtest.h>

#include <boost/math/distributions/binomial.hpp>
#include <cmath>

namespace needlepoint::fetch {
namespace {

TEST(Sampling, IsExactWithoutSampling) {
  EXPECT_EQ(FewestElements(123, 0), 123);
  EXPECT_EQ(MostElements(123, 0), 123);
  EXPECT_EQ(SampledProvingAtMost(100, 0), 100);
  EXPECT_EQ(SampledProvingMoreThan(100, 0), 101);
}

TEST(Sampling, TrueBinomialTailsAreWithinTheStatedChance) {
  for (const int shift : {1, 4, 9}) {
    for (const int64_t sampled : {0, 1, 90, 4'000, 40'000}) {
      const auto with = [&](int64_t elements) {
        return boost::math::binomial(static_cast<double>(elements), std::ldexp(1, -shift));
      };
      const auto k = static_cast<double>(sampled);
      const auto allowed = [](int64_t elements) {
        return static_cast<double>(elements) * std::exp(-kSamplingExponent);
      };
      const int64_t too_many = MostElements(sampled, shift) + 1;
      EXPECT_LT(cdf(with(too_many), k), allowed(too_many));
      const int64_t too_few = FewestElements(sampled, shift) - 1;
      if (too_few < sampled) continue;
      EXPECT_LT(cdf(complement(with(too_few), k - 1)), allowed(too_few));
    }
  }
}

TEST(Sampling, ProofsAreTight) {
  const int64_t at_most = SampledProvingAtMost(750'000, 8);
  EXPECT_LE(MostElements(at_most, 8), 750'000);
  EXPECT_GT(MostElements(at_most + 1, 8), 750'000);
  const int64_t more = SampledProvingMoreThan(750'000, 8);
  EXPECT_GT(FewestElements(more, 8), 750'000);
  EXPECT_LE(FewestElements(more - 1, 8), 750'000);
  EXPECT_EQ(SampledProvingAtMost(100, 8), -1);
}

}  // namespace
}  // namespace needlepoint::fetch
