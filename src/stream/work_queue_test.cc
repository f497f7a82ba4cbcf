// A node whose threads for heavy work have more than they can do.
#include "stream/work_queue.h"

#include <latch>

#include "base/known_bug.h"
#include "runtime/event_loop.h"
#include "stream/test_rig.h"

namespace needlepoint::stream {
namespace {

constexpr uint64_t kLight = 3;      // Records from each switch.
constexpr uint64_t kHeavy = 6'000;  // All steps but the first are then heavy.
constexpr uint32_t kManyRows = 14'800;

class WorkQueueTest : public Rig {
 protected:
  // Their tuples fit, and admission does not price their work. Each is newer than the one before,
  // and comes before it by name, unless they are newcomers. Returns the last.
  plan::PlannedQuery& Add(int count, uint64_t appetite, uint64_t tap = 0, uint32_t owner = 0) {
    for (int i = 0; i < count; ++i) {
      plan::PlannedQuery query = Query(fmt::format("q{}", 99 - queries_.size()), owner, appetite);
      query.split.leaves[0].tap = tap;
      query.first_window = std::max<Window>(newcomers_from_, std::ssize(queries_));
      queries_.push_back(std::move(query));
    }
    return queries_.back();
  }

  // How long a step takes with each effort.
  struct Steps {
    Nanos ordinary = 0;
    Nanos costly = ordinary;
    Nanos unknown = ordinary;
  };

  void Run(Steps steps, uint32_t nodes = 1) {
    Publish(kFirst, queries_);
    Launch(nodes, 3);
    for (Host& host : hosts_) {
      runtime::VirtualEnvironment& environment = *host.process->environment;
      for (size_t thread = 0; thread < kThreadsPerEffort; ++thread) {
        environment.SetLaneTime(LaneOf(Effort::kOrdinary, thread), steps.ordinary);
        environment.SetLaneTime(LaneOf(Effort::kCostly, thread), steps.costly);
        environment.SetLaneTime(LaneOf(Effort::kUnknown, thread), steps.unknown);
      }
    }
    time_.RunUntil(Close(kFirst + kWindows + 1));
  }

