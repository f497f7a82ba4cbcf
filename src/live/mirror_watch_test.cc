#include "live/mirror_watch.h"

#include <fcntl.h>
#include <linux/if_tun.h>

#include "live/test_links.h"
#include "packet/test_tunnels.h"

namespace needlepoint {
namespace {

using testing::SizeIs;

MirrorWatch::Part PartOf(std::optional<MirrorTunnel> setting,
                         const std::vector<std::string>& frames) {
  MirrorWatch::Part part = {frames.size()};
  for (const std::string& hex : frames) {
    const std::string bytes = Hex(hex);
    Frame frame = {Link::kEthernet, bytes};
    part.tally.Take(setting, frame);
  }
  return part;
}

TEST(MirrorWatch, JudgesTheQueuesTogether) {
  constexpr MirrorTunnel kSetting = MirrorTunnel::kErspan;
  MirrorWatch named({.tunnel = kSetting}, 2, {});
  EXPECT_EQ(named.Report(1, PartOf(kSetting, {InErspan(1), InErspan(3), InErspan(6)}))->dropped, 0);
  EXPECT_EQ(named.Report(1, PartOf(kSetting, {InErspan(2), InErspan(4)}))->dropped, 1);

  MirrorWatch unnamed({}, 2, {});
  EXPECT_FALSE(unnamed.Report(1, PartOf({}, {200, InErspan(1)}))->is_in_doubt);
  EXPECT_FALSE(unnamed.Report(1, PartOf({}, {300, MirroredSyn()}))->is_in_doubt);
}

TEST(MirrorWatch, AFindingHoldsThroughQuietWindows) {
  MirrorWatch watch({}, 1, {});
  Nanos end = 0;
  const auto doubts = [&](size_t count, const std::string& frame) {
    return watch.Report(++end, PartOf({}, {count, frame}))->is_in_doubt;
  };
  EXPECT_FALSE(doubts(5, InErspan(1)));
  EXPECT_TRUE(doubts(5, InErspan(1)));
  EXPECT_FALSE(doubts(100, MirroredSyn()));
  EXPECT_FALSE(doubts(3, InErspan(1)));
  EXPECT_TRUE(doubts(100, InErspan(1)));
  EXPECT_TRUE(doubts(3, MirroredSyn()));
  EXPECT_FALSE(doubts(100, MirroredSyn()));
}

TEST(MirrorWatch, ATunnelThatNeverComesIsInDoubt) {
  constexpr MirrorTunnel kSetting = MirrorTunnel::kErspan;
  MirrorWatch watch({.tunnel = kSetting}, 1, {});
  EXPECT_TRUE(watch.Report(1, PartOf(kSetting, {100, MirroredSyn()}))->is_in_doubt);
  EXPECT_FALSE(watch.Report(2, PartOf(kSetting, {InErspan(1)}))->is_in_doubt);
  EXPECT_FALSE(watch.Report(3, PartOf(kSetting, {100, MirroredSyn()}))->is_in_doubt);
}

TEST(MirrorWatch, ALiveTunnelIsUnwrappedAndItsLossesCounted) {
  WithAPair([] {
    const auto named =
        std::move(OpenInterfaces({{.name = "near", .tunnel = MirrorTunnel::kErspan}})->front());
    const auto unnamed = std::move(OpenInterfaces({{.name = "near"}})->front());
    for (const uint32_t number : {1, 2, 5, 6, 7, 8, 9, 10, 11})
      Inject("far", Hex(InErspan(number)));
    Inject("far", UdpFrame("the host's own"));
    const std::vector<Packet> packets = ReadUntil(*named, SystemNow()).packets;
    ASSERT_THAT(packets, SizeIs(9));
    EXPECT_EQ(packets[0].Bits(Field::kTcpDstPort), 80);
    EXPECT_EQ(named->Dropped(), 2);
    EXPECT_EQ(named->Lost(), 0);
    EXPECT_THAT(ReadUntil(*unnamed, SystemNow()).packets, SizeIs(10));
    EXPECT_GT(unnamed->Lost(), 0);
  });
}

TEST(MirrorWatch, AMirrorThatIsSentOutIsInDoubtAndTheHostsOwnFramesAreNot) {
  WithAPair([] {
    RunIp("link set near address 02:00:00:00:00:02");
    const auto source = std::move(OpenInterfaces({{.name = "near"}})->front());
    std::string frame = Hex(MirroredSyn());
    for (int i = 0; i < 20; ++i) Inject("near", frame);
    EXPECT_FALSE(LosesPackets(*source));
    for (const size_t byte : {7, 11}) {
      std::string foreign = frame;
      ++foreign[byte];
      for (int i = 0; i < 20; ++i) Inject("near", foreign);
      EXPECT_TRUE(LosesPackets(*source));
    }
    EXPECT_FALSE(LosesPackets(*source));
  });
}

// A tun device stands in for them, as not every kernel has these tunnels.
TEST(LiveSource, ReadsTheLinkTypesOfGreAndOfTunnelsOverIpv6) {
  WithAPair([] {
    for (const int type : {778, 823, 769}) {
      const Descriptor tun(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
      ifreq request = {.ifr_ifrn = {"gre9"}, .ifr_ifru = {.ifru_flags = IFF_TUN | IFF_NO_PI}};
      if (ioctl(tun.number(), TUNSETIFF, &request) != 0) GTEST_SKIP() << "needs tun";
      ASSERT_EQ(ioctl(tun.number(), TUNSETLINK, type), 0);
      RunIp("link set gre9 up");
      SetReceiveOffload("gre9", false);
      const auto lanes = OpenInterfaces({{.name = "gre9", .in_port = kTestPort}});
      ASSERT_EQ(lanes.status(), absl::OkStatus());
      const std::string packet = UdpFrame("inside").substr(ETH_HLEN);
      ASSERT_EQ(write(tun.number(), packet.data(), packet.size()), packet.size());
      EXPECT_THAT(UdpPayloads(*lanes->front(), SystemNow()), testing::ElementsAre("inside"));
    }
  });
}

}  // namespace
}  // namespace needlepoint
