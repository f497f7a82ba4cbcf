#include "stream/timing.h"

#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using TimingTest = Rig;

constexpr Nanos kLeavingAPlanner = 2 * kSecond;  // That has stopped answering.
constexpr Nanos kReconnecting = 400 * kMillisecond;
constexpr Nanos kElection = 600 * kMillisecond;  // With the commit that follows it.

TEST_F(TimingTest, ARunThatWaitsForASwitchLeavesAClientTimeToChangePlanners) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 3);
  switches_[1].loses_asks_until = kNever;
  time_.RunUntil(Close(kFirst + 5));
  ASSERT_GE(Results("a").size(), 3);
  for (const Delivery& result : Results("a"))
    EXPECT_LE(result.delay + kLeavingAPlanner + kReconnecting, 2 * kWindow);
}

// The parameter is a time after the close, in milliseconds.
class MomentTest : public Rig, public testing::WithParamInterface<int> {
 protected:
  static Nanos Moment(Window window) { return Close(window) + GetParam() * kMillisecond; }

  // The nodes in the order in which they stand in for the owner.
  std::vector<uint32_t> LineOf(const plan::PlannedQuery& query) const {
    const Succession line(query,
                          std::make_shared<std::vector<uint32_t>>(members_.StreamsIn(kFirst)));
    std::vector<uint32_t> nodes(line.size());
    for (uint32_t rank = 0; rank < line.size(); ++rank) nodes[rank] = line.NodeAt(rank);
    return nodes;
  }
};

using LateStartTest = MomentTest;

TEST_P(LateStartTest, ARunThatBeginsAtTheLastMomentIsDegradedRatherThanLate) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("a", 0, 1'000)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1));
  hosts_[0].process->environment->Pause();
  time_.RunUntil(Moment(kFirst + 1));
  hosts_[0].process->environment->Resume();
  time_.RunUntil(Close(kFirst + 5));
  const std::vector<Delivery> results = Results("a");
  ASSERT_GE(results.size(), 3);
  EXPECT_LT(results[1].delay, 2 * kWindow);
}

TEST_P(LateStartTest, ARunThatBeginsAtTheLastMomentDoesNotWaitForASwitch) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1) - kSecond);
  hosts_[0].process->environment->Pause();
  switches_[1].loses_asks_until = kNever;
  time_.RunUntil(Moment(kFirst + 1));
  hosts_[0].process->environment->Resume();
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_LT(Results("a").at(1).delay, 2 * kWindow);
}

INSTANTIATE_TEST_SUITE_P(, LateStartTest, testing::Range(4'000, 6'000, 200));

using TwoDeathsTest = MomentTest;

// Each run lasts until its deadline, so the result before is committed after this one's close.
TEST_P(TwoDeathsTest, AResultIsOnTimeThoughItsSuccessorDiesToo) {
  const plan::PlannedQuery query = Query("a", 0);
  Publish(kFirst, {query});
  Launch(4, 3);
  switches_[1].loses_asks_until = kNever;
  const std::vector<uint32_t> line = LineOf(query);
  time_.RunUntil(Close(kFirst + 2) + 3'300 * kMillisecond);
  hosts_[line[0]].process.reset();
  time_.RunUntil(Moment(kFirst + 2));
  hosts_[line[1]].process.reset();
  time_.RunUntil(Close(kFirst + 6));
  EXPECT_LE(Results("a").at(2).delay + kElection, 2 * kWindow);
}

INSTANTIATE_TEST_SUITE_P(, TwoDeathsTest, testing::Range(3'500, 5'000, 200));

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

// The owner is cut off from the switches, and waits for a successor that cannot commit.
TEST_F(TimingTest, TheLatestRunLeavesTheStoreTimeForAnElection) {
  const Timing timing(kWindow);
  EXPECT_LT(timing.last_resort + timing.probe_interval + kElection, 2 * kWindow);

  Publish(kFirst, {Query("a", 0)});
  Launch(2, 3);
  time_.RunUntil(Close(kFirst + 1) - kSecond);
  hosts_[0].cut_from_switches = hosts_[1].store_down = true;
  time_.RunUntil(Close(kFirst + 4));
  const Nanos delay = Results("a").at(1).delay;
  EXPECT_GT(delay, timing.deadline);
  EXPECT_LT(delay + kElection, 2 * kWindow);
}

using ElectionTest = MomentTest;

// An election takes so long when the store's members are 80 ms apart.
TEST_P(ElectionTest, AResultIsOnTimeThoughAnElectionTakesSeconds) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 3);
  switches_[1].loses_asks_until = kNever;
  time_.RunUntil(Moment(kFirst + 1));
  hosts_[0].store_down = true;
  time_.RunFor(2'400 * kMillisecond);
  hosts_[0].store_down = false;
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_LE(Results("a").at(1).delay, 2 * kWindow);
}

INSTANTIATE_TEST_SUITE_P(, ElectionTest, testing::Range(2'550, 4'000, 200));

// The client's planner may fail just before the result comes.
TEST_F(TimingTest, KnownBugALateTakeoverLeavesAClientTimeToChangePlanners) {
  Publish(kFirst, {Query("a", 0)});
  Launch(3, 3);
  switches_[1].loses_asks_until = kNever;
  time_.RunUntil(Close(kFirst + 1) + 3'400 * kMillisecond);
  ASSERT_EQ(Results("a").size(), 1);
  hosts_[0].process.reset();
  time_.RunUntil(Close(kFirst + 4));
  const Nanos delay = Results("a").at(1).delay;
  EXPECT_LE(delay, 2 * kWindow);
  KNOWN_BUG(EXPECT_LE(delay + Timing(kWindow).client_failover, 2 * kWindow));
}

TEST_F(TimingTest, AThrottledResultIsOnTimeThoughFarMembersSplitTheirVote) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("a", 0, 1'000)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1) + 2'500 * kMillisecond);
  hosts_[0].store_down = true;
  time_.RunFor(3'500 * kMillisecond);
  hosts_[0].store_down = false;
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_LE(Results("a").at(1).delay, 2 * kWindow);
}

TEST_F(TimingTest, KnownBugAResultIsOnTimeThoughFarMembersSplitTheirVote) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("a", 0, 1'000)});
  Launch(1, 3);
  switches_[0].seal_delay = 2'500 * kMillisecond;
  time_.RunUntil(Close(kFirst + 1) + 2'500 * kMillisecond);
  hosts_[0].store_down = true;
  time_.RunFor(3'500 * kMillisecond);
  hosts_[0].store_down = false;
  time_.RunUntil(Close(kFirst + 5));
  KNOWN_BUG(EXPECT_LE(Results("a").at(1).delay, 2 * kWindow));
}

}  // namespace
}  // namespace needlepoint::stream
