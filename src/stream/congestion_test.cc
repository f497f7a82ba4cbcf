// Switches whose links take long over one pull from every stream node.
#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class CongestionTest : public Rig {
 protected:
  static constexpr uint32_t kNodes = 16;

  void ExpectExactWhenARoundTakes(Nanos round, Nanos wait = 0) {
    std::vector<plan::PlannedQuery> queries;
    for (uint32_t owner = 0; owner < kNodes; ++owner) {
      queries.push_back(Query(fmt::format("q{:02}", owner), owner, 1));
    }
    Publish(kFirst, queries);
    Launch(kNodes, 50);
    time_.RunUntil(Close(kFirst + 1) - kSecond);
    for (FakeSwitch& fake : switches_) fake.time_per_pull = round / kNodes;
    time_.RunUntil(Close(kFirst + 4) + wait);
    for (const plan::PlannedQuery& query : queries) ExpectExact(query.name, 5, 2 * kWindow);
  }
};

TEST_F(CongestionTest, ResultsAreExactWhilePullsQueueForLessThanTheirLife) {
  ExpectExactWhenARoundTakes(700 * kMillisecond);
}

TEST_F(CongestionTest, ResultsAreExactWhileARoundTakesHalfAWindow) {
  ExpectExactWhenARoundTakes(kWindow / 2);
}

TEST_F(CongestionTest, ARestartedNodeLeavesRoomForOldCreditUntilEverySwitchHasAnswered) {
  constexpr int64_t kShare = 1'000;
  cluster_.config.budget = kShare;
  Publish(kFirst, {Query("q", 0, 300)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst + 2) - kSecond / 2);
  switches_[0].deaf_until = kNever;
  hosts_[0].intake.clear();
  Boot(0);
  const Timing timing(kWindow);
  time_.RunFor(timing.grant_life + timing.slow_link_grace);
  EXPECT_LE(PeakIntake(0), kShare / 2);
  time_.RunFor(3 * kWindow);
  EXPECT_GT(PeakIntake(0), kShare * 3 / 4);
}

TEST_F(CongestionTest, ASlowLinkGetsNoPullWhileItOwesAnAnswer) {
  plan::PlannedQuery later = Query("later", 0, 1);
  later.late = true;  // It asks while the other's pull is under way.
  Publish(kFirst, {Query("first", 0, 1), later});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst) - kSecond);
  switches_[0].slowness = kSecond;
  time_.RunUntil(Close(kFirst + 2));
  for (FakeSwitch& fake : switches_) fake.pulls = 0;
  time_.RunFor(kSecond);
  EXPECT_EQ(switches_[0].pulls, 0);
  EXPECT_GT(switches_[1].pulls, 0);
  ExpectExact("later", 4, kWindow);
}

// The second query's request is held back behind the first's pull, which is never answered.
TEST_F(CongestionTest, ARunGoesOnWithoutASlowSwitchThatDiesBeforeItIsAsked) {
  constexpr int64_t kRecords = 400;
  cluster_.config.budget = 1'000;
  plan::PlannedQuery later = Query("later", 0, kRecords);
  later.late = true;
  Publish(kFirst, {Query("first", 0, 1)});
  Publish(kFirst + 3, {Query("first", 0, 1), later});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst) - kSecond);
  switches_[0].slowness = 400 * kMillisecond;
  time_.RunUntil(Close(kFirst + 3) - kSecond / 3);
  switches_[0].deaf_until = kNever;
  hosts_[0].intake.clear();
  time_.RunUntil(Close(kFirst + 4) - kSecond / 3);
  int64_t tuples = 0;
  for (const auto& [time, count] : hosts_[0].intake) tuples += count;
  EXPECT_GE(tuples, 4 * kRecords);
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_EQ(Results("later").at(0).missing, 1);
}

TEST_F(CongestionTest, KnownBugResultsAreExactWhileARoundTakesTwoThirdsOfAWindow) {
  KNOWN_BUG(ExpectExactWhenARoundTakes(2 * kWindow / 3, 2 * kWindow));
}

TEST_F(CongestionTest, LinksThatAreKnownToBeSlowSetOffNoTakeovers) {
  ExpectExactWhenARoundTakes(kWindow / 2);
  for (Host& host : hosts_) host.runs = 0;
  time_.RunFor(5 * kWindow);
  for (const Host& host : hosts_) EXPECT_EQ(host.runs, 5);
}

}  // namespace
}  // namespace needlepoint::stream
