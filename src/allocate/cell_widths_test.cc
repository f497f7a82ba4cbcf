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

Allocation PlanFor(const std::string& text, int64_t register_bits,
                   uint32_t level = program::kNarrowCellsLevel) {
  const auto scenario = ScenarioWith(register_bits);
  const Topology& topology = scenario->traffic().topology;
  return Planner::Create(scenario->config(), topology, scenario->SampleTraining(100'000))
      ->StartWith(MembersAt(level, topology, scenario->config()), query::CompileText(text), 0, 1)
      .plan;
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
