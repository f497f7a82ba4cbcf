#include "stream/timing.h"

#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using TimingTest = Rig;

constexpr Nanos kLeavingAPlanner = 1'750 * kMillisecond;  // That has lost the store.
constexpr Nanos kElection = 600 * kMillisecond;

TEST_F(TimingTest, ARunThatWaitsForASwitchLeavesAClientTimeToChangePlanners) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 3);
  switches_[1].loses_asks_until = kNever;
  time_.RunUntil(Close(kFirst + 5));
  ASSERT_GE(Results("a").size(), 3);
  for (const Delivery& result : Results("a"))
    EXPECT_LE(result.delay + kLeavingAPlanner, 2 * kWindow);
}

TEST_F(TimingTest, ARunThatBeginsAtTheLastMomentIsDegradedRatherThanLate) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("a", 0, 1'000)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1));
  hosts_[0].process->environment->Pause();
  time_.RunUntil(Close(kFirst + 1) + 5 * kSecond);
  hosts_[0].process->environment->Resume();
  time_.RunUntil(Close(kFirst + 5));
  const std::vector<Delivery> results = Results("a");
  ASSERT_GE(results.size(), 3);
  EXPECT_LT(results[1].delay, 2 * kWindow);
}

// The runs of two windows then share the node's thread for ordinary heavy steps.
TEST_F(TimingTest, RunsWithSlowStepsEndSoonEnoughToBeOnTime) {
  Publish(kFirst, {Query("a", 0, 30'000), Query("b", 0, 30'000), Query("light", 0)});
  Launch(1, 3);
  hosts_[0].process->environment->SetOffloadTime(450 * kMillisecond);
  ExpectExact("light", 8, kSecond);
  for (const char* query : {"a", "b"}) {
    ASSERT_GE(Results(query).size(), 6);
    for (const Delivery& result : Results(query)) EXPECT_LT(result.delay, 2 * kWindow - kElection);
  }
}

// As when the store's members are 80 ms apart.
TEST_F(TimingTest, KnownBugAResultIsOnTimeThoughAnElectionTakesSeconds) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("a", 0, 1'000)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1) + 2'500 * kMillisecond);
  hosts_[0].store_down = true;
  time_.RunFor(3'500 * kMillisecond);
  hosts_[0].store_down = false;
  time_.RunUntil(Close(kFirst + 5));
  KNOWN_BUG(EXPECT_LE(Results("a").at(1).delay, 2 * kWindow));
}

// The owner is cut off from the switches, and waits for a successor that cannot commit.
TEST_F(TimingTest, TheLatestRunLeavesTheStoreTimeForAnElection) {
  const Timing timing(kWindow);
  EXPECT_LT(timing.commit_deadline + timing.probe_interval + kElection, 2 * kWindow);
}

}  // namespace
}  // namespace needlepoint::stream
