// Distinct counts that a SYN surge floods, planned and run, against the reference evaluator.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "allocate/test_cluster.h"
#include "reference/evaluator.h"
#include "reference/judge.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

using testing::ElementsAre;

struct Course {
  std::string results;  // By window: exact with rows (r) or with none (.), or degraded (d).
  std::vector<size_t> skip_lists;  // Their lengths.
};

// The surge is on 96 hosts in 12 networks, in windows 1 to 4.
Course RunThroughSurge(const std::string& query, int windows, const std::string& more = "") {
  const auto scenario = Must(traffic::Scenario::Parse(fmt::format(R"(
    windows = {}
    training_windows = 1
    [network]
    switches = 20
    sites = 10
    packets_per_second = 150_000
    destinations = 20_000
    sources = 50_000
    customers = 4
    nested_customers = 1
    [surge]
    start_window = 1
    windows = 4
    prefixes = 12
    sites = 1
    [switch]
    mirrors_per_second = 1_000
    {})",
                                                                  windows, more),
                                                      "surge.toml"));
  const auto queries = query::CompileText(query);
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  Course course;
  for (const query::Result& truth : Must(reference::EvaluateAll(scenario->traffic(), queries))) {
    const fetch::Outcome outcome = cluster.RunWindow().at(0).outcome;
    EXPECT_EQ(reference::FindFault(outcome.result, truth), std::nullopt);
    course.results += !outcome.result.affected.empty() ? 'd' : truth.rows.empty() ? '.' : 'r';
    for (const program::Focus& focus : outcome.focus) {
      if (focus.skips) course.skip_lists.push_back(focus.skips->size());
    }
  }
  return course;
}

TEST(Floods, ASpreaderIsFoundAmongSpoofedSourcesOnceTheirVictimsAreSkipped) {
  const Course course = RunThroughSurge("query a = superspreader(n = 300);", 7, R"(
    [[query]]
    kind = "superspreader"
    name = "target"
    threshold = 300
    [[attack]]
    query = "target"
    multiple = 3
    start_second = 9
    seconds = 3)");
  EXPECT_EQ(course.results, ".ddr...");
  EXPECT_THAT(course.skip_lists, ElementsAre(testing::Ge(96), testing::Ge(96), 0, 0));
}

TEST(Floods, VictimsThatShareCellsAreExactInTheirFirstWindow) {
  const std::string query = "query a = new_tcp_connections(n = 1_000);";
  EXPECT_EQ(RunThroughSurge(query, 3).results, ".rr");
  EXPECT_EQ(RunThroughSurge(query, 3, "[levers]\nslots = false").results, ".dd");
}

TEST(Floods, TheHostsOfFloodedNetworksAreCountedExactlyOncePinned) {
  const Course course = RunThroughSurge(R"(query a {
    let flooded = packets | reduce pkts = count() by net = prefix(ip.dst, 24) | filter pkts > 20_000;
    let spread = packets | distinct ip.dst
      | reduce hosts = count() by net = prefix(ip.dst, 24) | filter hosts > 16;
    flooded | join spread on net | map net })",
                                        5, "register_bits_per_stage = 100_000");
  EXPECT_THAT(course.results, testing::EndsWith("rr"));
}

}  // namespace
}  // namespace needlepoint::allocate
