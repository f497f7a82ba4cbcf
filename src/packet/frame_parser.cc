#include "packet/frame_parser.h"

#include <algorithm>

#include "packet/bytes.h"
#include "packet/dns.h"
#include "packet/protocols.h"

namespace needlepoint {
namespace {

constexpr uint32_t kMaxIeee8023Length = 1500;  // Up to here, an EtherType is a length instead.
constexpr uint32_t kCookedLlc = 4;

// Under a source route with hops left, the IPv4 header's destination is only the next hop, and
// the final one ends the route.
size_t DestinationOffset(std::string_view header) {
  constexpr uint32_t kEnd = 0, kNoOperation = 1, kLooseRoute = 131, kStrictRoute = 137;
  for (size_t at = kIpv4HeaderBytes; at + 2 < header.size() && Load8(header, at) != kEnd;) {
    const uint32_t option = Load8(header, at);
    const size_t length = option == kNoOperation ? 1 : Load8(header, at + 1);
    if ((length < 2 && option != kNoOperation) || at + length > header.size()) break;
    if (option == kLooseRoute || option == kStrictRoute) {
      const size_t pointer = Load8(header, at + 2);
      if (pointer < 4 || pointer % 4 != 0 || pointer > length) break;
      return at + length - 4;
    }
    at += length;
  }
  return 16;
}

// Walks down one frame's headers. Each step leaves `bytes_` at the next header.
class Parser {
 public:
  Parser(const Frame& frame, Packet& packet)
      : bytes_(frame.bytes),
        length_(std::max<size_t>(frame.wire_length, frame.bytes.size())),
        packet_(packet) {}

  std::string_view Parse(Link link) {
    const std::optional<uint32_t> type = LinkHeader(link);
    if (!type || !Network(Untag(*type))) return {};
    switch (packet_.Bits(Field::kNetProto)) {
      case kProtoTcp:
        return Tcp();
      case kProtoUdp:
        return Udp();
      case kProtoIcmp:
        if (!Add(kHasIcmp, 2)) return {};
        packet_.SetBits(Field::kIcmpType, Load8(bytes_, 0));
        packet_.SetBits(Field::kIcmpCode, Load8(bytes_, 1));
        return {};
      case kProtoIcmpv6:
        if (Add(kHasIcmpv6, 1)) packet_.SetBits(Field::kIcmpv6Type, Load8(bytes_, 0));
        return {};
      default:
        return {};
    }
  }

 private:
  bool Captured(size_t count) const { return bytes_.size() >= count; }

  // Marks a header as present if `count` bytes of it were captured.
  bool Add(uint32_t header, size_t count) {
    if (Captured(count)) packet_.words[kPresentWord] |= header;
    return Captured(count);
  }

  void Skip(size_t count) {
    bytes_ = After(bytes_, count);
    length_ -= std::min(count, length_);
  }

  // Leaves out padding and trailers.
  void Limit(size_t length) {
    length_ = std::min(length_, length);
    bytes_ = bytes_.substr(0, length);
  }

  std::optional<uint32_t> TypeAt(size_t offset, size_t header_bytes) {
    if (!Captured(header_bytes)) return std::nullopt;
    const uint32_t type = Load16(bytes_, offset);
    Skip(header_bytes);
    return type;
  }

  uint32_t TypeByIpVersion() const {
    const uint32_t version = Captured(1) ? Load8(bytes_, 0) >> 4 : 0;
    return version == 4 ? kEtherIpv4 : version == 6 ? kEtherIpv6 : kEtherExperimental;
  }

  // Gives the EtherType of what follows.
  std::optional<uint32_t> LinkHeader(Link link) {
    switch (link) {
      case Link::kEthernet:
        return TypeAt(12, kEthernetHeaderBytes);
      case Link::kRawIp:
        return TypeByIpVersion();
      case Link::kLoopback:
        return Loopback();
      case Link::kLinuxCooked:
        return Cooked(TypeAt(14, 16));
      case Link::kLinuxCooked2:
        return Cooked(TypeAt(0, 20));
    }
    return std::nullopt;
  }

