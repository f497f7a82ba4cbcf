// Faults that stop every stream node. Results may be late then, but keep their true answers.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "sim/world.h"

namespace needlepoint::sim {
namespace {

// Only the canary, with ample budget.
Workload CalmWorkload(size_t switches, int64_t stream_nodes) {
  Workload workload = MakeWorkload(Dice(0));
  net::Cluster& cluster = workload.cluster;
  cluster.config.stream_nodes = stream_nodes;
  cluster.config.budget = Config{}.budget;
  std::vector<std::string> names(switches);
  for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("s{}", i);
  cluster.topology = MakeTopology(cluster.config, names);
  std::erase_if(workload.packets, IsOfSurge);
  for (MemoryPacket& packet : workload.packets) packet.switch_index %= switches;
  workload.training.clear();
  workload.first_queries.resize(1);
  return workload;
}

void ExpectEveryWindowExact(World& world) {
  world.time().RunUntil(CloseOf(kLastWindow) + kSecond);
  Window next = kFirstWindow;
  for (const auto& [result, time, node] : world.history().commits) {
    EXPECT_EQ(result.window, next++);
    EXPECT_EQ(nlohmann::json::parse(result.line)["status"], "exact") << result.line;
    EXPECT_GE(time, CloseOf(result.window));
  }
  EXPECT_EQ(next, kLastWindow + 1);
}

TEST(Recovery, StreamNodesWhoseClocksAreAllWrongWaitAndBlameNoSwitch) {
  spdlog::set_level(spdlog::level::off);
  for (const auto& [switches, nodes] : {std::pair(4, 1), {4, 2}, {2, 5}, {1, 1}, {1, 3}}) {
    for (const Nanos error : {-2'900, -1'500, -500, 500, 1'500, 2'800}) {
      for (const Nanos moment : {-100, 1'500}) {
        SCOPED_TRACE(fmt::format("{} switches, {} nodes, {} ms off from {} ms after a close",
                                 switches, nodes, error, moment));
        const Workload workload = CalmWorkload(switches, nodes);
        World world(workload, Dice(0), nullptr);
        for (const auto& [window, now_off] : {std::pair(2, error), {8, 0}}) {
          world.time().RunUntil(CloseOf(kFirstWindow + window) + moment * kMillisecond);
          for (const NodeId node : world.Nodes(Role::kStream)) {
            world.SetClockError(node, now_off * kMillisecond);
          }
        }
        ExpectEveryWindowExact(world);
      }
    }
  }
}

}  // namespace
}  // namespace needlepoint::sim
