#include "stream/standby.h"

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using StandbyTest = Rig;

TEST_F(StandbyTest, AnOwnerThatLosesOneSwitchLeavesResultsToAPeerThatHasIt) {
  Publish(kFirst, {Query("a", 0)});
  Launch(3, 5);
  time_.RunFor(kWindow + kSecond);
  hosts_[0].lost_switches = {2};
  ExpectExact("a", 8, kWindow);
  hosts_[0].lost_switches.clear();
  time_.RunFor(2 * kWindow);
  const int runs_of_others = hosts_[1].runs + hosts_[2].runs;
  ExpectExact("a", 14, kWindow);
  EXPECT_EQ(hosts_[1].runs + hosts_[2].runs, runs_of_others);
}

TEST_F(StandbyTest, ANodeThatWasCutOffTakesNoQueryFromThePeersThatSeemedSilent) {
  Publish(kFirst, {Query("a", 0), Query("b", 1)});
  Launch(2, 4);
  Host& host = hosts_[1];
  Window window = kFirst + 2;
  for (Nanos end = 0; end < kWindow; end += kWindow / 6, window += 8) {
    time_.RunUntil(Close(window) - kSecond);
    host.store_down = host.cut_from_switches = host.cut_from_peers = true;
    time_.RunUntil(Close(window + 1) + end);
    // The store is the last to answer, so results seem overdue.
    host.cut_from_switches = host.cut_from_peers = false;
    const int runs = host.runs;
    time_.RunFor(kSecond);
    host.store_down = false;
    time_.RunUntil(Close(window + 2) - kSecond / 2);
    EXPECT_LE(host.runs - runs, 3) << end;  // Those of its own query.
  }
}

TEST_F(StandbyTest, ARestartJustBeforeAResultIsPromisedLeavesItsRunTimeToHearTheSwitches) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 4);
  Window window = kFirst + 2;
  for (Nanos lead = 0; lead < 2 * kSecond; lead += kSecond / 20, window += 5) {
    time_.RunUntil(Close(window) - kSecond);
    hosts_[0].process.reset();
    time_.RunUntil(Close(window + 2) - lead);
    Boot(0);
  }
  ExpectExact("a", static_cast<int>(window - kFirst), 3 * kWindow);
}

TEST_F(StandbyTest, NodesThatEachLoseAnotherSwitchStillGiveResultsOnTime) {
  Publish(kFirst, {Query("a", 0), Query("b", 1)});
  Launch(2, 5);
  time_.RunFor(kWindow + kSecond);
  hosts_[0].lost_switches = {2};
  hosts_[1].lost_switches = {3};
  time_.RunUntil(Close(kFirst + 9));
  ASSERT_GE(Results("a").size(), 8);
  for (const Delivery& result : Results("a")) {
    EXPECT_LE(result.missing, 1);
    EXPECT_LT(result.delay, 2 * kWindow);
  }
}

TEST_F(StandbyTest, ManyNodesThatLoseTheSameSwitchesLeaveResultsToTheFewThatHaveAll) {
  std::vector<plan::PlannedQuery> queries;
  for (uint32_t i = 0; i < 32; ++i) queries.push_back(Query(fmt::format("q{:02}", i), i % 16));
  Publish(kFirst, queries);
  Launch(16, 4);
  time_.RunUntil(Close(kFirst + 2));
  for (uint32_t index = 0; index < 14; ++index) hosts_[index].lost_switches = {0, 1};
  time_.RunUntil(Close(kFirst + 14));
  for (const plan::PlannedQuery& query : queries) {
    const std::vector<Delivery> results = Results(query.name);
    ASSERT_GE(results.size(), 13) << query.name;
    for (const Delivery& result : results) EXPECT_LT(result.delay, 2 * kWindow) << query.name;
    for (const Delivery& result : std::span(results).subspan(7))
      EXPECT_EQ(result.missing, 0) << query.name << " " << result.window;
  }
}

TEST_F(StandbyTest, AResultThatIsTakenOverGetsAsLongAsItHadWithItsOwner) {
  cluster_.config.budget = 4'000;
  plan::PlannedQuery query = Query("a", 0, 390);  // Just over two seconds of a share.
  query.expected_tuples = 4'000;
  Publish(kFirst, {query});
  Launch(2, 10);
  time_.RunUntil(Close(kFirst + 2));
  hosts_[0].process.reset();
  ExpectExact("a", 4, 4 * kSecond);
  EXPECT_GT(Results("a")[2].delay, 3 * kSecond);
}

// The successor's result waits for the store meanwhile.
class ReturnTest : public Rig, public testing::WithParamInterface<int> {};

TEST_P(ReturnTest, ANodeThatWasCutOffFromEverythingBlamesNoSwitch) {
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 5);
  time_.RunUntil(Close(kFirst + 2) - kSecond);
  hosts_[0].cut_from_switches = hosts_[0].store_down = true;
  time_.RunUntil(Close(kFirst + 3) - kSecond);
  hosts_[1].store_down = true;
  time_.RunUntil(Close(kFirst + 3) + GetParam() * kMillisecond);
  hosts_[0].cut_from_switches = hosts_[0].store_down = false;
  time_.RunFor(300 * kMillisecond);
  hosts_[1].store_down = false;
  ExpectExact("a", 6, 2 * kWindow);
}