  // One result for each window, in order, and no switch is blamed.
  void ExpectAllOnTime() {
    for (const plan::PlannedQuery& query : queries_) {
      const std::vector<Delivery> results = Results(query.name);
      ASSERT_FALSE(results.empty()) << query.name;
      EXPECT_GE(results.back().window, kFirst + kWindows - 1) << query.name;
      Window next = std::max(kFirst, query.first_window);
      for (const Delivery& result : results) {
        EXPECT_EQ(result.window, next++) << query.name;
        EXPECT_LT(result.delay, 5'600 * kMillisecond) << query.name << " " << result.window;
        EXPECT_EQ(result.missing, 0);
      }
    }
  }

  // In the first window, the node is still learning which queries are costly.
  void ExpectAlwaysExact(size_t query, Nanos within) {
    ExpectExact(queries_[query].name, kWindows, kWindow);
    for (const Delivery& result : Results(queries_[query].name)) {
      EXPECT_LE(result.delay, result.window == kFirst ? kWindow : within) << result.window;
    }
  }

  int64_t ExactOf(size_t query) {
    return std::ranges::count_if(Results(queries_[query].name), &Delivery::exact);
  }

  static constexpr int kWindows = 24;
  static constexpr Steps kBesideLongJoins = {30 * kMillisecond, 1'500 * kMillisecond,
                                             200 * kMillisecond};
  std::vector<plan::PlannedQuery> queries_;
  Window newcomers_from_ = 0;  // If set, the first window of the queries that are added next.
};

TEST_F(WorkQueueTest, CostlyQueriesThatFitAreAllExact) {
  Add(5, kLight, kCostly);
  Run({60 * kMillisecond});
  ExpectAllOnTime();
  for (size_t i = 0; i < queries_.size(); ++i) ExpectAlwaysExact(i, kWindow);
}

TEST_F(WorkQueueTest, TooManyCostlyQueriesAreOnTimeAndTheOldestAreExact) {
  Add(12, kLight, kCostly);
  Add(1, kLight);
  Run({150 * kMillisecond});
  ExpectAllOnTime();
  ExpectAlwaysExact(0, kWindow);
  for (size_t i = 1; i < 12; ++i) EXPECT_GE(ExactOf(i - 1), ExactOf(i)) << i;
  EXPECT_LT(ExactOf(11), ExactOf(0));  // Or the node was not overloaded.
  ExpectAlwaysExact(12, kSecond);
}

TEST_F(WorkQueueTest, ARunThatIsTooSlowForItsNextRoundDoesNotBlameTheBudget) {
  Add(1, kLight, kCostly);
  Run({700 * kMillisecond});
  EXPECT_LT(ExactOf(0), 2);
  for (const Delivery& result : Results(queries_[0].name))
    EXPECT_TRUE(result.exact || result.blames_deadline) << result.window;
}

TEST_F(WorkQueueTest, NewerCostlyQueriesLeaveAHeavyOneExact) {
  Add(1, 3'000);
  Add(40, kLight, kCostly);
  Run({100 * kMillisecond}, 2);
  ExpectAllOnTime();
  ExpectAlwaysExact(0, kWindow);
}

TEST_F(WorkQueueTest, LongStepsOfNewerQueriesDoNotDelayAHeavyOne) {
  Add(1, kHeavy);
  newcomers_from_ = kFirst + 4;
  Add(6, kLight, kCostly);
  Run(kBesideLongJoins);
  ExpectAllOnTime();
  ExpectAlwaysExact(0, kSecond);
}

TEST_F(WorkQueueTest, WideResultsOfNewerQueriesDoNotDelayAHeavyOne) {
  Add(1, kHeavy);
  newcomers_from_ = kFirst + 4;
  for (int i = 0; i < 12; ++i) {
    bounds::SplitQuery& split = Add(1, kLight).split;
    split.leaves[0].key_count = 1'000;
    for (int column = 1; column < 40; ++column)
      split.steps[0].columns.push_back({fmt::format("c{}", column)});
  }
  Run({200 * kMillisecond});
  ExpectAllOnTime();
  ExpectAlwaysExact(0, Results(queries_[0].name).at(2).delay + 100 * kMillisecond);
}

// Nobody knows yet that they are costly, and their first steps are too heavy for the node's thread.
TEST_F(WorkQueueTest, FirstStepsOfNewerHeavyQueriesDoNotDelayAHeavyOne) {
  Add(1, kHeavy);
  newcomers_from_ = kFirst + 4;
  Add(12, kHeavy, kCostly);
  Run(kBesideLongJoins);
  ExpectAllOnTime();
  ExpectAlwaysExact(0, 600 * kMillisecond);
}

TEST_F(WorkQueueTest, FirstStepsOfNewerQueriesDoNotDelayACostlyOne) {
  Add(1, kLight, kCostly);
  newcomers_from_ = kFirst + 4;
  Add(24, kLight, kCostly);
  Run({200 * kMillisecond});
  ExpectAllOnTime();
  ExpectAlwaysExact(0, kWindow);
}

TEST_F(WorkQueueTest, AnOlderQueryThatIsTakenOverGoesBeforeTheNodesOwn) {
  Add(1, kLight, 0, 1).split.leaves[0].key_count = kManyRows;
  Add(1, kHeavy, 0, 1);
  Add(6, kLight, kCostly);
  time_.After(6 * kWindow - kSecond, [this] { hosts_[1].process.reset(); });
  Run({30 * kMillisecond, 600 * kMillisecond, 100 * kMillisecond}, 2);
  ExpectAllOnTime();
  ExpectAlwaysExact(0, kWindow);
  ExpectAlwaysExact(1, kWindow);
}

TEST_F(WorkQueueTest, NewerQueriesDoNotDelayALargeResult) {
  Add(1, kLight).split.leaves[0].key_count = kManyRows;
  newcomers_from_ = kFirst + 4;
  Add(6, kLight, kCostly);
  Run({30 * kMillisecond, 700 * kMillisecond, 100 * kMillisecond});
  ExpectAlwaysExact(0, Results(queries_[0].name).at(2).delay + 100 * kMillisecond);
}

TEST_F(WorkQueueTest, NewerQueriesDoNotDelayACostlyOne) {
  Add(1, kLight, kCostly);
  newcomers_from_ = kFirst + 4;
  Add(12, kLight, kCostly);
  Run({30 * kMillisecond, 250 * kMillisecond, 100 * kMillisecond});
  ExpectAlwaysExact(0, Results(queries_[0].name).at(2).delay + 100 * kMillisecond);
}

// One turn of the thread stands for the node's look at all its runs.
TEST_F(WorkQueueTest, ManyCheapJoinsAreExactFromTheirFirstWindow) {
  newcomers_from_ = kFirst;
  for (int i = 0; i < 60; ++i) Add(1, kLight).split.steps[0].inputs = {0, 0};
  Run({.unknown = 30 * kMillisecond});
  for (size_t i = 0; i < queries_.size(); ++i) EXPECT_GE(ExactOf(i), kWindows) << i;
}

TEST_F(WorkQueueTest, AnEditLeavesACostlyQueryItsPlace) {
  for (int i = 0; i < 12; ++i) Add(1, kLight, kCostly).admission = i;
  queries_[0].first_window = kFirst;
  Run({150 * kMillisecond});
  ExpectAlwaysExact(0, kWindow);
}

TEST_F(WorkQueueTest, TooManyHeavyQueriesAreOnTime) {
  Add(30, 10'000);
  Run({150 * kMillisecond});
  ExpectAllOnTime();
}

TEST_F(WorkQueueTest, AResultThatTakesTooLongToWriteIsDegraded) {
  Add(1, kLight);
  queries_[0].split.leaves[0].key_count = 1'000;
  Run({7 * kSecond});
  ExpectAllOnTime();
  EXPECT_EQ(ExactOf(0), 0);
}

TEST_F(WorkQueueTest, AResultThatAPauseHasMadeLateIsStillExact) {
  Add(1, kLight);
  queries_[0].split.leaves[0].key_count = 1'000;
  time_.After(kWindow + 900 * kMillisecond, [this] { hosts_[0].process->environment->Pause(); });
  time_.After(4 * kWindow, [this] { hosts_[0].process->environment->Resume(); });
  Run({700 * kMillisecond});
  ExpectExact(queries_[0].name, kWindows, 5 * kWindow);
}

class CatchingUp : public WorkQueueTest {
 protected:
  // Of the window that closes 6 s after a pause of 30 s. Until the pause, the node keeps up.
  Nanos DelayAfterAPause(Nanos step_time) {
    const std::string name = Add(10, 2'000).name;
    time_.After(3 * kWindow - kSecond / 2, [this] { hosts_[0].process->environment->Pause(); });
    time_.After(13 * kWindow, [this] { hosts_[0].process->environment->Resume(); });
    Run({step_time});
    const std::vector<Delivery> results = Results(name);
    EXPECT_TRUE(results.at(1).exact);
    EXPECT_LT(results.at(1).delay, kWindow);
    return results.at(14).delay;
  }
};

TEST_F(CatchingUp, ANodeWithCpuToSpareIsSoonOnTime) {
  EXPECT_LE(DelayAfterAPause(kMillisecond), 2 * kWindow);
}

TEST_F(CatchingUp, SoIsOneWithLess) { EXPECT_LE(DelayAfterAPause(60 * kMillisecond), 2 * kWindow); }

TEST_F(CatchingUp, KnownBugSoIsOneWithLittle) {
  const Nanos delay = DelayAfterAPause(80 * kMillisecond);
  KNOWN_BUG(EXPECT_LE(delay, 2 * kWindow));
}

TEST(WorkQueue, OrdinaryStepsDoNotWaitForCostlyOnes) {
  std::latch costly_may_end(1);
  runtime::EventLoop loop(1);  // As a stream node has.
  const runtime::Cluster cluster;
  const Timing timing(cluster.config.window_length);
  NodeClock clock(loop, timing);
  TupleBudget budget(clock, timing, 0);
  const Roster roster;
  const Context context{cluster, 0, loop, timing, clock, budget, roster, [] {}};
  const plan::PlannedQuery query;
  const Pending pending{.query = &query,
                        .succession = {query, std::make_shared<std::vector<uint32_t>>(1)}};

  WorkQueue queue(context);
  std::vector<std::shared_ptr<WorkQueue::Step>> steps;
  int ended = 0;
  const auto add = [&](Effort effort, std::function<void()> work) {
    steps.push_back(queue.Add(pending, effort, std::move(work), [&] { ++ended; }));
  };
  for (int i = 0; i < 3; ++i) add(Effort::kCostly, [&] { costly_may_end.wait(); });
  for (int i = 0; i < 3; ++i) add(Effort::kUnknown, [&] { costly_may_end.wait(); });
  for (int i = 0; i < 3; ++i) add(Effort::kOrdinary, [] {});
  const auto run_until = [&](int count) {
    const auto advance = [&] {
      queue.Advance();
      return ended == count;
    };
    return loop.RunUntil(advance, 10 * kSecond).ok();
  };
  EXPECT_TRUE(run_until(3));
  costly_may_end.count_down();
  EXPECT_TRUE(run_until(9));
}

TEST(Worker, NewRunsLeaveTheNodesOwnThreadOnceAFewHaveStalledIt) {
  runtime::VirtualTime time(0);
  runtime::VirtualEnvironment environment(time, nullptr, 0);
  const runtime::Cluster cluster{.topology = {.switches = {{"a"}}}};
  const Timing timing(cluster.config.window_length);
  NodeClock clock(environment, timing);
  TupleBudget budget(clock, timing, 0);
  const Roster roster;
  const Context context{cluster, 0, environment, timing, clock, budget, roster, [] {}};
  plan::PlannedQuery query{.split = {.steps = {{}}, .leaves = {{.view = 3, .tap = kCostly}}}};
  const Pending pending{.query = &query,
                        .succession = {query, std::make_shared<std::vector<uint32_t>>(1)}};
  const fetch::RunSetup setup{
      .topology = &cluster.topology,
      .layouts = {{.query = std::make_shared<bounds::SplitQuery>(query.split)}}};

  WorkQueue queue(context);
  const auto computes_at_once = [&](Effort expected) {
    Worker worker(context, pending,
                  {queue, std::make_unique<ScriptedRun>(setup, nullptr), expected});
    worker.Compute(
        false, [](fetch::QueryRun& run) { return run.Next(10); }, [](const auto&) {});
    return !worker.busy();
  };
  EXPECT_FALSE(computes_at_once(Effort::kCostly));
  query.split.steps[0].inputs = {0, 0};
  EXPECT_FALSE(computes_at_once(Effort::kUnknown));  // A new join is never tried there.
  query.split.steps[0].inputs.clear();
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(computes_at_once(Effort::kUnknown));
  EXPECT_FALSE(computes_at_once(Effort::kUnknown));
  EXPECT_TRUE(computes_at_once(Effort::kOrdinary));
}

}  // namespace
}  // namespace needlepoint::stream
