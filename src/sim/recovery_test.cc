// Faults that stop every stream node. Results may be late then, but keep their true answers.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "query/test_queries.h"
#include "sim/world.h"

namespace needlepoint::sim {
namespace {

// Only the canary, with ample budget.
Workload CalmWorkload(size_t switches, int64_t stream_nodes) {
  Workload workload = MakeWorkload(Dice(0));
  runtime::Cluster& cluster = workload.cluster;
  cluster.config.stream_nodes = stream_nodes;
  cluster.config.budget = Config{}.budget;
  std::vector<std::string> names(switches);
  for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("s{}", i);
  cluster.topology = MakeTopology(cluster.config, names);
  std::erase_if(workload.packets, IsOfSurge);
  for (MemoryPacket& packet : workload.packets) packet.switch_index %= switches;
  workload.training.clear();
  workload.first_queries.resize(1);
  return workload;
}

void ExpectEveryWindowExact(World& world, Nanos slack = 0) {
  world.time().RunUntil(CloseOf(kLastWindow) + kSecond + slack);
  Window next = kFirstWindow;
  for (const auto& [result, time, node] : world.history().commits) {
    EXPECT_EQ(result.window, next++);
    EXPECT_EQ(nlohmann::json::parse(result.line)["status"], "exact") << result.line;
    EXPECT_GE(time, CloseOf(result.window));
  }
  EXPECT_EQ(next, kLastWindow + 1);
}

constexpr Nanos kFarAhead = 600 * kSecond;

TEST(Recovery, ASwitchOnItsHostDoesNotVouchForAStreamNodesClock) {
  spdlog::set_level(spdlog::level::off);
  for (const auto& [switches, nodes] : {std::pair(3, 3), {2, 3}, {2, 2}, {4, 3}}) {
    for (const bool from_boot : {false, true}) {
      for (int host = 0; host < 2; ++host) {
        SCOPED_TRACE(fmt::format("{} switches, {} nodes, host {}, from boot {}", switches, nodes,
                                 host, from_boot));
        const Workload workload = CalmWorkload(switches, nodes);
        World world(workload, Dice(0), nullptr);
        const NodeId stream = world.Nodes(Role::kStream)[host];
        for (const auto& [window, error] : {std::pair(2, kFarAhead), {7, 0}}) {
          world.time().RunUntil(CloseOf(kFirstWindow + window) + kSecond);
          if (from_boot && error != 0) world.Kill(stream);
          world.SetClockError(stream, error);
          world.SetClockError(world.Nodes(Role::kSwitch)[host], error);
          world.Boot(stream);
        }
        world.time().RunUntil(CloseOf(kLastWindow) + 2 * kSecond);
        const auto& commits = world.history().commits;
        EXPECT_TRUE(std::ranges::all_of(
            commits, [](const auto& one) { return one.time >= CloseOf(one.result.window); }));
        EXPECT_EQ(commits.back().result.window, kLastWindow);
      }
    }
  }
}

TEST(Recovery, ANewNodeThatHearsNoSwitchBelievesItsPeersClocks) {
  spdlog::set_level(spdlog::level::off);
  for (const int nodes : {2, 4}) {
    for (int host = 0; host < nodes; ++host) {
      SCOPED_TRACE(fmt::format("node {} of {}", host, nodes));
      const Workload workload = CalmWorkload(4, nodes);
      World world(workload, Dice(0), nullptr);
      world.time().RunUntil(CloseOf(kFirstWindow + 2) + kSecond);
      const NodeId stream = world.Nodes(Role::kStream)[host];
      world.Kill(stream);
      for (const NodeId far : world.Nodes(Role::kSwitch))
        world.conditions().cuts.emplace(stream, far);
      world.SetClockError(stream, kFarAhead);
      world.Boot(stream);
      ExpectEveryWindowExact(world, /*slack=*/kSecond);
    }
  }
}

// No node hears a switch for most of the run. Meanwhile the first `restarted` nodes start anew, the
// first `wrong` of them with a wrong clock.
void ExpectResultsInTheirTimeWithoutSwitches(int nodes, int restarted, int wrong, Nanos error) {
  SCOPED_TRACE(fmt::format("{} nodes, {} restarted, {} off by {} s", nodes, restarted, wrong,
                           error / kSecond));
  const Workload workload = CalmWorkload(4, nodes);
  World world(workload, Dice(0), nullptr);
  const std::vector<NodeId> streams = world.Nodes(Role::kStream);
  world.time().RunUntil(CloseOf(kFirstWindow + 1) + kSecond);
  for (const NodeId stream : streams) {
    for (const NodeId far : world.Nodes(Role::kSwitch))
      world.conditions().cuts.emplace(stream, far);
  }
  world.time().RunFor(4 * kSecond);
  for (int i = 0; i < restarted; ++i) {
    world.Kill(streams[i]);
    world.SetClockError(streams[i], i < wrong ? error : 0);
    world.Boot(streams[i]);
  }
  const auto& commits = world.history().commits;
  world.time().RunUntil(CloseOf(kLastWindow - 1) - kSecond);
  EXPECT_GE(commits.back().result.window, kLastWindow - 3);
  world.conditions().cuts.clear();
  world.time().RunUntil(CloseOf(kLastWindow) + 2 * kSecond);
  EXPECT_TRUE(std::ranges::all_of(
      commits, [](const auto& one) { return one.time >= CloseOf(one.result.window); }));
  EXPECT_EQ(commits.back().result.window, kLastWindow);
  EXPECT_EQ(nlohmann::json::parse(commits.back().result.line)["status"], "exact");
}

TEST(Recovery, ANewNodeDoesNotRunAheadOfItsPeersWhileNoneHearsASwitch) {
  spdlog::set_level(spdlog::level::off);
  for (const auto& [nodes, wrong] : {std::pair(2, 1), {3, 1}, {4, 1}, {4, 2}, {9, 2}}) {
    for (const int restarted : {wrong, nodes}) {
      ExpectResultsInTheirTimeWithoutSwitches(nodes, restarted, wrong, kFarAhead);
    }
  }
}

TEST(Recovery, OneSlowClockStopsNoResultsWhileNoNodeHearsASwitch) {
  spdlog::set_level(spdlog::level::off);
  for (const auto& [nodes, restarted] : {std::pair(2, 1), {3, 1}, {3, 2}, {3, 3}, {9, 9}}) {
    ExpectResultsInTheirTimeWithoutSwitches(nodes, restarted, 1, -kFarAhead);
  }
}

TEST(Recovery, OneSlowClockOfTwoStopsNoResultsInAColdStart) {
  spdlog::set_level(spdlog::level::off);
  ExpectResultsInTheirTimeWithoutSwitches(2, 2, 1, -kFarAhead);
}

TEST(Recovery, StreamNodesWhoseClocksAreAllWrongWaitAndBlameNoSwitch) {
  spdlog::set_level(spdlog::level::off);
  for (const auto& [switches, nodes] : {std::pair(4, 1), {4, 2}, {2, 5}, {1, 1}, {1, 3}}) {
    for (const Nanos error : {-2'900, -1'500, -500, 500, 1'500, 2'800}) {
      for (const Nanos moment : {-100, 1'500}) {
        SCOPED_TRACE(fmt::format("{} switches, {} nodes, {} ms off from {} ms after a close",
                                 switches, nodes, error, moment));
        const Workload workload = CalmWorkload(switches, nodes);
        World world(workload, Dice(0), nullptr);
        for (const auto& [window, now_off] : {std::pair(2, error), {8, 0}}) {
          world.time().RunUntil(CloseOf(kFirstWindow + window) + moment * kMillisecond);
          for (const NodeId node : world.Nodes(Role::kStream)) {
            world.SetClockError(node, now_off * kMillisecond);
          }
        }
        ExpectEveryWindowExact(world);
      }
    }
  }
}

std::vector<NodeId> AllNodes(const World& world) {
  std::vector<NodeId> all;
  for (const Role role : {Role::kSwitch, Role::kStream, Role::kPlanner}) {
    std::ranges::copy(world.Nodes(role), std::back_inserter(all));
  }
  return all;
}

void SetClocks(World& world, const std::vector<NodeId>& nodes, Nanos error, bool boot = false) {
  for (const NodeId node : nodes) {
    if (boot) world.Kill(node);
    world.SetClockError(node, error);
    world.Boot(node);
  }
}

// With a change meanwhile, which may be refused. Then all is repaired.
void ExpectNothingDatedAhead(World& world) {
  world.time().RunFor(2 * kWindowLength);
  const auto change = [&](const std::string& name) {
    const query::Query query = query::CompileBody("packets | reduce n = count()", name);
    world.Find({Role::kPlanner, 0})->AsPlanner().Submit({name, {{name, query}}}, [](auto) {});
  };
  change("meanwhile");
  world.time().RunUntil(CloseOf(kHealWindow));
  SetClocks(world, AllNodes(world), 0);
  world.conditions().cuts.clear();
  world.time().RunFor(kWindowLength);
  change("afterwards");
  world.time().RunUntil(CloseOf(kLastWindow) + 2 * kSecond);
  std::map<std::string, std::string> last;
  for (const auto& [result, time, node] : world.history().commits) {
    ASSERT_GE(time, CloseOf(result.window));
    if (result.window != kLastWindow) continue;
    last[result.query] = nlohmann::json::parse(result.line)["status"];
  }
  EXPECT_EQ(last[kCanary], "exact");
  EXPECT_EQ(last["afterwards"], "exact");
  for (const auto& [from, time, revision, reservations] : world.history().plans) {
    EXPECT_GT(StartOf(from), time);
    EXPECT_LE(StartOf(from), time + 2 * kWindowLength);
  }
}

class ClockErrors : public testing::TestWithParam<Nanos> {
 protected:
  ClockErrors() {
    spdlog::set_level(spdlog::level::off);
    world_.time().RunUntil(CloseOf(kFirstWindow + 2) + kSecond);
    std::erase_if(centre_, [](NodeId node) { return node.role == Role::kSwitch; });
  }
  void CutSwitchesFrom(uint32_t first) {
    for (const NodeId near : centre_) {
      for (NodeId far{Role::kSwitch, first}; far.index < 4; ++far.index) {
        world_.conditions().cuts.insert({{near, far}, {far, near}});
      }
    }
  }

  const Workload workload_ = CalmWorkload(4, 3);
  World world_{workload_, Dice(0), nullptr};
  std::vector<NodeId> centre_ = AllNodes(world_);  // The stream nodes and planners.
};
INSTANTIATE_TEST_SUITE_P(Of, ClockErrors, testing::Values(kFarAhead, 2 * kSecond, -kFarAhead));

TEST_P(ClockErrors, EveryClockSteps) {
  SetClocks(world_, AllNodes(world_), GetParam());
  ExpectNothingDatedAhead(world_);
}

TEST_P(ClockErrors, EveryClockStepsAndThenAllButTheSwitchesBoot) {
  SetClocks(world_, AllNodes(world_), GetParam());
  SetClocks(world_, centre_, GetParam(), /*boot=*/true);
  ExpectNothingDatedAhead(world_);
}

TEST_P(ClockErrors, EveryClockStepsAndThenTheSwitchesBoot) {
  SetClocks(world_, AllNodes(world_), GetParam());
  SetClocks(world_, world_.Nodes(Role::kSwitch), GetParam(), /*boot=*/true);
  ExpectNothingDatedAhead(world_);
}

TEST_P(ClockErrors, EveryHostButOnePlannersBootsWrong) {
  std::vector<NodeId> nodes = AllNodes(world_);
  nodes.pop_back();
  SetClocks(world_, nodes, GetParam(), /*boot=*/true);
  ExpectNothingDatedAhead(world_);
}

TEST_P(ClockErrors, TheCentreBootsWrongAndHearsNoSwitch) {
  CutSwitchesFrom(0);
  SetClocks(world_, centre_, GetParam(), /*boot=*/true);
  ExpectNothingDatedAhead(world_);
}

TEST_P(ClockErrors, TheCentreBootsWrongAndHearsOnlyItsOwnHalfOfTheSwitches) {
  CutSwitchesFrom(2);
  SetClocks(world_, {{Role::kSwitch, 0}, {Role::kSwitch, 1}}, GetParam(), /*boot=*/true);
  SetClocks(world_, centre_, GetParam(), /*boot=*/true);
  ExpectNothingDatedAhead(world_);
}

TEST_P(ClockErrors, EverySwitchIsDrainedAndWrong) {
  const auto submit = [this](const control::Request& request) {
    auto taken = std::make_shared<bool>();
    world_.Find({Role::kPlanner, 0})->AsPlanner().Submit(request, [taken](const auto& answer) {
      *taken = answer.ok();
    });
    world_.time().RunFor(3 * kWindowLength);
    EXPECT_TRUE(*taken);
  };
  submit({.id = "a", .drain = {"s0", "s1", "s2", "s3"}});
  SetClocks(world_, world_.Nodes(Role::kSwitch), GetParam(), /*boot=*/true);
  world_.time().RunFor(kWindowLength);
  submit({.id = "b", .changes = {{"gone"}}});
  EXPECT_GE(CloseOf(world_.history().commits.back().result.window + 2), world_.time().Now());
}

TEST(Recovery, AnOperatorConfirmsACorrectionOfEveryClock) {
  spdlog::set_level(spdlog::level::off);
  const Workload workload = CalmWorkload(4, 3);
  World world(workload, Dice(0), nullptr);
  SetClocks(world, AllNodes(world), -kSecond, /*boot=*/true);
  world.time().RunUntil(CloseOf(kFirstWindow + 2));
  planner::PlannerNode& planner = world.Find({Role::kPlanner, 0})->AsPlanner();
  EXPECT_EQ(planner.TimeProblem(), "");
  SetClocks(world, AllNodes(world), 0);
  world.time().RunFor(2 * kWindowLength);
  EXPECT_TRUE(planner.TimeProblem().starts_with("Most switches' clocks are 1.0 s ahead"));
  // The other nodes follow most switches.
  for (uint32_t index = 0; index < 3; ++index) {
    world.Find({Role::kSwitch, index})
        ->node->Receive({Role::kConductor}, protocol::SetTime{world.time().Now()}, 1);
  }
  ExpectNothingDatedAhead(world);
  EXPECT_EQ(planner.TimeProblem(), "");
}

TEST(Drains, PreviousIsTheEarlierWindowsOwnResult) {
  spdlog::set_level(spdlog::level::off);
  Workload workload = CalmWorkload(3, 2);
  const std::string counts = "packets | reduce n = count() by switch";
  workload.first_queries = {query::CompileBody(counts, "now"),
                            query::CompileBody("let x = " + counts + "; previous(x)", "before")};
  World world(workload, Dice(0), nullptr);
  const std::vector<control::Request> requests = {
      {.id = "a", .drain = {"s2"}},
      {.id = "b", .undrain = {"s2"}},
      {.id = "c", .drain = {"s2"}},
      {.id = "d", .nodes = {{.role = Role::kSwitch, .id = "s2", .remove = true}}}};
  for (int i = 0; i < std::ssize(requests); ++i) {
    world.time().RunUntil(CloseOf(kFirstWindow + 1 + 3 * i));
    world.Find({Role::kPlanner, 0})->AsPlanner().Submit(requests[i], [](const auto& answer) {
      EXPECT_TRUE(answer.ok());
    });
  }
  world.time().RunUntil(CloseOf(kLastWindow) + kSecond);
  std::map<std::pair<std::string, Window>, nlohmann::json> results;
  for (const auto& commit : world.history().commits) {
    results[{commit.result.query, commit.result.window}] =
        nlohmann::json::parse(commit.result.line);
  }
  std::set<size_t> sizes;
  for (Window window = kFirstWindow + 1; window <= kLastWindow; ++window) {
    const nlohmann::json& before = results.at({"before", window});
    EXPECT_EQ(before["status"], "exact") << before;
    EXPECT_EQ(before["rows"], results.at({"now", window - 1})["rows"]) << window - kFirstWindow;
    sizes.insert(before["rows"].size());
  }
  EXPECT_EQ(sizes, (std::set<size_t>{2, 3}));
}

}  // namespace
}  // namespace needlepoint::sim
