#include "reference/trial_shares.h"

#include <gtest/gtest.h>

namespace needlepoint::reference {
namespace {

constexpr uint64_t kKey = 7;
constexpr int64_t kTrialRows = 1'000 * KeyCells::kRowsPerSampledRow;

// How many of the key's rows are tried, if they were sampled as expected.
int64_t Tried(const std::vector<int64_t>& tests) {
  const TrialShares shares({{kKey, kTrialRows / KeyCells::kRowsPerSampledRow}}, tests);
  int64_t tried = 0;
  for (int64_t row = 0; row < kTrialRows; ++row) tried += shares.Tries(kKey, Mix(row)) ? 1 : 0;
  EXPECT_NEAR(shares.rows(), tried, kTrialRows / 100.0);
  return tried;
}

TEST(TrialShares, ReachALittlePastTheHighestTestThatAKeyCanPass) {
  const int64_t tried = Tried({kTrialRows / 16, kTrialRows / 4, 2 * kTrialRows});
  EXPECT_GT(tried, kTrialRows / 4);
  EXPECT_LT(tried, kTrialRows / 3);
  EXPECT_EQ(Tried({kTrialRows - 1}), kTrialRows);
  EXPECT_EQ(Tried({2 * kTrialRows}), 0);
}

TEST(TrialShares, TakeAllOfAKeyThatMayPassWithoutBeingSampled) {
  EXPECT_TRUE(TrialShares({}, std::vector<int64_t>{100}).Tries(kKey, UINT64_MAX));
  EXPECT_FALSE(TrialShares({}, std::vector{kTrialRows}).Tries(kKey, 0));
}

}  // namespace
}  // namespace needlepoint::reference
