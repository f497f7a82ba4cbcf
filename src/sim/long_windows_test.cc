// Queries with `every` or `earlier`, on whole clusters.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "packet/make_packet.h"
#include "query/test_queries.h"
#include "sim/world.h"
#include "store/keys.h"

namespace needlepoint::sim {
namespace {

class LongWindowsTest : public testing::Test {
 protected:
  // In each of the windows, each of three switches sees one packet for each host.
  void Start(const std::string& queries, Window windows, uint32_t hosts = 1) {
    spdlog::set_level(spdlog::level::off);
    runtime::Cluster& cluster = workload_.cluster;
    cluster.config.stream_nodes = 2;
    cluster.config.levers.solver = false;
    cluster.topology = MakeTopology(cluster.config, {"s0", "s1", "s2"});
    cluster.timeline.stretches = {{kFirstWindow, kNever}};
    workload_.first_queries = query::CompileText(queries);
    for (uint32_t i = 0; i < 3 * windows * hosts; ++i) {
      workload_.packets.push_back({i % 3, StartOf(kFirstWindow + i / 3 / hosts) + kSecond,
                                   MakeTcp({Prefix::V4(1), Prefix::V4(i / 3 % hosts), 1, 2}, 0)});
    }
    world_.emplace(workload_, Dice(1), nullptr);
    RunInto(1);
  }
  void RunInto(Window w) { world_->time().RunUntil(StartOf(kFirstWindow + w) + 2 * kSecond); }

  planner::PlannerNode& Planner() { return world_->Find({Role::kPlanner, 0})->AsPlanner(); }
  const allocate::Allocation& Plan() { return *Planner().latest().Cached()->plan; }
  nlohmann::json LastResult() {
    return nlohmann::json::parse(world_->history().commits.back().result.line);
  }

  Workload workload_;
  std::optional<World> world_;
};

TEST_F(LongWindowsTest, AnOwnerThatMissedAPlanForgetsTheRowsThatItKeptMeanwhile) {
  Start(
      "query q { let all = packets | reduce n = count() | filter n > 0;"
      " earlier(all, 1h, 3s) | reduce total = sum(n) }",
      30);
  const NodeId owner{Role::kStream, Plan().queries.at(0).owner};
  world_->conditions().cut_from_store.insert(owner);
  Window drained_from = 0;
  Planner().Submit({.id = "drain", .drain = {"s0"}},
                   [&](const auto& answer) { drained_from = answer.value().from; });
  RunInto(7);
  world_->conditions().cut_from_store.clear();
  RunInto(20);

  const History::Commit& last = world_->history().commits.back();
  ASSERT_EQ(last.node, owner.index);
  EXPECT_EQ(LastResult()["status"], "exact");
  EXPECT_EQ(LastResult()["rows"][0]["total"],
            3 * (drained_from - kFirstWindow) + 2 * (last.result.window - drained_from));
}

TEST_F(LongWindowsTest, KeptRowsTakeAQuarterOfTheQuotaAtMostAndCostASmallQueryNothing) {
  constexpr int64_t kQuota = 48'000;
  workload_.cluster.store_quota_bytes = kQuota;
  const auto text = [](const char* name, const char* keys) {
    return fmt::format(
        "query {} {{ let all = packets | reduce n = count() {} | filter n > 0;"
        " earlier(all, 30s, 3s) | reduce m = max(n) {} | reduce total = sum(m) }}",
        name, keys, keys);
  };
  Start(text("large", "by ip.dst") + text("small", ""), 30, 1'000);
  const auto last_of = [&](const std::string& name) {
    const auto& commits = world_->history().commits;
    return nlohmann::json::parse(
        std::find_if(commits.rbegin(), commits.rend(), [&](const auto& one) {
          return one.result.query == name;
        })->result.line);
  };
  RunInto(20);
  const store::KeyRange in_reach = store::kKeptRows.From(kFirstWindow + 20);
  const store::TxnResult kept = world_->database().Apply({.then = {store::Get(in_reach)}}).value();
  size_t bytes = 0;
  for (const store::Entry& entry : kept.entries[0]) bytes += entry.key.size() + entry.value.size();
  EXPECT_EQ(kept.entries[0].size(), 20);
  EXPECT_LE(bytes, kQuota / 4);
  EXPECT_EQ(last_of("large")["status"], "exact");
  EXPECT_EQ(last_of("large")["rows"][0]["total"], 3'000);

  for (const NodeId node : world_->Nodes(Role::kStream)) {
    world_->Kill(node);
    world_->Boot(node);
  }
  RunInto(24);
  EXPECT_EQ(last_of("large")["status"], "degraded");
  EXPECT_EQ(last_of("small")["status"], "exact");
}

// With so small a share, reading the past takes the successor many seconds.
TEST_F(LongWindowsTest, ALateSuccessorWaitsForThePastOnlyWhileThereIsTime) {
  constexpr Window kStruck = kFirstWindow + 20;
  workload_.cluster.config.budget = 1'000;
  Start(
      "query q { let all = packets | reduce n = count() by ip.dst | filter n > 0;"
      " all | anti join earlier(all, 1m, 3s) on ip.dst }",
      24, 50);
  const uint32_t owner = Plan().queries.at(0).owner;
  runtime::VirtualEnvironment& successor = *world_->Find({Role::kStream, 1 - owner})->environment;
  world_->time().RunUntil(CloseOf(kStruck) - kSecond);
  world_->Kill({Role::kStream, owner});
  successor.Pause();
  world_->time().RunUntil(CloseOf(kStruck) + 5'100 * kMillisecond);
  successor.Resume();
  world_->time().RunUntil(CloseOf(kStruck + 2));
  EXPECT_GE(world_->history().commits.back().result.window, kStruck);
  EXPECT_EQ(LastResult()["status"], "degraded");
}

TEST_F(LongWindowsTest, ATableGrowsThoughNoShortQueryRuns) {
  Start("query q every 24s { packets | reduce n = count() by ip.dst }", 24, 3'000);
  const auto cells = [this] { return Plan().program.tables.at(0).regions.at(0).cells; };
  const int64_t at_first = cells();
  RunInto(41);
  EXPECT_GT(cells(), at_first);
}

TEST_F(LongWindowsTest, AnHoursBytesHaveALowerBoundThoughASwitchWasDown) {
  Start("query q every 1h { packets | reduce b = sum(ip.len) by ip.dst | filter b > 50 }", 1);
  world_->Kill({Role::kSwitch, 0});
  world_->Boot({Role::kSwitch, 0});
  RunInto(1'201);
  EXPECT_EQ(LastResult()["affected"][0]["switches"][0], "s0");
  EXPECT_EQ(LastResult()["rows"][0]["b"], 80) << LastResult();
}

}  // namespace
}  // namespace needlepoint::sim
