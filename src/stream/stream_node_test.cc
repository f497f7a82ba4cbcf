#include "stream/stream_node.h"

#include <gmock/gmock.h>

#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

using testing::ElementsAre;
using StreamNodeTest = Rig;

constexpr Nanos kHour = 3'600 * kSecond;

TEST_F(StreamNodeTest, CalmWindowsAreRunOnceByTheirOwner) {
  Publish(kFirst, {Query("a", 0), Query("b", 1)});
  Launch(4, 10);
  ExpectExact("a", 10, 300 * kMillisecond);
  ExpectExact("b", 10, 300 * kMillisecond);
  EXPECT_EQ(hosts_[0].runs + hosts_[1].runs + hosts_[2].runs + hosts_[3].runs,
            22);  // Two are of the window about to close.
}

TEST_F(StreamNodeTest, TwoDeathsAtAnyMomentCostNoExactResult) {
  std::vector<plan::PlannedQuery> queries;
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) queries.push_back(Query(name, 0));
  Publish(kFirst, queries);
  Launch(4, 10);
  for (int i = 0; i < 15; ++i) {
    time_.RunUntil(Close(kFirst + 3 * i) + 100 * kMillisecond);
    hosts_[0].process.reset();
    time_.RunFor(i * 100 * kMillisecond);
    hosts_[1].process.reset();
    time_.RunFor(4 * kSecond);
    Boot(0);
    Boot(1);
  }
  for (const auto& query : queries) ExpectExact(query.name, 46, 3 * kSecond);
}

TEST_F(StreamNodeTest, TakeoverSticksUntilTheOwnerWakes) {
  Publish(kFirst, {Query("a", 0)});
  Launch(3, 4);
  time_.RunUntil(Close(kFirst) + 100 * kMillisecond);
  hosts_[0].process->environment->Pause();
  time_.RunFor(4 * kWindow + kSecond);
  hosts_[0].process->environment->Resume();
  ExpectExact("a", 12, 2 * kSecond);
  EXPECT_LT(Results("a")[2].delay, 300 * kMillisecond);
  EXPECT_LE(hosts_[1].runs + hosts_[2].runs, 6);
}

