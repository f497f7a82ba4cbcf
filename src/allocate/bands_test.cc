// Runs of queries with a threshold for each customer.
#include "allocate/bands.h"

#include <gtest/gtest.h>

#include "allocate/test_cluster.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

class BandsTest : public testing::Test {
 protected:
  std::unique_ptr<fetch::QueryRun> RunOf(const std::string& count) {
    std::string csv = "prefix,most\n";
    for (int i = 0; i < 64; ++i) csv += fmt::format("10.{}.0.0/16,{}\n", i, 1'000 << (i % 4 * 3));
    const query::Query query = query::CompileWithTable(
        fmt::format("packets | {} | lookup t on ip.dst | filter n > most", count), csv);
    const auto plan = std::make_shared<const Allocation>(
        Planner::Create({}, topology_, {})->Start({query}, 0, 1).plan);
    NP_CHECK(HasBands(plan->queries.at(0)));
    return fetch::QueryRun::Create(
        {.topology = &topology_,
         .layouts = {{{plan, &plan->program}, {plan, &plan->queries[0].split}}}});
  }

  // Every switch withholds so many entries of every band. Returns their number. It lists one host
  // of each prefix, if that is to have a count.
  static int64_t Withhold(uint32_t entries, fetch::QueryRun& run, uint64_t count = 0) {
    int64_t all = 0;
    const fetch::Round round = run.Next(run.Wanted(fetch::kAmpleBudget));
    for (uint32_t s = 0; s < round.asks.size(); ++s) {
      std::vector<program::Section> sections;
      for (uint32_t i = 0; i < round.asks[s].size(); ++i) {
        sections.push_back({.ask = i, .withheld = {{entries, 1'000'000}}});
        for (uint32_t net = 0; count > 0 && net < 64; ++net)
          sections.back().entries.push_back({{10U << 24 | net << 16}, {count}, {0}});
        all += entries;
      }
      run.Absorb(s, round.asks[s], sections);
    }
    return all;
  }

  const Topology topology_ = split::SmallScenario(100, 1)->traffic().topology;
};

// The scheduler would else take a run that has seen nothing for a cheap one.
TEST_F(BandsTest, ARunIsBlindUntilItsBandsAreListed) {
  const auto run = RunOf("reduce n = count() by ip.dst");
  EXPECT_TRUE(run->Outlook().blind);
  Withhold(100, *run);
  EXPECT_FALSE(run->Outlook().blind);
}

TEST_F(BandsTest, ALongListOfACountIsPricedAsOrdinaryTraffic) {
  const auto run = RunOf("reduce n = count() by ip.dst");
  const int64_t entries = Withhold(800, *run);
  EXPECT_EQ(run->Outlook().withheld, entries + entries / 8);
  run->Wanted(3 * entries / 2);
  EXPECT_FALSE(run->FallsShort());
  run->Wanted(entries / 2);
  EXPECT_TRUE(run->FallsShort());
}

TEST_F(BandsTest, ALongListOfADistinctCountLeavesRoomForItsProofs) {
  const auto run = RunOf("distinct ip.dst, ip.src | reduce n = count() by ip.dst");
  const int64_t entries = Withhold(800, *run);
  run->Wanted(3 * entries / 2);
  EXPECT_TRUE(run->FallsShort());
}

TEST_F(BandsTest, ADistinctCountIsFloodedOnlyIfItsLargestKeysPass) {
  for (const uint64_t count : {2, 600'000}) {
    const auto run = RunOf("distinct ip.dst, ip.src | reduce n = count() by ip.dst");
    const int64_t entries = Withhold(800, *run, count);
    EXPECT_EQ(run->Outlook().withheld, count == 2 ? entries + entries / 8 : 8 * entries);
  }
}

}  // namespace
}  // namespace needlepoint::allocate