INSTANTIATE_TEST_SUITE_P(MillisecondsAfterTheClose, ReturnTest, testing::Range(3'800, 5'500, 200));

TEST_F(StandbyTest, ANodeWhoseFirstAnswersAfterACutAreSlowAwaitsTheLastSwitchToReturn) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 4);
  const Window window = kFirst + 4;
  time_.RunUntil(Close(window - 2) - kSecond);
  hosts_[0].lost_switches = {0, 1, 2, 3};
  time_.RunUntil(Close(window) - 3 * kSecond / 2);
  hosts_[0].lost_switches = {3};
  for (FakeSwitch& fake : switches_) fake.held_until = Close(window) - kSecond / 2;
  time_.RunUntil(Close(window) + kSecond / 2);
  hosts_[0].lost_switches.clear();
  time_.RunUntil(Close(window + 2));
  EXPECT_TRUE(Results("a").at(window - kFirst).exact);
}

// As when they were added, and have not been started yet.
TEST_F(StandbyTest, ResultsAreOnTimeThoughMostMembersNeverRan) {
  Publish(kFirst, {Query("a", 0)});
  Launch(12, 3);
  for (uint32_t index = 0; index < 11; ++index) hosts_[index].process.reset();
  ExpectExact("a", 10, 2 * kWindow);
}

class StandbyOfManyTest : public Rig, public testing::WithParamInterface<bool> {};

TEST_P(StandbyOfManyTest, NodesThatLoseTheSwitchesOrTheStoreArePassedOverLikeDeadOnes) {
  std::vector<plan::PlannedQuery> queries;
  for (uint32_t i = 0; i < 32; ++i) queries.push_back(Query(fmt::format("q{:02}", i), i % 12));
  Publish(kFirst, queries);
  Launch(12, 3);
  time_.RunUntil(Close(kFirst + 2));
  for (uint32_t index = 0; index < 10; ++index) {
    (GetParam() ? hosts_[index].cut_from_switches : hosts_[index].store_down) = true;
  }
  time_.RunUntil(Close(kFirst + 14));
  for (const plan::PlannedQuery& query : queries) {
    const std::vector<Delivery> results = Results(query.name);
    ASSERT_GE(results.size(), 14) << query.name;
    for (const Delivery& result : std::span(results).subspan(4)) {
      EXPECT_EQ(result.missing, 0) << query.name;
      EXPECT_LT(result.delay, 2 * kWindow) << query.name;
    }
  }
}
INSTANTIATE_TEST_SUITE_P(, StandbyOfManyTest, testing::Bool());

TEST_F(StandbyTest, ResultsAreOnTimeThoughMostNodesDieAtOnce) {
  std::vector<plan::PlannedQuery> queries;
  for (uint32_t owner = 0; owner < 64; ++owner) {
    queries.push_back(Query(fmt::format("q{:02}", owner), owner));
  }
  Publish(kFirst, queries);
  Launch(64, 3);
  time_.RunUntil(Close(kFirst + 2));
  for (uint32_t index = 4; index < 64; ++index) hosts_[index].process.reset();
  for (const plan::PlannedQuery& query : queries) ExpectExact(query.name, 8, 2 * kWindow);
}

class LargeCluster : public Rig {
 protected:
  static constexpr uint32_t kNodes = 160;
  static constexpr int64_t kShare = 16'000;
  static constexpr int64_t kReserve = kShare / 16;

  // Each node owns a query, of which only the first takes tuples.
  void LaunchWithAppetite(uint64_t appetite) {
    cluster_.config.budget = kNodes * kShare;
    std::vector<plan::PlannedQuery> queries;
    for (uint32_t owner = 0; owner < kNodes; ++owner)
      queries.push_back(Query(fmt::format("q{}", owner), owner, owner == 0 ? appetite : 0));
    Publish(kFirst, queries);
    Launch(kNodes, 2);
  }
};

TEST_F(LargeCluster, ANodeKeepsLittleOfItsShareForItsPeers) {
  LaunchWithAppetite(100'000);
  time_.RunUntil(Close(kFirst + 2));
  int64_t peak = 0;
  for (uint32_t index = 0; index < kNodes; ++index) peak = std::max(peak, PeakIntake(index));
  EXPECT_GT(peak, kShare * 80 / 100);
  EXPECT_LE(peak, kShare);
}

TEST_F(LargeCluster, PingsFitThatThoughNothingIsCommittedAndNodesFail) {
  LaunchWithAppetite(0);
  time_.RunUntil(Close(kFirst + 1));
  for (Host& host : hosts_)
    host.process->store->refuses = [](const store::Txn& txn) { return txn.conditions.size() > 1; };
  for (uint32_t index = 20; index < 50; ++index) hosts_[index].process.reset();
  for (uint32_t index = 50; index < 80; ++index) hosts_[index].store_down = true;
  hosts_[0].process->environment->Pause();
  time_.RunFor(20 * kSecond);
  hosts_[0].process->environment->Resume();
  time_.RunFor(3 * kWindow);
  EXPECT_EQ(Results("q100").size(), 1);
  for (uint32_t index = 0; index < kNodes; ++index) EXPECT_LE(PeakIntake(index), kReserve) << index;
}

}  // namespace
}  // namespace needlepoint::stream
