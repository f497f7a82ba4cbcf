#include <gtest/gtest.h>

#include "base/known_bug.h"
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
  uint32_t quota = 0;
  int turns = 1'000'000;  // In which it has packets.

  int PacketsIn(int turn) const {
    return turn >= first_turn && turn < first_turn + turns ? packets_a_turn : 0;
  }
};

uint32_t HostOf(size_t claim, uint32_t host) { return claim << 16 | host; }

program::Program ProgramFor(const std::vector<Claim>& claims, uint32_t pool) {
  std::vector<program::Table> tables;
  for (const Claim& claim : claims) {
    program::Table table = claim.reduces ? CountBy({{Field::kIpDst}, {Field::kIpSrc}})
                                         : DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {});
    table.regions.assign(
        claim.hosts, {.spill_quota = claim.quota, .pool_draw = 999'999, .pool_rank = claim.rank});
    table.route_field = Field::kIpDst;
    for (uint32_t host = 0; host < claim.hosts; ++host)
      table.routes.push_back({Prefix::V4(HostOf(tables.size(), host)), host});
    table.switch_pool_draw = pool;
    tables.push_back(table);
  }
  program::Program program = ProgramOf(tables);
  program.spill_pool = pool;
  return program;
}

std::vector<uint32_t> SpillsHeld(const std::vector<Claim>& claims, uint32_t pool = kPool,
                                 int turns = kTurns, int workers = 1) {
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1, workers);
  EXPECT_EQ(plane->Install(Placed(ProgramFor(claims, pool))), absl::OkStatus());
  plane->Begin(0);
  uint32_t source = 0;
  int batches = 0;
  for (int turn = 0; turn < turns; ++turn) {
    const auto batch = std::make_unique<PacketBatch>();
    for (size_t c = 0; c < claims.size(); ++c) {
      for (int i = 0; i < claims[c].PacketsIn(turn); ++i) {
        batch->Add(turn * kTestWindow / turns, TcpTo(HostOf(c, i % claims[c].hosts), ++source), "");
        if (!batch->Full()) continue;
        plane->Process(*batch, batches++ % workers);
        batch->Clear();
      }
    }
    plane->Process(*batch, batches++ % workers);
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

TEST(SpillPool, AFloodCanUseMostOfThePoolAndStillLeavesAQuietCountItsSpills) {
  const std::vector<uint32_t> held = SpillsHeld({{400}, {1, 9, true}}, 60'000, 1'000);
  EXPECT_GT(held[0], 60'000 * 9 / 10);
  EXPECT_EQ(held[1], 999);
  EXPECT_EQ(SpillsHeld({{400, 9, true}, {14, 9, true}})[1], 14 * kTurns - 1);
}

// A draw that hid a loss would clear a key that is over its threshold.
TEST(SpillPool, ADrawTellsOfLossesUnlessItLiesInAThinSampleThatIsWhole) {
  std::vector<Packet> packets(20'000);
  for (uint32_t source = 0; Packet & packet : packets) packet = TcpTo(1, ++source);
  const auto tells_of_loss = [&](uint32_t reserve, int halvings) {
    program::Table table = DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}},
                                      {.sample_shift = 1, .spill_reserve = reserve});
    table.counts_thin_pairs = true;
    const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
    EXPECT_EQ(plane->Install(Placed(ProgramOf({table}))), absl::OkStatus());
    const program::Ask ask{.limit = ~0U, .draw = {{.below = uint64_t{1} << (64 - halvings)}}};
    const auto section = RunWindow(*plane, 0, packets)->Answer(ask);
    return section && std::ranges::any_of(section->drawn, &program::Drawn::unspilled);
  };
  EXPECT_FALSE(tells_of_loss(5'000, 1 + program::kReserveShift));
  EXPECT_TRUE(tells_of_loss(5'000, program::kReserveShift));
  EXPECT_TRUE(tells_of_loss(100, 1 + program::kReserveShift));
}

// These have a default switch's pool, a turn each millisecond, and about the quota that a plan
// gives.
TEST(SpillPool, AWideFloodThatBeginsAtOnceCostsASmallerCountNoSpills) {
  std::vector<Claim> claims(4, {.packets_a_turn = 1'200, .first_turn = 2'400, .hosts = 20});
  claims.push_back({.packets_a_turn = 10, .reduces = true, .quota = 250});
  EXPECT_EQ(SpillsHeld(claims, 600'000, 3'000).back(), 29'999);
}

TEST(SpillPool, IsAsFairWhenWorkersQueueTheirUpdates) {
  for (const int workers : {2, 3, 8}) {
    SCOPED_TRACE(workers);
    for (const bool reduces : {false, true}) {
      for (const uint32_t hosts : {1, 20}) {
        const Claim flood{
            .packets_a_turn = 400, .reduces = reduces, .first_turn = 40, .hosts = hosts};
        EXPECT_EQ(SpillsHeld({flood, {7}}, kPool, kTurns, workers)[1], 7 * kTurns)
            << reduces << " " << hosts;
      }
    }
    std::vector<Claim> claims(4, {.packets_a_turn = 1'200, .first_turn = 2'400, .hosts = 20});
    claims.push_back({.packets_a_turn = 10, .reduces = true, .quota = 250});
    EXPECT_EQ(SpillsHeld(claims, 600'000, 3'000, workers).back(), 29'999);
  }
}

// Whether the count loses any depends on when its updates come, so the flood tries several starts.
TEST(SpillPool, KnownBugNorDoesOneThatBeginsEarlyInTheWindow) {
  std::vector<uint32_t> held;
  for (const int first_turn : {100, 130, 150, 160, 170}) {
    std::vector<Claim> claims(
        8, {.packets_a_turn = 1'200, .first_turn = first_turn, .hosts = 20, .turns = 200});
    claims.push_back({.packets_a_turn = 10, .reduces = true, .quota = 250});
    held.push_back(SpillsHeld(claims, 600'000, 3'000).back());
  }
  KNOWN_BUG(EXPECT_EQ(std::ranges::min(held), 29'999));
}

TEST(SpillPool, KnownBugABurstOfAThirtiethOfAnIdlePoolIsHeld) {
  const Claim burst{.packets_a_turn = 20'000, .reduces = true, .quota = 172, .turns = 1};
  KNOWN_BUG(EXPECT_EQ(SpillsHeld({burst}, 600'000, 3'000).back(), 19'999));
}

}  // namespace
}  // namespace needlepoint::emulator