  // A cooked header's small types are Linux's own protocol numbers, not lengths.
  static std::optional<uint32_t> Cooked(std::optional<uint32_t> type) {
    if (type == kCookedLlc) return kMaxIeee8023Length;
    return type > kMaxIeee8023Length ? type : std::nullopt;
  }

  // The address family is in the byte order of the capturing host, and IPv6's varies by system.
  std::optional<uint32_t> Loopback() {
    if (!Captured(4)) return std::nullopt;
    const uint32_t word = Load32(bytes_, 0);
    const uint32_t family = word > 0xffff ? boost::endian::endian_reverse(word) : word;
    Skip(4);
    if (family == 2) return kEtherIpv4;
    if (family == 24 || family == 28 || family == 30) return kEtherIpv6;
    return std::nullopt;
  }

  // Skips VLAN tags, SNAP headers and MPLS labels.
  uint32_t Untag(uint32_t type) {
    while (type != kEtherIpv4 && type != kEtherIpv6) {
      if (type == kEtherVlan || type == kEtherServiceVlan || type == kEtherOldServiceVlan) {
        if (!packet_.Has(Field::kVlanId) && Add(kHasVlan, kVlanTagBytes)) {
          packet_.SetBits(Field::kVlanId, Load16(bytes_, 0));
        }
        type = TypeAt(2, kVlanTagBytes).value_or(kEtherExperimental);
      } else if (type == kEtherMpls || type == kEtherMplsMulticast) {
        if (!Captured(4)) break;
        const bool bottom = (Load8(bytes_, 2) & 1) != 0;
        Skip(4);
        if (bottom) return TypeByIpVersion();
      } else if (type <= kMaxIeee8023Length &&
                 bytes_.starts_with(std::string_view("\xaa\xaa\x03\0\0\0", 6))) {
        Limit(type);
        type = TypeAt(6, 8).value_or(kEtherExperimental);
      } else {
        break;
      }
    }
    return type;
  }

  // These three return whether a transport header follows.
  bool Network(uint32_t type) {
    if (type != TypeByIpVersion()) return false;
    return type == kEtherIpv4 ? Ipv4() : type == kEtherIpv6 && Ipv6();
  }

  bool Ipv4() {
    if (!Captured(kIpv4HeaderBytes)) return false;
    const uint32_t header_bytes = (Load8(bytes_, 0) & 0xf) * 4;
    uint32_t length = Load16(bytes_, 2);
    if (length == 0) length = std::min(length_, kMaxIpBytes);  // Left to segmentation offload.
    if (header_bytes < kIpv4HeaderBytes || length < header_bytes) return false;

    const uint32_t more = Load16(bytes_, 6) >> 13 & 1;
    const uint32_t offset = Load16(bytes_, 6) & 0x1fff;
    packet_.words[kPresentWord] |= kHasIpv4;
    packet_.words[kSrcWord] = Load32(bytes_, 12);
    packet_.words[kDstWord] = Load32(bytes_, DestinationOffset(bytes_.substr(0, header_bytes)));
    packet_.SetBits(Field::kIpLen, length);
    packet_.SetBits(Field::kIpTtl, Load8(bytes_, 8));
    packet_.SetBits(Field::kIpProto, Load8(bytes_, 9));
    packet_.SetBits(Field::kIpFlagsMf, more);
    packet_.SetBits(Field::kIpFragOffset, offset);
    packet_.SetBits(Field::kNetLen, length);
    packet_.SetBits(Field::kNetProto, Load8(bytes_, 9));
    packet_.SetBits(Field::kNetFragment, (more | offset) != 0 ? 1 : 0);
    Limit(length);
    Skip(header_bytes);
    return offset == 0;
  }

  bool Ipv6() {
    if (!Add(kHasIpv6, kIpv6HeaderBytes)) return false;
    for (size_t i = 0; i < 8; ++i) packet_.words[kSrcWord + i] = Load32(bytes_, 8 + 4 * i);
    const uint32_t stated = Load16(bytes_, 4);
    const uint32_t next = Load8(bytes_, 6);
    const bool jumbogram = stated == 0 && next == kProtoHopByHop;
    const uint32_t length = jumbogram ? std::min(length_, kMaxIpBytes) : kIpv6HeaderBytes + stated;
    packet_.SetBits(Field::kIpv6Plen, stated);
    packet_.SetBits(Field::kIpv6Nxt, next);
    packet_.SetBits(Field::kIpv6Hlim, Load8(bytes_, 7));
    packet_.SetBits(Field::kNetLen, length);
    Limit(length);
    Skip(kIpv6HeaderBytes);
    return ExtensionHeaders(next);
  }

