// Switches whose links take long over one pull from every stream node.
#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class CongestionTest : public Rig {
 protected:
  static constexpr uint32_t kNodes = 16;

  std::vector<plan::PlannedQuery> SlowDown(Nanos round, uint32_t switches) {
    std::vector<plan::PlannedQuery> queries;
    for (uint32_t owner = 0; owner < kNodes; ++owner) {
      queries.push_back(Query(fmt::format("q{:02}", owner), owner, 1));
    }
    Publish(kFirst, queries);
    Launch(kNodes, switches);
    time_.RunUntil(Close(kFirst + 1) - kSecond);
    for (FakeSwitch& fake : switches_) fake.time_per_pull = round / kNodes;
    return queries;
  }

  void ExpectExactWhenARoundTakes(Nanos round, Nanos wait = 0) {
    const std::vector<plan::PlannedQuery> queries = SlowDown(round, 50);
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

TEST_F(CongestionTest, NodesAtTheFrontOfTheQueuesLeaveThoseAtTheBackTheirQueries) {
  ExpectExactWhenARoundTakes(1'700 * kMillisecond);
}

// With so few switches, the first slow window's probes all fall on the same links.
TEST_F(CongestionTest, CloggedLinksDrainAndStayClear) {
  const std::vector<plan::PlannedQuery> queries = SlowDown(kWindow / 2, 3);
  time_.RunUntil(Close(kFirst + 25));
  for (const plan::PlannedQuery& query : queries) {
    const std::vector<Delivery> results = Results(query.name);
    for (size_t i = 8; i < 24; ++i) EXPECT_TRUE(results.at(i).exact) << query.name << " " << i;
    for (const Delivery& result : results) {
      EXPECT_TRUE(result.exact || result.missing > 0 || result.blames_deadline);
      EXPECT_LE(result.delay, 2 * kWindow);
    }
  }
}

TEST_F(CongestionTest, SoDoLinksWhoseRoundTakesTwoThirdsOfAWindow) {
  const std::vector<plan::PlannedQuery> queries = SlowDown(2 * kWindow / 3, 50);
  time_.RunUntil(Close(kFirst + 21));
  for (const plan::PlannedQuery& query : queries) {
    const std::vector<Delivery> results = Results(query.name);
    for (size_t i = 13; i < 20; ++i) EXPECT_TRUE(results.at(i).exact) << query.name << " " << i;
  }
}

TEST_F(CongestionTest, AnOwnerThatIsCutOffIsStillReplacedBehindSlowLinks) {
  const std::vector<plan::PlannedQuery> queries = SlowDown(kSecond, 50);
  time_.RunUntil(Close(kFirst + 4) - kSecond);
  hosts_[kNodes - 1].cut_from_switches = true;
  time_.RunUntil(Close(kFirst + 16));
  const std::vector<Delivery> results = Results(queries.back().name);
  for (size_t i = 8; i < 15; ++i) EXPECT_TRUE(results.at(i).exact) << i;
  for (const Delivery& result : results) EXPECT_LE(result.delay, 2 * kWindow);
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
