#include "live/frame_pattern.h"

#include <linux/if_ether.h>

#include "packet/bytes.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

using Tests = std::vector<FrameTest>;

constexpr uint16_t kByteAt = BPF_B | BPF_ABS, kHalfAt = BPF_H | BPF_ABS, kWordAt = BPF_W | BPF_ABS;

Tests operator+(Tests first, const Tests& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

FrameTest HasEtherType(uint16_t type) { return {kHalfAt, SKF_AD_OFF + SKF_AD_PROTOCOL, type}; }

Tests HasBytes(int32_t offset, std::string_view bytes) {
  Tests tests;
  for (size_t at = 0; at + 2 <= bytes.size(); at += 2) {
    tests.push_back({kHalfAt, offset + static_cast<int32_t>(at), Load16(bytes, at)});
  }
  return tests;
}

// Spanning tree, LACP and LLDP, which a bridge or a bond keeps at the port.
FramePattern AllButLinkLocal() {
  return {{{{kWordAt, SKF_LL_OFF, 0x0180c200}, {kHalfAt, SKF_LL_OFF + 4, 0, 0xfff0}}, false}, {}};
}

// Adds the IP packets of a protocol whose payload passes `payload`, and of fragments the first.
void AddIpCases(uint8_t protocol, const Tests& payload, std::string_view source,
                FramePattern& pattern) {
  const auto payload_at = [&](uint16_t mode, int32_t start) {
    Tests moved = payload;
    for (FrameTest& test : moved) {
      test.load |= mode;
      test.offset += start;
    }
    return moved;
  };
  if (source.empty() || source.size() == 4) {
    const Tests v4 = {HasEtherType(ETH_P_IP), {kByteAt, 9, protocol}, {kHalfAt, 6, 0, 0x1fff}};
    pattern.push_back({v4 + HasBytes(12, source) + payload_at(BPF_IND, 0)});
  }
  if (source.size() == 4) return;
  const Tests v6 = Tests{HasEtherType(ETH_P_IPV6)} + HasBytes(8, source);
  pattern.push_back({v6 + Tests{{kByteAt, 6, protocol}} + payload_at(BPF_ABS, 40)});
  // Linux's own tunnels send one option, which limits their depth.
  for (const Tests& extension : {Tests{{kByteAt, 6, kProtoFragment}, {kHalfAt, 42, 0, 0xfff8}},
                                 Tests{{kByteAt, 6, kProtoDestinationOptions}, {kByteAt, 41, 0}}}) {
    pattern.push_back({v6 + extension + Tests{{kByteAt, 40, protocol}} + payload_at(BPF_ABS, 48)});
  }
}

FramePattern TunnelPackets(const LinkState& link) {
  FramePattern pattern;
  if (link.kind == "vxlan") {
    Tests udp = {{BPF_H, 2, link.udp_port}};
    if (link.id) udp.push_back({BPF_W, 12, *link.id << 8, 0xffffff00});
    AddIpCases(kProtoUdp, udp, "", pattern);
  } else if (IsIpInIp(link.kind)) {
    if (link.kind != "sit") AddIpCases(kProtoIpv4, {}, link.remote, pattern);
    if (link.kind != "ipip") AddIpCases(kProtoIpv6, {}, link.remote, pattern);
  } else {
    AddIpCases(kProtoGre, {}, link.remote, pattern);
  }
  return pattern;
}

}  // namespace

std::optional<FramePattern> FramesMeantFor(const LinkState& link) {
  if (link.feed == Feed::kTunnel) return TunnelPackets(link);
  if (link.JoinsPorts()) return AllButLinkLocal();
  if (link.kind == "vlan" && link.id) {
    return FramePattern{{{{kWordAt, SKF_AD_OFF + SKF_AD_VLAN_TAG_PRESENT, 1},
                          {kWordAt, SKF_AD_OFF + SKF_AD_VLAN_TAG, *link.id, 0xfff}}}};
  }
  if (link.kind != "macvlan") return std::nullopt;
  const FrameTest to_a_group = {kByteAt, SKF_LL_OFF, 1, 1};
  return FramePattern{{HasBytes(SKF_LL_OFF, link.address)}, {{to_a_group}}};
}

FramePattern FramesDeliveredTo(const LinkState& link) {
  return link.JoinsPorts() ? AllButLinkLocal() : FramePattern{{}};
}

std::vector<sock_filter> CompileFilter(const FramePattern& pattern, const std::set<int>& links) {
  std::vector<sock_filter> code = {
      {BPF_LD | kWordAt, 0, 0, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_IFINDEX)}};
  const size_t first_case = 2 * links.size() + 2;
  for (const int link : links) {
    code.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, 1, static_cast<uint32_t>(link)});
    code.push_back({BPF_JMP | BPF_JA, 0, 0, static_cast<uint32_t>(first_case - code.size() - 1)});
  }
  code.push_back({BPF_RET | BPF_K, 0, 0, 0});
  for (const FrameCase& next : pattern) {
    std::vector<size_t> jumps;  // To the case after this one.
    for (const FrameTest& test : next.tests) {
      if (BPF_MODE(test.load) == BPF_IND) code.push_back({BPF_LDX | BPF_B | BPF_MSH});
      code.push_back(
          {static_cast<uint16_t>(BPF_LD | test.load), 0, 0, static_cast<uint32_t>(test.offset)});
      code.push_back({BPF_ALU | BPF_AND | BPF_K, 0, 0, test.mask});
      jumps.push_back(code.size());
      code.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, 0, test.value});
    }
    code.push_back({BPF_RET | BPF_K, 0, 0, next.matches ? 1U : 0U});
    for (const size_t jump : jumps) code[jump].jf = code.size() - jump - 1;
  }
  code.push_back({BPF_RET | BPF_K, 0, 0, 0});
  return code;
}

}  // namespace needlepoint
