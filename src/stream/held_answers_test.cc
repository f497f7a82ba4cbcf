// TCP delivers after a cut what the switches had sent as it began.

#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

// The cut's length, the time between one link's return and the next's, and when the cut begins
// after a window's close, all in milliseconds.
class HeldAnswersTest : public Rig,
                        public testing::WithParamInterface<std::tuple<int, int, int>> {};

TEST_P(HeldAnswersTest, StayWithinTheShare) {
  const auto [length, stagger, begin] = GetParam();
  cluster_.config.budget = 2'000;
  Publish(kFirst, {Query("glutton", 0, 100'000), Query("modest", 0, 60)});
  Launch(1, 4);
  time_.RunUntil(Close(kFirst + 3) + begin * kMillisecond);
  for (size_t i = 0; i < switches_.size(); ++i) {
    switches_[i].held_until = time_.Now() + (length + static_cast<int>(i) * stagger) * kMillisecond;
    switches_[i].deaf_until = switches_[i].held_until;
  }
  time_.RunUntil(Close(kFirst + 9));
  EXPECT_LE(PeakIntake(0), 2'000);
  EXPECT_TRUE(Results("modest").back().exact);
}

INSTANTIATE_TEST_SUITE_P(Cuts, HeldAnswersTest,
                         testing::Combine(testing::Values(1'700, 3'300, 6'700),
                                          testing::Values(0, 10, 100, 300),
                                          testing::Values(-10, 20, 100, 1100, 1200, 2200)));

using PartialCutTest = Rig;

TEST_F(PartialCutTest, KnownBugAFewSwitchesHeldAnswersStayWithinTheShare) {
  cluster_.config.budget = 2'000;
  Publish(kFirst, {Query("glutton", 0, 100'000), Query("modest", 0, 60)});
  Launch(1, 8);
  time_.RunUntil(Close(kFirst + 3) - 10 * kMillisecond);
  const Nanos end = time_.Now() + 6'700 * kMillisecond;
  for (const size_t i : {0, 1, 2}) switches_[i].held_until = switches_[i].deaf_until = end;
  time_.RunUntil(end - kMillisecond);
  ASSERT_LE(PeakIntake(0), 2'000);
  time_.RunUntil(Close(kFirst + 9));
  KNOWN_BUG(EXPECT_LE(PeakIntake(0), 2'000));
}

}  // namespace
}  // namespace needlepoint::stream
