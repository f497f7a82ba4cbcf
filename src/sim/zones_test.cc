// A third of the core is lost at a surge's peak, and comes back.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "sim/checkers.h"
#include "sim/clients.h"

namespace needlepoint::sim {
namespace {

constexpr size_t kZoneSeeds = 40 / kSanitizerSlowdown;
constexpr uint32_t kZones = 3;
constexpr int64_t kLeastSharePerPeer = 80;  // The promises assume that a quarter covers its pings.
constexpr Nanos kLongestWayBetweenZones = 20 * kMillisecond;  // A mean round trip of 30 ms.

// Nodes that were added over time need not alternate between the zones, as those of `init` do.
Workload InZones(Workload workload, Dice dice) {
  Config& config = workload.cluster.config;
  const int64_t each = dice.Between(2, 8);
  const int64_t share = config.budget / std::exchange(config.stream_nodes, kZones * each);
  config.budget =
      std::max(share, kLeastSharePerPeer * (config.stream_nodes - 1)) * config.stream_nodes;
  config.spare_zone = true;
  const bool alternate = dice.Percent(50);
  for (int64_t id = 0; id < config.stream_nodes; ++id) {
    workload.stream_zones.push_back(std::to_string(alternate ? id % kZones : id / each));
  }
  return workload;
}

enum class Loss : uint8_t { kPower, kAllLinks, kLinksToOtherZones };

void LoseZone(World& world, const Workload& workload, uint32_t zone, Loss loss) {
  std::set<NodeId> lost = {{Role::kPlanner, zone}};
  for (const NodeId node : world.Nodes(Role::kStream)) {
    if (workload.stream_zones[node.index] == std::to_string(zone)) lost.insert(node);
  }
  for (const NodeId node : lost) {
    if (loss == Loss::kPower) world.Kill(node);
    world.conditions().cut_from_store.insert(node);
    for (const Role role : {Role::kSwitch, Role::kStream, Role::kPlanner}) {
      if (role == Role::kSwitch && loss == Loss::kLinksToOtherZones) continue;
      for (const NodeId other : world.Nodes(role)) {
        if (!lost.contains(other)) world.conditions().cuts.insert({{node, other}, {other, node}});
      }
    }
  }
}

Counters ExpectToSurviveAZone(uint64_t seed) {
  Dice dice(seed);
  Workload workload = MakeWorkload(dice.Fork());
  workload = InZones(std::move(workload), dice.Fork());
  World world(workload, dice.Fork(), nullptr);
  world.conditions() = {kLongestWayBetweenZones};
  Operator queries(world, "north", dice.Fork());
  Watcher watcher(world, dice.Fork());

  world.time().RunUntil(CloseOf(workload.surge) + dice.Between(-kSecond, kWindowLength));
  const auto loss = static_cast<Loss>(dice.Below(3));
  LoseZone(world, workload, dice.Below(kZones), loss);
  ++world.conditions().store_down;  // Its leader was there, and a vote may be split.
  world.time().RunFor(dice.Between(300 * kMillisecond, 900 * kMillisecond));
  --world.conditions().store_down;

  world.time().RunUntil(dice.Between(CloseOf(workload.surge + 1) + kSecond, StartOf(kHealWindow)));
  world.conditions() = {kLongestWayBetweenZones};
  for (const Role role : {Role::kStream, Role::kPlanner}) {
    for (const NodeId node : world.Nodes(role)) world.Boot(node);
  }
  world.time().RunUntil(CloseOf(kLastWindow + 2));

  Counters counters = world.history().counters;
  for (const Violation& violation : Check(workload, Severity::kNodes, world.history(), counters)) {
    ADD_FAILURE() << "seed " << seed << ": " << violation.what;
  }
  return counters;
}

TEST(Zones, EveryPromiseHoldsThroughTheLossOfOneAndItsReturn) {
  spdlog::set_level(spdlog::level::off);
  std::vector<Counters> runs(kZoneSeeds);
  ASSERT_TRUE(ParallelFor(kZoneSeeds, CoreCount(), [&](size_t seed, size_t /*thread*/) {
                runs[seed] = ExpectToSurviveAZone(seed);
                return absl::OkStatus();
              }).ok());
  Counters totals;
  for (const Counters& run : runs) {
    for (const auto& [name, count] : run) totals[name] += count;
  }
  for (const auto& [name, count] : totals) RecordProperty(name, std::to_string(count));
  EXPECT_GT(totals["takeovers and returns"], kZoneSeeds);
  EXPECT_GT(totals["parts: offered after the close"], 0);
}

}  // namespace
}  // namespace needlepoint::sim
