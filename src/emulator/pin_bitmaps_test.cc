#include <gmock/gmock.h>

#include <set>

#include "emulator/test_programs.h"
#include "program/key.h"

namespace needlepoint::emulator {
namespace {

constexpr uint32_t kNet = 0x0a000100;
constexpr program::Operand kHost = {Field::kIpDst};
constexpr program::Operand kNetOfHost = {.field = Field::kIpDst, .v4_bits = 24};

program::Table HostsByNet(program::Region region) {
  program::Table table = DistinctBy({kNetOfHost}, {kHost}, region);
  table.pin_bitmaps = true;
  return table;
}

TEST(PinBitmaps, HoldOnlyTheBitsThatTheKeyLeavesFree) {
  const auto mask = [](program::Operand key, program::Operand element) {
    return program::BitmapMask(DistinctBy({key}, {element}, {}));
  };
  EXPECT_EQ(mask(kNetOfHost, kHost), 0xff);
  EXPECT_EQ(mask({.field = Field::kIpDst, .v4_bits = 20}, kNetOfHost), 0xf00);
  EXPECT_EQ(mask(kHost, {Field::kIpTtl}), 0xff);
  EXPECT_EQ(mask({.field = Field::kIpDst, .v4_bits = 23}, kHost), 0);
  EXPECT_EQ(mask(kNetOfHost, {Field::kIpSrc}), 0);
  EXPECT_EQ(mask(kHost, {.field = Field::kTcpDstPort, .mask = 0x101}), 0);
}

TEST(PinBitmaps, AreChargedAndRefusedWhereElementsAreTooMany) {
  const int64_t plain = program::PricesOf(DistinctBy({kNetOfHost}, {kHost}, {}), {}).pin;
  EXPECT_EQ(program::PricesOf(HostsByNet({}), {}).pin, plain + program::kBanks * 256);
  program::Program program = ProgramOf({HostsByNet({})});
  program.tables[0].elements = {{Field::kIpSrc}};
  EXPECT_THAT(program::Place(program, {}).message(), testing::HasSubstr("bitmap"));
}

TEST(PinBitmaps, GiveEveryHostOnceThoughAFewAreFloodedAndNothingMaySpill) {
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 0);
  ASSERT_EQ(plane->Install(Placed(ProgramOf({HostsByNet({.pins = 1, .cache_slots = 2})}))),
            absl::OkStatus());
  plane->Apply({.pins = {{kNet}}});
  for (const uint32_t hosts : {256, 70}) {
    std::vector<Packet> packets;
    for (uint32_t i = 0; i < 8 * hosts; ++i) {
      for (const uint32_t host : {kNet + i % 8, kNet + i / 8, kNet + 256 + i})
        packets.push_back(TcpTo(host));
    }
    const program::Section section =
        *RunWindow(*plane, hosts, packets)
             ->Answer(
                 {.limit = 1'000,
                  .probes = {{{kNet}, 0}},
                  .fetches = {{.of = program::Fetch::Of::kKey, .key = {kNet}, .limit = 1'000}}});
    EXPECT_TRUE(section.keys.at(0).whole);
    EXPECT_EQ(section.keys[0].counted[0], hosts);
    std::set<program::Key> elements;
    for (const program::Spill& spill : section.spills) elements.insert(spill.element);
    EXPECT_EQ(elements.size(), hosts);
    EXPECT_EQ(section.spills.size(), hosts);
  }
}

}  // namespace
}  // namespace needlepoint::emulator
