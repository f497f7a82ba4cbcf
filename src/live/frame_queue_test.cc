// What rings and AF_XDP must both do.
#include <fcntl.h>
#include <linux/if_tun.h>

#include <random>

#include "live/test_links.h"
#include "packet/timeline.h"

namespace needlepoint {
namespace {

using Payloads = std::vector<std::string>;

struct Capturing {
  std::string name;
  bool xdp = false;
  size_t threads = 1;
};

void SetFeatures(const std::string& arguments) {
  ASSERT_TRUE(Succeeds("ethtool -K " + arguments + " >/dev/null")) << arguments;
}

// One frame of so many TCP segments, after the header by which a sender asks for offload.
std::string SegmentsToOffload(uint16_t segments) {
  constexpr uint16_t kSegmentBytes = 16;
  const struct {
    uint8_t needs_checksum = 1;
    uint8_t is_tcp = 1;
    std::array<uint16_t, 4> places = {54, kSegmentBytes, 34, 16};
  } header;
  const std::string payload(size_t{segments} * kSegmentBytes, 'x');
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) +
         WriteFrame(MakeTcp(kTestFlow, 0x10, payload.size()), payload);
}

class FrameQueueTest : public testing::TestWithParam<Capturing> {
 protected:
  // On "near", and on "second", whose other end is "feed".
  void Capture(const std::function<void()>& test) {
    WithAPair([&] {
      RunIp("link add second numrxqueues 2 type veth peer name feed numtxqueues 2");
      for (const std::string link : {"near", "far", "second", "feed"}) {
        RunIp("link set " + link + " mtu 9216 up");
        SetFeatures(link + " rxvlan off txvlan off tx-vlan-stag-hw-insert off");
      }
      const absl::Status opened = Open();
      if (GetParam().xdp &&
          testing::Value(opened.ToString(),
                         testing::ContainsRegex("which needs|not permitted|locking"))) {
        GTEST_SKIP() << opened;
      }
      ASSERT_EQ(opened, absl::OkStatus());
      test();
      lanes_.clear();
    });
  }

  absl::Status Open(Nanos window_length = kNever) {
    lanes_.clear();
    const bool xdp = GetParam().xdp;
    NP_ASSIGN_OR_RETURN(lanes_, OpenInterfaces({{"near", {}, 1, xdp}, {"second", {}, 2, xdp}},
                                               GetParam().threads, window_length));
    return absl::OkStatus();
  }

  ReadPackets ReadAll(Nanos until = SystemNow()) {
    ReadPackets all;
    for (const auto& lane : lanes_) {
      const ReadPackets read = ReadUntil(*lane, until);
      EXPECT_EQ(read.status, absl::OkStatus());
      std::ranges::copy(read.packets, std::back_inserter(all.packets));
      std::ranges::copy(read.udp_payloads, std::back_inserter(all.udp_payloads));
    }
    return all;
  }

  uint64_t Sum(const auto& count) {
    uint64_t sum = 0;
    for (const auto& lane : lanes_) sum += std::invoke(count, *lane);
    return sum;
  }

