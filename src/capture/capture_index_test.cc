#include "capture/capture_index.h"

#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "capture/test_records.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(CaptureIndexTest, RecordedDropsMarkTheWindowsThatTheyMayBeIn) {
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(4, 0)), "........");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(4, 9)), ".xxxx...");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(0, 9, 7)), ".xxxxxxx");
  EXPECT_EQ(Lacking(Record(2) + Record(3) + Statistics(1, 9)), ".xxxxxxx");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Statistics(3, 0) + Record(4) + Statistics(4, 9) +
                    Record(6) + Statistics(6, 9)),
            "...xx...");
  EXPECT_EQ(Lacking(Record(1) + Record(3) + Record(5, kFrame, "0004 0008 0000000000000002") +
                    Record(6, kFrame, "0004 0008 0000000000000000")),
            "...xxx..");
}

TEST_F(CaptureIndexTest, ACaptureThatIsCutShortLacksAllThatMayHaveFollowed) {
  const std::string part = Record(7).substr(0, 40);
  EXPECT_EQ(Lacking(Record(1) + Record(5) + part), ".....xxx");
  EXPECT_EQ(Lacking(Record(3) + Record(1) + Record(5) + part), "...xxxxx");
}

TEST_F(CaptureIndexTest, AFilterByDirectionLosesWhatCameBeforeAnInterfacesFirstPacket) {
  const std::string two =
      Interface(1, "a0", "inbound") + Interface(1, "b0", "tcp and not outbound");
  rules_.ports = {0, 1};
  EXPECT_EQ(Lacking(Index(Record(1) + Record(4, kFrame, "", 1) + Record(6), two)), "xxxxx...");
  EXPECT_EQ(Lacking(Index(Record(1) + Record(6), two)), "xxxxxxxx");
  rules_.ports = {0};
  EXPECT_EQ(Lacking(Index(Record(1) + Record(6), two)), "xx......");
  EXPECT_EQ(Lacking(Index(Record(1), Interface(1, "a0", "tcp"))), "........");
  EXPECT_EQ(Fate(Cooked(0, Way::kIn), Interface(kCooked2, "any", "inbound")), "k");
}

TEST_F(CaptureIndexTest, AFilterByDirectionLosesPacketsOnceInEachRunOfDumpcap) {
  const auto lacking = [&](int64_t second_number) {
    const std::string start = kBigSection + Interface(1, "a0", "inbound");
    return Lacking(*IndexCapture(
        {{.path = Save("a", start + Record(1) + Record(3)), .number = 1, .first_number = 1},
         {.path = Save("b", start + Record(5)), .number = second_number, .first_number = 1}},
        kSecond));
  };
  EXPECT_EQ(lacking(2), "xx......");
  EXPECT_EQ(lacking(1), "xx.xxx..");
}

std::string Long(size_t ip_bytes, const std::string& protocol = "06") {
  return Ipv4(protocol, kTcp + std::string(2 * (ip_bytes - 40), '6'));
}

std::string On(const std::string& macs, int64_t second, const std::string& ip) {
  return Record(second, macs + "0800" + ip);
}

TEST_F(CaptureIndexTest, APacketOverTheMtuDegradesItsWindow) {
  const std::string frames = On(kMacs, 1, Long(1'500)) + On(kMacs, 3, Long(1'501)) +
                             On(kMacs, 4, Long(9'000)) + On(kMacs, 6, Long(14'532, "11"));
  EXPECT_EQ(Lacking(frames), "...xx.x.");
  EXPECT_THAT(Index(frames).warnings,
              ElementsAre(testing::AllOf(HasSubstr("14532 bytes"), HasSubstr("ethtool"))));
  rules_.mtu = 9'000;
  EXPECT_EQ(Lacking(frames), "......x.");
}

