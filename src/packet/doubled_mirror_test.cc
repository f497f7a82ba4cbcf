#include "packet/doubled_mirror.h"

#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "packet/test_packets.h"

namespace needlepoint {
namespace {

using testing::HasSubstr;
using testing::Optional;

constexpr Nanos kLength = 3 * kSecond;
constexpr int kPackets = 3'000;

// How a mirror shows a packet again.
struct Copy {
  uint32_t hops_lost = 0;
  uint32_t port = 0;
  Nanos delay = 0;
  size_t cut = SIZE_MAX;
  int one_in = 1;
};

class DoubledMirrorTest : public testing::Test {
 protected:
  // Gives the packets that count, or nothing if the window is of no use. Each port has a lane.
  std::optional<int> Pass(const std::vector<Copy>& copies, bool v6 = false, bool flood = false) {
    ++window_;
    std::vector<TransitSample> lanes(2, {window_, {}, mirror_.filter()});
    int counted = 0;
    for (int i = 0; i < kPackets; ++i) {
      const Nanos time = static_cast<Nanos>(window_) * kLength + i * (kLength / kPackets);
      TestPacket packet = NumberedPacket(flood ? 5 : ++number_, v6);
      counted += lanes[0].Add(time, FrameOf(packet.Bytes())) ? 1 : 0;
      for (const Copy& copy : copies) {
        if (i % copy.one_in != 0) continue;
        packet.hops_left = 64 - copy.hops_lost;
        const std::string bytes = packet.Bytes().substr(0, copy.cut);
        counted += lanes[copy.port].Add(time + copy.delay, FrameOf(bytes, copy.port)) ? 1 : 0;
      }
    }
    lanes[0].Add(lanes[1]);
    const bool foreseen = mirror_.HasCounted(lanes[0]);
    EXPECT_EQ(mirror_.Close(lanes[0]), foreseen);
    return foreseen ? std::nullopt : std::optional(counted);
  }

  DoubledMirror mirror_{kLength};
  uint64_t window_ = 0;
  uint32_t number_ = 1;
};

class EachKindOfCopy : public DoubledMirrorTest,
                       public testing::WithParamInterface<std::tuple<std::vector<Copy>, bool>> {};

TEST_P(EachKindOfCopy, CostsOneWindowAndThenCountsOnce) {
  const auto& [copies, v6] = GetParam();
  EXPECT_EQ(Pass({}, v6), kPackets);
  EXPECT_EQ(Pass(copies, v6), std::nullopt);
  for (int i = 0; i < 30; ++i) EXPECT_EQ(Pass(copies, v6), kPackets);
  EXPECT_THAT(mirror_.Problem(), Optional(HasSubstr("`in_port` 0")));
  EXPECT_EQ(Pass({}, v6), kPackets);
  EXPECT_EQ(mirror_.Problem(), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(
    , EachKindOfCopy,
    testing::Combine(testing::Values(std::vector<Copy>{{.hops_lost = 1}},
                                     std::vector<Copy>{{.delay = 20'000}},
                                     std::vector<Copy>{{.hops_lost = 1, .delay = -20'000}},
                                     std::vector<Copy>{{.delay = 20 * kMillisecond}},
                                     std::vector<Copy>{{1, 0, -20 * kMillisecond}},
                                     std::vector<Copy>{{1, 0, 200 * kMillisecond}},
                                     std::vector<Copy>{{.hops_lost = 1, .one_in = 5}},
                                     std::vector<Copy>{{.hops_lost = 1, .port = 1, .cut = 96}},
                                     std::vector<Copy>{{.port = 1}},
                                     std::vector<Copy>{{.hops_lost = 1}, {.hops_lost = 2}}),
                     testing::Bool()));

TEST_F(DoubledMirrorTest, AFloodOfEqualPacketsStillCountsOnce) {
  const std::vector<Copy> routed = {{.hops_lost = 1}};
  EXPECT_EQ(Pass(routed), std::nullopt);
  EXPECT_EQ(Pass(routed, false, /*flood=*/true), kPackets - 1);
}

TEST_F(DoubledMirrorTest, AFloodOfRepeatedPacketsEndsNoFinding) {
  EXPECT_EQ(Pass({{}}), std::nullopt);
  for (int window = 0; window < 100; ++window) {
    TransitSample sample(window, {}, mirror_.filter());
    for (uint32_t i = 0; i < kPackets; ++i)
      sample.Add(i / 2 * kMillisecond, FrameOf(NumberedPacket(2 + i / 2 % 300, false).Bytes()));
    EXPECT_FALSE(mirror_.Close(sample));
    ASSERT_NE(mirror_.Problem(), std::nullopt) << window;
  }
  for (int i = 0; i < 20; ++i) Pass({});
  EXPECT_EQ(mirror_.filter(), nullptr);
}

TEST_F(DoubledMirrorTest, KnownBugCopiesOfHalfOfAPortsIpv6DatagramsAreFound) {
  TransitSample sample(1, {});
  for (uint32_t i = 0; i < kPackets; ++i) {
    TestPacket packet = NumberedPacket(2 + 2 * i / 3, true);
    packet.protocol = kProtoUdp;
    sample.Add(i * kMillisecond, FrameOf(packet.Bytes()));
  }
  KNOWN_BUG(EXPECT_TRUE(mirror_.Close(sample)));
}

TEST_F(DoubledMirrorTest, CopiesThatComeAndGoCostFewerAndFewerWindows) {
  int lost = 0;
  for (int i = 0; i < 300; ++i)
    lost += Pass(i % 30 == 0 ? std::vector<Copy>{{.hops_lost = 1}} : std::vector<Copy>()) ? 0 : 1;
  EXPECT_EQ(lost, 2);
  for (int i = 0; i < 40; ++i) Pass({});
  EXPECT_EQ(mirror_.filter(), nullptr);
}

TEST_F(DoubledMirrorTest, KnownBugCopiesOfAHundredthOfAPortsPacketsAreFound) {
  for (int i = 0; i < 20; ++i) Pass({{.hops_lost = 1, .one_in = 100}});
  KNOWN_BUG(EXPECT_NE(mirror_.Problem(), std::nullopt));
}

TEST_F(DoubledMirrorTest, KnownBugCopiesWithNewIdentificationsAreFound) {
  TransitSample sample(1, {});
  for (uint32_t i = 2; i < 1'000; ++i) {
    TestPacket packet = NumberedPacket(i, false);
    sample.Add(i * kMillisecond, FrameOf(packet.Bytes()));
    packet.identification += 7'777;
    --packet.hops_left;
    sample.Add(i * kMillisecond, FrameOf(packet.Bytes()));
  }
  KNOWN_BUG(EXPECT_TRUE(mirror_.Close(sample)));
}

TEST(PacketMarks, WordsOfAnotherFormAreRefused) {
  PacketMarks marks = {{{7, {{5, 60, 100, false, PacketMark::Again::kOften}}}, {9, {}}}, 6};
  std::vector<uint64_t> words = marks.Pack();
  EXPECT_EQ(PacketMarks::Unpack(words).value().Pack(), words);
  EXPECT_FALSE(PacketMarks::Unpack(std::span(words).subspan(1)));
  EXPECT_FALSE(PacketMarks::Unpack(std::span(words).first(2)));
}

}  // namespace
}  // namespace needlepoint
