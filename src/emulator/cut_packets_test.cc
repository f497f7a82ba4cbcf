#include <gtest/gtest.h>

#include "emulator/test_programs.h"
#include "packet/frame_parser.h"
#include "packet/frame_writer.h"

namespace needlepoint::emulator {
namespace {

constexpr size_t kUpToPorts = 40;

Packet Snapped(const Packet& whole, size_t bytes, uint32_t in_port = 0) {
  Packet cut;
  ParseFrame({Link::kEthernet, WriteFrame(whole, "").substr(0, bytes), whole.Bits(Field::kFrameLen),
              in_port},
             cut);
  return cut;
}

program::Table CountIf(program::Rule rule) {
  program::Table table = CountBy({{Field::kIpDst}});
  table.match = {std::move(rule)};
  return table;
}

// For each table its count, with "+" if that is only a lower bound.
std::string CountsIn(DataPlane& plane, size_t tables, Window window,
                     const std::vector<Packet>& packets) {
  const auto snapshot = RunWindow(plane, window, packets);
  std::string counts;
  for (uint64_t view = 0; view < tables; ++view) {
    const program::Section section =
        snapshot->Answer({.view = view, .summary = true}).value_or(program::Section());
    counts += fmt::format("{}{} ", section.summary.value_or(program::Summary()).packets,
                          section.state == program::Section::State::kPartial ? "+" : "");
  }
  return counts;
}

TEST(CutPackets, OnlyTablesThatCouldReadWhatWasCutArePartial) {
  program::Test not_ack = Equals(Field::kTcpFlagsAck, 1);
  not_ack.negated = true;
  const std::vector<program::Table> tables = {CountIf({Equals(Field::kTcpDstPort, 80)}),
                                              CountIf({Equals(Field::kTcpFlagsAck, 1)}),
                                              CountIf({not_ack}),
                                              CountIf({Equals(Field::kTcpDstPort, 22), not_ack}),
                                              CountBy({{Field::kUdpDstPort}}),
                                              CountBy({{Field::kTcpLen}}),
                                              MirrorOf({Field::kTcpWindow}, {})};
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  ASSERT_TRUE(plane->Install(Placed(ProgramOf(tables))).ok());
  EXPECT_EQ(CountsIn(*plane, tables.size(), 0, {TcpTo(1), Snapped(TcpTo(1), kUpToPorts)}),
            "2 1+ 0+ 0 0 1+ 1+ ");
  // Nor does the next window suffer, or a packet from a core port matter.
  EXPECT_EQ(CountsIn(*plane, tables.size(), 1, {TcpTo(1), Snapped(TcpTo(1), kUpToPorts, 7)}),
            "1 1 0 0 0 1 1 ");
}

TEST(CutPackets, APortNumberMayBeAsLargeAsLinuxs) {
  const std::vector<program::Table> tables = {CountIf({Equals(Field::kInPort, 65'543)}),
                                              CountIf({Equals(Field::kInPort, kHighestPort)})};
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  ASSERT_TRUE(plane->Install(Placed(ProgramOf(tables))).ok());
  EXPECT_EQ(CountsIn(*plane, tables.size(), 0, {Snapped(TcpTo(1), 999, 65'543)}), "1 0 ");
  EXPECT_EQ(CountsIn(*plane, tables.size(), 1, {Snapped(TcpTo(1), 999, kHighestPort)}), "0 1 ");
}

TEST(CutPackets, ACorePortNeitherCountsNorCastsDoubt) {
  const std::vector<program::Table> tables = {CountIf({Equals(Field::kInPort, 7)}),
                                              CountIf({Equals(Field::kTcpFlagsAck, 1)})};
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  ASSERT_TRUE(plane->Install(Placed(ProgramOf(tables))).ok());
  EXPECT_EQ(CountsIn(*plane, tables.size(), 0,
                     {Snapped(TcpTo(1), 999, 7), Snapped(TcpTo(1), kUpToPorts, 7)}),
            "0 0 ");
}

// A switch's source does not know which switch it feeds.
TEST(CutPackets, TheSwitchAndSiteAreThoseOfThePlane) {
  const program::Test ack = Equals(Field::kTcpFlagsAck, 1);
  const std::vector<program::Table> tables = {CountIf({Equals(Field::kSwitch, 1), ack}),
                                              CountIf({Equals(Field::kSite, 1), ack}),
                                              CountIf({Equals(Field::kSwitch, 0), ack})};
  const auto plane = DataPlane::Create({}, kTestWindow, kTestTopology, 1);
  ASSERT_TRUE(plane->Install(Placed(ProgramOf(tables))).ok());
  EXPECT_EQ(CountsIn(*plane, tables.size(), 0, {Snapped(TcpTo(1), 40)}), "0+ 0+ 0 ");
}

}  // namespace
}  // namespace needlepoint::emulator
