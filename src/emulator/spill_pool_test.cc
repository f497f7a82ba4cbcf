#include <gtest/gtest.h>

#include "emulator/data_plane.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

// Of a table that gets seven packets, after another has had `flood`.
uint64_t SpillsHeldAfter(size_t flood) {
  const auto of_host = [](uint32_t host) {
    program::Table table = DistinctBy({{Field::kIpDst}}, {{Field::kIpSrc}}, {.pool_draw = 99});
    table.route_field = Field::kIpDst;
    table.routes = {{Prefix::V4(host), 0}};
    table.switch_pool_draw = 99;
    return table;
  };
  program::Program program = ProgramOf({of_host(0), of_host(1)});
  program.views = {{0, 0, 0, {0}}, {1, 1, 1, {0}}};
  program.spill_pool = 16;
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  EXPECT_TRUE(plane->Install(Placed(std::move(program))).ok());
  std::vector<Packet> packets(flood, TcpTo(0));
  packets.insert(packets.end(), 7, TcpTo(1));
  const program::Section section = RunWindow(*plane, 0, packets)
                                       ->Answer({.view = 1, .summary = true})
                                       .value_or(program::Section());
  return section.summary.value_or(program::Summary()).spills_held;
}

// So a surge can degrade a query that it misses, if that needs more spills than its own quota.
TEST(SpillPool, KnownBugAFloodInOneTableCostsAnotherNoSpills) {
  EXPECT_EQ(SpillsHeldAfter(50), SpillsHeldAfter(0));
}

}  // namespace
}  // namespace needlepoint::emulator
