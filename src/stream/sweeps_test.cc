#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

// The switches, and the pulls that each has had 170 ms after the close.
class Sweeps : public Rig, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(Sweeps, OnlyAWideOneIsFollowedByAPause) {
  const auto [switches, early_pulls] = GetParam();
  cluster_.config.budget = 100'000;
  Publish(kFirst, {Query("three_rounds", 0)});
  Launch(1, switches);
  const Nanos close = Close(kFirst + 2);
  time_.RunUntil(close - kSecond);
  const int before = switches_[0].pulls;
  time_.RunUntil(close + 170 * kMillisecond);
  EXPECT_EQ(switches_[0].pulls - before, early_pulls);
  time_.RunUntil(close + 400 * kMillisecond);
  EXPECT_EQ(switches_[0].pulls - before, 3);
  const std::vector<Delivery> results = Results("three_rounds");
  ASSERT_EQ(results.size(), 3);
  EXPECT_TRUE(results.back().exact);
}

INSTANTIATE_TEST_SUITE_P(Sizes, Sweeps, testing::Values(std::tuple(200, 3), std::tuple(1'000, 2)));

}  // namespace
}  // namespace needlepoint::stream
