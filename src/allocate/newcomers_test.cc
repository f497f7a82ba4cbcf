// What later queries may and may not take from those that are running.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "allocate/slot_room.h"
#include "allocate/test_cluster.h"
#include "base/known_bug.h"
#include "program/limits.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

constexpr int kWindows = 8;

std::shared_ptr<const traffic::Scenario> Storm() {
  return Must(traffic::Scenario::Parse(fmt::format(R"(
    windows = {}
    training_windows = 1
    [network]
    switches = 12
    sites = 4
    packets_per_second = 300_000
    rare_packets_per_second = 100
    destinations = 400_000
    sources = 2_000_000
    customers = 12
    nested_customers = 1
    [queries]
    count = 64
    network_wide = 16
    [attacks]
    per_minute = 6
    [switch]
    register_bits_per_stage = 1_200_000
    mirrors_per_second = 100_000
    [stream]
    nodes = 8
    budget = 16_000)",
                                                   kWindows),
                                       "storm.toml"));
}

// Each wants a table of its own, and much of the registers, the spills or the budget.
std::vector<query::Query> GreedyQueries() {
  constexpr std::array kSteps = {
      "reduce n = count() by ip.src | filter n > 200",
      "reduce bytes = sum(ip.len) by ip.src, ip.dst | top 30 by bytes",
      "distinct ip.dst, ip.src | reduce n = count() by ip.dst | filter n > 100",
      "reduce n = count() by ip.dst", "filter icmp.type == 8"};
  std::vector<query::Query> queries;
  for (size_t i = 0; i < 50; ++i) {
    queries.push_back(query::CompileBody(
        fmt::format("packets | filter frame.len > {} | {}", 60 + i, kSteps[i % 5]),
        fmt::format("greedy_{}", i)));
  }
  return queries;
}

struct Record {
  std::map<std::string, int> inexact;
  int64_t tuples = 0;
};

Record RunRest(TestCluster& cluster) {
  Record record;
  for (int window = 1; window < kWindows; ++window) {
    for (const auto& [query, outcome] : cluster.RunWindow()) {
      if (query->name.starts_with("greedy_")) continue;
      record.inexact[query->name] += outcome.usage.exact ? 0 : 1;
      record.tuples += outcome.usage.tuples;
    }
  }
  return record;
}

TEST(Newcomers, GreedyOnesLeaveRunningQueriesAsExactAsInATwinRun) {
  const auto storm = Storm();
  const auto start = [&] {
    return TestCluster(storm->config(), storm->traffic(), storm->SampleTraining(1'000'000),
                       Must(query::Compile({storm->Queries()})));
  };
  TestCluster twin = start();
  TestCluster crowded = start();
  twin.RunWindow();
  crowded.RunWindow();
  const Allocation before = crowded.latest_plan();
  const std::vector<Verdict> verdicts = crowded.Add(GreedyQueries());
  for (const auto kind :
       {Verdict::Kind::kAdmitted, Verdict::Kind::kCoarse, Verdict::Kind::kRefused})
    EXPECT_GT(std::ranges::count(verdicts, kind, &Verdict::kind), 0) << static_cast<int>(kind);
  for (size_t i = 0; i < before.queries.size(); ++i)
    EXPECT_EQ(crowded.latest_plan().queries[i].reservation, before.queries[i].reservation);

  const Record alone = RunRest(twin);
  const Record beside = RunRest(crowded);
  for (const auto& [name, inexact] : beside.inexact)
    EXPECT_LE(inexact, alone.inexact.at(name)) << name;
  EXPECT_LE(beside.tuples, alone.tuples * 3 / 2);
}

// What the views of the queries that are not late have in the switches.
std::map<uint64_t, std::array<int64_t, 4>> RoomByTap(const Allocation& plan) {
  std::map<uint64_t, std::array<int64_t, 4>> rooms;
  for (const AllocatedQuery& query : plan.queries) {
    if (query.IsLate()) continue;
    for (const Tap& tap : query.taps) {
      const auto view = std::ranges::find(plan.program.views, tap.id, &program::View::tap);
      const program::Table& table = plan.program.tables[view->table];
      int64_t cache_slots = 0;
      for (const uint32_t region : view->regions) cache_slots += table.regions[region].cache_slots;
      rooms[tap.id] = {CellsOf(table, *view), view->pin_quota, cache_slots, table.skip_entries};
    }
  }
  return rooms;
}

