// What a result blames when its run had to wait for the budget, or for a switch.
#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class BlameTest : public Rig {
 protected:
  static std::vector<plan::PlannedQuery> Queries(int count, uint64_t appetite) {
    std::vector<plan::PlannedQuery> queries;
    for (int i = 0; i < count; ++i) queries.push_back(Query(fmt::format("q{}", i), 0, appetite));
    return queries;
  }
};

class TightBudgetTest : public BlameTest, public testing::WithParamInterface<int> {};

// All rounds are granted at once, but the answers are larger than was booked for them.
TEST_P(TightBudgetTest, ARunWhosePullsWaitedForTheBudgetIsThrottled) {
  cluster_.config.budget = GetParam();
  const std::vector<plan::PlannedQuery> queries = Queries(20, 1);
  Publish(kFirst + 1, queries);
  Publish(kFirst + 2, {});
  Launch(1, 100);
  for (FakeSwitch& fake : switches_) fake.slowness = 200 * kMillisecond;
  time_.RunUntil(Close(kFirst + 3));
  for (const plan::PlannedQuery& query : queries) {
    EXPECT_FALSE(Results(query.name).at(0).blames_deadline) << query.name;
  }
}

INSTANTIATE_TEST_SUITE_P(Budgets, TightBudgetTest, testing::Range(700, 1'000, 20));

// Its first round waits a moment for room. Then a switch takes too long for its others.
TEST_F(BlameTest, AShortWaitForTheBudgetDoesNotExcuseASlowSwitch) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("spike", 0, 3)});
  Publish(kFirst + 1, {Query("spike", 0, 490)});
  Publish(kFirst + 2, {Query("a", 0, 150)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst + 2) - 100 * kMillisecond);
  switches_[2].slowness = 1'300 * kMillisecond;
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_EQ(Results("a").at(0).missing, 1);
}

// Its first round waits a moment for room. Then the switches take too long for its others.
TEST_F(BlameTest, NoSwitchIsNamedWhenAllAreAsSlowAfterAWaitForTheBudget) {
  cluster_.config.budget = 1'000;
  Publish(kFirst, {Query("spike", 0, 3)});
  Publish(kFirst + 1, {Query("spike", 0, 490)});
  Publish(kFirst + 2, {Query("a", 0, 150)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst + 2) - 100 * kMillisecond);
  for (FakeSwitch& fake : switches_) fake.slowness = 1'300 * kMillisecond;
  time_.RunUntil(Close(kFirst + 5));
  const Delivery result = Results("a").at(0);
  EXPECT_FALSE(result.exact);
  EXPECT_TRUE(result.blames_deadline);
  EXPECT_EQ(result.missing, 0);
}

// A reserved result makes its first round wait for longer.
TEST_F(BlameTest, AnEarlyWaitForTheBudgetDoesNotExcuseASlowSwitch) {
  cluster_.config.budget = 1'000;
  plan::PlannedQuery reserved = Query("reserved", 0, 210);
  reserved.reservation = reserved.expected_tuples = 1'050;
  Publish(kFirst + 2, {reserved, Query("a", 0, 90)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst + 2) - 100 * kMillisecond);
  switches_[2].slowness = 1'300 * kMillisecond;
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_EQ(Results("a").at(0).missing, 1);
}

// An early round waits for room. Then it has all that it asks for, and computes too slowly.
TEST_F(BlameTest, AnEarlyWaitForTheBudgetDoesNotExcuseSlowComputing) {
  cluster_.config.budget = 1'000;
  plan::PlannedQuery reserved = Query("reserved", 0, 140);
  reserved.reservation = reserved.expected_tuples = 700;
  plan::PlannedQuery costly = Query("costly", 0, 120);
  costly.expected_tuples = 600;
  costly.split.leaves[0].tap = kCostly;
  Publish(kFirst + 2, {reserved, costly});
  Publish(kFirst + 3, {});
  Launch(1, 5);
  hosts_[0].process->environment->SetLaneTime(LaneOf(Effort::kCostly, 0), 500 * kMillisecond);
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_TRUE(Results("costly").at(0).blames_deadline);
}

// It cannot be divided, and needs under half of what the four nodes can take in.
TEST_F(BlameTest, KnownBugNoResultIsThrottledWhileMostOfTheBudgetIsIdle) {
  cluster_.config.budget = 4'000;
  Publish(kFirst, {Query("a", 0, 1'280)});
  Launch(4, 4);
  time_.RunUntil(Close(kFirst + 6));
  const Delivery result = Results("a").at(4);
  KNOWN_BUG(EXPECT_TRUE(result.exact));
}

// Its three rounds take longer than a run may, though each answer comes before it seems silent.
TEST_F(BlameTest, AResultThatASlowSwitchLeavesUnfinishedNamesIt) {
  Publish(kFirst, {Query("a", 0), Query("one_round", 0, 1)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst) - kSecond);
  switches_[2].slowness = 1'300 * kMillisecond;
  ExpectExact("one_round", 8, kWindow);
  ASSERT_GE(Results("a").size(), 7);
  for (const Delivery& result : Results("a")) EXPECT_EQ(result.missing, 1) << result.window;
}

// After each pause it answers the latest probe promptly. The windows meet the pauses at every
// phase.
TEST_F(BlameTest, SoDoesOneThatASwitchLeavesUnfinishedByPausingAgainAndAgain) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst) - kSecond);
  while (time_.Now() < Close(kFirst + 22)) {
    switches_[2].held_until = time_.Now() + 1'850 * kMillisecond;
    time_.RunFor(1'900 * kMillisecond);
  }
  ASSERT_GE(Results("a").size(), 20);
  ASSERT_FALSE(std::ranges::all_of(Results("a"), &Delivery::exact));
  for (const Delivery& result : Results("a"))
    EXPECT_EQ(result.missing, result.exact ? 0 : 1) << result.window;
}

TEST_F(BlameTest, NoSwitchIsNamedWhenAllAreAsSlow) {
  Publish(kFirst, {Query("a", 0)});
  Launch(1, 5);
  time_.RunUntil(Close(kFirst) - kSecond);
  for (FakeSwitch& fake : switches_) fake.slowness = 1'300 * kMillisecond;
  time_.RunUntil(Close(kFirst + 8));
  EXPECT_FALSE(Results("a").at(5).exact);
  EXPECT_TRUE(Results("a").at(5).blames_deadline);
}

class CutOffTest : public BlameTest {
 protected:
  void ExpectNoSwitchNamed(int count, Nanos cut_after_close) {
    cluster_.config.budget = 1'000;
    const std::vector<plan::PlannedQuery> queries = Queries(count, 20);
    Publish(kFirst + 1, queries);
    Publish(kFirst + 2, {});
    Launch(2, 4);
    time_.RunUntil(Close(kFirst + 1) + cut_after_close);
    hosts_[0].cut_from_switches = true;
    time_.RunUntil(Close(kFirst + 3));
    for (const plan::PlannedQuery& query : queries) {
      EXPECT_EQ(Results(query.name).at(0).missing, 0) << query.name;
    }
  }
};

TEST_F(CutOffTest, ARunThatAsksJustBeforeItsEndNamesNoSwitch) {
  ExpectNoSwitchNamed(24, 2'500 * kMillisecond);
}

TEST_F(CutOffTest, ANodeWithRoomToAskOnlyOneSwitchDoesNotNameIt) {
  ExpectNoSwitchNamed(48, 3'100 * kMillisecond);
}

}  // namespace
}  // namespace needlepoint::stream
