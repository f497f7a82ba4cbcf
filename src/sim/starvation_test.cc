// What running queries get of a budget that a flood overruns.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/known_bug.h"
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

  std::string BodyOfFlooded(uint32_t network) const {
    return fmt::format(
        "packets | filter ip.dst in 10.{}.0.0/16 | distinct ip.dst, ip.src"
        " | reduce n = count() by ip.dst | filter n > {} | map ip.dst",
        network, threshold_);
  }

  // A query for hosts with many sources, of which its network has `victims`.
  void AddFloodedQuery(const std::string& name, uint32_t victims) {
    const auto network = static_cast<uint32_t>(workload_.first_queries.size());
    workload_.first_queries.push_back(query::CompileBody(BodyOfFlooded(network), name));
    for (Window window = kFloodStart; window < kFloodStart + flood_windows_; ++window) {
      for (uint32_t i = 0; i < victims * sources_per_victim_; ++i) {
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
    world.time().RunUntil(CloseOf(kFloodStart + flood_windows_ + 1));
    for (const History::Commit& commit : world.history().commits) {
      const Window window = commit.result.window;
      if (window >= kFloodStart && window < kFloodStart + flood_windows_)
        results_[commit.result.query].push_back(nlohmann::json::parse(commit.result.line));
    }
  }

  std::vector<size_t> RowsOf(const std::string& query) const {
    std::vector<size_t> rows;
    for (const nlohmann::json& result : results_.at(query)) rows.push_back(result["rows"].size());
    return rows;
  }

  std::map<std::string, std::vector<nlohmann::json>> results_;  // Of the flood's windows, by query.
  int flood_windows_ = kFloodWindows;
  int threshold_ = 600;
  uint32_t sources_per_victim_ = 4'000;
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
  const auto covers_all = [](const nlohmann::json& entry) {
    return entry["keys"].value("ip.src", "0.0.0.0/0") == "0.0.0.0/0";
  };
  const nlohmann::json affected = results_.at("sources").at(0)["affected"];
  KNOWN_BUG(EXPECT_EQ(std::count_if(affected.begin(), affected.end(), covers_all), 0));
}

class LastingFlood : public Starvation {
 protected:
  LastingFlood() {
    flood_windows_ = 17;
    threshold_ = 300;
    sources_per_victim_ = 2'000;
  }

  void AddSmallerAttack(Window first, Window end) {
    for (Window window = first; window < end; ++window) {
      for (uint32_t i = 0; i < 4U * threshold_; ++i) {
        const Flow flow{Prefix::V4(static_cast<uint32_t>(dice_.Next())), Prefix::V4(10 << 24 | 200),
                        40'000, 80};
        workload_.packets.push_back(
            {i % 4, dice_.Between(StartOf(window), CloseOf(window) - 1), MakeTcp(flow, 0x02)});
      }
    }
  }

  std::set<std::string> NamedAmong(uint32_t victims) {
    RunFlood();
    std::set<std::string> named;
    for (const nlohmann::json& result : results_.at("a")) {
      EXPECT_LT(result["rows"].size(), victims);
      for (const nlohmann::json& row : result["rows"])
        named.insert(row["ip.dst"].get<std::string>());
    }
    return named;
  }

  void ExpectSmallerAttackToBeNamedBeside(uint32_t victims) {
    AddFloodedQuery("a", victims);
    AddSmallerAttack(kFloodStart, kFloodStart + flood_windows_);
    EXPECT_THAT(NamedAmong(victims), AllOf(testing::Contains("10.0.0.200"), SizeIs(victims + 1)));
  }
};

TEST_F(LastingFlood, ASmallerAttackIsNamedInSomeWindow) { ExpectSmallerAttackToBeNamedBeside(24); }

TEST_F(LastingFlood, SoIsOneThatNoListOfTheLargestKeysReaches) {
  workload_.cluster.config.budget = 1'500;
  ExpectSmallerAttackToBeNamedBeside(100);
}

TEST_F(LastingFlood, KnownBugSoIsOneThatEndsBeforeItsTurn) {
  flood_windows_ = 6;
  AddFloodedQuery("a", 60);
  AddSmallerAttack(kFloodStart + 2, kFloodStart + 5);
  const std::set<std::string> named = NamedAmong(60);
  ASSERT_FALSE(named.empty());
  KNOWN_BUG(EXPECT_THAT(named, testing::Contains("10.0.0.200")));
}

// The sample that proves a count over 600 is about 205 tuples.
TEST_F(Starvation, ASampleOfOverAQuarterOfAShareNamesItsVictim) {
  workload_.cluster.config.budget = 300;
  AddFloodedQuery("a", 8);
  AddFloodedQuery("b", 8);
  RunFlood();
  EXPECT_THAT(RowsOf("a"), AllOf(SizeIs(kFloodWindows), Each(Ge(1))));
  EXPECT_THAT(RowsOf("b"), AllOf(SizeIs(kFloodWindows), Each(Ge(1))));
}

class TinyBudget : public Starvation {
 protected:
  static constexpr uint32_t kSteadyHosts = 200;

  TinyBudget() { workload_.cluster.config.budget = 600; }

  void AddFloodedQueries(int count, uint32_t victims) {
    for (int i = 0; i < count; ++i) AddFloodedQuery(fmt::format("q{}", i), victims);
  }

  // How many name a victim in any window. Each proof takes under a quarter of the share.
  ptrdiff_t NamingAmong(int queries) {
    threshold_ = 100;
    sources_per_victim_ = 1'000;
    AddFloodedQueries(queries, 8);
    RunFlood();
    return std::ranges::count_if(
        results_, [&](const auto& query) { return std::ranges::max(RowsOf(query.first)) > 0; });
  }

  // Of a query that takes about 800 tuples in every window, before the flood too.
  std::vector<size_t> SteadyRowsBeside(int flooded_queries) {
    AddFloodedQueries(flooded_queries, 4);
    workload_.first_queries.push_back(query::CompileBody(
        "packets | filter ip.dst in 192.168.0.0/16 | reduce n = count() by ip.dst", "steady"));
    for (Window window = kFirstWindow; window < kFloodStart + kFloodWindows; ++window) {
      for (uint32_t i = 0; i < 4 * kSteadyHosts; ++i) {
        const Flow flow{Prefix::V4(1), Prefix::V4(192U << 24 | 168 << 16 | i / 4), 40'000, 80};
        workload_.packets.push_back(
            {i % 4, dice_.Between(StartOf(window), CloseOf(window) - 1), MakeTcp(flow, 0x02)});
      }
    }
    RunFlood();
    return RowsOf("steady");
  }
};

TEST_F(TinyBudget, FourFloodedCountsAllNameVictims) { EXPECT_EQ(NamingAmong(4), 4); }

TEST_F(TinyBudget, MostOfSixteenFloodedCountsNameAVictim) { EXPECT_GT(NamingAmong(16), 8); }

TEST_F(TinyBudget, OneFloodedCountLeavesASteadyQueryItsUsualTuples) {
  EXPECT_THAT(SteadyRowsBeside(1), AllOf(SizeIs(kFloodWindows), Each(kSteadyHosts)));
}

TEST_F(TinyBudget, SixteenFloodedCountsLeaveASteadyQueryItsUsualTuples) {
  EXPECT_THAT(SteadyRowsBeside(16), AllOf(SizeIs(kFloodWindows), Each(kSteadyHosts)));
}

TEST_F(TinyBudget, ALightAttackThatBeginsWithAFloodIsCountedAtOnce) {
  workload_.cluster.config.stream_nodes = 2;
  workload_.cluster.config.budget *= 2;
  AddFloodedQuery("flooded", 16);
  for (int i = 0; i < 7; ++i) {  // They share their reads, so each seems cheap.
    workload_.first_queries.push_back(
        query::CompileBody(BodyOfFlooded(0), fmt::format("twin{}", i)));
  }
  workload_.first_queries.push_back(query::CompileBody(
      R"(packets | filter tcp.dstport == 23 and not payload contains "x" | reduce n = count())",
      "mirrored"));
  for (Window window = kFloodStart; window < kFloodStart + kFloodWindows; ++window) {
    for (uint32_t i = 0; i < 600; ++i) {
      workload_.packets.push_back({i % 4, dice_.Between(StartOf(window), CloseOf(window) - 1),
                                   MakeTcp({Prefix::V4(1), Prefix::V4(2), 40'000, 23}, 0x10)});
    }
  }
  RunFlood();
  ASSERT_THAT(results_["mirrored"], SizeIs(kFloodWindows));
  for (const nlohmann::json& result : results_["mirrored"])
    EXPECT_EQ(result["status"], "exact") << result;
}

}  // namespace
}  // namespace needlepoint::sim
