// What the switches' excuses and the other nodes' findings change in whom a result names.
#include "base/known_bug.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class TestimonyTest : public Rig {
 protected:
  void StartWith(uint32_t nodes, uint32_t switches) {
    Publish(kFirst, {Query("a", 0)});
    Launch(nodes, switches);
    time_.RunUntil(Close(kFirst + 1) - kSecond);
  }
  Delivery ResultOf(Window window) { return Results("a").at(window - kFirst); }
};

// It has to count its backlog before it seals, and so answers first just before the deadline.
TEST_F(TestimonyTest, ASwitchThatWakesLateAndStallsAgainIsNamed) {
  StartWith(4, 5);
  Window window = kFirst + 2;
  for (Nanos wakes = 2'500 * kMillisecond; wakes < 3'500 * kMillisecond; wakes += kOneWay) {
    time_.RunUntil(Close(window) - kSecond / 5);
    switches_[2].held_until = Close(window) + wakes;
    time_.RunUntil(Close(window) + wakes + kOneWay / 2);
    switches_[2].held_until = time_.Now() + 1'900 * kMillisecond;
    time_.RunUntil(Close(window + 2) - kSecond);
    EXPECT_FALSE(ResultOf(window).exact) << wakes;
    EXPECT_EQ(ResultOf(window).missing, 1) << wakes;
    window += 3;
  }
}

// No other node has questions for it.
TEST_F(TestimonyTest, KnownBugASwitchWhoseShortStallsCostAResultIsNamed) {
  constexpr Nanos kStall = 1'190 * kMillisecond;
  StartWith(4, 5);
  for (FakeSwitch& fake : switches_) fake.slowness = 100 * kMillisecond;
  time_.RunUntil(Close(kFirst + 5));
  for (int i = 0; i < 6; ++i) {
    switches_[2].held_until = time_.Now() + kStall;
    time_.RunFor(kStall + kOneWay / 2);
  }
  ASSERT_TRUE(ResultOf(kFirst + 4).exact);
  const Delivery result = ResultOf(kFirst + 5);
  KNOWN_BUG(EXPECT_TRUE(result.exact || result.missing == 1));
}

// Its link was broken all along, and the other nodes stop hearing the switch for a while.
TEST_F(TestimonyTest, ASwitchThatPausesIsNotNamedByANodeThatHadLostIt) {
  StartWith(3, 5);
  hosts_[0].lost_switches = {2};
  for (Window window = kFirst + 3; window < kFirst + 9; ++window) {
    time_.RunUntil(Close(window) - kSecond / 5);
    switches_[2].held_until = Close(window) + 2'400 * kMillisecond;
  }
  ExpectExact("a", 10, 2 * kWindow);
}

TEST_F(TestimonyTest, AnOwnerThatIsCutOffDoesNotOvertakePeersThatAwaitMostSwitches) {
  StartWith(3, 3);
  hosts_[0].cut_from_switches = true;
  for (Window window = kFirst + 3; window < kFirst + 9; ++window) {
    time_.RunUntil(Close(window) - kSecond / 5);
    switches_[0].held_until = switches_[1].held_until = Close(window) + 2'500 * kMillisecond;
  }
  ExpectExact("a", 10, 2 * kWindow);
}

TEST_F(TestimonyTest, SwitchesThatSayTheyHaveNotSealedSetOffNoPings) {
  StartWith(6, 5);
  const auto messages = [&](Window last) {
    for (Host& host : hosts_) host.pings = 0;
    time_.RunUntil(Close(last) - kSecond / 5);
    return hosts_[0].pings;
  };
  const int calm = messages(kFirst + 5);
  switches_[3].seal_delay = 2'500 * kMillisecond;
  EXPECT_LE(messages(kFirst + 9), calm + 4 * 3);  // One to each of three peers, before it says so.
}

TEST_F(TestimonyTest, DeadSwitchesDoNotHideABrokenLink) {
  constexpr uint32_t kDead = 40;
  StartWith(3, 100);
  for (uint32_t index = 0; index < kDead; ++index) switches_[index].deaf_until = kNever;
  time_.RunUntil(Close(kFirst + 4) - kSecond);
  hosts_[0].lost_switches = {99};
  time_.RunUntil(Close(kFirst + 12));
  for (Window window = kFirst + 1; window < kFirst + 11; ++window)
    EXPECT_EQ(ResultOf(window).missing, kDead) << window;
}

TEST_F(TestimonyTest, DeadSwitchesTakeNoProbesFromALateOne) {
  constexpr uint32_t kLive = 6;
  constexpr uint32_t kAll = 306;
  plan::Plan plan{.from = kFirst, .queries = {Query("a", 0)}};
  for (uint32_t index = 0; index < kAll; ++index) {
    cluster_.topology.switches.push_back({fmt::format("s{:03}", index)});
    if (index >= kLive) plan.drains.push_back({cluster_.topology.switches.back().name});
  }
  unpublished_.push_back(plan);
  Launch(1, kAll);
  for (FakeSwitch& fake : std::span(switches_).subspan(kLive)) fake.deaf_until = kNever;
  time_.RunUntil(Close(kFirst + 1) - kSecond);
  switches_[3].seal_delay = 2 * kSecond;
  ExpectExact("a", 12, 2'500 * kMillisecond);
}

// The run asks only the last switch while the node is cut off from everything.
TEST_F(TestimonyTest, ANodesOwnShortCutIsNotChargedToTheOneSwitchThatItAsked) {
  StartWith(3, 5);
  const Window window = kFirst + 2;
  time_.RunUntil(Close(window) - kSecond / 2);
  switches_[2].seal_delay = 2'300 * kMillisecond;
  time_.RunUntil(Close(window) + 2'400 * kMillisecond);
  hosts_[0].cut_from_switches = hosts_[0].cut_from_peers = true;
  time_.RunUntil(Close(window) + 3'150 * kMillisecond);
  hosts_[0].cut_from_switches = hosts_[0].cut_from_peers = false;
  switches_[2].loses_asks_until = Close(window) + 4 * kSecond;
  time_.RunUntil(Close(window + 2));
  EXPECT_EQ(ResultOf(window).missing, 0);
}

// It has no budget, so it gives up before the owner, which only waits for the store, can commit.
TEST_F(TestimonyTest, AThrottledSuccessorLeavesTheCommitToAnOwnerThatIsAlive) {
  cluster_.config.budget = 4'000;
  plan::PlannedQuery glutton = Query("glutton", 1, 100'000);
  glutton.reservation = 2'000;
  Publish(kFirst, {Query("a", 0, 300), glutton});
  Launch(2, 10);
  time_.RunUntil(Close(kFirst + 3) - kSecond);
  hosts_[0].store_down = true;
  time_.RunUntil(Close(kFirst + 3) + 3'200 * kMillisecond);
  hosts_[0].store_down = false;
  time_.RunUntil(Close(kFirst + 5));
  EXPECT_TRUE(ResultOf(kFirst + 3).exact);
}

TEST_F(TestimonyTest, AtTheLastReleasesLevelASlowSwitchIsStillNamed) {
  level_ = protocol::kWitnessLevel - 1;
  StartWith(3, 5);
  switches_[2].slowness = 1'300 * kMillisecond;
  time_.RunUntil(Close(kFirst + 6));
  for (Window window = kFirst + 1; window < kFirst + 5; ++window)
    EXPECT_EQ(ResultOf(window).missing, 1) << window;
}

}  // namespace
}  // namespace needlepoint::stream
