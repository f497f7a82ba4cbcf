#include "live/live_source.h"

#include <absl/time/clock.h>
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <linux/ethtool.h>
#include <linux/if_packet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <pcap/pcap.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <future>
#include <span>
#include <thread>

#include "base/file.h"
#include "packet/frame_writer.h"
#include "packet/make_packet.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;

const Flow kFlow = {Prefix::V4(0xc0000201), Prefix::V4(0xc0000202), 1, 2};

void Inject(const char* interface, const std::string& frame) {
  std::array<char, PCAP_ERRBUF_SIZE> error = {};
  pcap_t* pcap = pcap_open_live(interface, 64, 0, 1, error.data());
  ASSERT_NE(pcap, nullptr) << error.data();
  EXPECT_EQ(pcap_inject(pcap, frame.data(), frame.size()), std::ssize(frame));
  pcap_close(pcap);
}

void Send(const char* interface, const std::string& payload) {
  Inject(interface, WriteFrame(MakeUdp(kFlow, payload), payload));
}

// The kernel's own chatter on the link is not UDP.
std::vector<std::string> UdpPayloads(PacketSource& source, Nanos until) {
  const auto batch = std::make_unique<PacketBatch>();
  EXPECT_TRUE(source.Read(until, *batch).ok());
  std::vector<std::string> payloads;
  for (uint32_t i = 0; i < batch->size; ++i) {
    EXPECT_LT(batch->times[i], until);
    EXPECT_EQ(batch->packets[i].Bits(Field::kInPort), 7);
    if (batch->packets[i].Has(Field::kUdpLength)) payloads.emplace_back(batch->Payload(i));
  }
  return payloads;
}

void SetReceiveOffload(std::string_view interface, bool on) {
  ethtool_value value = {ETHTOOL_SGRO, on};
  ifreq request = {};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  ASSERT_EQ(ioctl(Descriptor(socket(AF_INET, SOCK_DGRAM, 0)).number(), SIOCETHTOOL, &request), 0);
}

void RunIp(const std::string& arguments) {
  // NOLINTNEXTLINE(bugprone-command-processor): the commands are constants.
  ASSERT_EQ(std::system(("ip " + arguments).c_str()), 0) << arguments;
}

