// What running queries get of a budget that a flood overruns.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "packet/make_packet.h"
#include "query/test_queries.h"
#include "sim/world.h"

namespace needlepoint::sim {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::SizeIs;

constexpr Window kFloodStart = kFirstWindow + 2;
constexpr int kFloodWindows = 4;
constexpr int kSourcesPerVictim = 4'000;

class Starvation : public testing::Test {
 protected:
  Starvation() {
    Config& config = workload_.cluster.config;
    config = {.window_length = kWindowLength, .stream_nodes = 1};
    config.levers.solver = false;
    config.budget = 1'000;
    workload_.cluster.topology = MakeTopology(config, {"s0", "s1", "s2", "s3"});
    workload_.cluster.timeline.stretches = {{kFirstWindow, kNever}};
  }

  // A query for hosts with many sources, of which its network has `victims`.
  void AddFloodedQuery(const std::string& name, uint32_t victims) {
    const auto network = static_cast<uint32_t>(workload_.first_queries.size());
    workload_.first_queries.push_back(query::CompileBody(
        fmt::format("packets | filter ip.dst in 10.{}.0.0/16 | distinct ip.dst, ip.src"
                    " | reduce n = count() by ip.dst | filter n > 600 | map ip.dst",
                    network),
        name));
    for (Window window = kFloodStart; window < kFloodStart + kFloodWindows; ++window) {
      for (uint32_t i = 0; i < victims * kSourcesPerVictim; ++i) {
        const Flow flow{Prefix::V4(static_cast<uint32_t>(dice_.Next())),
                        Prefix::V4(10 << 24 | network << 16 | i % victims), 40'000, 80};
        workload_.packets.push_back({static_cast<uint32_t>(dice_.Below(4)),
                                     dice_.Between(StartOf(window), CloseOf(window) - 1),
                                     MakeTcp(flow, 0x02)});
      }
    }
  }

  void RunFlood() {
    World world(workload_, dice_, nullptr);
    world.time().RunUntil(CloseOf(kFloodStart + kFloodWindows + 1));
    for (const History::Commit& commit : world.history().commits) {
      const Window window = commit.result.window;
      if (window >= kFloodStart && window < kFloodStart + kFloodWindows)
        results_[commit.result.query].push_back(nlohmann::json::parse(commit.result.line));
    }
  }

  std::vector<size_t> RowsOf(const std::string& query) const {
    std::vector<size_t> rows;
    for (const nlohmann::json& result : results_.at(query)) rows.push_back(result["rows"].size());
    return rows;
  }

  std::map<std::string, std::vector<nlohmann::json>> results_;  // Of the flood's windows, by query.
  Dice dice_{1};
  Workload workload_;
};

TEST_F(Starvation, EveryFloodedDistinctCountNamesVictimsInEveryWindow) {
  AddFloodedQuery("few", 4);
  AddFloodedQuery("more", 24);
  AddFloodedQuery("most", 40);
  RunFlood();
  EXPECT_THAT(RowsOf("few"), ElementsAre(4, 4, 4, 4));
  EXPECT_THAT(RowsOf("more"), AllOf(SizeIs(kFloodWindows), Each(Ge(3))));
  EXPECT_THAT(RowsOf("most"), AllOf(SizeIs(kFloodWindows), Each(Ge(3))));
}

// Spoofed sources fill every cell until the switches skip the victims.
TEST_F(Starvation, KnownBugAResultKeyedBySourceListsItsAffectedKeysInAFloodsFirstWindow) {
  workload_.cluster.config.limits.register_bits_per_stage = 10'000;
  workload_.cluster.config.limits.mirrors_per_second = 2'000;
  AddFloodedQuery("victims", 4);
  workload_.first_queries.push_back(query::CompileBody(
      "packets | distinct ip.src, ip.dst | reduce n = count() by ip.src | filter n > 20",
      "sources"));
  RunFlood();
  for (const nlohmann::json& entry : results_.at("sources").at(0)["affected"])
    EXPECT_NE(entry["keys"].value("ip.src", "0.0.0.0/0"), "0.0.0.0/0");
}

}  // namespace
}  // namespace needlepoint::sim
