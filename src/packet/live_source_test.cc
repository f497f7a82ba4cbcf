#include "packet/live_source.h"

#include <absl/time/clock.h>
#include <gmock/gmock.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <pcap/pcap.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "base/file.h"
#include "packet/frame_writer.h"
#include "packet/make_packet.h"

namespace needlepoint {
namespace {

using testing::ElementsAre;

void Send(const char* interface, const std::string& payload) {
  std::array<char, PCAP_ERRBUF_SIZE> error = {};
  pcap_t* pcap = pcap_open_live(interface, 64, 0, 1, error.data());
  ASSERT_NE(pcap, nullptr) << error.data();
  const Flow flow = {*ParsePrefix("192.0.2.1"), *ParsePrefix("192.0.2.2"), 1, 2};
  const std::string frame = WriteFrame(MakeUdp(flow, payload), payload);
  EXPECT_EQ(pcap_inject(pcap, frame.data(), frame.size()), std::ssize(frame));
  pcap_close(pcap);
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

void TurnOnReceiveOffload(std::string_view interface) {
  ethtool_value on = {ETHTOOL_SGRO, 1};
  ifreq request = {};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&on);
  ASSERT_EQ(ioctl(Descriptor(socket(AF_INET, SOCK_DGRAM, 0)).number(), SIOCETHTOOL, &request), 0);
}

void CaptureOnAPairOfItsOwn() {
  if (geteuid() != 0 || unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs a network namespace";
  // NOLINTBEGIN(bugprone-command-processor): the commands are constants.
  if (std::system("ip link add near type veth peer name far") != 0)
    GTEST_SKIP() << "needs iproute2";
  ASSERT_EQ(std::system("ip link set near up && ip link set far up"), 0);
  // NOLINTEND(bugprone-command-processor)
  EXPECT_THAT(OpenInterface({"absent"}).status().ToString(), testing::HasSubstr("on absent"));

  const auto source = OpenInterface({.name = "near", .in_port = 7});
  ASSERT_TRUE(source.ok()) << source.status();
  Send("far", "skipped");
  (*source)->SkipTo(absl::GetCurrentTimeNanos());
  Send("far", "first");
  Send("near", "outgoing");
  const Nanos boundary = absl::GetCurrentTimeNanos();
  Send("far", "second");
  EXPECT_THAT(UdpPayloads(**source, boundary), ElementsAre("first"));
  EXPECT_THAT(UdpPayloads(**source, boundary), ElementsAre());
  EXPECT_THAT(UdpPayloads(**source, absl::GetCurrentTimeNanos()), ElementsAre("second"));
  EXPECT_EQ((*source)->Lost(), 0);

  TurnOnReceiveOffload("near");
  EXPECT_THAT(OpenInterface({"near"}).status().ToString(), testing::HasSubstr("gro off"));
  EXPECT_THAT(OpenInterface({"any"}).status().ToString(), testing::HasSubstr("romiscuous"));
}

// The namespace belongs to the thread, and goes with it.
TEST(LiveSource, YieldsIncomingPacketsOnEachSideOfABoundary) {
  std::thread(CaptureOnAPairOfItsOwn).join();
}

}  // namespace
}  // namespace needlepoint
