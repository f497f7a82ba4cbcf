#include <gtest/gtest.h>

#include "emulator/data_plane.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kPool = 3'200;
constexpr int kTicks = 100;  // In a window.

struct Claim {
  uint32_t floor = 0;
  int packets_a_tick = 0;
};

// Each claim is a table that spills all the packets of one host.
std::vector<uint32_t> SpillsHeld(const std::vector<Claim>& claims) {
  std::vector<program::Table> tables;
  for (const Claim& claim : claims) {
    program::Table table = DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}},
                                      {.pool_draw = 99'999, .pool_floor = claim.floor});
    table.route_field = Field::kIpDst;
    table.routes = {{Prefix::V4(tables.size()), 0}};
    table.switch_pool_draw = kPool;
    tables.push_back(table);
  }
  program::Program program = ProgramOf(tables);
  program.spill_pool = kPool;
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  EXPECT_TRUE(plane->Install(Placed(std::move(program))).ok());
  plane->Begin(0);
  for (int tick = 0; tick < kTicks; ++tick) {
    const auto batch = std::make_unique<PacketBatch>();
    for (uint32_t host = 0; host < claims.size(); ++host) {
      for (int i = 0; i < claims[host].packets_a_tick; ++i)
        batch->Add(tick * kTestWindow / kTicks, TcpTo(host), "");
    }
    plane->Process(*batch);
  }
  const auto snapshot = plane->Seal();
  std::vector<uint32_t> held;
  for (uint32_t view = 0; view < claims.size(); ++view) {
    const auto section = snapshot->Answer({.view = view, .summary = true});
    held.push_back(
        section.value_or(program::Section()).summary.value_or(program::Summary()).spills_held);
  }
  return held;
}

TEST(SpillPool, AFloodTakesOnlyWhatABetterClaimLeaves) {
  const std::vector<uint32_t> held = SpillsHeld({{kPool, 400}, {0, 10}});
  EXPECT_EQ(held[1], 10 * kTicks);
  EXPECT_GT(held[0], 500);
}

TEST(SpillPool, AFloodedTableLeavesHalfToTheNext) {
  EXPECT_EQ(SpillsHeld({{0, 400}, {0, 7}}), (std::vector<uint32_t>{kPool / 2, 7 * kTicks}));
}

TEST(SpillPool, AFloodedCountLeavesTheLastSpillsToAQuietOneOfItsRank) {
  std::vector<program::Table> tables;
  std::vector<Packet> packets;
  for (const uint32_t sources : {2 * kPool, 20U}) {
    const uint32_t host = tables.size();
    program::Table& table =
        tables.emplace_back(CountBy({{Field::kIpSrc}}, {.cells = 1, .pool_draw = 99'999}));
    table.route_field = Field::kIpDst;
    table.routes = {{Prefix::V4(host), 0}};
    table.switch_pool_draw = kPool;
    for (uint32_t source = 1; source <= sources; ++source) packets.push_back(TcpTo(host, source));
  }
  program::Program program = ProgramOf(tables);
  program.spill_pool = kPool;
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  ASSERT_TRUE(plane->Install(Placed(std::move(program))).ok());
  const auto snapshot = RunWindow(*plane, 0, packets);
  const auto summary_of = [&](uint64_t view) {
    const auto section = snapshot->Answer({.view = view, .summary = true});
    return section.value_or(program::Section()).summary.value_or(program::Summary());
  };
  EXPECT_GT(summary_of(0).spills_held, kPool * 9 / 10);
  EXPECT_GT(summary_of(1).spills_held, 0);
  EXPECT_TRUE(summary_of(1).spills_whole);
}

// So a surge can degrade a distinct count that it misses, if that spills more than was expected.
TEST(SpillPool, KnownBugAFloodInOneTableCostsAnotherNoSpills) {
  EXPECT_EQ(SpillsHeld({{0, 400}, {0, 14}})[1], SpillsHeld({{0, 0}, {0, 14}})[1]);
}

}  // namespace
}  // namespace needlepoint::emulator