// Gives `test` a source on "near", whose other end is "far". The namespace belongs to the thread,
// and goes with it.
void OnAPairOfItsOwn(const std::function<void(PacketSource&)>& test) {
  std::thread([&] {
    if (geteuid() != 0 || unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs a network namespace";
    // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
    if (std::system("ip link add near type veth peer name far") != 0) {
      GTEST_SKIP() << "needs iproute2";
    }
    RunIp("link set near up");
    RunIp("link set far up");
    const auto source = OpenInterface({.name = "near", .in_port = 7});
    ASSERT_TRUE(source.ok()) << source.status();
    test(**source);
  }).join();
}

// Reads up to now.
bool LosesPackets(PacketSource& source) {
  const uint64_t before = source.Lost();
  EXPECT_THAT(UdpPayloads(source, absl::GetCurrentTimeNanos()), ElementsAre());
  return source.Lost() != before;
}

TEST(LiveSource, YieldsIncomingPacketsOnEachSideOfABoundary) {
  OnAPairOfItsOwn([](PacketSource& source) {
    Send("far", "skipped");
    source.SkipTo(absl::GetCurrentTimeNanos());
    Send("far", "first");
    Send("near", "outgoing");
    const Nanos boundary = absl::GetCurrentTimeNanos();
    Send("far", "second");
    EXPECT_THAT(UdpPayloads(source, boundary), ElementsAre("first"));
    EXPECT_THAT(UdpPayloads(source, boundary), ElementsAre());
    EXPECT_THAT(UdpPayloads(source, absl::GetCurrentTimeNanos()), ElementsAre("second"));
    EXPECT_EQ(source.Lost(), 0);
  });
}

TEST(LiveSource, AFrameFromBeforeTheClockWasSetBackHoldsUpNoOther) {
  OnAPairOfItsOwn([](PacketSource&) {
    const Nanos before = absl::GetCurrentTimeNanos();
    const auto source = OpenInterface({.name = "near", .clock = [=] { return before - kSecond; }});
    Send("far", "from the future");
    const auto batch = std::make_unique<PacketBatch>();
    ASSERT_TRUE((*source)->Read(before - kSecond, *batch).ok());
    EXPECT_GT((*source)->Lost(), 0);
    EXPECT_THAT(UdpPayloads(**source, absl::GetCurrentTimeNanos()), ElementsAre());
  });
}

TEST(LiveSource, RefusesWhatItWouldMiscount) {
  OnAPairOfItsOwn([](PacketSource&) {
    EXPECT_THAT(OpenInterface({"absent"}).status().ToString(), testing::HasSubstr("on absent"));
    SetReceiveOffload("near", true);
    EXPECT_THAT(OpenInterface({"near"}).status().ToString(), testing::HasSubstr("gro off"));
    EXPECT_THAT(OpenInterface({"any"}).status().ToString(), testing::HasSubstr("romiscuous"));
  });
}

TEST(LiveSource, KeepsTheVlanTagThatTheKernelTakesOff) {
  OnAPairOfItsOwn([](PacketSource& source) {
    Packet sent = MakeUdp(kFlow, "tagged");
    sent.words[kPresentWord] |= kHasVlan;
    sent.SetBits(Field::kVlanId, 123);
    sent.SetBits(Field::kFrameLen, sent.Bits(Field::kFrameLen) + 4);
    sent.SetBits(Field::kInPort, 7);
    Inject("far", WriteFrame(sent, "tagged"));
    const auto batch = std::make_unique<PacketBatch>();
    ASSERT_TRUE(source.Read(absl::GetCurrentTimeNanos(), *batch).ok());
    EXPECT_THAT(std::span(batch->packets).first(batch->size), testing::Contains(sent));
  });
}

TEST(LiveSource, LosesPacketsWhileTheLinkIsDownHoweverBriefly) {
  OnAPairOfItsOwn([](PacketSource& source) {
    for (const std::string end : {"far", "near"}) {
      RunIp("link set " + end + " down");
      EXPECT_TRUE(LosesPackets(source));
      EXPECT_TRUE(LosesPackets(source));
      RunIp("link set " + end + " up");
      EXPECT_TRUE(LosesPackets(source));
      EXPECT_FALSE(LosesPackets(source));
      RunIp("link set " + end + " down");
      RunIp("link set " + end + " up");
      EXPECT_TRUE(LosesPackets(source));
      EXPECT_FALSE(LosesPackets(source));
    }
    RunIp("link delete near");
    const auto batch = std::make_unique<PacketBatch>();
    EXPECT_FALSE(source.Read(absl::GetCurrentTimeNanos(), *batch).ok());
  });
}

TEST(LiveSource, FailsOnceItsInterfaceHasLeftEvenIfThatIsBack) {
  OnAPairOfItsOwn([](PacketSource& source) {
    const pid_t home = gettid();
    std::promise<pid_t> away;
    std::promise<void> moved;
    std::thread other([&] {
      EXPECT_EQ(unshare(CLONE_NEWNET), 0);
      away.set_value(gettid());
      moved.get_future().wait();
      RunIp(fmt::format("link set near netns {}", home));
    });
    RunIp(fmt::format("link set near netns {}", away.get_future().get()));
    moved.set_value();
    other.join();
    RunIp("link set near up");
    const auto batch = std::make_unique<PacketBatch>();
    EXPECT_FALSE(source.Read(absl::GetCurrentTimeNanos(), *batch).ok());
  });
}

TEST(LiveSource, HasLostWhatCameBeforeItWasOpen) {
  const Nanos before = absl::GetCurrentTimeNanos();
  OnAPairOfItsOwn([before](PacketSource& source) {
    source.SkipTo(before);
    EXPECT_GT(source.Lost(), 0);
  });
}

// Like a frame that finds the kernel's backlog full, one that is too long counts only as dropped.
void SendTooLongAFrame() {
  RunIp("link set near mtu 500");
  const std::string payload(1'000, 'x');
  const std::string frame = WriteFrame(MakeUdp(kFlow, payload), payload);
  const Descriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll to = {AF_PACKET, 0, static_cast<int>(if_nametoindex("far"))};
  sendto(sender.number(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to),
         sizeof(to));
}

TEST(LiveSource, AFrameThatTheKernelDropsBeforeTheCaptureIsALoss) {
  OnAPairOfItsOwn([](PacketSource& source) {
    SendTooLongAFrame();
    EXPECT_TRUE(LosesPackets(source));
    EXPECT_FALSE(LosesPackets(source));
  });
}

// Gives `test` a source on "upper", which the commands make beside "near".
void OnAnUpperInterface(const std::vector<std::string>& commands,
                        const std::function<void(PacketSource&)>& test) {
  OnAPairOfItsOwn([&](PacketSource&) {
    // NOLINTNEXTLINE(bugprone-command-processor): the command is a constant.
    if (std::system("ip link add x type bridge && ip link add y type vxlan id 1 dstport 1") != 0) {
      GTEST_SKIP() << "needs bridges and VXLAN";
    }
    for (const std::string& command : commands) RunIp("link " + command);
    SetReceiveOffload("upper", false);
    const auto source = OpenInterface({.name = "upper", .in_port = 7});
    ASSERT_TRUE(source.ok()) << source.status();
    LosesPackets(**source);  // A new interface may just have got its carrier.
    test(**source);
  });
}

TEST(LiveSource, HasTheLossesOfTheLinksBelowIt) {
  const std::string tunnel = " up type vxlan id 5 dstport 4789 dev ";
  const std::vector<std::vector<std::string>> stacks = {
      {"add name upper" + tunnel + "near"},
      {"add name upper up type bridge", "add name leg up type vxlan id 5 dstport 4789",
       "set dev leg master upper", "set near master upper"},
      {"add name middle up type bridge", "set near master middle",
       "add name upper" + tunnel + "middle"}};
  for (const std::vector<std::string>& commands : stacks) {
    SCOPED_TRACE(commands.back());
    OnAnUpperInterface(commands, [](PacketSource& source) {
      SendTooLongAFrame();
      EXPECT_TRUE(LosesPackets(source));
      RunIp("link set far down");
      EXPECT_TRUE(LosesPackets(source));
      EXPECT_TRUE(LosesPackets(source));
    });
  }
}

TEST(LiveSource, WhatALowerLinkDoesNotUnderstandIsNoLoss) {
  OnAnUpperInterface({"add name upper up type vxlan id 5 dstport 4789 dev near"},
                     [](PacketSource& source) {
                       const std::string tags("\x88\xa8\0\x07\x81\0\0\x08\x08\0", 10);
                       for (const std::string& type : {std::string("\x88\xb5"), tags}) {
                         for (int i = 0; i < 8; ++i)
                           Inject("far", std::string(12, '\x02') + type + std::string(50, 'x'));
                       }
                       EXPECT_FALSE(LosesPackets(source));
                       RunIp("link set far down");
                       RunIp("link set far up");
                       EXPECT_TRUE(LosesPackets(source));
                       EXPECT_FALSE(LosesPackets(source));
                     });
}

// Its frames may come by any link.
TEST(LiveSource, KnownBugATunnelThatNamesNoLinkHasNoLossesBelowIt) {
  OnAnUpperInterface({"add name upper up type vxlan id 5 dstport 4789"}, [](PacketSource& source) {
    RunIp("link set far down");
    EXPECT_TRUE(LosesPackets(source));
  });
}

TEST(LiveSource, AFrameThatTheKernelDropsAfterTheCaptureIsNoLoss) {
  OnAPairOfItsOwn([](PacketSource& source) {
    const std::string addresses(12, '\x02');
    const std::string unknown_protocol = "\x88\xb5" + std::string(50, 'x');
    const Nanos before = absl::GetCurrentTimeNanos();
    Inject("far", addresses + unknown_protocol);
    Inject("far", addresses + std::string("\x81\0\0\x07", 4) + unknown_protocol);
    Inject("far",
           addresses + std::string("\x88\xa8\0\x07\x81\0\0\x08\x08\0", 10) + std::string(50, 'x'));
    EXPECT_THAT(UdpPayloads(source, before), ElementsAre());
    EXPECT_THAT(UdpPayloads(source, absl::GetCurrentTimeNanos()), ElementsAre());
    EXPECT_EQ(source.Lost(), 0);
  });
}

// The kernel counts such a frame as dropped only on some links, or if it has a tag.
TEST(LiveSource, KnownBugAnMplsFrameHidesADrop) {
  OnAPairOfItsOwn([](PacketSource& source) {
    Inject("far", std::string(12, '\x02') + "\x88\x47" + std::string(50, 'x'));
    SendTooLongAFrame();
    EXPECT_TRUE(LosesPackets(source));
  });
}

// Ten datagrams in one frame, which is smaller than the link's largest.
TEST(LiveSource, AMergedFrameIsALossWhateverItsSize) {
  OnAPairOfItsOwn([](PacketSource& source) {
    RunIp("address add 192.0.2.1/24 dev far");
    RunIp("neighbor add 192.0.2.2 lladdr 02:00:00:00:00:01 dev far");
    const Descriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
    const int segment_bytes = 10;
    ASSERT_EQ(setsockopt(sender.number(), SOL_UDP, UDP_SEGMENT, &segment_bytes, sizeof(int)), 0);
    const sockaddr_in to = {AF_INET, htons(2), {inet_addr("192.0.2.2")}};
    const std::string data(100, 'x');
    ASSERT_EQ(sendto(sender.number(), data.data(), data.size(), 0,
                     reinterpret_cast<const sockaddr*>(&to), sizeof(to)),
              100);
    const size_t seen = UdpPayloads(source, absl::GetCurrentTimeNanos()).size();
    // An older kernel splits the frame before the link.
    EXPECT_EQ(seen, source.Lost() > 0 ? 0 : 10);
  });
}

}  // namespace
}  // namespace needlepoint
