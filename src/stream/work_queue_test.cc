// A node whose thread for heavy work has more than it can do.
#include "stream/work_queue.h"

#include <latch>

#include "net/event_loop.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

class WorkQueueTest : public Rig {
 protected:
  // Their tuples fit, and admission does not price their work. Each is newer than the one before,
  // and comes before it by name.
  void Add(int count, uint64_t appetite, uint64_t tap = 0) {
    for (int i = 0; i < count; ++i) {
      planning::PlannedQuery query = Query(fmt::format("q{}", 99 - queries_.size()), 0, appetite);
      query.split.leaves[0].tap = tap;
      query.first_window = std::ssize(queries_);
      queries_.push_back(std::move(query));
    }
  }

  void Run(Nanos step, uint32_t nodes = 1) {
    Publish(kFirst, queries_);
    Launch(nodes, 3);
    for (Host& host : hosts_) host.process->environment->SetOffloadTime(step);
    time_.RunUntil(Close(kFirst + kWindows + 1));
  }

  void ExpectAllOnTime() {
    for (const planning::PlannedQuery& query : queries_) {
      const std::vector<Delivery> results = Results(query.name);
      ASSERT_GE(results.size(), kWindows) << query.name;
      for (const Delivery& result : results) {
        EXPECT_LT(result.delay, 5'600 * kMillisecond) << query.name << " " << result.window;
        EXPECT_EQ(result.missing, 0);
      }
    }
  }

  // In the first two windows, the node is still learning which queries are costly.
  void ExpectExactOnceKnown(size_t query, Nanos within) {
    const std::vector<Delivery> results = Results(queries_[query].name);
    for (const Delivery& result : std::span(results).subspan(2)) {
      EXPECT_TRUE(result.exact) << result.window;
      EXPECT_LE(result.delay, within) << result.window;
    }
  }

  int64_t ExactOf(size_t query) {
    return std::ranges::count_if(Results(queries_[query].name), &Delivery::exact);
  }

  static constexpr int kWindows = 24;
  std::vector<planning::PlannedQuery> queries_;
};

TEST_F(WorkQueueTest, CostlyQueriesThatFitAreAllExact) {
  Add(5, 3, kCostly);
  Run(60 * kMillisecond);
  for (const planning::PlannedQuery& query : queries_) ExpectExact(query.name, kWindows, kWindow);
}

TEST_F(WorkQueueTest, TooManyCostlyQueriesAreOnTimeAndTheOldestAreExact) {
  Add(12, 3, kCostly);
  Add(1, 3);
  Run(150 * kMillisecond);
  ExpectAllOnTime();
  ExpectExactOnceKnown(0, kWindow);
  EXPECT_EQ(ExactOf(11), 0);
  ExpectExactOnceKnown(12, kSecond);
}

TEST_F(WorkQueueTest, NewerCostlyQueriesLeaveAHeavyOneExact) {
  Add(1, 3'000);
  Add(40, 3, kCostly);
  Run(100 * kMillisecond, 2);
  ExpectAllOnTime();
  ExpectExactOnceKnown(0, kWindow);
}

TEST_F(WorkQueueTest, TooManyHeavyQueriesAreOnTime) {
  Add(30, 10'000);
  Run(150 * kMillisecond);
  ExpectAllOnTime();
}

TEST_F(WorkQueueTest, AResultThatTakesTooLongToWriteIsDegraded) {
  Add(1, 3);
  queries_[0].split.leaves[0].key_count = 1'000;
  Run(7 * kSecond);
  ExpectAllOnTime();
  EXPECT_EQ(ExactOf(0), 0);
}

TEST_F(WorkQueueTest, AResultThatAPauseHasMadeLateIsStillExact) {
  Add(1, 3);
  queries_[0].split.leaves[0].key_count = 1'000;
  time_.After(kWindow + 900 * kMillisecond, [this] { hosts_[0].process->environment->Pause(); });
  time_.After(4 * kWindow, [this] { hosts_[0].process->environment->Resume(); });
  Run(700 * kMillisecond);
  ExpectExact(queries_[0].name, kWindows, 5 * kWindow);
}

TEST(WorkQueue, KnownBugOrdinaryStepsDoNotWaitForCostlyOnes) {
  std::latch costly_may_end(1);
  net::EventLoop loop(1);  // As a stream node has.
  const net::Cluster cluster;
  const Timing timing(cluster.config.window_length);
  NodeClock clock(loop, timing);
  TupleBudget budget(clock, timing, 0);
  const Roster roster;
  const Context context{cluster, 0, loop, timing, clock, budget, roster};
  const planning::PlannedQuery query;
  const Pending pending{.query = &query,
                        .succession = {query, std::make_shared<std::vector<uint32_t>>(1)}};

  WorkQueue queue(context);
  std::vector<std::shared_ptr<WorkQueue::Step>> steps;
  int ended = 0;
  const auto add = [&](Effort effort, std::function<void()> work) {
    steps.push_back(queue.Add(pending, effort, std::move(work), [&] { ++ended; }));
  };
  for (int i = 0; i < 3; ++i) add(Effort::kCostly, [&] { costly_may_end.wait(); });
  for (int i = 0; i < 3; ++i) add(Effort::kOrdinary, [] {});
  EXPECT_TRUE(loop.RunUntil([&] { return ended == 3; }, kSecond).ok());
  costly_may_end.count_down();
  EXPECT_TRUE(loop.RunUntil([&] { return ended == 6; }, 10 * kSecond).ok());
}

TEST(Worker, NewRunsLeaveTheNodesOwnThreadOnceAFewHaveStalledIt) {
  net::VirtualTime time(0);
  net::VirtualEnvironment environment(time, nullptr, 0);
  const net::Cluster cluster{.topology = {.switches = {{"a"}}}};
  const Timing timing(cluster.config.window_length);
  NodeClock clock(environment, timing);
  TupleBudget budget(clock, timing, 0);
  const Roster roster;
  const Context context{cluster, 0, environment, timing, clock, budget, roster};
  const planning::PlannedQuery query{.split = {.leaves = {{.view = 3, .tap = kCostly}}}};
  const Pending pending{.query = &query,
                        .succession = {query, std::make_shared<std::vector<uint32_t>>(1)}};
  const dataflow::RunSetup setup{
      .topology = &cluster.topology,
      .layouts = {{.query = std::make_shared<dataflow::SplitQuery>(query.split)}}};

  WorkQueue queue(context);
  const auto computes_at_once = [&](Effort expected) {
    Worker worker(context, pending,
                  {queue, std::make_unique<ScriptedRun>(setup, nullptr), expected});
    worker.Compute(
        false, [](dataflow::QueryRun& run) { return run.Next(10); }, [](const auto&) {});
    return !worker.busy();
  };
  EXPECT_FALSE(computes_at_once(Effort::kCostly));
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(computes_at_once(Effort::kUnknown));
  EXPECT_FALSE(computes_at_once(Effort::kUnknown));
  EXPECT_TRUE(computes_at_once(Effort::kOrdinary));
}

}  // namespace
}  // namespace needlepoint::stream