TEST_F(StreamNodeTest, AHungryTakeoverLeavesAWatcherTimeToChangePlanners) {
  Publish(kFirst, {Query("a", 0, /*appetite=*/10'000'000)});
  Launch(3, 4);
  time_.RunUntil(Close(kFirst) + 1'600 * kMillisecond);
  hosts_[0].process.reset();
  time_.RunUntil(Close(kFirst + 2));
  EXPECT_LT(Results("a").at(0).delay, 3'500 * kMillisecond);
}

TEST_F(StreamNodeTest, AnOwnerCutOffLeavesResultsToItsSuccessor) {
  Publish(kFirst, {Query("a", 0), Query("b", 1)});
  Launch(4, 5);
  time_.RunFor(kWindow + kSecond);
  hosts_[0].cut_from_switches = true;
  hosts_[1].store_down = true;
  ExpectExact("a", 8, 3 * kSecond);
  ExpectExact("b", 8, 3 * kSecond);
}

TEST_F(StreamNodeTest, AStoreOutageWakesNoSuccessorAndLosesNoWindow) {
  Publish(kFirst, {Query("a", 0)});
  Launch(8, 4);
  time_.RunFor(kWindow + kSecond);
  for (Host& host : hosts_) host.store_down = true;
  time_.RunFor(10 * kWindow);
  for (Host& host : hosts_) host.store_down = false;
  ExpectExact("a", 14, 10 * kWindow);
  EXPECT_EQ(hosts_[0].runs, 15);
  for (uint32_t index = 1; index < 8; ++index) EXPECT_EQ(hosts_[index].runs, 0);
}

TEST_F(StreamNodeTest, ALongBacklogClears) {
  Publish(kFirst, {Query("a", 0)});
  time_.RunFor(300 * kWindow);
  Launch(2, 4);
  ExpectExact("a", 315, kHour);
  EXPECT_LT(Results("a").back().delay, kSecond);
}

TEST_F(StreamNodeTest, ASlowSwitchIsAwaitedAndADeadOneOnlyOnce) {
  cluster_.config.switch_wait = 2 * kSecond;
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 5);
  time_.RunFor(kSecond);
  switches_[3].deaf_until = Close(kFirst) + 1'400 * kMillisecond;
  ExpectExact("a", 1, 2'300 * kMillisecond);
  switches_[3].deaf_until = Close(kFirst + 3) + kSecond;
  time_.RunUntil(Close(kFirst + 5));
  const std::vector<Delivery> results = Results("a");
  EXPECT_FALSE(results[1].exact || results[2].exact || results[3].exact);
  EXPECT_LT(results[1].delay, 2'600 * kMillisecond);
  EXPECT_LT(results[2].delay, 300 * kMillisecond);
  EXPECT_TRUE(results[4].exact);
}

TEST_F(StreamNodeTest, ALiveSwitchIsAwaitedPastTheUsualEnd) {
  Publish(kFirst, {Query("a", 0, /*appetite=*/1)});
  Launch(2, 5);
  switches_[3].loses_asks_until = Close(kFirst) + 2'700 * kMillisecond;
  ExpectExact("a", 2, 3'400 * kMillisecond);
}

using SwitchWaitTest = WithEitherWait<StreamNodeTest>;
INSTANTIATE_TEST_SUITE_P(Short, SwitchWaitTest, testing::Bool());

TEST_P(SwitchWaitTest, WrongOrDeadSwitchesStillLeaveResultsOnTime) {
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 3);
  time_.RunFor(kSecond);
  switches_[0].clock_error = kHour;
  time_.RunUntil(Close(kFirst + 2));
  for (FakeSwitch& fake : switches_) fake.deaf_until = kNever;
  time_.RunUntil(Close(kFirst + 8) - kSecond / 10);
  ASSERT_EQ(Results("a").size(), 8);
  for (const Delivery& result : Results("a")) {
    EXPECT_FALSE(result.exact);
    EXPECT_LT(result.delay, MostDelay());
  }
}

TEST_F(StreamNodeTest, ANodeWithAWrongClockCommitsNothing) {
  Publish(kFirst, {Query("ahead", 0), Query("behind", 1)});
  Launch(3, 3);
  time_.RunFor(kWindow + kSecond);
  hosts_[0].process->environment->SetClockError(5 * kHour);
  hosts_[1].process->environment->SetClockError(-kHour / 10);
  ExpectExact("ahead", 10, 3 * kSecond);
  ExpectExact("behind", 10, 3 * kSecond);
  EXPECT_EQ(Results("ahead").size(), 10);
}

TEST_F(StreamNodeTest, ARunThatComputesForLongerThanAWindowIsNotBegunAgain) {
  Publish(kFirst, {Query("a", 0)});
  // The clock moves on while no timer runs, as it does during a long computation.
  Nanos lost = 0;
  on_round_ = [&] {
    lost += 4 * kSecond;
    hosts_[0].process->environment->SetClockError(lost);
    switches_[0].clock_error = lost;
  };
  Launch(1, 1);
  time_.RunUntil(Close(kFirst) + 2 * kSecond);
  EXPECT_FALSE(Results("a").empty());
}

TEST_F(StreamNodeTest, AGluttonGetsThePoolButNotAReservation) {
  cluster_.config.budget = 2'000;
  plan::PlannedQuery modest = Query("modest", 0, 60);
  modest.reservation = 800;
  Publish(kFirst, {Query("glutton", 0, 100'000), modest});
  Launch(1, 10);
  ExpectExact("modest", 5, kSecond);
  EXPECT_FALSE(Results("glutton").back().exact);
  EXPECT_LT(Results("glutton").back().delay, 2'700 * kMillisecond);

  time_.RunUntil(Close(kFirst + 5) + 50 * kMillisecond);
  Boot(0);
  time_.RunUntil(Close(kFirst + 7) + 10 * kMillisecond);
  hosts_[0].process->environment->Pause();
  time_.RunFor(2 * kSecond);
  hosts_[0].process->environment->Resume();
  ExpectExact("modest", 12, 3 * kSecond);
  EXPECT_LE(PeakIntake(0), 2'000);
  EXPECT_GT(PeakIntake(0), 1'500);
}

TEST_F(StreamNodeTest, AQueryWithAFallbackIsWholeUntilAnEarlierOneNeedsTheTuples) {
  cluster_.config.budget = 2'000;
  plan::PlannedQuery later = Query("later", 0, 250);
  later.expected_tuples = 2'500;
  later.reservation = 100;
  later.fallback = {bounds::Threshold{.value = 50}};
  Publish(kFirst, {Query("earlier", 0), later});
  Publish(kFirst + 3, {Query("earlier", 0, 390), later});
  Publish(kFirst + 8, {Query("earlier", 0), later});
  Launch(1, 10);
  ExpectExact("earlier", 16, 2'950 * kMillisecond);
  const std::vector<Delivery> results = Results("later");
  ASSERT_GE(results.size(), 16);
  for (const int i : {0, 1, 2, 14, 15}) EXPECT_TRUE(results[i].exact) << i;
  for (const int i : {5, 6, 7}) EXPECT_FALSE(results[i].exact) << i;
  EXPECT_LE(PeakIntake(0), 2'000);
}

plan::PlannedQuery Late(plan::PlannedQuery query, int64_t expected_tuples) {
  query.expected_tuples = expected_tuples;
  query.fallback = {bounds::Threshold{.value = 1'000}};
  query.late = true;
  return query;
}

TEST_F(StreamNodeTest, ALateQueryTakesNothingInASurgesFirstWindow) {
  cluster_.config.budget = 2'000;
  const plan::PlannedQuery late = Late(Query("late", 0, 360), 3'600);
  Publish(kFirst, {Query("earlier", 0), late});
  Publish(kFirst + 3, {Query("earlier", 0, 530), late});
  Launch(1, 10);
  ExpectExact("earlier", 4, kWindow);
  EXPECT_TRUE(Results("late").at(2).exact);
}

TEST_F(StreamNodeTest, ALateQueryOffersNoPartsWhileOthersLackTuples) {
  cluster_.config.budget = 4'000;
  const plan::PlannedQuery late = Late(Divisible("late", 0), 5'000);
  std::vector<plan::PlannedQuery> queries = {late};
  Publish(kFirst, queries);
  queries.push_back(Query("glutton", 0, 100'000));
  Publish(kFirst + 4, queries);
  Launch(4, 4);
  const auto offers_until = [&](Window window) {
    time_.RunUntil(Close(window) - kSecond);
    int offers = 0;
    for (Host& host : hosts_) offers += std::exchange(host.offers, 0);
    return offers;
  };
  EXPECT_GE(offers_until(kFirst + 4), 8);
  offers_until(kFirst + 7);
  EXPECT_EQ(offers_until(kFirst + 12), 0);
}

TEST_F(StreamNodeTest, GluttonsLeaveALightQueryWhatItUsuallyNeeds) {
  cluster_.config.budget = 2'000;
  std::vector<plan::PlannedQuery> queries = {Query("unreserved", 0, 45)};
  Publish(kFirst, queries);
  for (int i = 0; i < 12; ++i) queries.push_back(Query(fmt::format("glutton_{}", i), 0, 100'000));
  Publish(kFirst + 1, queries);
  Launch(1, 10);
  ExpectExact("unreserved", 8, kSecond);
}

TEST_F(StreamNodeTest, RoomIsKeptForTheQueriesOfANodeThatFallsSilent) {
  cluster_.config.budget = 4'000;
  plan::PlannedQuery orphan = Query("orphan", 0, 45);
  orphan.reservation = orphan.expected_tuples = 500;
  Publish(kFirst, {orphan, Query("glutton", 1, 100'000)});
  Launch(2, 10);
  time_.RunUntil(Close(kFirst + 2));
  hosts_[0].process.reset();
  ExpectExact("orphan", 8, 2 * kSecond);
}

TEST_F(StreamNodeTest, LargeReservationsThatAreTakenOverLeaveALightQueryExact) {
  cluster_.config.budget = 4'000;
  std::vector queries = {Query("light", 0, 30), Query("own", 1, 100'000),
                         Query("orphan", 0, 100'000)};
  queries[0].reservation = queries[0].expected_tuples = 150;
  queries[1].reservation = queries[2].reservation = 4'000;
  Publish(kFirst, queries);
  Launch(2, 10);
  time_.RunUntil(Close(kFirst + 2));
  hosts_[0].process.reset();
  ExpectExact("light", 8, kWindow);
}

TEST_F(StreamNodeTest, AQueryWhoseNeedsJumpGoesBeforeGluttons) {
  cluster_.config.budget = 2'000;
  std::vector<plan::PlannedQuery> queries = {Query("steady", 0)};
  for (int i = 0; i < 6; ++i) queries.push_back(Query(fmt::format("glutton_{}", i), 0, 100'000));
  Publish(kFirst, queries);
  queries[0] = Query("steady", 0, 150);
  Publish(kFirst + 3, queries);
  Launch(1, 10);
  ExpectExact("steady", 8, 3 * kSecond);
}

TEST_F(StreamNodeTest, AQueryThatTurnsLightAgainRecoversAmongHeavyOnes) {
  cluster_.config.budget = 2'000;
  std::vector<plan::PlannedQuery> queries = {Query("spike", 0, 100'000)};
  for (int i = 0; i < 2; ++i) queries.push_back(Query(fmt::format("heavy_{}", i), 0, 210));
  Publish(kFirst, queries);
  queries[0] = Query("spike", 0, 75);
  Publish(kFirst + 2, queries);
  Launch(1, 10);
  time_.RunUntil(Close(kFirst + 8));
  const std::vector<Delivery> results = Results("spike");
  EXPECT_FALSE(results.at(1).exact);
  for (int i = 3; i < 8; ++i) EXPECT_TRUE(results.at(i).exact) << i;
}

TEST_F(StreamNodeTest, ARunThatLacksOnlyTimeGetsIt) {
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 5);
  // The first round is answered, and one switch then loses the next until the usual end has passed.
  time_.RunUntil(Close(kFirst) + 2 * kOneWay);
  switches_[3].loses_asks_until = Close(kFirst) + 3 * kSecond;
  time_.RunUntil(Close(kFirst + 2));
  EXPECT_TRUE(Results("a").at(0).exact);
  EXPECT_GT(Results("a").at(0).delay, 3 * kSecond);
}

TEST_F(StreamNodeTest, IdlePeersRunWhatIsTooMuchForOneShare) {
  cluster_.config.budget = 8'000;
  Publish(kFirst, {Divisible("wide", 0), Query("light", 1), Query("glutton", 2, 100'000)});
  Launch(8, 4);
  ExpectExact("wide", 6, 3 * kSecond);
  ExpectExact("light", 6, 300 * kMillisecond);
  for (uint32_t index = 0; index < 8; ++index) EXPECT_LE(PeakIntake(index), 1'000);
}

TEST_F(StreamNodeTest, APartIsRunAgainWhenItsPeerDiesOrItsOwner) {
  cluster_.config.budget = 24'000;
  Publish(kFirst, {Divisible("wide", 0)});
  Launch(24, 4);
  for (uint32_t index = 0; index < 24; ++index) {
    time_.RunUntil(Close(kFirst + 2 * index) + 200 * kMillisecond + index % 4 * kOneWay * 4);
    hosts_[index].process.reset();
    time_.RunFor(kWindow);
    Boot(index);
  }
  ExpectExact("wide", 48, 2 * kWindow);
}

TEST_P(SwitchWaitTest, PartsAreNotRunAgainForASwitchThatFailsAfterItsFirstAnswers) {
  cluster_.config.budget = 16'000;
  Publish(kFirst, {Divisible("wide", 0), Query("light", 0)});
  Launch(16, 4);
  time_.RunUntil(Close(kFirst + 4) + kOneWay);
  switches_[2].deaf_until = kNever;
  time_.RunUntil(Close(kFirst + 6));
  EXPECT_LT(Results("wide").at(4).delay, MostDelay());
}

TEST_F(StreamNodeTest, ASuccessorOffersNoPartToTheNodeThatItStandsInFor) {
  cluster_.config.budget = 3'000;
  std::vector<plan::PlannedQuery> queries(6);
  for (size_t i = 0; i < queries.size(); ++i) {
    queries[i] = Query(fmt::format("q{}", i), 0, 75);
    queries[i].expected_tuples = 400;
  }
  Publish(kFirst, queries);
  Launch(3, 4);
  time_.RunUntil(Close(kFirst) - kSecond);
  hosts_[0].process.reset();
  time_.RunUntil(Close(kFirst + 1) - kSecond / 2);
  EXPECT_EQ(hosts_[0].offers, 0);
  EXPECT_GT(hosts_[1].offers + hosts_[2].offers, 0);
}

TEST_F(StreamNodeTest, ARunThatAsksJustBeforeItsEndNamesOnlyTheSwitchThatFailed) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst));
  for (FakeSwitch& fake : switches_) fake.slowness = 300 * kMillisecond;
  switches_[2].deaf_until = kNever;
  // Each pause puts the first questions off a little longer.
  for (int i = 0; i < 20; ++i) {
    time_.RunUntil(Close(kFirst + 3 * i + 2) - kSecond);
    hosts_[0].process->environment->Pause();
    time_.RunUntil(Close(kFirst + 3 * i + 2) + 4 * kSecond + i * kOneWay);
    hosts_[0].process->environment->Resume();
  }
  time_.RunFor(kWindow);
  const std::vector<Delivery> results = Results("a");
  for (const Delivery& result : std::span(results).subspan(1))
    EXPECT_EQ(result.missing, 1) << result.window;
}

TEST_F(StreamNodeTest, PingsThatPileUpDuringAPauseFitInTheShare) {
  cluster_.config.budget = 8'000;
  Publish(kFirst, {Query("a", 0, 100'000), Query("b", 1, 100'000), Query("c", 2, 100'000),
                   Query("d", 3, 100'000)});
  Launch(4, 4);
  for (int i = 1; i <= 30; ++i) {
    time_.RunUntil(Close(kFirst + 5 * i) + i * kSecond / 10);
    hosts_[0].process->environment->Pause();
    time_.RunFor(8 * kSecond);
    hosts_[0].process->environment->Resume();
  }
  time_.RunFor(kWindow);
  EXPECT_LE(PeakIntake(0), 2'000);
}

TEST_F(StreamNodeTest, AShareBelowTheNumberOfSwitchesStillMakesProgress) {
  cluster_.config.budget = 60;
  Publish(kFirst + 1, {Query("a", 0, 1)});
  Launch(1, 40);
  time_.RunUntil(Close(kFirst + 6) - kSecond / 10);
  ASSERT_EQ(Results("a").size(), 5);
  EXPECT_TRUE(Results("a").back().exact);
  EXPECT_LE(PeakIntake(0), 60);
}

TEST_F(StreamNodeTest, ManyQuietQueriesShareTheirPullsThoughTheirLimitsExceedTheShare) {
  cluster_.config.budget = 3'100;
  std::vector<plan::PlannedQuery> queries(30);
  for (size_t i = 0; i < queries.size(); ++i) queries[i] = Query(fmt::format("q{}", i), 0, 21);
  Publish(kFirst + 1, queries);
  Launch(1, 100);
  for (FakeSwitch& fake : switches_) fake.quiet = true;
  switches_[7].quiet = false;  // Its answers overflow the pulls, and take further ones.
  time_.RunUntil(Close(kFirst + 2) - kSecond / 10);
  for (const plan::PlannedQuery& query : queries) {
    ASSERT_EQ(Results(query.name).size(), 1);
    EXPECT_TRUE(Results(query.name)[0].exact) << query.name;
  }
  EXPECT_LT(switches_[0].pulls, queries.size());
  EXPECT_LE(PeakIntake(0), 3'100);
}

TEST_F(StreamNodeTest, OverbookedQueriesThatAllGetAnswersStayWithinTheShare) {
  cluster_.config.budget = 3'100;
  std::vector<plan::PlannedQuery> queries(10);
  for (size_t i = 0; i < queries.size(); ++i) queries[i] = Query(fmt::format("q{}", i), 0, 21);
  Publish(kFirst + 1, queries);
  Launch(1, 20);
  time_.RunUntil(Close(kFirst + 2) - kSecond / 10);
  for (const plan::PlannedQuery& query : queries) EXPECT_TRUE(Results(query.name).at(0).exact);
  EXPECT_LE(PeakIntake(0), 3'100);
}

TEST_F(StreamNodeTest, FewSwitchesAreProbedWhenAllAreSlowButAllWhenAsksAreLost) {
  Publish(kFirst + 1, {Query("a", 0, 1)});
  Launch(1, 400);
  time_.RunUntil(Close(kFirst + 1) - kSecond);
  for (FakeSwitch& fake : switches_) fake = {.slowness = 450 * kMillisecond};
  time_.RunUntil(Close(kFirst + 2) - kSecond);
  EXPECT_LT(std::ranges::count_if(switches_, [](const auto& fake) { return fake.pulls > 1; }), 100);
  for (FakeSwitch& fake : switches_) fake = {.loses_asks_until = Close(kFirst + 2)};
  time_.RunUntil(Close(kFirst + 3) - kSecond);
  const std::vector<Delivery> results = Results("a");
  ASSERT_EQ(results.size(), 2);
  EXPECT_TRUE(results[0].exact && results[1].exact);
  EXPECT_LT(results[1].delay, 1'500 * kMillisecond);
}

TEST_F(StreamNodeTest, ANameThatMovesGoesAndComesBackKeepsItsOrder) {
  plan::PlannedQuery again = Query("a", 2);
  again.version = 2;
  again.first_window = kFirst + 6;
  Publish(kFirst, {Query("a", 0)});
  Publish(kFirst + 1, {Query("a", 1)});
  Publish(kFirst + 2, {});
  Publish(kFirst + 5, {again});
  time_.RunUntil(Close(kFirst + 7));
  Launch(3, 2);
  time_.RunUntil(Close(kFirst + 9) - kSecond);
  std::vector<Window> windows;
  for (const Delivery& result : Results("a")) windows.push_back(result.window - kFirst);
  EXPECT_THAT(windows, ElementsAre(0, 1, 6, 7, 8));
}

TEST_F(StreamNodeTest, AHeavyQueryIsSpreadBeforeItsWindowCloses) {
  cluster_.config.budget = 16'000;
  Publish(kFirst, {Divisible("wide", 0)});
  Launch(16, 4);
  ExpectExact("wide", 6, 3 * kSecond);
  EXPECT_LT(Results("wide").back().delay, 500 * kMillisecond);
}

TEST_F(StreamNodeTest, QueriesThatCrowdOneNodeMoveToOthers) {
  cluster_.config.budget = 8'000;
  std::vector<plan::PlannedQuery> queries(12);
  for (size_t i = 0; i < queries.size(); ++i) queries[i] = Query(fmt::format("q{}", i), 0, 150);
  Publish(kFirst, queries);
  Launch(8, 4);
  time_.RunUntil(Close(kFirst + 6));
  // The first window shows what each takes.
  for (const auto& query : queries) {
    for (int i = 0; i < 5; ++i) {
      const Delivery result = Results(query.name).at(i);
      EXPECT_TRUE(result.exact || i == 0) << query.name << i;
      EXPECT_LT(result.delay, 2'950 * kMillisecond) << query.name << i;
    }
  }
  for (uint32_t index = 0; index < 8; ++index) EXPECT_LE(PeakIntake(index), 1'000);
}

TEST_F(StreamNodeTest, CursorsReadDoNotGrowWithQueriesTimesNodes) {
  std::vector<plan::PlannedQuery> queries(200);
  for (size_t i = 0; i < queries.size(); ++i) queries[i] = Query(fmt::format("q{}", i), i % 40, 0);
  Publish(kFirst, queries);
  Launch(40, 1);
  ExpectExact("q7", 20, kSecond);
  // Three successors and one audit read each; all nodes would read 40.
  EXPECT_GT(reported_tuples_, 20 * 200 * 3);
  EXPECT_LT(reported_tuples_, 20 * 200 * 6);
}

TEST_F(StreamNodeTest, ANodeFarDownTheLineTakesOverWhenAllBeforeItAreDead) {
  Publish(kFirst, {Query("a", 0)});
  Launch(12, 3);
  time_.RunFor(kWindow + kSecond);
  for (uint32_t index = 0; index < 11; ++index) hosts_[index].process.reset();
  ExpectExact("a", 20, 10 * kWindow);
  EXPECT_LT(Results("a").back().delay, kSecond);
}

TEST_F(StreamNodeTest, MembersComeAndGoWithThePlan) {
  Publish(kFirst, {Query("a", 0)});
  Launch(2, 2);
  members_.streams[0].terms = {{0, kFirst + 2}};
  members_.switches[0].terms = {{0, kFirst + 2}};
  members_.streams.push_back({.terms = {{kFirst + 3}}});
  members_.switches.push_back({.terms = {{kFirst + 3}}});
  members_.topology.switches.emplace_back();
  Publish(kFirst + 3, {Query("a", 2)});
  switches_.emplace_back();
  hosts_.emplace_back();
  Boot(2);
  time_.RunUntil(Close(kFirst + 2) + kSecond);
  hosts_[0].process.reset();
  ExpectExact("a", 8, 400 * kMillisecond);
  EXPECT_EQ(hosts_[2].runs, 6);  // One is for the window that is about to close.
  EXPECT_GT(switches_[2].pulls, 0);
}

}  // namespace
}  // namespace needlepoint::stream
