// Why a result that is keyed by source can have every key in doubt in a spoofed flood.
#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/wire.h"
#include "emulator/test_programs.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kPackets = 2'000;
constexpr uint32_t kSpills = 100;

// All that the switch holds: every entry, and every spill.
program::Section ReadWhole(const std::vector<Packet>& packets) {
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
  const program::Table table =
      DistinctBy({{Field::kIpSrc}}, {{Field::kIpDst}}, {.cells = 1, .spill_quota = kSpills});
  EXPECT_TRUE(plane->Install(Placed(ProgramOf({table}))).ok());
  return RunWindow(*plane, 1, packets)
      ->Answer({.limit = kPackets, .summary = true, .cutoff = 0, .fetches = {{.limit = kPackets}}})
      .value();
}

// So an entry that left out any of these sources would be false for one of the two inputs.
TEST(SpoofedFlood, AFullCellIsTheSameWithASpreaderAtAnyAddress) {
  std::vector<Packet> flood;
  flood.reserve(kPackets);
  for (uint32_t i = 0; i < kPackets; ++i) flood.push_back(TcpTo(i % 4, Mix(i)));
  const std::string without = wire::Encode(ReadWhole(flood));
  ASSERT_GT(without.size(), kSpills);
  for (uint32_t network = 0; network < 256; ++network) {
    std::vector<Packet> with_spreader = flood;
    for (uint32_t target = 0; target < 100; ++target)
      with_spreader[kPackets / 2 + target] = TcpTo(target, network << 24 | 1);
    EXPECT_EQ(wire::Encode(ReadWhole(with_spreader)), without) << network;
  }
}

}  // namespace
}  // namespace needlepoint::emulator
