#include "live/link_losses.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>

#include "live/test_links.h"
#include "packet/bytes.h"

namespace needlepoint {
namespace {

using Commands = std::vector<std::string>;
using testing::Contains;
using testing::HasSubstr;
using testing::Pair;

const std::string kTunnel = " up type vxlan id 5 dstport 4789";
constexpr uint16_t kRareProtocol = 0x88b5;

// Like a frame that finds the kernel's backlog full, one that is too long counts only as dropped.
void SendTooLongAFrame() {
  RunIp("link set near mtu 1400");
  TryInject("far", UdpFrame(std::string(1'450, 'x')));
}

// With a VLAN tag for each type but the last.
std::string FrameOf(const std::vector<uint16_t>& ether_types) {
  std::string frame(size_t{2} * ETH_ALEN, '\x02');
  for (const uint16_t type : ether_types) {
    AppendBig(frame, type, 2);
    AppendBig(frame, 7, 2);
  }
  return frame + std::string(50, 'x');
}

void SendBackboneProtocols() {
  for (const uint16_t type : {ETH_P_MPLS_UC, ETH_P_PPP_SES, ETH_P_LLDP, 52}) {
    Inject("far", FrameOf({type}));
    Inject("far", FrameOf({ETH_P_8021Q, type}));
    Inject("far", FrameOf({ETH_P_8021AD, ETH_P_8021Q, type}));
  }
}

// Whether the read after `fault` tells of a loss, and the one after that does not.
bool LosesOnce(PacketSource& source, const std::function<void()>& fault) {
  fault();
  return LosesPackets(source) && !LosesPackets(source);
}

// The kernel may take a second to give a bridge its carrier.
bool StopsLosing(PacketSource& source) {
  for (int i = 0; i < 300; ++i) {
    if (!LosesPackets(source)) return true;
    absl::SleepFor(absl::Milliseconds(10));
  }
  return false;
}

// Gives `test` a source on `interface`, after the commands of `ip link` have made it.
void OnAStack(const Commands& commands, LiveInterface interface,
              const std::function<void(PacketSource&)>& test) {
  WithAPair([&] {
    for (const std::string& command : commands) RunIp("link " + command);
    SetReceiveOffload(interface.name, false);
    interface.in_port = kTestPort;
    const auto source = OpenInterfaces({interface});
    ASSERT_TRUE(source.ok()) << source.status();
    ASSERT_TRUE(StopsLosing(*source->front()));
    test(*source->front());
  });
}

// Each has "near" as the link by which frames come to the interface.
struct Stack {
  std::string name;
  LiveInterface interface;
  Commands commands;
};

class LinkLossesOfAStack : public testing::TestWithParam<Stack> {
 protected:
  static void Run(const std::function<void(PacketSource&)>& test) {
    OnAStack(GetParam().commands, GetParam().interface, test);
  }
};

INSTANTIATE_TEST_SUITE_P(
    Each, LinkLossesOfAStack,
    testing::Values(
        Stack{"Plain", {"near"}},
        Stack{"PortOfABridge", {"near"}, {"add upper up type bridge", "set near master upper"}},
        Stack{"BelowAMacvlan", {"near"}, {"add upper up link near type macvlan"}},
        Stack{"Macvlan", {"upper"}, {"add upper up link near type macvlan"}},
        Stack{"BridgeOfTwoLegs",
              {"upper"},
              {"add upper up type bridge", "add name leg up type veth peer name other",
               "set other up", "set leg master upper", "set near master upper"}},
        Stack{"BridgeWithATunnelLeg",
              {"upper"},
              {"add upper up type bridge", "add leg master upper up type vxlan id 6 dstport 4789",
               "set near master upper"}},
        Stack{"Tunnel", {"upper"}, {"add upper" + kTunnel + " dev near"}},
        Stack{"TunnelOnABridge",
              {"upper"},
              {"add middle up type bridge", "set near master middle",
               "add upper" + kTunnel + " dev middle"}},
        Stack{"TunnelThatNamesNoLink", {"upper"}, {"add upper" + kTunnel}},
        Stack{"TunnelWithADeclaredLink",
              {.name = "upper", .lower_links = Commands{"near"}},
              {"add upper" + kTunnel, "add spare type veth"}}),
    [](const auto& info) { return info.param.name; });

TEST_P(LinkLossesOfAStack, OtherProtocolsAreNoLossAndHideNone) {
  Run([](PacketSource& source) {
    SendBackboneProtocols();
    EXPECT_FALSE(LosesPackets(source));
    EXPECT_TRUE(LosesOnce(source, SendTooLongAFrame));
    EXPECT_TRUE(LosesOnce(source, [] {
      SendBackboneProtocols();
      SendTooLongAFrame();
    }));
  });
}

TEST_P(LinkLossesOfAStack, ARareProtocolIsNoLossOnceItHasBeenHeard) {
  Run([](PacketSource& source) {
    const std::string frame = FrameOf({ETH_P_8021Q, kRareProtocol});
    Inject("far", frame);
    LosesPackets(source);
    Inject("far", frame);
    EXPECT_FALSE(LosesPackets(source));
    Inject("far", frame);
    EXPECT_TRUE(LosesOnce(source, SendTooLongAFrame));
  });
}

TEST_P(LinkLossesOfAStack, LosesPacketsWhileALinkIsDown) {
  Run([](PacketSource& source) {
    EXPECT_FALSE(LosesPackets(source));
    for (const std::string end : {"far", "near"}) {
      RunIp("link set " + end + " down");
      EXPECT_TRUE(LosesPackets(source));
      EXPECT_TRUE(LosesPackets(source));
      EXPECT_EQ(std::ranges::count(source.DownLinks(), "near"), 1);
      RunIp("link set " + end + " up");
    }
  });
}

TEST_P(LinkLossesOfAStack, LosesPacketsIfALinkWasDownBetweenTwoLooksAndRecovers) {
  Run([](PacketSource& source) {
    RunIp("link set far down");
    RunIp("link set far up");
    EXPECT_TRUE(LosesPackets(source));
    EXPECT_TRUE(StopsLosing(source));
  });
}

// The kernel counts it as dropped only if it has a tag, or the link has a filter or a macvlan.
TEST(LinkLosses, ARareProtocolWithoutATagCostsACardOrATunnelNoWindow) {
  for (const std::string interface : {"near", "upper"}) {
    OnAStack({"add upper" + kTunnel + " dev near"}, {interface}, [](PacketSource& source) {
      Inject("far", FrameOf({kRareProtocol}));
      EXPECT_FALSE(LosesPackets(source));
    });
  }
}

// It stays attached while the descriptor is open.
Descriptor XdpThatDropsAll() {
  const std::array<bpf_insn, 2> code = {
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = XDP_DROP}, {.code = BPF_JMP | BPF_EXIT}}};
  return Descriptor(bpf_prog_load(BPF_PROG_TYPE_XDP, "", "", code.data(), code.size(), nullptr));
}

Descriptor AttachXdpThatDropsAll(const char* interface) {
  bpf_link_create_opts options = {};
  options.sz = sizeof(options);
  options.flags = XDP_FLAGS_SKB_MODE;
  return Descriptor(bpf_link_create(
      XdpThatDropsAll().number(), static_cast<int>(if_nametoindex(interface)), BPF_XDP, &options));
}

TEST_P(LinkLossesOfAStack, LosesPacketsWhileALinkHasAnXdpProgram) {
  Run([](PacketSource& source) {
    Descriptor program = AttachXdpThatDropsAll("near");
    if (!program.is_open()) GTEST_SKIP() << "needs XDP";
    EXPECT_TRUE(LosesPackets(source));
    EXPECT_TRUE(LosesPackets(source));
    EXPECT_TRUE(LosesOnce(source, [&] { program = Descriptor(); }));
    EXPECT_TRUE(LosesOnce(source, [] {
      const Descriptor brief = XdpThatDropsAll();
      for (const int attached : {brief.number(), -1}) {
        ASSERT_EQ(bpf_xdp_attach(static_cast<int>(if_nametoindex("near")), attached,
                                 XDP_FLAGS_SKB_MODE, nullptr),
                  0);
      }
    }));
  });
}

// A tunnel has no carrier whose changes would be counted.
TEST(LinkLosses, NoticesThatALowerTunnelWasDownBetweenTwoLooks) {
  OnAStack({"add middle" + kTunnel + " dev near",
            "add upper up type vxlan id 6 dstport 4789 dev middle"},
           {"upper"}, [](PacketSource& source) {
             EXPECT_FALSE(LosesPackets(source));
             RunIp("link set middle down");
             RunIp("link set middle up");
             EXPECT_TRUE(LosesPackets(source));
           });
}

TEST(LinkLosses, APortThatComesOrGoesIsALoss) {
  OnAStack(
      {"add upper up type bridge", "set near master upper"}, {"upper"}, [](PacketSource& source) {
        EXPECT_TRUE(
            LosesOnce(source, [] { RunIp("link add leg master upper" + kTunnel + " dev near"); }));
        EXPECT_TRUE(LosesOnce(source, [] { RunIp("link set leg nomaster"); }));
        EXPECT_TRUE(LosesOnce(source, [] {
          RunIp("link set leg master upper");
          RunIp("link set leg nomaster");
        }));
      });
}

TEST(LinkLosses, PastTheLimitOfClaimsAProtocolCountsAsLost) {
  OnAPairOfItsOwn([](PacketSource& source) {
    const auto is_lost = [&](size_t offset) {
      Inject("far", FrameOf({ETH_P_8021Q, static_cast<uint16_t>(0xa000 + offset)}));
      return LosesPackets(source);
    };
    for (size_t i = 0; i <= ProtocolClaims::kMaxClaims; ++i) is_lost(i);
    EXPECT_FALSE(is_lost(0));
    EXPECT_TRUE(is_lost(ProtocolClaims::kMaxClaims));
  });
}

std::vector<std::string> Doubts(const std::string& interface, const LowerLinks& lower_links) {
  const LinkState state = LinkTable().Named(interface).value();
  return LinkLosses::Open(state, lower_links).value().Look(state).value();
}

TEST(LinkLosses, SaysWhyASpareLinkMattersToATunnel) {
  WithAPair([] {
    RunIp("link add upper" + kTunnel);
    RunIp("link add spare type veth");
    EXPECT_THAT(Doubts("upper", {}), Contains(HasSubstr("spare has been down")));
    EXPECT_THAT(Doubts("upper", {}), Contains(HasSubstr("upper may get frames by any link")));
    EXPECT_THAT(Doubts("upper", Commands{"naer"}), Contains(HasSubstr("lower link naer")));
  });
}

TEST(LinkLosses, CannotVouchForALinkInAnotherNamespace) {
  for (const std::string& kind : {std::string(" link near type macvlan"), kTunnel}) {
    SCOPED_TRACE(kind);
    WithAPair([&] {
      RunIp("link add upper" + kind);
      MoveAway("upper", [] {
        RunIp("link set lo up");
        RunIp("link set upper up");
        EXPECT_THAT(Doubts("upper", {}), Contains(HasSubstr("below upper are unknown")));
        EXPECT_THAT(Doubts("upper", Commands()), testing::IsEmpty());
      });
    });
  }
}

// To the tunnel of OnATunnel. A checksum of 0 stands for none.
std::string TunnelFrame(const std::string& udp_checksum = {0, 0}, char identification = 0) {
  Flow flow = kTestFlow;
  flow.destination_port = 4789;
  const std::string payload = std::string("\x08\0\0\0\0\0\x05\0", 8) + UdpFrame("inner");
  std::string frame = WriteFrame(MakeUdp(flow, payload), payload);
  frame.replace(0, ETH_ALEN, ETH_ALEN, '\x02');
  frame.replace(frame.size() - payload.size() - udp_checksum.size(), udp_checksum.size(),
                udp_checksum);
  // The IPv4 checksum makes up for the identification.
  const uint32_t sum = Load16(frame, ETH_HLEN + 10) + Load16(frame, ETH_HLEN + 4) - identification;
  frame.replace(ETH_HLEN + 4, 2, {0, identification});
  frame.replace(ETH_HLEN + 10, 2, {static_cast<char>(sum >> 8), static_cast<char>(sum)});
  return frame;
}

void OnATunnel(const std::function<void(PacketSource&)>& test) {
  OnAStack({"set near address 02:02:02:02:02:02", "add upper" + kTunnel + " dev near"}, {"upper"},
           [&](PacketSource& source) {
             RunIp("address add 192.0.2.2/24 dev near");
             Inject("far", TunnelFrame());
             EXPECT_THAT(UdpPayloads(source, absl::GetCurrentTimeNanos()),
                         testing::ElementsAre("inner"));
             test(source);
           });
}

// It drops the packets whose identification is 1, after the capture on "near" would have seen it.
void AddFirewall(const std::string& family, const std::string& hook) {
  ASSERT_TRUE(Succeeds(
      fmt::format("nft 'add table {0} t; add chain {0} t c {{ type filter hook {1} priority 0; }}; "
                  "add rule {0} t c ip id 1 drop'",
                  family, hook)));
}

// How many frames the next read has of the tunnel, inner or outer, and whether it tells of a loss.
std::pair<size_t, bool> Deliver(PacketSource& source, char identification) {
  const uint64_t before = source.Lost();
  Inject("far", TunnelFrame({0, 0}, identification));
  const size_t frames = UdpPayloads(source, absl::GetCurrentTimeNanos()).size();
  return {frames, source.Lost() != before};
}

TEST_P(LinkLossesOfAStack, WhatAFilterDropsBelowTheInterfaceIsALoss) {
  Run([](PacketSource& source) {
    const bool is_stacked = GetParam().interface.name != "near";
    const bool is_tunnel = GetParam().name.starts_with("Tunnel");
    const std::string receiver = GetParam().name == "TunnelOnABridge" ? "middle"
                                 : is_tunnel                          ? "near"
                                                                      : GetParam().interface.name;
    RunIp("link set " + receiver + " address 02:02:02:02:02:02");
    RunIp("address add 192.0.2.2/24 dev " + receiver);
    AddFirewall("netdev", "ingress device near");
    LosesPackets(source);
    EXPECT_THAT(Deliver(source, 2), Pair(1, false));
    EXPECT_THAT(Deliver(source, 1), Pair(is_stacked ? 0 : 1, is_stacked));
    EXPECT_THAT(Deliver(source, 2), Pair(1, false));
  });
}

TEST(LinkLosses, ATunnelLosesWhatTheHostRefusesForAnyReason) {
  const std::vector<std::function<void()>> faults = {
      [] { AddFirewall("ip", "input"); }, [] { AddFirewall("ip", "prerouting"); },
      [] { RunIp("address flush dev near"); },
      [] { RunIp("link set near address 02:02:02:02:02:04"); },
      [] { RunIp("xfrm policy add dir in action block"); }};
  for (const auto& fault : faults) {
    OnATunnel([&](PacketSource& source) {
      fault();
      EXPECT_FALSE(LosesPackets(source));
      EXPECT_THAT(Deliver(source, 1), Pair(0, true));
      EXPECT_FALSE(LosesPackets(source));
    });
  }
}

TEST(LinkLosses, AFirewallThatDropsOtherPacketsCostsATunnelNothing) {
  OnATunnel([](PacketSource& source) {
    ASSERT_TRUE(
        Succeeds("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; "
                 "policy drop; }; add rule ip t c udp dport 4789 accept'"));
    Inject("far", UdpFrame("other").replace(0, ETH_ALEN, ETH_ALEN, '\x02'));
    EXPECT_THAT(Deliver(source, 1), Pair(1, false));
  });
}

TEST(LinkLosses, FramesOnTheirWayAreNoLossAndHideNone) {
  OnATunnel([](PacketSource& /*source*/) {
    AddFirewall("ip", "input");
    const LinkState upper = LinkTable().Named("upper").value();
    LinkLosses losses = LinkLosses::Open(upper, {}).value();
    const std::jthread sender([](const std::stop_token& stop) {
      const std::string frame = TunnelFrame({0, 0}, 2);
      while (!stop.stop_requested()) Inject("far", frame);
    });
    int false_alarms = 0;
    for (int i = 0; i < 20; ++i) {
      // A sender that is held up inside the kernel keeps a frame on its way.
      for (int tries = 0; tries < 100 && !losses.Look(upper)->empty(); ++tries) ++false_alarms;
      Inject("far", TunnelFrame({0, 0}, 1));
      EXPECT_THAT(*losses.Look(upper), Contains(HasSubstr("upper has not got")));
    }
    EXPECT_LT(false_alarms, 20);
  });
}

TEST(LinkLosses, ATunnelLosesWhatTheIpStackDrops) {
  OnATunnel([](PacketSource& source) {
    EXPECT_FALSE(LosesPackets(source));
    EXPECT_TRUE(LosesOnce(source, [] { Inject("far", TunnelFrame("\x12\x34")); }));

    // With no memory for fragments, as in a flood.
    RunIp("address add 192.0.2.1/24 dev lo");
    RunIp("link set lo mtu 1280");
    ASSERT_TRUE(
        Succeeds("cd /proc/sys/net/ipv4 && echo 0 > ipfrag_low_thresh && "
                 "echo 0 > ipfrag_high_thresh"));
    EXPECT_TRUE(LosesOnce(source, [] {
      const sockaddr_in to = {AF_INET, htons(4789), {inet_addr("192.0.2.1")}};
      const std::string data(2'000, 'x');
      sendto(Descriptor(socket(AF_INET, SOCK_DGRAM, 0)).number(), data.data(), data.size(), 0,
             reinterpret_cast<const sockaddr*>(&to), sizeof(to));
    }));
  });
}

}  // namespace
}  // namespace needlepoint
