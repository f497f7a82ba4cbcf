// The policy for silent switches, on whole clusters.
#include "planner/drain_policy.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "packet/make_packet.h"
#include "query/test_queries.h"
#include "sim/world.h"
#include "store/keys.h"

namespace needlepoint::sim {
namespace {

using testing::ElementsAre;
using testing::MatchesRegex;

// Each of five switches sees one packet a window, and one may be drained.
class DrainPolicyTest : public testing::Test {
 protected:
  static constexpr Window kWindows = 40;
  static constexpr NodeId kVictim{Role::kSwitch, 3};

  void Start(Nanos after = 4 * kWindowLength) {
    spdlog::set_level(spdlog::level::off);
    runtime::Cluster& cluster = workload_.cluster;
    cluster.config = {.stream_nodes = 2, .drain_after = after, .drain_most_percent = 25};
    cluster.config.levers.solver = false;
    cluster.topology = MakeTopology(cluster.config, {"s0", "s1", "s2", "s3", "s4"});
    cluster.timeline.stretches = {{kFirstWindow, kNever}};
    workload_.first_queries.push_back(query::CompileBody("packets | reduce n = count()", "all"));
    for (Window w = 0; w < 5 * kWindows; ++w) {
      workload_.packets.push_back({static_cast<uint32_t>(w % 5),
                                   StartOf(kFirstWindow + w / 5) + kSecond,
                                   MakeTcp({Prefix::V4(1), Prefix::V4(2), 1, 2}, 0)});
    }
    world_.emplace(workload_, Dice(1), nullptr);
    RunInto(3);
  }
  void RunInto(Window w) { world_->time().RunUntil(StartOf(kFirstWindow + w) + 2 * kSecond); }

  NodeId Leader() {
    for (const NodeId node : world_->Nodes(Role::kPlanner)) {
      if (world_->Find(node) && world_->Find(node)->AsPlanner().leadership().Leading()) return node;
    }
    ADD_FAILURE() << "no planner leads";
    return {Role::kPlanner, 0};
  }
  void Submit(const control::Request& request) {
    world_->Find(Leader())->AsPlanner().Submit(
        request, [](const auto& answer) { EXPECT_TRUE(answer.ok()); });
  }

  // A letter for each window: Exact, exact with a switch Drained, or one is Missing.
  std::string Results() {
    RunInto(kWindows - 1);
    std::string letters;
    for (const History::Commit& commit : world_->history().commits) {
      const auto result = nlohmann::json::parse(commit.result.line);
      letters += result["status"] != "exact" ? 'M' : result.contains("drained") ? 'D' : 'E';
      if (letters.back() == 'M') continue;
      EXPECT_EQ(result["rows"][0]["n"], letters.back() == 'D' ? 4 : 5);
    }
    return letters;
  }

  std::vector<std::string> Events() {
    const store::Txn read{.then = {store::Get(delivery::kEventLog.keys.From(0))}};
    const store::TxnResult stored = world_->database().Apply(read).value();
    std::vector<std::string> events;
    for (const store::Entry& entry : stored.entries[0]) {
      const delivery::Record record = delivery::kEventLog.Decode(entry).value();
      if (record.query != planner::kDrainEventsName) continue;
      for (const std::string& line : record.lines) {
        const auto event = nlohmann::json::parse(line);
        events.push_back(event.value("event", "") + ' ' + event["key"].value("switch", ""));
      }
    }
    return events;
  }

