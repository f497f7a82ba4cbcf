#include "packet/tunnel.h"

#include <bit>

#include "packet/frame_parser.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

constexpr uint32_t kOpenVpnPort = 1194, kL2tpPort = 1701, kEspPort = 4500;

std::optional<Frame> Behind(FrameRest rest, size_t header_bytes, Link link) {
  if (link == Link::kUnknown || rest.length <= header_bytes) return std::nullopt;
  rest.Skip(header_bytes);
  return Frame{link, rest.bytes, static_cast<uint32_t>(rest.length)};
}

Link LinkOf(uint32_t ether_type) {
  if (ether_type == kEtherIpv4 || ether_type == kEtherIpv6) return Link::kRawIp;
  if (ether_type == kEtherBridged) return Link::kEthernet;
  if (ether_type == kEtherMpls) return Link::kMpls;
  return ether_type == kEtherPpp ? Link::kSerial : Link::kUnknown;
}

Tunnel Gre(const FrameRest& rest) {
  constexpr uint32_t kSequenced = 0x1000, kAddAWord = 0xb080;
  constexpr uint32_t kErspan2 = 0x88be, kErspan3 = 0x22eb;
  if (!rest.Captured(4)) return {"GRE"};
  const uint32_t flags = Load16(rest.bytes, 0);
  const uint32_t type = Load16(rest.bytes, 2);
  const size_t header_bytes = 4 + 4 * std::popcount(flags & kAddAWord);
  if (type != kErspan2 && type != kErspan3) {
    return {"GRE", Behind(rest, header_bytes, LinkOf(type)), type == kEtherArista};
  }
  const size_t erspan_bytes = type == kErspan3 ? 12 : (flags & kSequenced) != 0 ? 8 : 0;
  return {"ERSPAN", Behind(rest, header_bytes + erspan_bytes, Link::kEthernet), true};
}

size_t GtpHeaderBytes(const FrameRest& rest) {
  if (!rest.Captured(12) || (Load8(rest.bytes, 0) & 7) == 0) return 8;
  size_t bytes = 12;
  // An extension starts with its length in words, and the byte before it is its type.
  while (rest.Captured(bytes + 1) && Load8(rest.bytes, bytes - 1) != 0 &&
         Load8(rest.bytes, bytes) != 0) {
    bytes += size_t{4} * Load8(rest.bytes, bytes);
  }
  return bytes;
}

// Control messages, and versions other than 2, have no PPP frame.
std::optional<Frame> InL2tp(const FrameRest& rest) {
  constexpr uint32_t kHasLength = 0x4000, kSequenced = 0x800, kHasOffset = 0x200;
  if (!rest.Captured(2) || (Load16(rest.bytes, 0) & 0x800f) != 2) return std::nullopt;
  const uint32_t flags = Load16(rest.bytes, 0);
  size_t bytes = 6 + ((flags & kHasLength) != 0 ? 2 : 0) + ((flags & kSequenced) != 0 ? 4 : 0);
  if ((flags & kHasOffset) != 0) {
    bytes += 2 + (rest.Captured(bytes + 2) ? Load16(rest.bytes, bytes) : 0);
  }
  return Behind(rest, bytes, Link::kSerial);
}

bool HasPort(const FrameRest& rest, uint32_t port) {
  return rest.Captured(4) && (Load16(rest.bytes, 0) == port || Load16(rest.bytes, 2) == port);
}

Tunnel InUdp(FrameRest rest) {
  constexpr size_t kVxlanBytes = 8;
  constexpr uint32_t kVxlanStart = 0x08000000, kNextIsEthernet = 3;
  if (!rest.Captured(4)) return {};
  const uint32_t port = Load16(rest.bytes, 2);
  if (HasPort(rest, kEspPort)) return {.is_esp = true};
  const bool is_open_vpn = HasPort(rest, kOpenVpnPort);
  const bool is_l2tp = HasPort(rest, kL2tpPort);
  const bool is_dns = HasPort(rest, kDnsPort);
  rest.Skip(kUdpHeaderBytes);
  const uint32_t start = rest.Captured(4) ? Load32(rest.bytes, 0) : 0;
  switch (port) {
    case 4789:
    case 8472:
      return {"VXLAN", Behind(rest, kVxlanBytes, Link::kEthernet)};
    case 4790:
      return {"VXLAN", Behind(rest, kVxlanBytes,
                              (start & 0xff) == kNextIsEthernet ? Link::kEthernet : Link::kRawIp)};
    case 6081:
      return {"Geneve", Behind(rest, 8 + 4 * (start >> 24 & 0x3f), LinkOf(start & 0xffff))};
    case 4754:
      return {"GRE in UDP", Gre(rest).inner};
    case 6635:
      return {"MPLS in UDP", Behind(rest, 0, Link::kMpls)};
    case 2152:
      return {"GTP", Behind(rest, GtpHeaderBytes(rest), Link::kRawIp)};
    case 37008:
      return {"TZSP"};
    case 7932:
      return {"HP ERM"};
    case 30030:
      return {"Juniper's packet mirror"};
    default:
      if (start == kVxlanStart) return {"", Behind(rest, kVxlanBytes, Link::kEthernet)};
      return {.inner = is_l2tp ? InL2tp(rest) : std::nullopt,
              .is_open_vpn = is_open_vpn,
              .is_dns = is_dns};
  }
}

}  // namespace

std::optional<Tunnel> FindTunnel(const Frame& frame) {
  Packet packet;
  const std::optional<FrameRest> rest = ParseIpHeaders(frame, packet);
  if (!rest) return std::nullopt;
  switch (packet.Bits(Field::kNetProto)) {
    case kProtoIpv4:
    case kProtoIpv6:
      return Tunnel{"IP in IP", Behind(*rest, 0, Link::kRawIp)};
    case kProtoGre:
      return Gre(*rest);
    case kProtoUdp:
      return InUdp(*rest);
    case kProtoTcp:
      return HasPort(*rest, kOpenVpnPort) ? std::optional(Tunnel{.is_open_vpn = true})
                                          : std::nullopt;
    case kProtoEsp:
      return Tunnel{.is_esp = true};
    default:
      return std::nullopt;
  }
}

}  // namespace needlepoint
