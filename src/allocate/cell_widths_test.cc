// Switches that are short of registers.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "allocate/shortage.h"
#include "allocate/test_cluster.h"
#include "program/limits.h"
#include "reference/evaluator.h"
#include "reference/judge.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

constexpr const char* kBytes =
    "query a { packets | reduce v = sum(ip.len) by ip.dst | filter v > 200_000 }";

auto ScenarioWith(int64_t register_bits, const std::string& more = "") {
  return Must(traffic::Scenario::Parse(fmt::format(R"(
    windows = 4
    training_windows = 1
    [network]
    switches = 4
    packets_per_second = 50_000
    destinations = 20_000
    sources = 50_000
    [switch]
    register_bits_per_stage = {}
    {})",
                                                   register_bits, more),
                                       "short.toml"));
}

Allocation PlanFor(const std::vector<query::Query>& queries, int64_t register_bits,
                   uint32_t level = program::kNarrowCellsLevel) {
  const auto scenario = ScenarioWith(register_bits);
  const Topology& topology = scenario->traffic().topology;
  return Planner::Create(scenario->config(), topology, scenario->SampleTraining(100'000))
      ->StartWith(MembersAt(level, topology, scenario->config()), queries, 0, 1)
      .plan;
}

Allocation PlanFor(const std::string& text, int64_t register_bits,
                   uint32_t level = program::kNarrowCellsLevel) {
  return PlanFor(query::CompileText(text), register_bits, level);
}

int64_t CellBits(const Allocation& plan) {
  EXPECT_EQ(plan.program.tables.at(0).kind, program::TableKind::kReduce);
  return program::PricesOf(plan.program.tables.at(0), {}).cell;
}

TEST(CellWidths, AreNarrowOnlyWhereRegistersAreShortAndAllSwitchesKnowHow) {
  EXPECT_LE(CellBits(PlanFor(kBytes, 200'000)), 320);
  EXPECT_EQ(CellBits(PlanFor(kBytes, 8'000'000)), 480);
  EXPECT_EQ(CellBits(PlanFor(kBytes, 200'000, program::kNarrowCellsLevel - 1)), 480);
}

// Of the first counter in the cells of each table, or 0 for full widths.
std::vector<int> CountBits(const std::string& body) {
  const query::Query query =
      query::CompileWithTable(body, "prefix,most\n0.0.0.0/1,500\n128.0.0.0/2,900000\n");
  std::vector<int> bits;
  const Allocation plan = PlanFor(std::vector{query}, 200'000);
  for (const program::Table& table : plan.program.tables)
    bits.push_back(table.narrow_cells ? table.narrow_cells->counters[0] : 0);
  EXPECT_THAT(bits, testing::Not(testing::IsEmpty())) << body;
  return bits;
}

constexpr const char* kSyns = "packets | filter tcp.flags == 2 | reduce n = count() by ip.dst";

TEST(CellWidths, AreFullWhereNoLowerBoundProvesARow) {
  const std::string both = fmt::format(
      "let data = packets | filter tcp.flags == 16 | reduce m = count() by ip.dst; {} | ", kSyns);
  for (const std::string& body :
       {both + "left join data on ip.dst | filter n > 500 and n > 2 * m",
        both + "left join data on ip.dst | filter n - m > 500",
        fmt::format("{} | filter n > 500 | top 5 by n", kSyns),
        fmt::format("let now = {} | filter n > 500; let last = previous(now) | map ip.dst, m = n;"
                    "now | join last on ip.dst | filter n > 2 * m",
                    kSyns)})
    EXPECT_THAT(CountBits(body), testing::Each(0)) << body;
}

TEST(CellWidths, HoldTheLargestThresholdOfTheQuery) {
  const auto with = [](const char* steps) {
    return CountBits(fmt::format("{} | {}", kSyns, steps));
  };
  EXPECT_THAT(with("filter n > 500"), testing::Each(14));
  for (const char* steps :
       {"filter n > 500 and ip.dst in 10.0.0.0/8 or n > 900_000",
        "lookup t on ip.dst | filter n > most",
        "reduce all = max(n) by net = prefix(ip.dst, 24) | filter all > 900_000"})
    EXPECT_THAT(with(steps), testing::Each(23)) << steps;
}

TEST(CellWidths, ACoarseQueryWithNarrowCellsHasPins) {
  const auto scenario = ScenarioWith(10'000, "mirrors_per_second = 300");
  const TestCluster cluster(
      scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
      query::CompileText("query a { packets | reduce n = count() by net.dst | filter n > 5 }"));
  const Allocation& plan = cluster.latest_plan();
  ASSERT_TRUE(plan.queries.at(0).coarse);
  ASSERT_EQ(plan.queries[0].taps.at(0).want.pins, 0);
  ASSERT_TRUE(plan.program.tables.at(0).narrow_cells);
  EXPECT_GT(plan.program.views.at(0).pin_quota, 0);
}

TEST(CellWidths, AFloodThatSaturatesItsCellIsNamedAtOnceAndExactOnceItIsPinned) {
  const auto scenario = ScenarioWith(200'000, R"(
    [[query]]
    kind = "new_tcp_connections"
    name = "target"
    threshold = 500
    [[attack]]
    query = "target"
    multiple = 400
    start_second = 3)");
  const auto queries = query::CompileText("query a = new_tcp_connections(n = 500);");
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  std::string course;
  for (const query::Result& truth : Must(reference::EvaluateAll(scenario->traffic(), queries))) {
    const query::Result result = cluster.RunWindow().at(0).outcome.result;
    EXPECT_EQ(reference::FindFault(result, truth), std::nullopt);
    EXPECT_EQ(result.rows.size(), truth.rows.size());
    course += !result.affected.empty() ? 'd' : truth.rows.empty() ? '.' : 'r';
  }
  EXPECT_EQ(course, ".ddr");  // This cluster has no previews, so a pin takes two windows.
}

std::string ShortOf(const Allocation& plan, const char* reason = nullptr) {
  const AllocatedQuery& query = plan.queries.at(0);
  const auto found = reason ? FindShortage(plan, query, reason) : FindShortage(plan, query);
  return found ? found->resource : "nothing";
}

TEST(Shortage, AThrottledQueryWithCrowdedCellsLacksRegisters) {
  const Allocation plan = PlanFor(kBytes, 20'000);
  EXPECT_EQ(ShortOf(plan), "registers");
  EXPECT_EQ(ShortOf(plan, "throttled"), "registers");
  EXPECT_EQ(ShortOf(plan, "switch_missing"), "nothing");
}

TEST(Shortage, AQueryWithRoomLacksTuplesOnlyIfItIsThrottledOrLacksItsReservation) {
  Allocation plan = PlanFor(kBytes, 8'000'000);
  EXPECT_EQ(ShortOf(plan), "nothing");
  EXPECT_EQ(ShortOf(plan, "throttled"), "tuples");
  plan.queries.at(0).withheld = plan.queries[0].reservation / 2;
  EXPECT_EQ(ShortOf(plan), "tuples");
}

TEST(Shortage, AMirrorThatHasOutgrownItsQuotaLacksSpills) {
  Allocation plan = PlanFor(
      R"(query a { packets | filter tcp.dstport == 22 and payload contains "x" | map ip.src })",
      8'000'000);
  EXPECT_EQ(ShortOf(plan, "overflow"), "nothing");
  plan.queries.at(0).taps.at(0).load.spills = 1e7;
  EXPECT_EQ(ShortOf(plan, "overflow"), "spills");
}

}  // namespace
}  // namespace needlepoint::allocate
