// Admission by CPU time in a whole cluster: what the stream node measures decides the verdicts.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "protocol/level.h"
#include "query/test_queries.h"
#include "sim/world.h"

namespace needlepoint::sim {
namespace {

// Computing takes no virtual time, so the node's meter charges this for each result. It is a
// hundred times the list price, and the node's one core has time for 100 results in a window.
constexpr Nanos kCpuOfAResult = kWindowLength / 100;

class CpuPrice : public testing::Test {
 protected:
  static constexpr int kFirstQueries = 20;

  CpuPrice() {
    runtime::Cluster& cluster = workload_.cluster;
    cluster.config = {.window_length = kWindowLength, .stream_nodes = 1};
    cluster.config.levers.solver = false;
    cluster.topology = MakeTopology(cluster.config, {"s0", "s1"});
    cluster.timeline.stretches = {{kFirstWindow, kNever}};
    workload_.level = protocol::BuildLevel();
    cluster.speed = 1;
    cluster.host = {.cores = 8, .stream_nodes = 1};
    cluster.thread_cpu = cluster.process_cpu = [] {
      return metered == nullptr ? 0 : kCpuOfAResult * std::ssize(metered->commits);
    };
    for (int i = 0; i < kFirstQueries; ++i) workload_.first_queries.push_back(NextQuery());
    world_.emplace(workload_, Dice(1), nullptr);
    metered = &world_->history();
    RunWindows(30);
  }
  ~CpuPrice() override { metered = nullptr; }

  query::Query NextQuery() {
    const int number = queries_++;
    return query::CompileBody(
        fmt::format("packets | filter ip.dst in 10.0.{}.0/24 | reduce n = count()", number),
        fmt::format("q{}", number));
  }

  void RunWindows(int count) { world_->time().RunFor(count * kWindowLength); }

  std::vector<allocate::Verdict> Submit(control::Request request) {
    request.id = std::to_string(++requests_);
    std::vector<allocate::Verdict> verdicts;
    world_->Find({Role::kPlanner, 0})
        ->AsPlanner()
        .Submit(std::move(request), [&](const auto& answer) { verdicts = answer->verdicts; });
    while (verdicts.empty()) RunWindows(1);
    return verdicts;
  }

  // Returns how many are admitted.
  int Offer(int count) {
    control::Request request;
    for (int i = 0; i < count; ++i) {
      const query::Query query = NextQuery();
      request.changes.push_back({query.name, query});
    }
    for (const allocate::Verdict& verdict : Submit(std::move(request))) {
      if (verdict.kind != allocate::Verdict::Kind::kRefused) continue;
      EXPECT_THAT(verdict.why, testing::HasSubstr("the stream nodes would be"));
      --count;
    }
    return count;
  }

  static inline const History* metered = nullptr;
  Workload workload_;
  std::optional<World> world_;
  int queries_ = 0;
  int requests_ = 0;
};

TEST_F(CpuPrice, NewcomersFillThreeQuartersOfTheCoreAndRemovalsMakeRoom) {
  int running = kFirstQueries;
  for (int i = 0; i < 5; ++i) {
    running += Offer(20);
    RunWindows(15);
  }
  EXPECT_GE(running, 70);
  EXPECT_LE(running, 85);

  // A restart loses the node's meter, and must not make its core look idle.
  world_->Kill({Role::kStream, 0});
  world_->Boot({Role::kStream, 0});
  RunWindows(3);
  EXPECT_EQ(Offer(5), 0);

  control::Request removal;
  for (int i = 0; i < kFirstQueries; ++i) removal.changes.push_back({fmt::format("q{}", i)});
  Submit(std::move(removal));
  RunWindows(15);
  EXPECT_EQ(Offer(5), 5);

  for (const History::Commit& commit : world_->history().commits)
    ASSERT_EQ(nlohmann::json::parse(commit.result.line)["status"], "exact") << commit.result.line;
}

}  // namespace
}  // namespace needlepoint::sim