TEST_F(CaptureIndexTest, AnIpLengthThatTheFrameDoesNotHaveShowsNoOffload) {
  EXPECT_EQ(Lacking(On(kMacs, 1, Long(1'500).replace(5, 4, "ffff"))), "........");
}

TEST_F(CaptureIndexTest, OnlyFramesThatCountOnALinkWithAnMtuAreMeasured) {
  const std::string any = Interface(kCooked2);
  EXPECT_EQ(Fate(Cooked(1, Way::kIn, Long(14'532), kLoopbackDevice), any), "k");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, Long(14'532), /*device=*/32), any), "k");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn, Long(14'532)), any), "k degraded");
  EXPECT_EQ(Fate(Cooked(2, Way::kIn) + Cooked(3, Way::kOut, Long(14'532)), any), "k-");
}

TEST_F(CaptureIndexTest, BlankEthernetAddressesAloneMakeNoLoopback) {
  const auto between = [&](const std::string& ends) {
    return Lacking(On(std::string(24, '0'), 1, Ipv4("06", kTcp + std::string(9'000, '6'), ends)));
  };
  EXPECT_EQ(between(kEnds), ".x......");
  EXPECT_EQ(between("7f000001 7f000035"), "........");
  EXPECT_EQ(between("c0000201 c0000201"), "........");
}

TEST_F(CaptureIndexTest, ASegmentOverItsReceiversSizeDegradesItsWindow) {
  const std::string syn =
      On(kMacs, 1,
         Ipv4("06", "0050 04d2 00000001 00000000 7002 2000 00000000 01010402 02040258",
              "c6336407 c0000201"));
  const auto data = [](int64_t second, size_t bytes, const std::string& ends = kEnds) {
    const std::string header = "04d2 0050 00000001 00000002 5010 2000 00000000";
    return On(kMacs, second, Ipv4("06", header + std::string(2 * bytes, '6'), ends));
  };
  const std::string segments = data(2, 600) + data(3, 601) + data(4, 1'200, kOtherEnds);
  EXPECT_EQ(Lacking(segments), "........");
  EXPECT_EQ(Lacking(syn + segments), "...x....");
  EXPECT_FALSE(Index(syn + segments).doubtful.Has(2));
  EXPECT_THAT(Index(syn + data(2, 1'199) + data(3, 1'200)).doubtful.words, ElementsAre(0b100));
  rules_.mtu = 65'535;
  EXPECT_EQ(Lacking(syn + segments), "........");
}

std::string SegmentWhere600AreAllowed(size_t bytes) {
  const std::string syn = "0050 04d2 00000001 00000000 6002 2000 00000000 02040258";
  const std::string data = "04d2 0050 00000001 00000002 5010 2000 00000000";
  return On(kMacs, 1, Ipv4("06", syn, "c6336407 c0000201")) +
         On(kMacs, 1, Ipv4("06", data + std::string(2 * bytes, '6')));
}

// Segments of 600 and 100 bytes, of which neither has the frame's length.
TEST_F(CaptureIndexTest, KnownBugASegmentMergedWithAShortOneCountsWithTheirJointLength) {
  KNOWN_BUG(EXPECT_TRUE(Index(SegmentWhere600AreAllowed(700)).doubtful.Has(1)));
}

TEST_F(CaptureIndexTest, KnownBugAFloodOfTwiceItsVictimsSegmentSizeIsLeftOut) {
  KNOWN_BUG(EXPECT_FALSE(Index(SegmentWhere600AreAllowed(1'200)).doubtful.Has(1)));
}

TEST_F(CaptureIndexTest, ALostPieceOfSeveralInterfacesReachesIntoItsNeighbours) {
  const auto lacking = [&](const std::string& interfaces) {
    const std::string start = kBigSection + interfaces;
    return Lacking(*IndexCapture({{.path = Save("a", start + Record(0) + Record(3)), .number = 0},
                                  {.path = Save("b", start + Record(4) + Record(7)), .number = 2}},
                                 kSecond));
  };
  EXPECT_EQ(lacking(Interface(1)), "...xx...");
  EXPECT_EQ(lacking(Interface(1) + Interface(1)), "..xxxx..");
}

TEST_F(CaptureIndexTest, ASectionThatRepeatsAnEarlierOneIsRefused) {
  const std::string next = kBigSection + Interface(1);
  EXPECT_EQ(Fate(Record(1) + Record(3) + next + Record(2) + Record(4)), "kkkk");
  EXPECT_EQ(Fate(Record(1) + Record(3) + next + Record(1) + Record(3)), "refused");
  const std::string shared = Record(2) + Record(3, kOtherMacs + "0800" + kSyn);
  EXPECT_EQ(Fate(Record(1) + shared + next + shared + Record(4)), "refused");
}

TEST_F(CaptureIndexTest, ErfsMetadataAndPaddingAreNoPackets) {
  const auto erf = [](uint32_t type, uint32_t interface) {
    return Record(1, fmt::format("0000000000000000 {:02x}04 0048 0000 0036 0000 {}", type, kFrame),
                  "", interface);
  };
  const std::string blocks = Interface(197) + erf(27, 0) + erf(2, 0) + erf(48, 0) + erf(27, 1);
  EXPECT_EQ(Fate(blocks, Interface(197)), "-k--");
  EXPECT_THAT(Index(blocks, Interface(197)).warnings, IsEmpty());
}

TEST_F(CaptureIndexTest, APortNumberOfOver31BitsIsRefused) {
  EXPECT_EQ(Fate(Cooked(0x7fffffff, Way::kIn, kSyn), Interface(kCooked2)), "k");
  const std::string bytes = kBigSection + Interface(kCooked2) + Cooked(0x80000000, Way::kIn, kSyn);
  EXPECT_THAT(IndexCapture({{Save("a", bytes)}}, kSecond, {}).status().ToString(),
              HasSubstr("a record is damaged"));
}

TEST_F(CaptureIndexTest, WarnsOfMirrorSessionsAndCountsUnreadableFrames) {
  const auto in_ip = [](const std::string& protocol, const std::string& data) {
    return Record(1, kMacs + "0800" + Ipv4(protocol, data));
  };
  const std::string erspan = in_ip("2f", "1000 88be 00000001 100a000100000000" + kFrame);
  const std::string vxlan = in_ip("11", "c350 12b5 0046 0000 08000000 00000100" + kFrame);
  EXPECT_THAT(Index(erspan + Record(1) + Record(1)).warnings, ElementsAre(HasSubstr("ERSPAN")));
  EXPECT_THAT(Index(vxlan + vxlan + Record(1)).warnings, ElementsAre(HasSubstr("VXLAN")));
  EXPECT_THAT(Index(vxlan + Record(1) + Record(1, kMacs + "0806 0001")).warnings, IsEmpty());
  EXPECT_THAT(
      Index(Record(1, kMacs + "88e5 2c00 00000001") + Record(1) + Record(1, kMacs + "0800 45"))
          .warnings,
      ElementsAre(
          testing::AllOf(HasSubstr("2 of 3 frames could not be read"), HasSubstr("0x88e5"))));
}

}  // namespace
}  // namespace needlepoint
