#include <gtest/gtest.h>

#include "emulator/data_plane.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kPool = 3'200;
constexpr int kTurns = 100;  // In a window.

// A table that wants to spill nearly all its packets. It has a region for each of its hosts.
struct Claim {
  int packets_a_turn = 0;
  uint8_t rank = 9;
  bool reduces = false;
  int first_turn = 0;
  uint32_t hosts = 1;
};

uint32_t HostOf(size_t claim, uint32_t host) { return claim << 16 | host; }

program::Program ProgramFor(const std::vector<Claim>& claims) {
  std::vector<program::Table> tables;
  for (const Claim& claim : claims) {
    program::Table table = claim.reduces ? CountBy({{Field::kIpDst}, {Field::kIpSrc}})
                                         : DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {});
    table.regions.assign(claim.hosts, {.pool_draw = 99'999, .pool_rank = claim.rank});
    table.route_field = Field::kIpDst;
    for (uint32_t host = 0; host < claim.hosts; ++host)
      table.routes.push_back({Prefix::V4(HostOf(tables.size(), host)), host});
    table.switch_pool_draw = kPool;
    tables.push_back(table);
  }
  program::Program program = ProgramOf(tables);
  program.spill_pool = kPool;
  return program;
}

std::vector<uint32_t> SpillsHeld(const std::vector<Claim>& claims) {
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  EXPECT_EQ(plane->Install(Placed(ProgramFor(claims))), absl::OkStatus());
  plane->Begin(0);
  uint32_t source = 0;
  for (int turn = 0; turn < kTurns; ++turn) {
    const auto batch = std::make_unique<PacketBatch>();
    for (size_t c = 0; c < claims.size(); ++c) {
      for (int i = 0; turn >= claims[c].first_turn && i < claims[c].packets_a_turn; ++i)
        batch->Add(turn * kTestWindow / kTurns, TcpTo(HostOf(c, i % claims[c].hosts), ++source),
                   "");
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

TEST(SpillPool, AFloodInOneTableCostsAnotherNoSpills) {
  const std::vector<uint32_t> held = SpillsHeld({{400}, {14}});
  EXPECT_EQ(held[1], 14 * kTurns);
  EXPECT_GT(held[0], 500);
  EXPECT_LE(held[0] + held[1], kPool);
}

TEST(SpillPool, NorDoesOneThatBeginsLateOrIsSpreadOverManyRegions) {
  for (const bool reduces : {false, true}) {
    for (const uint32_t hosts : {1, 20}) {
      const Claim flood{
          .packets_a_turn = 400, .reduces = reduces, .first_turn = 40, .hosts = hosts};
      EXPECT_EQ(SpillsHeld({flood, {7}})[1], 7 * kTurns) << reduces << " " << hosts;
    }
  }
}

TEST(SpillPool, OfCountsThatDoNotAllFitTheLargestForItsWorthIsGivenUp) {
  const auto count = [](int packets, uint8_t rank) { return Claim{packets, rank, true}; };
  const auto all_of = [](int packets) { return packets * kTurns - 1; };  // One has the seat.
  EXPECT_EQ(SpillsHeld({count(100, 9), count(15, 9)})[1], all_of(15));
  EXPECT_EQ(SpillsHeld({count(24, 9), count(20, 49)})[0], all_of(24));
}

}  // namespace
}  // namespace needlepoint::emulator
