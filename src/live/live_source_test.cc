#include "live/live_source.h"

#include <linux/capability.h>
#include <netinet/udp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "live/test_links.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;

void Send(const char* interface, const std::string& payload) {
  Inject(interface, UdpFrame(payload));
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
    const auto source =
        std::move(OpenInterfaces({{"near"}}, 1, kNever, [=] { return before - kSecond; })->front());
    Send("far", "from the future");
    // The kernel hands the frame over within some milliseconds.
    for (Nanos until = 1; until < 10'000 && source->Lost() == 0; ++until) {
      ASSERT_TRUE(ReadUntil(*source, until).status.ok());
      absl::SleepFor(absl::Milliseconds(1));
    }
    EXPECT_GT(source->Lost(), 0);
    EXPECT_THAT(UdpPayloads(*source, absl::GetCurrentTimeNanos()), ElementsAre());
  });
}

TEST(LiveSource, TwoCapturesWithSharedStampsAgreeOnWhatTheyCarryOver) {
  OnAPairOfItsOwn([](PacketSource& one) {
    const Descriptor stamps = ShareStamps().value();
    const auto other = std::move(OpenInterfaces({{"near"}})->front());
    Nanos boundary =
        absl::GetCurrentTimeNanos() + 3'600 * kSecond;  // So each frame comes too late.
    const auto agree = [&] {
      return one.CarriedOver() != 0 && one.CarriedOver() == other->CarriedOver();
    };
    // The kernel begins to share them a moment later.
    for (int tries = 0; tries < 100 && !agree(); ++tries) {
      for (PacketSource* source : {&one, other.get()}) {
        ASSERT_TRUE(ReadUntil(*source, boundary).status.ok());
        source->SkipTo(boundary);
        EXPECT_EQ(source->CarriedOver(), 0);
      }
      Send("far", "late");
      absl::SleepFor(absl::Milliseconds(30));
      ++boundary;
      for (PacketSource* source : {&one, other.get()}) ReadUntil(*source, boundary);
    }
    EXPECT_TRUE(agree());
  });
}

TEST(LiveSource, RefusesWhatItWouldMiscount) {
  OnAPairOfItsOwn([](PacketSource&) {
    EXPECT_THAT(OpenInterfaces({{"absent"}}).status().ToString(), testing::HasSubstr("on absent"));
    SetReceiveOffload("near", true);
    EXPECT_THAT(OpenInterfaces({{"near"}}).status().ToString(), testing::HasSubstr("gro off"));
    EXPECT_THAT(OpenInterfaces({{"any"}}).status().ToString(), testing::HasSubstr("romiscuous"));
  });
}

TEST(LiveSource, ReadsNoFrameByTwoInterfaces) {
  WithAPair([] {
    RunIp("link property add dev near altname alias");
    EXPECT_THAT(OpenInterfaces({{"near"}, {"alias"}}).status().ToString(),
                testing::HasSubstr("twice"));
    RunIp("link add upper up type bridge");
    SetReceiveOffload("upper", false);
    const auto apart = OpenInterfaces({{"near"}, {"upper"}});
    ASSERT_TRUE(apart.ok()) << apart.status();
    RunIp("link set near master upper");
    RunIp("link set near nomaster");
    EXPECT_THAT(ReadUntil(*apart->front(), SystemNow()).status.ToString(),
                testing::HasSubstr("twice"));
    RunIp("link set near master upper");
    EXPECT_THAT(OpenInterfaces({{"upper"}, {"near"}}).status().ToString(),
                testing::HasSubstr("twice"));
  });
}

// A switch asks this about each neighbour between the first plan and its first window, and packet
// sockets are too slow to close for that.
TEST(LiveSource, TellsFramesInCommonWithoutAPacketSocket) {
  WithAPair([] {
    RunIp("link add upper up type bridge");
    RunIp("link set near master upper");
    __user_cap_header_struct this_thread = {_LINUX_CAPABILITY_VERSION_3, 0};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none = {};
    ASSERT_EQ(syscall(SYS_capset, &this_thread, none.data()), 0);
    ASSERT_FALSE(ShareStamps().ok());
    EXPECT_TRUE(HaveFramesInCommon({"upper"}, {"near"}));
    EXPECT_TRUE(HaveFramesInCommon({"near"}, {"upper"}));
    EXPECT_FALSE(HaveFramesInCommon({"upper"}, {"far"}));
  });
}

TEST(LiveSource, GoesOnWithoutAnInterfaceUntilThatIsBack) {
  WithAPair([] {
    const auto lanes =
        ReopenInterfaces({{"gone"}, {.name = "near", .in_port = kTestPort}}, 1, kNever);
    ASSERT_TRUE(lanes.ok()) << lanes.status();
    PacketSource& source = *lanes->front();
    Send("far", "read");
    EXPECT_THAT(UdpPayloads(source, SystemNow()), ElementsAre("read"));
    EXPECT_TRUE(LosesPackets(source));
    RunIp("link add gone type veth");
    EXPECT_FALSE(ReadUntil(source, SystemNow()).status.ok());
  });
}

TEST(LiveSource, KeepsTheVlanTagThatTheKernelTakesOff) {
  OnAPairOfItsOwn([](PacketSource& source) {
    Packet sent = MakeUdp(kTestFlow, "tagged");
    sent.words[kPresentWord] |= kHasVlan;
    sent.SetBits(Field::kVlanId, 123);
    sent.SetBits(Field::kFrameLen, sent.Bits(Field::kFrameLen) + 4);
    sent.SetBits(Field::kInPort, kTestPort);
    Inject("far", WriteFrame(sent, "tagged"));
    EXPECT_THAT(ReadUntil(source, SystemNow()).packets, testing::Contains(sent));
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
    EXPECT_FALSE(ReadUntil(source, SystemNow()).status.ok());
  });
}

TEST(LiveSource, FailsOnceItsInterfaceHasLeftEvenIfThatIsBack) {
  OnAPairOfItsOwn([](PacketSource& source) {
    const pid_t home = gettid();
    MoveAway("near", [&] { RunIp(fmt::format("link set near netns {}", home)); });
    RunIp("link set near up");
    EXPECT_FALSE(ReadUntil(source, SystemNow()).status.ok());
  });
}

TEST(LiveSource, HasLostWhatCameBeforeItWasOpen) {
  const Nanos before = absl::GetCurrentTimeNanos();
  OnAPairOfItsOwn([before](PacketSource& source) {
    source.SkipTo(before);
    EXPECT_GT(source.Lost(), 0);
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