  bool ExtensionHeaders(uint32_t next) {
    bool first_fragment = true;
    while (first_fragment && IsExtensionHeader(next) && Captured(kExtensionUnitBytes)) {
      size_t header_bytes = (Load8(bytes_, 1) + 1) * kExtensionUnitBytes;
      if (next == kProtoAuthentication) header_bytes = (Load8(bytes_, 1) + 2) * size_t{4};
      if (next == kProtoFragment) {
        header_bytes = kExtensionUnitBytes;
        first_fragment = Load16(bytes_, 2) >> 3 == 0;
        // An atomic fragment, first and last at once, is a whole packet.
        if (!first_fragment || (Load8(bytes_, 3) & 1) != 0) packet_.SetBits(Field::kNetFragment, 1);
      }
      next = Load8(bytes_, 0);
      Skip(header_bytes);
    }
    packet_.SetBits(Field::kNetProto, next);
    return first_fragment;
  }

  std::string_view Tcp() {
    if (!Add(kHasTcpPorts, 4)) return {};
    packet_.words[kPortsWord] = Load32(bytes_, 0);
    if (!Captured(16)) return {};  // Up to the window.
    const uint32_t header_bytes = (Load8(bytes_, 12) >> 4) * 4;
    if (header_bytes < kTcpHeaderBytes) return {};
    packet_.words[kPresentWord] |= kHasTcpFlags;
    packet_.SetBits(Field::kTcpFlags, Load16(bytes_, 12));
    packet_.SetBits(Field::kTcpWindow, Load16(bytes_, 14));
    // A fragment does not tell how long the segment is.
    if (length_ >= header_bytes && packet_.Bits(Field::kNetFragment) == 0) {
      packet_.words[kPresentWord] |= kHasTcpLen;
      packet_.SetBits(Field::kTcpLen, length_ - header_bytes);
    }
    return After(bytes_, header_bytes);
  }

  std::string_view Udp() {
    if (!Add(kHasUdpPorts, 4)) return {};
    packet_.words[kPortsWord] = Load32(bytes_, 0);
    if (!Add(kHasUdp, 6)) return {};
    const uint32_t length = Load16(bytes_, 4);
    packet_.SetBits(Field::kUdpLength, length);
    const bool jumbogram = length == 0 && packet_.Has(Field::kIpv6Src);
    if (length < kUdpHeaderBytes && !jumbogram) return {};
    Skip(kUdpHeaderBytes);
    ParseDnsHeader(bytes_, packet_);
    return bytes_;
  }

  static constexpr size_t kMaxIpBytes = (size_t{1} << Info(Field::kNetLen).width) - 1;

  std::string_view bytes_;
  size_t length_;  // Of what is left on the wire; at least bytes_.size().
  Packet& packet_;
};

}  // namespace

std::optional<Link> FindLink(uint32_t link_type) {
  switch (link_type) {
    case 1:
      return Link::kEthernet;
    case 0:
    case 108:
      return Link::kLoopback;
    case 12:  // Raw IP has had several numbers, and has one for each version.
    case 14:
    case 101:
    case 228:
    case 229:
      return Link::kRawIp;
    case 113:
      return Link::kLinuxCooked;
    case 276:
      return Link::kLinuxCooked2;
    default:
      return std::nullopt;
  }
}

[[gnu::flatten]] std::string_view ParseFrame(const Frame& frame, Packet& packet) {
  packet = {};
  packet.words[kPresentWord] = kHasFrame;
  packet.SetBits(Field::kFrameLen, frame.wire_length);
  packet.SetBits(Field::kInPort, frame.in_port);
  return Parser(frame, packet).Parse(frame.link);
}

}  // namespace needlepoint
