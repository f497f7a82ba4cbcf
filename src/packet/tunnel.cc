#include "packet/tunnel.h"

#include <bit>

#include "packet/frame_parser.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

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

Tunnel InUdp(FrameRest rest) {
  constexpr size_t kVxlanBytes = 8;
  constexpr uint32_t kVxlanStart = 0x08000000, kNextIsEthernet = 3;
  if (!rest.Captured(4)) return {};
  constexpr uint32_t kEspPort = 4500;
  const uint32_t port = Load16(rest.bytes, 2);
  if (port == kEspPort || Load16(rest.bytes, 0) == kEspPort) return {.is_esp = true};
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
      return {"", start == kVxlanStart ? Behind(rest, kVxlanBytes, Link::kEthernet) : std::nullopt};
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
    case kProtoEsp:
      return Tunnel{.is_esp = true};
    default:
      return std::nullopt;
  }
}

}  // namespace needlepoint
