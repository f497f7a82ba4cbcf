// A result with no rows and every key in doubt is always true. This asks for the other half: with
// room and budget to spare, each row of the switches that report is a row or a suspect.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "reference/evaluator.h"
#include "reference/judge.h"
#include "sim/faults.h"

namespace needlepoint::sim {
namespace {

constexpr size_t kDeadSwitchSeeds = 120;  // A sixth have ample room, and only faults of nodes.

// Returns how many keys were only suspects.
int64_t ExpectNoKeyIsMuted(uint64_t seed) {
  Dice dice(seed);
  const Workload workload = MakeWorkload(dice.Fork(), /*spans_time=*/true);
  if (workload.tight) return 0;
  World world(workload, dice.Fork(), nullptr);
  if (ScheduleFaults(world, dice.Fork()).severity != Severity::kNodes) return 0;
  world.Kill({Role::kSwitch, 0});
  world.time().RunUntil(CloseOf(kLastWindow + 2));

  std::vector<MemoryPacket> reported = workload.packets;
  std::erase_if(reported, [](const MemoryPacket& packet) { return packet.switch_index == 0; });
  Traffic traffic = MemoryTraffic(workload.cluster.topology, kWindowLength, std::move(reported));
  traffic.timeline.stretches = {{kFirstWindow, kLastWindow}};
  std::map<std::pair<std::string, Window>, std::string> lines;
  for (const History::Commit& commit : world.history().commits)
    lines[{commit.result.query, commit.result.window}] = commit.result.line;

  int64_t suspected = 0;
  const auto truths = reference::EvaluateAll(traffic, workload.first_queries);
  for (const query::Result& truth : truths.value()) {
    const std::string& line = lines.at({truth.query, truth.window});
    const query::Result result = query::ParseResult(line, truth.columns).value();
    std::set<query::Row> muted = reference::KeysOf(truth.rows, truth);
    for (const query::Row& key : reference::KeysOf(result.rows, result)) muted.erase(key);
    suspected += std::ssize(muted);
    const std::vector<query::Row> suspects = result.suspects.value_or(std::vector<query::Row>{});
    for (const query::Row& key : reference::KeysOf(suspects, result)) muted.erase(key);
    EXPECT_EQ(muted.size(), 0) << "seed " << seed << ": " << line;
  }
  return suspected;
}

TEST(DeadSwitch, EachRowOfTheOthersIsARowOrASuspectWhileNodesFail) {
  spdlog::set_level(spdlog::level::off);
  std::vector<int64_t> suspected(kDeadSwitchSeeds);
  const auto simulate = [&](size_t seed, size_t /*thread*/) {
    suspected[seed] = ExpectNoKeyIsMuted(seed);
    return absl::OkStatus();
  };
  ASSERT_TRUE(ParallelFor(suspected.size(), CoreCount(), simulate).ok());
  EXPECT_GE(std::ssize(suspected) - std::ranges::count(suspected, 0), 5);
}

}  // namespace
}  // namespace needlepoint::sim
