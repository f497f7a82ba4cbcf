// Whom results name, and what `earlier` inherits, when nodes fail beside slow switches.
#include "base/known_bug.h"
#include "sim/simulation.h"
#include "sim/test_past.h"

namespace needlepoint::sim {
namespace {

using nlohmann::json;

class TakeoverTest : public PastTest {
 protected:
  void CutFromSwitches(NodeId node) {
    for (const NodeId other : world_->Nodes(Role::kSwitch))
      world_->conditions().cuts.insert({node, other});
  }
  void RunUntil(Window window, Nanos since_close) {
    world_->time().RunUntil(CloseOf(kFirstWindow + window) + since_close);
  }
  void ExpectAllExact(Window count) {
    RunInto(count + 2);
    auto results = Results();
    for (Window w = 1; w < count; ++w) EXPECT_EQ(results[w]["status"], "exact") << results[w];
  }
};

// The owner ends window 4 without a switch, and cannot learn in time that its successor had all.
TEST_F(TakeoverTest, APastFromARunThatLostTheCommitIsReadAgain) {
  Send(1, 0, 12);
  Send(2, 5, 5);
  Start(kNewcomers);
  RunInto(4);
  const NodeId owner = Owner();
  const NodeId peer{Role::kStream, 1 - owner.index};
  Conditions& conditions = world_->conditions();
  conditions.cuts = {{owner, {Role::kSwitch, 0}}, {owner, peer}, {peer, owner}};
  conditions.cut_from_store = {owner};
  RunUntil(4, 3'450 * kMillisecond);
  conditions.cuts.clear();
  world_->Kill(peer);
  RunUntil(5, 1'500 * kMillisecond);
  conditions.cut_from_store.clear();
  ExpectAllExact(9);
}

// The successor commits window 4 only after the owner has begun window 5.
TEST_F(TakeoverTest, AResultWaitsForThePastThatAnotherNodeHasYetToCommit) {
  Send(1, 0, 12);
  Send(2, 5, 5);
  Start(kNewcomers);
  RunInto(4);
  const NodeId owner = Owner();
  const NodeId peer{Role::kStream, 1 - owner.index};
  CutFromSwitches(owner);
  RunUntil(4, kSecond / 2);
  world_->Find(peer)->environment->Pause();
  RunUntil(5, 1'300 * kMillisecond);
  world_->Find(peer)->environment->Resume();
  RunUntil(5, 1'500 * kMillisecond);
  world_->conditions().cuts.clear();
  ExpectAllExact(9);
}

// The preview is the first question that it leaves unanswered.
TEST_F(TakeoverTest, ASilenceCountsFromTheCloseIfNoResultLacksTheAnswer) {
  workload_.cluster.config.stream_nodes = 1;
  Send(1, 0, 12, 60);
  Start("query q { packets | reduce n = count() by ip.dst | filter n > 50 }");
  runtime::VirtualEnvironment& stalling = *world_->Find({Role::kSwitch, 2})->environment;
  RunUntil(4, -1'200 * kMillisecond);
  stalling.Pause();
  RunUntil(4, 2'700 * kMillisecond);
  stalling.Resume();
  ExpectAllExact(7);
}

// The past is in doubt, and the owner holds windows 5 and on when it learns that it lost window 4.
TEST_F(TakeoverTest, ResultsThatWereHeldThroughAnOutageAreNotMadeAgain) {
  const NodeId first{Role::kSwitch, 0};
  const NodeId second{Role::kSwitch, 1};
  Send(1, 0, 16);
  Send(2, 6, 6);
  Start(kNewcomers);
  RunInto(2);
  world_->Kill(first);
  world_->Boot(first);
  RunInto(4);
  Conditions& conditions = world_->conditions();
  conditions.cut_from_store = {Owner()};
  RunUntil(4, 2'900 * kMillisecond);
  conditions.cut_from_store.insert({Role::kStream, 1 - Owner().index});
  RunInto(10);
  world_->Kill(second);
  world_->Boot(second);
  RunInto(12);
  conditions.cut_from_store.clear();
  RunInto(16);
  json result = Results()[6];
  EXPECT_EQ(result["affected"][0]["switches"], json::array({"s0"})) << result;
  EXPECT_EQ(result["suspects"], Only("0.0.0.2")) << result;
}

TEST_F(TakeoverTest, ASwitchThatDiesAndMovesInALongWindowIsPartial) {
  workload_.level = plan::kHeardDrainLevel;
  Send(1, 0, 12);
  for (Window w = 0; w < 12; ++w) {
    workload_.packets.push_back(workload_.packets[3 * w]);
    workload_.packets.back().switch_index = 3;
  }
  runtime::Cluster& cluster = workload_.cluster;
  workload_.founders = cluster;
  cluster.topology = MakeTopology(cluster.config, {"s0", "s1", "s2", "s3"});
  Start("query q every 30s { packets | reduce n = count() }");
  RunInto(3);
  world_->Kill({Role::kSwitch, 0});
  Submit({.nodes = {{Role::kSwitch, "s0", "192.0.2.1:1"}}});
  RunInto(12);
  EXPECT_EQ(Results()[9]["affected"][0]["switches"], json::array({"s0"})) << Results()[9];
  EXPECT_EQ(Results()[9]["partial"], json::array({"s0"}));
}

void ExpectEveryPromiseKept(std::vector<uint64_t> seeds) {
  spdlog::set_level(spdlog::level::off);
  seeds.resize(std::max<size_t>(seeds.size() / kSanitizerSlowdown, 1));
  for (const uint64_t seed : seeds) {
    for (const Violation& violation : Simulate(seed).violations)
      ADD_FAILURE() << "simulate --replay " << seed << ": " << violation.what;
  }
}

// A node is cut off, or loses packets, while a switch is late, drained or dead.
TEST(TakeoverSeeds, NameNoHealthySwitch) {
  ExpectEveryPromiseKept({2'200'045, 2'200'949, 3'100'832, 3'200'594, 3'300'769, 3'301'196});
}

TEST(TakeoverSeeds, InheritNoDoubtFromARunThatLost) { ExpectEveryPromiseKept({3'100'817}); }

// Any change of timing moves such failures from seed to seed, so each test has several.
TEST(TakeoverSeeds, KnownBugThrottleNoResultWithinItsReservation) {
  KNOWN_BUG(ExpectEveryPromiseKept({2'030'069, 3'200'386, 3'101'059, 30'005}));
}

TEST(TakeoverSeeds, KnownBugLoseNothingToACutOrLostPacketsJustAfterALateSeal) {
  KNOWN_BUG(ExpectEveryPromiseKept({3'300'269, 3'301'218}));
}

}  // namespace
}  // namespace needlepoint::sim
