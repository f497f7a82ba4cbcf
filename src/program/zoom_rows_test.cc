#include "program/zoom_rows.h"

#include <gtest/gtest.h>

#include "emulator/test_programs.h"

namespace needlepoint::program {
namespace {

// Two tables that every IPv4 packet matches.
Program ZoomingProgram(const SwitchLimits& limits = {}) {
  Program program = emulator::ProgramOf({2, emulator::CountBy({{Field::kIpDst}})});
  program.zoom = {.prefixes = {{0, 512, 7}, {1, 512, 7}},
                  .hosts = {{0, 1}, {0}, 4, 100, 0, std::vector<Seat>(2)}};
  return *emulator::Placed(std::move(program), limits);
}

StageUsage AllStages(const Program& program) {
  StageUsage all;
  for (const StageUsage& stage : UsageOf(program, {}).stages) {
    for (const auto part : {&StageUsage::units, &StageUsage::register_bits, &StageUsage::tables,
                            &StageUsage::ternary_entries, &StageUsage::exact_entries}) {
      all.*part += stage.*part;
    }
  }
  return all;
}

TEST(ZoomRows, AreChargedTheirUnitsBitsAndEntries) {
  Program program = ZoomingProgram();
  const StageUsage with = AllStages(program);
  program.zoom = {};
  const StageUsage without = AllStages(program);
  EXPECT_EQ(with.units - without.units, 6);
  EXPECT_EQ(with.register_bits - without.register_bits,
            kBanks * 2 * (512 * 32 + 4 * 256 * 32 + 4 * 87));
  EXPECT_EQ(with.tables - without.tables, 4);
  EXPECT_EQ(with.ternary_entries - without.ternary_entries, 14);
  EXPECT_EQ(with.exact_entries - without.exact_entries, 108);
}

TEST(ZoomRows, GiveWayToTables) {
  const SwitchLimits limits = {.stages = 2, .stateful_per_stage = 2};
  const Program program = ZoomingProgram(limits);
  EXPECT_TRUE(program.zoom.IsEmpty());
  EXPECT_EQ(Check(program, limits, kSecond), absl::OkStatus());
}

TEST(ZoomRows, ThatBreakARuleAreRefused) {
  const Program good = ZoomingProgram();
  ASSERT_EQ(Check(good, {}, kSecond), absl::OkStatus());
  const std::vector<void (*)(Program&)> faults = {
      [](Program& p) { p.zoom.prefixes[0].seat = p.zoom.prefixes[1].seat; },
      [](Program& p) { p.zoom.prefixes[0].seat = p.tables[1].seats[1]; },
      [](Program& p) { p.zoom.prefixes[0].seat.unit = 8; },
      [](Program& p) { p.zoom.prefixes[0].seat.stage = 16; },
      [](Program& p) { p.zoom.prefixes[0].table = 2; },
      [](Program& p) { p.zoom.prefixes[0].counters = 255; },
      [](Program& p) { p.zoom.prefixes[0].zooms = 20'000; },
      [](Program& p) { p.zoom.hosts.seats[0] = p.zoom.hosts.seats[1]; },
      [](Program& p) { p.zoom.hosts.blocks = 1'000; },
      [](Program& p) { p.zoom.hosts.lookup_stage = 5; },
      [](Program& p) { p.zoom.hosts.claimers = {7}; },
      [](Program& p) { std::ranges::reverse(p.zoom.hosts.claim_seats); },
      [](Program& p) { p.tables[1].keys = {{Field::kIpSrc}}; }};
  for (size_t i = 0; i < faults.size(); ++i) {
    Program bad = good;
    faults[i](bad);
    EXPECT_FALSE(Check(bad, {}, kSecond).ok()) << i;
  }
}

}  // namespace
}  // namespace needlepoint::program