  Workload workload_;
  std::optional<World> world_;
};

TEST_F(DrainPolicyTest, IsOffByDefault) {
  Start(Config().drain_after);
  world_->Kill(kVictim);
  EXPECT_THAT(Results(), MatchesRegex("E{3}M+"));
  EXPECT_THAT(Events(), ElementsAre());
}

TEST_F(DrainPolicyTest, DrainsASilentSwitchAndTakesItBackOnceItCounts) {
  Start();
  world_->Kill(kVictim);
  RunInto(20);
  world_->Boot(kVictim);
  EXPECT_THAT(Results(), MatchesRegex("E{3}M{5,7}D{15,19}E+"));
  EXPECT_THAT(Events(), ElementsAre("start s3", "end s3"));
}

TEST_F(DrainPolicyTest, StoresEachEventOnceWheneverTheLeaderDies) {
  for (Nanos offset = 0; offset < 2 * kWindowLength; offset += 400 * kMillisecond) {
    SCOPED_TRACE(offset);
    world_.reset();
    workload_ = {};
    Start();
    world_->Kill(kVictim);
    for (const Window due : {6, 22}) {
      RunInto(due);
      world_->time().RunFor(offset);
      const NodeId leader = Leader();
      world_->Kill(leader);
      RunInto(due + 5);
      world_->Boot(leader);
      if (due > 20) break;
      RunInto(20);
      world_->Boot(kVictim);
    }
    EXPECT_THAT(Results(), MatchesRegex("E{3}M+D+E+"));
    EXPECT_THAT(Events(), ElementsAre("start s3", "end s3"));
  }
}

TEST_F(DrainPolicyTest, SparesASwitchThatOnlyThePlannersCannotHear) {
  Start();
  for (const NodeId planner : world_->Nodes(Role::kPlanner))
    world_->conditions().cuts.insert({kVictim, planner});
  EXPECT_THAT(Results(), MatchesRegex("E+"));
}

TEST_F(DrainPolicyTest, SparesASwitchThatRestartsWhileThePlannersCannotHearIt) {
  Start();
  for (const NodeId planner : world_->Nodes(Role::kPlanner))
    world_->conditions().cuts.insert({kVictim, planner});
  RunInto(15);
  world_->Kill(kVictim);
  RunInto(16);
  world_->Boot(kVictim);
  EXPECT_THAT(Results(), MatchesRegex("E+M{1,3}E+"));
}

TEST_F(DrainPolicyTest, TakesBackASwitchThatOnlyTheLeaderCannotHear) {
  Start();
  world_->conditions().cuts.insert({kVictim, Leader()});
  world_->Kill(kVictim);
  RunInto(20);
  world_->Boot(kVictim);
  EXPECT_THAT(Results(), MatchesRegex("E{3}M+D+E{8,}"));
  EXPECT_THAT(Events(), ElementsAre("start s3", "end s3"));
}

TEST_F(DrainPolicyTest, ASwitchThatOnlyAFollowerStillHearsStaysDrained) {
  Start();
  for (const Role role : {Role::kPlanner, Role::kStream}) {
    for (const NodeId node : world_->Nodes(role)) world_->conditions().cuts.insert({kVictim, node});
  }
  world_->conditions().cuts.erase({kVictim, {Role::kPlanner, (Leader().index + 1) % 3}});
  EXPECT_THAT(Results(), MatchesRegex("E+M+D+"));
  EXPECT_THAT(Events(), ElementsAre("start s3"));
}

TEST_F(DrainPolicyTest, DrainsASwitchThoughMostResultsAreExactWithoutIt) {
  for (int i = 0; i < 40; ++i) {
    workload_.first_queries.push_back(query::CompileBody(
        "packets | reduce n = count() | filter n < 2", fmt::format("quiet{}", i)));
  }
  Start();
  world_->Kill(kVictim);
  RunInto(20);
  EXPECT_THAT(Events(), ElementsAre("start s3"));
}

TEST_F(DrainPolicyTest, DrainsNoneIfMoreThanItsShareAreSilent) {
  Start();
  world_->Kill(kVictim);
  world_->Kill({Role::kSwitch, 0});
  EXPECT_THAT(Results(), MatchesRegex("E{3}M+"));
  EXPECT_THAT(Events(), ElementsAre());
}

TEST_F(DrainPolicyTest, CountsAnOperatorsDrainsAndNeverUndoesThem) {
  Start();
  Submit({.id = "x", .drain = {"s0"}});
  world_->Kill(kVictim);
  RunInto(20);
  world_->Boot(kVictim);
  EXPECT_THAT(Results(), MatchesRegex("E{3}M{18}D+"));
  EXPECT_THAT(Events(), ElementsAre());
}

TEST_F(DrainPolicyTest, LeavesASwitchToTheOperatorWhoDrainsItToo) {
  Start();
  world_->Kill(kVictim);
  RunInto(15);
  Submit({.id = "x", .drain = {"s3"}});
  world_->Boot(kVictim);
  EXPECT_THAT(Results(), MatchesRegex("E{3}M+D+"));
  EXPECT_THAT(Events(), ElementsAre("start s3", "end s3"));
}

}  // namespace
}  // namespace needlepoint::sim