TEST(Newcomers, ThoseThatComeToAFullClusterTakeNoRoomFromRunningQueries) {
  const auto storm = Storm();
  TestCluster cluster(storm->config(), storm->traffic(), storm->SampleTraining(1'000'000),
                      Must(query::Compile({storm->Queries()})));
  int late = 0;
  for (const query::Query& query : GreedyQueries()) {
    const auto before = RoomByTap(cluster.latest_plan());
    const Verdict verdict = cluster.Add({query}).at(0);
    if (verdict.kind == Verdict::Kind::kAdmitted) continue;
    late += verdict.kind == Verdict::Kind::kCoarse ? 1 : 0;
    EXPECT_EQ(RoomByTap(cluster.latest_plan()), before) << query.name;
  }
  EXPECT_GT(late, 0);
}

// The least parts of them that it has, while others are added until one is refused.
struct Leavings {
  double slots = 1;
  double host_rows = 1;
};

Leavings LeftToACountWithRows(double fewest_slots) {
  const auto storm = Storm();
  const auto count_over = [](int length, int threshold) {
    return query::CompileBody(
        fmt::format(
            "packets | filter frame.len > {} | reduce n = count() by ip.dst | filter n > {}",
            length, threshold),
        fmt::format("over_{}", length));
  };
  TestCluster cluster(storm->config(), storm->traffic(), storm->SampleTraining(100'000),
                      {count_over(127, 3'000)});
  const auto slots = [&] {
    const Allocation& plan = cluster.latest_plan();
    const auto view =
        std::ranges::find(plan.program.views, plan.queries[0].taps[0].id, &program::View::tap);
    return plan.program.tables[view->table].shared_slots;
  };
  const auto host_rows = [&] { return cluster.latest_plan().program.zoom.hosts.seats.size(); };
  const double slots_alone = slots();
  const auto rows_alone = static_cast<double>(host_rows());
  NP_CHECK(slots_alone * rows_alone > 0);
  Leavings left;
  int added = 0;
  for (; added < 127; ++added) {
    if (cluster.Add({count_over(added, 100'000)}).at(0).kind == Verdict::Kind::kRefused) break;
    left.slots = std::min(left.slots, slots() / slots_alone);
    left.host_rows = std::min(left.host_rows, static_cast<double>(host_rows()) / rows_alone);
    if (left.slots < fewest_slots) return left;
  }
  EXPECT_THAT(added, testing::AllOf(testing::Gt(20), testing::Lt(127)));
  return left;
}

TEST(Newcomers, TheyLeaveACountWithRowsAThirdOfItsSlotsAndTheHostRows) {
  const Leavings left = LeftToACountWithRows(0);
  EXPECT_GE(left.slots, 1.0 / 3);
  EXPECT_EQ(left.host_rows, 1);
}

TEST(Newcomers, KnownBugTheyLeaveACountWithRowsAllItsSlots) {
  const Leavings left = LeftToACountWithRows(1);
  KNOWN_BUG(EXPECT_EQ(left.slots, 1));
}

// A surge's growth can leave the switches that full, once newcomers have taken the rest.
TEST(Newcomers, TheTableWithMostSlotsIsTheLastToLoseThem) {
  const auto storm = Storm();
  const TestCluster cluster(storm->config(), storm->traffic(), storm->SampleTraining(100'000),
                            Must(query::Compile({storm->Queries()})));
  const Allocation& plan = cluster.latest_plan();
  const Network network{storm->config(), storm->traffic().topology};
  const Training training(storm->SampleTraining(100'000), network.config.window_length);
  const auto holds_one = [](const program::Program& program) {
    const auto has_slots = [](const program::Table& table) { return table.shared_slots > 0; };
    return std::ranges::count_if(program.tables, has_slots) > 1 ? OverLimit("no unit is left")
                                                                : absl::OkStatus();
  };
  const auto table_with_most = [](const program::Program& program) {
    return std::ranges::max_element(program.tables, {}, &program::Table::shared_slots) -
           program.tables.begin();
  };
  ASSERT_FALSE(holds_one(plan.program).ok());
  EXPECT_EQ(table_with_most(LendSlots(Share(plan.queries, training, network), plan, network,
                                      holds_one, WithoutSlots(plan.program))),
            table_with_most(plan.program));
}

int64_t TapsThatLoseCellsToGreedyQueries(TestCluster& cluster) {
  cluster.RunWindow();
  const auto cells_by_tap = [&] {
    const program::Program& program = cluster.latest_plan().program;
    std::map<uint64_t, uint32_t> cells;
    for (const program::View& view : program.views)
      cells[view.tap] = CellsOf(program.tables[view.table], view);
    return cells;
  };
  const auto before = cells_by_tap();
  cluster.Add(GreedyQueries());
  const auto after = cells_by_tap();
  const auto has_fewer = [&](const auto& tap) { return after.at(tap.first) < tap.second; };
  return std::ranges::count_if(before, has_fewer);
}

TEST(Newcomers, ThoseThatMirrorPayloadsLeaveACountItsSpills) {
  const auto calm = split::SmallScenario(300'000, 4);
  const query::Query running = query::CompileBody(
      "packets | distinct ip.dst, ip.src | reduce k = count() by ip.src | filter k > 5", "q");
  TestCluster cluster(calm->config(), calm->traffic(), calm->SampleTraining(1'000'000), {running});
  ASSERT_TRUE(cluster.RunWindow().at(0).outcome.usage.exact);
  std::vector<query::Query> newcomers;
  for (const char* service :
       {"udp.length > 0", "tcp.dstport == 80", "tcp.srcport == 80", "udp.dstport == 443"}) {
    newcomers.push_back(query::CompileBody(
        fmt::format(R"(packets | filter {} and payload contains "wget" | distinct ip.src)",
                    service),
        fmt::format("new_{}", newcomers.size())));
  }
  for (const Verdict& verdict : cluster.Add(newcomers)) {
    EXPECT_NE(verdict.kind, Verdict::Kind::kRefused) << verdict.why;
  }
  for (int window = 1; window < 4; ++window) {
    for (const auto& [query, outcome] : cluster.RunWindow()) {
      EXPECT_TRUE(query->name != "q" || outcome.usage.exact) << window;
    }
  }
}

// A switch of which a mirror of all payloads would take most spills.
class MirroringNewcomer : public testing::TestWithParam<int> {};

TEST_P(MirroringNewcomer, LeavesOlderCountsTheSpillsForTheirAttacks) {
  const auto calm = Must(traffic::Scenario::Parse(R"(
    windows = 12
    training_windows = 1
    network = {switches = 1, sites = 1, packets_per_second = 20_000}
    switch = {mirrors_per_second = 20_000}
    query = [{kind = "slow_connections", threshold = 2_000}, {kind = "port_scan", threshold = 300},
             {kind = "superspreader", threshold = 1_500}])",
                                                  "calm.toml"));
  TestCluster cluster(calm->config(), calm->traffic(),
                      GetParam() > 0 ? calm->SampleTraining(GetParam()) : TrafficSample(),
                      Must(query::Compile({calm->Queries()})));
  const auto spills_of_counts = [&](int after_windows) {
    for (; after_windows > 0; --after_windows) cluster.RunWindow();
    const program::Program& program = cluster.latest_plan().program;
    int64_t spills = program.spill_pool;
    for (const program::Table& table : program.tables)
      spills += table.kind == program::TableKind::kMirror ? 0 : program::MostSpills(table);
    return spills;
  };
  const int64_t before = spills_of_counts(2);
  const query::Query mirror = query::CompileBody(
      R"(packets | filter tcp.len > 0 or udp.length > 8 | filter payload contains "GET"
                 | reduce n = count() by ip.dst)",
      "new");
  EXPECT_NE(cluster.Add({mirror}).at(0).kind, Verdict::Kind::kRefused);
  EXPECT_GT(spills_of_counts(0), before * 7 / 10);
  EXPECT_GT(spills_of_counts(9), before * 7 / 10);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTraining, MirroringNewcomer, testing::Values(100'000, 0));

TEST(Newcomers, TheyTakeNoCellsFromRunningQueries) {
  const auto storm = Storm();
  TestCluster cluster(storm->config(), storm->traffic(), storm->SampleTraining(1'000'000),
                      Must(query::Compile({storm->Queries()})));
  EXPECT_EQ(TapsThatLoseCellsToGreedyQueries(cluster), 0);
}

TEST(Newcomers, TheyTakeNoCellsFromQueriesThatWereAddedBeforeThem) {
  const auto storm = Storm();
  TestCluster cluster(storm->config(), storm->traffic(), storm->SampleTraining(1'000'000), {});
  cluster.Add(Must(query::Compile({storm->Queries()})));
  EXPECT_EQ(TapsThatLoseCellsToGreedyQueries(cluster), 0);
}

}  // namespace
}  // namespace needlepoint::allocate
