// Switches that seal late, and then answer promptly.
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class SlowSwitchTest : public Rig {
 protected:
  static constexpr uint32_t kSwitches = 10;

  void LaunchWith(std::vector<plan::PlannedQuery> queries, uint32_t nodes = 3) {
    Publish(kFirst, std::move(queries));
    Launch(nodes, kSwitches);
    time_.RunUntil(Close(kFirst) - kSecond);
  }

  int64_t Intake(uint32_t node) const {
    int64_t tuples = 0;
    for (const auto& [time, count] : hosts_[node].intake) tuples += count;
    return tuples;
  }
};

class LateByTest : public SlowSwitchTest, public testing::WithParamInterface<int> {
 protected:
  const Nanos delay_ = GetParam() * kMillisecond;
};

TEST_P(LateByTest, ResultsAreExactSoonAfterTheSeal) {
  LaunchWith({Query("a", 0), Query("b", 1)});
  switches_[3].seal_delay = delay_;
  switches_[7].seal_delay = delay_ / 2;
  time_.RunUntil(Close(kFirst + 8) + kSecond);
  for (const char* name : {"a", "b"}) ExpectExact(name, 8, delay_ + 500 * kMillisecond);
  EXPECT_EQ(hosts_[2].runs, 0);
}

// Its link has been prompt, or has seemed slow, or anything between.
TEST_P(LateByTest, WhateverItsDelayWasBefore) {
  LaunchWith({Query("a", 0, 1)});
  for (int i = 0; i < 39; ++i) {
    time_.RunUntil(Close(kFirst + i) - 300 * kMillisecond);
    switches_[3].seal_delay = i % 3 == 2 ? delay_ : i / 3 * 200 * kMillisecond;
  }
  ExpectExact("a", 39, 2'900 * kMillisecond);
}

TEST_P(LateByTest, AlsoIfTheOwnerDiesMeanwhile) {
  LaunchWith({Query("a", 0)});
  switches_[3].seal_delay = delay_;
  for (int i = 0; i < 10; ++i) {
    time_.RunUntil(Close(kFirst + 3 * i + 1) + i * 300 * kMillisecond);
    hosts_[0].process.reset();
    time_.RunFor(kWindow);
    Boot(0);
  }
  time_.RunUntil(Close(kFirst + 32));
  ExpectExact("a", 30, 2 * kWindow);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LateByTest, testing::Values(300, 650, 1'200, 2'000, 2'500));

TEST_F(SlowSwitchTest, OneThatSealsWithinAWindowIsNeverNamed) {
  LaunchWith({Query("one_round", 0, 1), Query("three_rounds", 1)});
  for (int i = 0; i < 3; ++i) {
    switches_[3].seal_delay = (2'700 + 150 * i) * kMillisecond;
    time_.RunUntil(Close(kFirst + 4 * i + 3) - 300 * kMillisecond);
  }
  time_.RunUntil(Close(kFirst + 13));
  ExpectExact("one_round", 12, 3'300 * kMillisecond);
  for (const Delivery& result : Results("three_rounds")) {
    EXPECT_TRUE(result.exact || result.blames_deadline) << result.window;
    EXPECT_LE(result.delay, 3'600 * kMillisecond);
  }
}

// The node cannot tell that from being cut off, and has no peer to leave the result to.
TEST_F(SlowSwitchTest, NorAreMostSwitchesByARunThatCannotFinish) {
  cluster_.config.budget = 2'000;
  LaunchWith({Query("glutton", 0, 100'000)}, 1);
  for (uint32_t s = 0; s < 6; ++s) switches_[s].seal_delay = 2'800 * kMillisecond;
  time_.RunUntil(Close(kFirst + 7));
  ASSERT_GE(Results("glutton").size(), 6);
  for (const Delivery& result : Results("glutton")) EXPECT_EQ(result.missing, 0) << result.window;
}

TEST_F(SlowSwitchTest, CatchingUpDoesNotWaitForTheNextWindowsFirstAnswers) {
  LaunchWith({Query("a", 0)});
  switches_[3].seal_delay = 2'750 * kMillisecond;
  time_.RunUntil(Close(kFirst + 6) + kSecond);
  ExpectExact("a", 6, switches_[3].seal_delay + (1 + 3 * 2 + 1) * kOneWay);
}

TEST_F(SlowSwitchTest, TheOthersAreAskedEverythingMeanwhile) {
  constexpr int64_t kRecords = 300;
  LaunchWith({Query("a", 0, kRecords)});
  switches_[3].seal_delay = 2'400 * kMillisecond;
  for (int i = 0; i < 4; ++i) {
    time_.RunUntil(Close(kFirst + i));
    hosts_[0].intake.clear();
    time_.RunFor(500 * kMillisecond);
    EXPECT_GE(Intake(0), (kSwitches - 1) * kRecords) << i;
  }
}

TEST_F(SlowSwitchTest, SwitchesThatAreLateInTurnAreNotTakenForASlowNetwork) {
  constexpr int64_t kRecords = 300;
  LaunchWith({Query("a", 0, kRecords)});
  for (uint32_t i = 0; i < 12; ++i) {
    time_.RunUntil(Close(kFirst + i) - 300 * kMillisecond);
    for (uint32_t s = 0; s < kSwitches; ++s)
      switches_[s].seal_delay = s / 2 == i % 5 ? 2 * kSecond : 0;
    hosts_[0].intake.clear();
    time_.RunUntil(Close(kFirst + i) + 500 * kMillisecond);
    EXPECT_GE(Intake(0), (kSwitches - 2) * kRecords) << i;
  }
  ExpectExact("a", 12, 2'500 * kMillisecond);
}

// The query needs two seconds of the share, which would not fit between the seal and the deadline.
TEST_F(SlowSwitchTest, TheBudgetIsNotLeftIdleMeanwhile) {
  cluster_.config.budget = 2'000;
  LaunchWith({Query("a", 0, 330)}, 1);
  switches_[3].seal_delay = 2'400 * kMillisecond;
  time_.RunUntil(Close(kFirst + 7));
  for (int i = 0; i < 6; ++i) EXPECT_TRUE(Results("a").at(i).exact) << i;
  EXPECT_LE(PeakIntake(0), 2'000);
}

TEST_F(SlowSwitchTest, GluttonsLeaveRoomForCatchingUp) {
  cluster_.config.budget = 2'000;
  std::vector queries = {Query("light", 0, 45)};
  queries[0].reservation = queries[0].expected_tuples = 500;
  for (int i = 0; i < 4; ++i) queries.push_back(Query(fmt::format("glutton_{}", i), 0, 100'000));
  LaunchWith(queries, 1);
  for (const uint32_t s : {2, 3, 5, 8}) switches_[s].seal_delay = 1'500 * kMillisecond;
  // A probe's answer, and three rounds that may each wait for another's sweep, but not for room.
  ExpectExact("light", 12, 1'500 * kMillisecond + (1 + 3 * 4) * kOneWay);
  EXPECT_LE(PeakIntake(0), 2'000);
}

// Their questions to it still wait for the budget when they give up.
TEST_F(SlowSwitchTest, ThrottledResultsDoNotNameIt) {
  cluster_.config.budget = 400;
  std::vector<plan::PlannedQuery> queries;
  for (int i = 0; i < 12; ++i) queries.push_back(Query(fmt::format("q{}", i), 0, 20 + 5 * i));
  LaunchWith(queries, 1);
  switches_[9].seal_delay = 2'800 * kMillisecond;
  time_.RunUntil(Close(kFirst + 8));
  for (const plan::PlannedQuery& query : queries) {
    EXPECT_FALSE(Results(query.name).empty()) << query.name;
    for (const Delivery& result : Results(query.name)) EXPECT_EQ(result.missing, 0) << query.name;
  }
}

TEST_F(SlowSwitchTest, PinsDoNotWaitForItAndAreSentOnce) {
  plan::PlannedQuery query = Query("a", 0);
  query.split.leaves[0].tap = kPins;
  LaunchWith({query});
  switches_[3].seal_delay = 2'700 * kMillisecond;
  time_.RunUntil(Close(kFirst + 4) + kSecond);
  ASSERT_EQ(switches_[0].pinned.size(), 4);
  for (const auto& [from, time] : switches_[0].pinned)
    EXPECT_LE(time, Close(from - 2) + 2'350 * kMillisecond);
}

TEST_F(SlowSwitchTest, ADeadOneIsAwaitedOnceAndNamedBeforeTheDeadline) {
  LaunchWith({Query("a", 0)});
  switches_[3].deaf_until = kNever;
  time_.RunUntil(Close(kFirst + 6));
  const std::vector<Delivery> results = Results("a");
  for (const Delivery& result : results) EXPECT_EQ(result.missing, 1);
  EXPECT_LT(results.at(0).delay, 3'500 * kMillisecond);
  EXPECT_LT(results.at(1).delay, 500 * kMillisecond);
  for (int i = 2; i < 6; ++i) EXPECT_LT(results.at(i).delay, 300 * kMillisecond);
}

TEST_F(SlowSwitchTest, OneThatMissesADeadlineIsAwaitedInTheNextWindow) {
  LaunchWith({Query("a", 0)});
  for (int i = 0; i < 8; ++i) {
    time_.RunUntil(Close(kFirst + 3 * i) - 300 * kMillisecond);
    switches_[3].seal_delay = 2 * kWindow;
    time_.RunUntil(Close(kFirst + 3 * i) + (3'600 + 200 * i) * kMillisecond);
    switches_[3].seal_delay = (700 + 200 * i) * kMillisecond;
  }
  time_.RunUntil(Close(kFirst + 24));
  const std::vector<Delivery> results = Results("a");
  for (int i = 0; i < 24; ++i) {
    EXPECT_EQ(results.at(i).missing, i % 3 == 0 ? 1 : 0) << i;
    EXPECT_EQ(results.at(i).exact, i % 3 != 0) << i;
    EXPECT_LT(results.at(i).delay, 3'550 * kMillisecond) << i;
  }
}

// Its answers about one window are lost in the pause, and it seals the next one late.
TEST_F(SlowSwitchTest, ANodeThatPausesDoesNotAddUpItsDelays) {
  LaunchWith({Query("a", 0)});
  switches_[3].seal_delay = 2'500 * kMillisecond;
  for (int i = 0; i < 8; ++i) {
    time_.RunUntil(Close(kFirst + 3 * i + 1) + (300 + 200 * i) * kMillisecond);
    hosts_[0].process->environment->Pause();
    time_.RunUntil(Close(kFirst + 3 * i + 2) + 300 * kMillisecond);
    hosts_[0].process->environment->Resume();
  }
  time_.RunUntil(Close(kFirst + 25));
  ExpectExact("a", 24, 2 * kWindow);
}

TEST_F(SlowSwitchTest, AShortWaitNamesItSoonAndTakesItBackWhenItIsPrompt) {
  cluster_.config.switch_wait = 400 * kMillisecond;
  LaunchWith({Query("a", 0)});
  switches_[3].seal_delay = 2 * kSecond;
  time_.RunUntil(Close(kFirst + 4) - 300 * kMillisecond);
  switches_[3].seal_delay = 0;
  time_.RunUntil(Close(kFirst + 8));
  const std::vector<Delivery> results = Results("a");
  for (int i = 0; i < 8; ++i) {
    EXPECT_EQ(results.at(i).missing, i < 4 ? 1 : 0) << i;
    EXPECT_EQ(results.at(i).exact, i >= 4) << i;
    EXPECT_LT(results.at(i).delay, 500 * kMillisecond) << i;
  }
}

}  // namespace
}  // namespace needlepoint::stream
