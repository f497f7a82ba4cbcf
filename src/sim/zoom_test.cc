// Refinement by prefix on the real roles, and what the loss of its state costs.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "packet/make_packet.h"
#include "query/test_queries.h"
#include "reference/evaluator.h"
#include "reference/judge.h"
#include "sim/world.h"

namespace needlepoint::sim {
namespace {

// Switches with few cells, pins, slots and spills.
class Zooming : public testing::Test {
 protected:
  static constexpr int kWindows = 12;
  static constexpr Window kStart = kFirstWindow + 2;
  static constexpr uint32_t kNet = 0x0a010200;  // 10.1.2.0/24

  Zooming() {
    spdlog::set_level(spdlog::level::off);
    config_ = {.window_length = kWindowLength, .stream_nodes = 3};
    config_.levers.solver = config_.levers.replan = config_.levers.slots = false;
    config_.limits.register_bits_per_stage = 70'000;
    config_.limits.mirrors_per_second = 20;
    workload_.cluster.topology = MakeTopology(config_, {"s0", "s1", "s2"});
    workload_.cluster.timeline.stretches = {{kFirstWindow, kNever}};
    workload_.first_queries = {
        query::CompileBody("packets | reduce n = count() by ip.dst | filter n > 30", "hosts")};
  }

  // Each gets 60 packets.
  void Flood(int window, uint32_t first, uint32_t hosts) {
    for (uint32_t i = 0; i < 60 * hosts; ++i) {
      workload_.packets.push_back(
          {static_cast<uint32_t>(dice_.Below(3)),
           dice_.Between(StartOf(kStart + window), CloseOf(kStart + window) - 1),
           MakeTcp({Prefix::V4(i), Prefix::V4(first + i % hosts), 40'000, 80}, 0x10)});
    }
  }

  // The flood's results, each of which must hold the truth. `before` is called before each window.
  std::vector<nlohmann::json> Run(const std::function<void(World&, int)>& before = nullptr) {
    World world(workload_, dice_, nullptr);
    for (int window = 0; window <= kWindows + 2; ++window) {
      world.time().RunUntil(StartOf(kStart + window));
      if (before) before(world, window);
    }
    Traffic traffic = MemoryTraffic(workload_.cluster.topology, kWindowLength, workload_.packets);
    traffic.timeline = {{{kStart, kStart + kWindows - 1}}};
    const auto truths = reference::EvaluateAll(traffic, workload_.first_queries, 1 << 30).value();
    std::vector<nlohmann::json> results;
    for (const History::Commit& commit : world.history().commits) {
      const auto truth = std::ranges::find(truths, commit.result.window, &query::Result::window);
      if (truth == truths.end()) continue;
      const query::Result result = query::ParseResult(commit.result.line, truth->columns).value();
      EXPECT_EQ(reference::FindFault(result, *truth), std::nullopt);
      results.push_back(nlohmann::json::parse(commit.result.line));
    }
    EXPECT_EQ(results.size(), kWindows);
    return results;
  }

  // A letter for each: exact or degraded.
  static std::string Statuses(const std::vector<nlohmann::json>& results) {
    std::string letters;
    for (const nlohmann::json& result : results) letters += result["status"].get<std::string>()[0];
    return letters;
  }

  Dice dice_{1};
  Workload workload_;
  Config& config_ = workload_.cluster.config;
};

TEST_F(Zooming, AFloodOnWholeNetsIsNamedAtOnceAndExactFromItsSecondWindow) {
  for (int window = 0; window < 4; ++window) Flood(window, kNet, 3 * 256);
  const std::vector<nlohmann::json> results = Run();
  EXPECT_EQ(results.at(0)["rows"].size(), 3 * 256);
  EXPECT_EQ(Statuses(results), "deeeeeeeeeee");
  config_.levers.host_rows = false;
  EXPECT_EQ(Statuses(Run()), "ddddeeeeeeee");
}

TEST_F(Zooming, AFloodThatRotatesInsideANetBecomesExact) {
  config_.limits.register_bits_per_stage = 20'000;
  config_.limits.stages = 8;
  for (int window = 0; window < kWindows; ++window) Flood(window, kNet + 40 * window % 240, 40);
  EXPECT_THAT(Statuses(Run()), testing::EndsWith("eeeeeeeee"));
  config_.levers.host_rows = false;
  EXPECT_THAT(Statuses(Run()), testing::EndsWith("ddddddddd"));
}

TEST_F(Zooming, UnnamedKeysAreConfinedToEverFinerPrefixes) {
  config_.levers.host_rows = false;
  for (int window = 0; window < 6; ++window) Flood(window, kNet, 256);
  std::vector<std::string> prefixes;
  for (const nlohmann::json& result : Run()) {
    for (const nlohmann::json& entry : result.value("affected", nlohmann::json::array())) {
      const std::string keys = entry["keys"].value("ip.dst", "0.0.0.0/0");
      if (!ParsePrefix(keys).value().IsAddress()) prefixes.push_back(keys);
    }
  }
  EXPECT_THAT(prefixes, testing::ElementsAre("10.0.0.0/8", "10.0.0.0/8", "10.1.0.0/16",
                                             "10.1.0.0/16", "10.1.2.0/24", "10.1.2.0/24"));
}

TEST_F(Zooming, ItOutlastsTheCrashOfEveryStreamNode) {
  for (int window = 0; window < 7; ++window) Flood(window, kNet, 2 * 256);
  const auto crash = [](World& world, int window) {
    if (window < 2 || window > 4) return;
    world.Kill(world.Nodes(Role::kStream)[window - 2]);
    world.Boot(world.Nodes(Role::kStream)[window - 2]);
  };
  EXPECT_EQ(Statuses(Run(crash)), "deeeeeeeeeee");
}

TEST_F(Zooming, ASwitchThatLostItsZoomsStillNamesTheVictimsAndCatchesUp) {
  for (int window = 0; window < 8; ++window) Flood(window, kNet, 2 * 256);
  const auto restart = [](World& world, int window) {
    if (window != 3) return;
    world.time().RunUntil(CloseOf(kStart + window) - kSecond / 4);
    world.Kill(world.Nodes(Role::kSwitch)[0]);
    world.Boot(world.Nodes(Role::kSwitch)[0]);
  };
  const std::vector<nlohmann::json> results = Run(restart);
  EXPECT_THAT(Statuses(results), testing::MatchesRegex("deed..eeeeee"));
  EXPECT_EQ(results.at(5)["rows"].size(), 2 * 256);
}

}  // namespace
}  // namespace needlepoint::sim
