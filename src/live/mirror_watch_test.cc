#include "live/mirror_watch.h"

#include <fcntl.h>
#include <linux/if_tun.h>

#include "base/known_bug.h"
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

// One queue of an interface that is read with `tunnel`.
class NamedTunnelTest : public testing::Test {
 protected:
  static constexpr Nanos kLength = 3 * kSecond;

  // At that part of the open window. Gives whether it counts.
  bool Take(double at, const std::string& hex) {
    const std::string bytes = Hex(hex);
    Frame frame = {Link::kEthernet, bytes};
    return watch_->Take(start_ + static_cast<Nanos>(at * kLength), kLength, frame, part_);
  }

  void Send(uint32_t session, int frames, double until = 1) {
    for (int i = 0; i < frames; ++i)
      EXPECT_TRUE(Take(until * i / frames, InErspan(++numbers_[session], session)));
  }

  bool Doubts() { return watch_->Report(start_ += kLength, std::exchange(part_, {}))->is_in_doubt; }

  void Establish(uint32_t session, double until = 1) {
    for (int i = 0; i < 4; ++i) {
      Send(session, 100, until);
      EXPECT_FALSE(Doubts());
    }
  }

  void Restart() {
    watch_.emplace(LiveInterface{.name = "m", .tunnel = MirrorTunnel::kErspan}, 1, std::nullopt,
                   Hex("020000000009"), folder_);
  }

  void SetUp() override { Restart(); }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  const std::filesystem::path folder_ = fmt::format("{}tunnels-{}", testing::TempDir(), getpid());
  std::optional<MirrorWatch> watch_;
  MirrorWatch::Part part_;
  Nanos start_ = 0;
  std::map<uint32_t, uint32_t> numbers_;  // By session.
};

TEST_F(NamedTunnelTest, ABusyOneThatFallsSilentIsMissingUntilItIsHeardAgain) {
  Establish(1);
  Send(1, 50, 0.5);
  EXPECT_TRUE(Doubts());
  for (int i = 0; i < 1'000; ++i) {
    Send(2, 60);
    EXPECT_TRUE(Doubts());
  }
  EXPECT_THAT(watch_->SilentTunnelNames(), testing::ElementsAre(testing::HasSubstr("10.9.0.1")));
  for (const uint32_t session : {1, 2}) Send(session, 100);
  EXPECT_FALSE(Doubts());
}

TEST_F(NamedTunnelTest, ItsUsualPausesAreNoSilence) {
  Establish(1, 0.1);
  EXPECT_TRUE(Doubts());
}

TEST_F(NamedTunnelTest, AnOutageIsNoUsualPauseUntilItComesInEachWindow) {
  for (int i = 0; i < 5; ++i) {
    Establish(1);
    Send(1, 60, 0.2);
    EXPECT_TRUE(Doubts()) << i;
  }
  for (int i = 0; i < 2; ++i) {
    Send(1, 60, 0.2);
    EXPECT_TRUE(Doubts());
  }
  Establish(1, 0.2);
}

TEST_F(NamedTunnelTest, ItsPausesAreKnownAgainSoonAfterARestart) {
  Establish(1);
  Restart();
  Establish(1);
  Send(1, 50, 0.5);
  EXPECT_TRUE(Doubts());
}

TEST_F(NamedTunnelTest, OneThatStillSendsIsNotDismissed) {
  Establish(1);
  std::filesystem::remove_all(folder_);
  Establish(1);
  EXPECT_TRUE(Doubts());
}

TEST_F(NamedTunnelTest, AQuietOrOneOffSenderDegradesNothing) {
  for (int i = 0; i < 100; ++i) {
    if (i % 10 < 8) Send(1, 20);
    if (i % 10 < 2) Send(2, 200);
    EXPECT_FALSE(Doubts()) << i;
  }
}

TEST_F(NamedTunnelTest, NorDoesOneThatHasGrownQuiet) {
  Establish(1);
  for (int i = 0; i < 3; ++i) {
    Send(1, 20);
    EXPECT_FALSE(Doubts());
  }
  Restart();
  EXPECT_FALSE(Doubts());
}

TEST_F(NamedTunnelTest, ASilentOneIsMissingAfterARestartUntilItIsDismissed) {
  Establish(1);
  Restart();
  EXPECT_TRUE(Doubts());
  ASSERT_EQ(std::filesystem::remove_all(folder_), 2);
  EXPECT_FALSE(Doubts());
  Establish(1);
  Restart();
  Establish(1, 0.1);
}

TEST_F(NamedTunnelTest, KnownBugAQuietOneThatFallsSilentIsMissing) {
  for (int i = 0; i < 100; ++i) {
    Send(1, 40);
    ASSERT_FALSE(Doubts());
  }
  KNOWN_BUG(EXPECT_TRUE(Doubts()));
}

TEST_F(NamedTunnelTest, KnownBugALossAtTheEndOfAWindowIsChargedToIt) {
  Establish(1);
  Send(1, 80, 0.8);
  KNOWN_BUG(EXPECT_TRUE(Doubts()));
}

TEST_F(NamedTunnelTest, AFrameThatComesTwiceCountsOnce) {
  for (uint32_t number = 1; number < 10; ++number) {
    EXPECT_TRUE(Take(0.95, InErspan(number)));
    EXPECT_FALSE(Take(0.95, InErspan(number)));
  }
  EXPECT_FALSE(Doubts());
  EXPECT_FALSE(Take(0, InErspan(9)));
  EXPECT_FALSE(Doubts());
  EXPECT_TRUE(Take(0, InErspan(1)));  // Its sender has restarted.
  EXPECT_TRUE(Doubts());
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(Take(0, InErspan(0, 2)));
}

TEST_F(NamedTunnelTest, APlainMirrorIsInDoubtWhateverCameBeforeAndTheHostsOwnTrafficIsNot) {
  Send(1, 1);
  EXPECT_FALSE(Doubts());
  const std::string rest = MirroredSyn().substr(12);
  for (const auto& [receiver, is_stray] :
       {std::pair("020000000001", true), {"020000000009", false}, {"01005e000001", false}}) {
    for (int i = 0; i < 100; ++i) EXPECT_FALSE(Take(0, receiver + rest));
    EXPECT_EQ(Doubts(), is_stray) << receiver;
  }
}

TEST(MirrorWatch, AnUnnamedMirrorForTheHostIsInDoubtAmongAnyTraffic) {
  for (const auto& [address, is_own] : {std::pair("020000000001", true), {"020000000009", false}}) {
    MirrorWatch watch({}, 1, {}, Hex(address));
    MirrorWatch::Part part;
    for (uint32_t i = 0; i < 1'000; ++i) {
      const std::string bytes = Hex(i % 10 == 0 ? InErspan(i) : MirroredSyn(i));
      Frame frame = {Link::kEthernet, bytes};
      EXPECT_TRUE(watch.Take(0, kNever, frame, part));
    }
    EXPECT_EQ(watch.Report(1, part)->is_in_doubt, is_own);
  }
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
