// Whose word counts when a stream node judges its own clock and its own links.
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class WitnessesTest : public Rig {
 protected:
  // Of five switches, the last three are drained.
  void LaunchWithMostDrained(uint32_t nodes, const plan::PlannedQuery& query) {
    for (const char* name : {"a", "b", "c", "d", "e"}) cluster_.topology.switches.push_back({name});
    unpublished_.push_back({.from = kFirst, .queries = {query}, .drains = {{"c"}, {"d"}, {"e"}}});
    Launch(nodes, 5);
  }
  std::span<FakeSwitch> Drained() { return std::span(switches_).subspan(2); }
};

TEST_F(WitnessesTest, DrainedSwitchesDoNotOutvoteAClock) {
  LaunchWithMostDrained(2, Query("q", 0));
  for (FakeSwitch& fake : Drained()) fake.clock_error = -5 * kSecond;
  ExpectExact("q", 6, kSecond);
}

TEST_F(WitnessesTest, DrainedSwitchesDoNotVouchForAClock) {
  LaunchWithMostDrained(1, Query("q", 0));
  for (FakeSwitch& fake : Drained()) fake.clock_error = 10 * kWindow;
  hosts_[0].process->environment->SetClockError(10 * kWindow);
  ExpectExact("q", 3, kSecond);
  EXPECT_EQ(Results("q").size(), 3);
}

TEST_F(WitnessesTest, DrainedSwitchesDoNotVouchForTheClockThatANodeBootsWith) {
  LaunchWithMostDrained(1, Query("q", 0));
  for (FakeSwitch& fake : Drained()) fake.clock_error = 10 * kWindow;
  hosts_[0].clock_error = 10 * kWindow;
  Boot(0);
  ExpectExact("q", 3, kSecond);
  EXPECT_EQ(Results("q").size(), 3);
}

// Its steady clock stood still, so every other clock is now ahead of it.
TEST_F(WitnessesTest, AnIdleNodeWhoseMachineWasFrozenLearnsTheTime) {
  constexpr Window kFrozen = 1'200;
  Publish(kFirst, {});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1));
  for (FakeSwitch& fake : switches_) fake.clock_error = kFrozen * kWindow;
  hosts_[0].process->environment->SetClockError(kFrozen * kWindow);
  Publish(kFirst + kFrozen + 4, {Query("q", 0)});
  time_.RunUntil(Close(kFirst + 8));
  EXPECT_FALSE(Results("q").empty());
}

// Their steady clocks stood still too, so the time that they carry is behind.
TEST_F(WitnessesTest, SwitchesWhoseMachineWasFrozenDoNotDragTheTimeBack) {
  Publish(kFirst, {Query("q", 0)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1) + kSecond);
  switches_[0].clock_error = switches_[1].clock_error = -20 * kSecond;
  time_.RunUntil(Close(kFirst + 100));
  EXPECT_GE(Results("q").size(), 99);
}

TEST_F(WitnessesTest, ANodeThatStartsAfterTheFreezeDoesNotFollowThemEither) {
  Publish(kFirst, {Query("q", 0)});
  Launch(1, 3);
  time_.RunUntil(Close(kFirst + 1) + kSecond);
  switches_[0].clock_error = switches_[1].clock_error = -20 * kSecond;
  // As a planner stored it a moment ago.
  const timekeeping::StoredTime stored{Close(kFirst + 1) + kSecond - 100 * kMillisecond};
  ASSERT_TRUE(database_.Apply({.then = {stored.Put()}}).ok());
  Boot(0);
  time_.RunUntil(Close(kFirst + 30));
  EXPECT_GE(Results("q").size(), 29);
}

TEST_F(WitnessesTest, NodesStillRunPartsWhenDrainedSwitchesAreOff) {
  cluster_.config.budget = 8'000;
  plan::PlannedQuery wide = Divisible("wide", 0);
  wide.split.leaves[0].view *= 2;
  LaunchWithMostDrained(8, wide);
  for (FakeSwitch& fake : Drained()) fake.deaf_until = kNever;
  ExpectExact("wide", 6, kWindow);
}

TEST_F(WitnessesTest, ASwitchThatComesBackIsNotNamedWhileAPeerReachesIt) {
  for (const char* name : {"a", "b", "c", "d"}) cluster_.topology.switches.push_back({name});
  unpublished_.push_back(
      {.from = kFirst, .queries = {Query("q", 0)}, .drains = {{"c", kFirst + 2, kFirst + 4}}});
  Launch(3, 4);
  time_.RunFor(kWindow + kSecond);
  hosts_[0].lost_switches = {2};
  ExpectExact("q", 8, kWindow);
}

TEST_F(WitnessesTest, ASwitchThatWasOffWhileItWasOutGetsTimeToAnswer) {
  Publish(kFirst, {Query("q", 0)});
  Launch(1, 4);
  members_.switches[2].terms = {{0, kFirst + 2}, {kFirst + 6, kNever}};
  Publish(kFirst + 2, {Query("q", 0)});
  time_.RunUntil(Close(kFirst + 1) + kSecond);
  switches_[2].deaf_until = Close(kFirst + 6) + kSecond / 10;  // As a new connection takes time.
  time_.RunUntil(Close(kFirst + 7));
  EXPECT_EQ(Results("q").at(2).missing, 1);
  EXPECT_TRUE(Results("q").at(6).exact);
}

using WitnessesWaitTest = WithEitherWait<WitnessesTest>;
INSTANTIATE_TEST_SUITE_P(Short, WitnessesWaitTest, testing::Bool());

TEST_P(WitnessesWaitTest, PreviousNamesRemovedSwitchesThatAreOffWithoutDelay) {
  plan::PlannedQuery query = Query("q", 0);
  query.split.leaves[0].lag = 1;
  Publish(kFirst, {query});
  Launch(2, 5);
  for (uint32_t index = 2; index < 5; ++index) members_.switches[index].terms = {{0, kFirst + 2}};
  Publish(kFirst + 3, {query});
  time_.RunUntil(Close(kFirst + 2) + kSecond);
  for (uint32_t index = 2; index < 5; ++index) switches_[index].deaf_until = kNever;
  time_.RunUntil(Close(kFirst + 6));
  const std::vector<Delivery> results = Results("q");
  EXPECT_EQ(results.at(3).missing, 3);
  EXPECT_LT(results.at(3).delay, MostDelay());
  EXPECT_TRUE(results.at(4).exact);
}

}  // namespace
}  // namespace needlepoint::stream
