#include "fetch/band_slices.h"

#include <gtest/gtest.h>

#include <bit>
#include <numeric>

#include "base/dice.h"

namespace needlepoint::fetch {
namespace {

TEST(BandSlices, EachOfABandsOwnSlicesLiesInOneAndNoneIsEmpty) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Dice dice(seed);
    std::vector<int64_t> prices(dice.Between(1, 32));
    std::vector<size_t> used;
    for (int64_t& price : prices) {
      price = dice.Between(-1, 1 << dice.Below(24)) * (dice.Percent(2) ? int64_t{1} << 38 : 1);
      used.push_back(dice.Between(1, program::kSlices));
    }
    const BandSlices slices(prices, used);
    ASSERT_LE(slices.count(), program::kSlices);
    std::vector<program::Slices> seen(prices.size());
    for (size_t i = 0; i < slices.count(); ++i) {
      bool has_keys = false;
      for (size_t band = 0; band < prices.size(); ++band) {
        const program::Slices own = slices.Within(program::SliceOf(i), band);
        EXPECT_EQ(seen[band] & own, 0) << seed;
        seen[band] |= own;
        has_keys |= own << (program::kSlices - used[band]) != 0;
      }
      EXPECT_TRUE(has_keys) << seed;
    }
    EXPECT_EQ(seen, std::vector(prices.size(), program::kAllSlices)) << seed;
  }
}

// Like a distinct count's at full size, whose lowest band is cheaper than training says.
TEST(BandSlices, CostAlikeThoughThePricesAreFarOff) {
  std::vector<int64_t> prices;
  std::vector<int64_t> costs;
  for (int band = 0; band < 28; ++band) {
    const int step = band % 14;
    prices.push_back(step == 0 ? 300'000 : 50'000 - 3'000 * step);
    costs.push_back(step == 0 ? prices.back() / 3 : prices.back() * (band < 14 ? 3 : 1));
  }
  const BandSlices slices(prices, std::vector(prices.size(), program::kSlices));
  ASSERT_EQ(slices.count(), program::kSlices);
  const int64_t all = std::reduce(costs.begin(), costs.end());
  int bands_read = 0;
  for (size_t i = 0; i < slices.count(); ++i) {
    int64_t cost = 0;  // In 64ths.
    for (size_t band = 0; band < prices.size(); ++band) {
      const int own = std::popcount(slices.Within(program::SliceOf(i), band));
      cost += own * costs[band];
      bands_read += own > 0 ? 1 : 0;
    }
    EXPECT_LT(cost, all + all / 2) << i;
  }
  EXPECT_LT(bands_read, 4 * 64 + 28);
}

}  // namespace
}  // namespace needlepoint::fetch