  Lanes lanes_;
};

TEST_P(FrameQueueTest, EachIncomingFrameComesOnceWholeAndOnItsSideOfABoundary) {
  Capture([&] {
    const auto expect_read = [&](const Payloads& sent, Nanos end) {
      Payloads read = ReadAll(end).udp_payloads;
      std::ranges::sort(read);
      EXPECT_TRUE(read == sent) << read.size();
    };
    std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
    std::vector<std::pair<Payloads, Nanos>> windows(5);
    for (auto& [sent, end] : windows) {
      for (int i = 0; i < 100; ++i) {
        std::string& payload = sent.emplace_back(i == 0 ? 9'188 : random() % 9'188, ' ');
        std::ranges::generate(payload, [&] { return static_cast<char>('a' + random() % 26); });
        Inject(i % 2 == 0 ? "far" : "feed", UdpFrame(payload));
      }
      Inject("near", UdpFrame("outgoing"));
      std::ranges::sort(sent);
      end = SystemNow();
      // AF_XDP has no stamps, so it must be read in time.
      if (GetParam().xdp) expect_read(sent, end);
    }
    if (!GetParam().xdp) {
      for (const auto& [sent, end] : windows) expect_read(sent, end);
    }
    EXPECT_EQ(Sum(&PacketSource::Lost) + Sum(&PacketSource::Dropped), 0);
  });
}

TEST_P(FrameQueueTest, AfterReopeningAFrameHasItsTagAndItsInterfacesPort) {
  Capture([&] {
    ASSERT_EQ(Open(), absl::OkStatus());
    Packet sent = MakeUdp(kTestFlow, "tagged");
    sent.words[kPresentWord] |= kHasVlan;
    sent.SetBits(Field::kVlanId, 123);
    sent.SetBits(Field::kFrameLen, sent.Bits(Field::kFrameLen) + 4);
    for (const uint32_t port : {1, 2}) {
      sent.SetBits(Field::kInPort, port);
      Inject(port == 1 ? "far" : "feed", WriteFrame(sent, "tagged"));
      EXPECT_THAT(ReadAll().packets, testing::ElementsAre(sent));
    }
  });
}

TEST_P(FrameQueueTest, AReadForATimeAheadEndsOnlyThen) {
  Capture([&] {
    const Nanos until = SystemNow() + 50 * kMillisecond;
    Inject("far", UdpFrame("early"));
    EXPECT_EQ(ReadAll(until).udp_payloads, Payloads{"early"});
    EXPECT_GE(SystemNow(), until);
  });
}

TEST_P(FrameQueueTest, AfterAPauseAFrameIsInItsOwnWindowOrCountedAsDropped) {
  Capture([&] {
    constexpr Nanos kLength = 50 * kMillisecond;
    ASSERT_EQ(Open(kLength), absl::OkStatus());
    const Nanos end = (WindowOf(SystemNow(), kLength) + 1) * kLength;
    absl::SleepFor(absl::Milliseconds(400));
    Inject("far", UdpFrame("later"));
    EXPECT_EQ(ReadAll(end).packets.size(), 0);
    EXPECT_EQ(Sum(&PacketSource::Dropped), GetParam().xdp ? 1 : 0);
    EXPECT_EQ(ReadAll().packets.size(), GetParam().xdp ? 0 : 1);
  });
}

// A switch installs its first program between its last look before a window and its first in it.
TEST_P(FrameQueueTest, AFrameFromAfterASkipIsReadOrCountedAsDropped) {
  Capture([&] {
    ReadAll();
    absl::SleepFor(absl::Milliseconds(1));
    const Nanos start = SystemNow();
    Inject("far", UdpFrame("first"));
    for (const auto& lane : lanes_) lane->SkipTo(start);
    const size_t read = ReadAll().packets.size();
    EXPECT_EQ(read + Sum(&PacketSource::Dropped), 1);
  });
}

TEST_P(FrameQueueTest, FramesThatAreShedCountAsDropped) {
  Capture([&] {
    for (const auto& lane : lanes_) lane->ShedUntil(kNever);
    for (int i = 0; i < 10; ++i) Inject("far", UdpFrame("shed"));
    EXPECT_EQ(ReadAll().packets.size(), 0);
    EXPECT_EQ(Sum(&PacketSource::Dropped), 10);
    EXPECT_EQ(Sum(&PacketSource::Lost), 0);
  });
}

TEST_P(FrameQueueTest, HoldsABurstAndCountsEachFrameOfAnOverflow) {
  Capture([&] {
    constexpr int kFrames = 30'000;
    const std::string small = UdpFrame("x");
    for (int i = 0; i < kFrames; ++i) Inject("far", small);
    EXPECT_EQ(ReadAll().packets.size(), kFrames);

    const std::string jumbo = UdpFrame(std::string(9'000, 'x'));
    for (int i = 0; i < kFrames; ++i) Inject("far", jumbo);
    const size_t read = ReadAll().packets.size();
    EXPECT_LT(read, kFrames);
    EXPECT_EQ(read + Sum(&PacketSource::Dropped), kFrames);
    EXPECT_TRUE(GetParam().xdp || Sum(&PacketSource::Lost) == 0);  // A driver may count them too.

    Inject("far", UdpFrame("after"));
    EXPECT_EQ(ReadAll().udp_payloads, Payloads{"after"});
  });
}

TEST_P(FrameQueueTest, ABurstOfSegmentsIsReadWholeOrKnownToBeShort) {
  Capture([&] {
    constexpr int kSegments = 2'000;
    SetFeatures("far tso off gso off");
    const Descriptor sender = OpenPacketSocket().value();
    ASSERT_TRUE(SetOption(sender, PACKET_VNET_HDR, 1));
    ASSERT_TRUE(Bind(sender, 0, static_cast<int>(if_nametoindex("far"))));
    const std::string frame = SegmentsToOffload(kSegments);
    send(sender.number(), frame.data(), frame.size(), 0);
    // The kernel leaves the rest of a long burst to a thread of its own, which may run later.
    size_t read = 0;
    const Nanos give_up = SystemNow() + 10 * kSecond;
    while (read < kSegments && Sum(&PacketSource::Lost) == 0 && SystemNow() < give_up) {
      read += ReadAll().packets.size();
    }
    read += ReadAll().packets.size();
    EXPECT_GT(read, 0);
    EXPECT_EQ(Sum(&PacketSource::Lost) == 0, read == kSegments) << read;
  });
}

TEST_P(FrameQueueTest, XdpStopsWhereItWouldMissVlanTags) {
  Capture([&] {
    for (const std::string feature : {"far txvlan", "far tx-vlan-stag-hw-insert", "near rxvlan"}) {
      ASSERT_EQ(Open(), absl::OkStatus());
      SetFeatures(feature + " on");
      EXPECT_EQ(ReadUntil(*lanes_[0], SystemNow()).status.ok(), !GetParam().xdp) << feature;
      EXPECT_EQ(Open().ok(), !GetParam().xdp) << feature;
      SetFeatures(feature + " off");
    }
    const Descriptor home(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    MoveAway("far", [&] {
      const Descriptor away(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
      ASSERT_EQ(setns(home.number(), CLONE_NEWNET), 0);
      EXPECT_EQ(Open().ok(), !GetParam().xdp);
    });
  });
}

TEST_P(FrameQueueTest, AMergedFrameFromATapIsNoPacket) {
  Capture([&] {
    const Descriptor tap(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
    if (!tap.is_open()) GTEST_SKIP() << "needs a tap";
    ifreq request = {{"guest"}};
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
    ASSERT_EQ(ioctl(tap.number(), TUNSETIFF, &request), 0);
    RunIp("link set guest up");
    SetReceiveOffload("guest", false);
    const auto lanes = OpenInterfaces({{.name = "guest", .xdp = GetParam().xdp}});
    ASSERT_EQ(lanes.ok(), !GetParam().xdp);
    if (!lanes.ok()) return;
    const std::string frame = SegmentsToOffload(10);
    ASSERT_EQ(write(tap.number(), frame.data(), frame.size()), frame.size());
    EXPECT_EQ(ReadUntil(*lanes->front(), SystemNow()).packets.size(), 0);
    EXPECT_GT(lanes->front()->Lost(), 0);
  });
}

INSTANTIATE_TEST_SUITE_P(, FrameQueueTest,
                         testing::Values(Capturing{"OneRing"}, Capturing{"ThreeRings", false, 3},
                                         Capturing{"Xdp", true, 2}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace needlepoint
