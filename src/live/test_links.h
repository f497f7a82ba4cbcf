// Virtual links for tests, in a network namespace that belongs to one thread and goes with it.
#pragma once

#include <absl/time/clock.h>
#include <gmock/gmock.h>
#include <linux/ethtool.h>
#include <linux/if_ether.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "live/live_source.h"
#include "live/packet_socket.h"
#include "packet/frame_writer.h"
#include "packet/make_packet.h"

namespace needlepoint {

inline const Flow kTestFlow = {Prefix::V4(0xc0000201), Prefix::V4(0xc0000202), 1, 2};
inline constexpr uint32_t kTestPort = 7;

// Gives whether the link took it.
inline bool TryInject(const char* interface, const std::string& frame) {
  // It is kept, as to close a packet socket takes milliseconds.
  thread_local const Descriptor sender(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const sockaddr_ll to = {AF_PACKET, 0, static_cast<int>(if_nametoindex(interface))};
  return sendto(sender.number(), frame.data(), frame.size(), 0,
                reinterpret_cast<const sockaddr*>(&to), sizeof(to)) == std::ssize(frame);
}

inline void Inject(const char* interface, const std::string& frame) {
  EXPECT_TRUE(TryInject(interface, frame));
}

inline std::string UdpFrame(const std::string& payload) {
  return WriteFrame(MakeUdp(kTestFlow, payload), payload);
}

inline bool Succeeds(const std::string& command) {
  // NOLINTNEXTLINE(bugprone-command-processor): the commands are the tests' own.
  return std::system(command.c_str()) == 0;
}

inline void RunIp(const std::string& arguments) {
  ASSERT_TRUE(Succeeds("ip " + arguments)) << arguments;
}

inline void TellDriver(std::string_view interface, ethtool_value value) {
  ifreq request = {};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  ASSERT_EQ(ioctl(Descriptor(socket(AF_INET, SOCK_DGRAM, 0)).number(), SIOCETHTOOL, &request), 0);
}

inline void SetReceiveOffload(std::string_view interface, bool on) {
  TellDriver(interface, {ETHTOOL_SGRO, on});
}

struct ReadPackets {
  std::vector<Packet> packets;
  std::vector<std::string> udp_payloads;
  absl::Status status;
};

inline ReadPackets ReadUntil(PacketSource& source, Nanos until) {
  const auto batch = std::make_unique<PacketBatch>();
  ReadPackets read;
  while ((read.status = source.Read(until, *batch)).ok() && batch->size > 0) {
    for (uint32_t i = 0; i < batch->size; ++i) {
      EXPECT_LT(batch->times[i], until);
      read.packets.push_back(batch->packets[i]);
      if (batch->packets[i].Has(Field::kUdpLength))
        read.udp_payloads.emplace_back(batch->Payload(i));
    }
  }
  return read;
}

inline std::vector<std::string> UdpPayloads(PacketSource& source, Nanos until) {
  const ReadPackets read = ReadUntil(source, until);
  EXPECT_TRUE(read.status.ok());
  for (const Packet& packet : read.packets) EXPECT_EQ(packet.Bits(Field::kInPort), kTestPort);
  return read.udp_payloads;
}

// Reads up to now.
inline bool LosesPackets(PacketSource& source) {
  const uint64_t before = source.Lost();
  EXPECT_THAT(UdpPayloads(source, absl::GetCurrentTimeNanos()), testing::ElementsAre());
  return source.Lost() != before;
}

// Runs `test` where there is a pair of links, "near" and "far", and nothing else. No link has IPv6,
// with which the kernel would send frames of its own at random times.
inline void WithAPair(const std::function<void()>& test) {
  std::thread([&] {
    if (geteuid() != 0 || unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs a network namespace";
    ASSERT_TRUE(Succeeds("cd /proc/sys/net/ipv6/conf || exit 0; echo 1 >default/disable_ipv6"));
    if (!Succeeds("ip link add near type veth peer name far")) GTEST_SKIP() << "needs iproute2";
    for (const std::string link : {"lo", "near", "far"}) RunIp("link set " + link + " up");
    test();
  }).join();
}

// Gives `test` a source on "near".
inline void OnAPairOfItsOwn(const std::function<void(PacketSource&)>& test) {
  WithAPair([&] {
    const auto source = OpenInterfaces({{.name = "near", .in_port = kTestPort}});
    ASSERT_TRUE(source.ok()) << source.status();
    test(*source->front());
  });
}

// Moves a link to a new namespace, and runs `there` in that.
inline void MoveAway(const std::string& link, const std::function<void()>& there) {
  std::promise<pid_t> away;
  std::promise<void> moved;
  std::thread other([&] {
    EXPECT_EQ(unshare(CLONE_NEWNET), 0);
    away.set_value(gettid());
    moved.get_future().wait();
    there();
  });
  RunIp(fmt::format("link set {} netns {}", link, away.get_future().get()));
  moved.set_value();
  other.join();
}

}  // namespace needlepoint
