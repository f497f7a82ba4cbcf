#include "packet/frame_parser.h"

#include <algorithm>

#include "packet/bytes.h"
#include "packet/cut_fields.h"
#include "packet/dns.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

constexpr uint32_t kAnyTcp = kHasTcpPorts | kHasTcp;
constexpr uint32_t kAnyUdp = kHasUdpPorts | kHasUdp | kHasDns;
constexpr uint32_t kAnyTransport = kAnyTcp | kAnyUdp | kHasIcmp | kHasIcmpv6;

constexpr bool IsIp(uint32_t type) { return type == kEtherIpv4 || type == kEtherIpv6; }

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

// Walks down one frame's headers. Each step leaves `rest_` at the next header.
class Parser {
 public:
  Parser(const Frame& frame, Packet& packet) : rest_(frame), frame_(frame), packet_(packet) {}

  std::string_view Parse() {
    if (const uint32_t type = LinkLayer(); !Network(type)) {
      // A frame that cannot be read may hold any packet.
      if ((packet_.words[kPresentWord] & (uint32_t{kHasIp} | (kCutAnything & ~kCutFrameLength))) ==
              0 &&
          !IsLinkControl(type)) {
        Add((kHasIp | kAnyTransport) << kCutShift);
      }
      return {};
    }
    switch (packet_.Bits(Field::kNetProto)) {
      case kProtoTcp:
        return Tcp();
      case kProtoUdp:
        return Udp();
      case kProtoIcmp:
        if (!Need(2, kHasIcmp)) return {};
        Add(kHasIcmp);
        packet_.SetBits(Field::kIcmpType, Load8(rest_.bytes, 0));
        packet_.SetBits(Field::kIcmpCode, Load8(rest_.bytes, 1));
        return {};
      case kProtoIcmpv6:
        if (!Need(1, kHasIcmpv6)) return {};
        Add(kHasIcmpv6);
        packet_.SetBits(Field::kIcmpv6Type, Load8(rest_.bytes, 0));
        return {};
      default:
        return {};
    }
  }

  std::optional<FrameRest> ParseIpHeaders() {
    return Network(LinkLayer()) ? std::optional(rest_) : std::nullopt;
  }

 private:
  void Add(uint32_t bits) { packet_.words[kPresentWord] |= bits; }

  // Whether `count` bytes were captured. If only the wire had them, notes the headers as cut off.
  bool Need(size_t count, uint32_t headers) {
    if (rest_.Captured(count)) [[likely]] {
      return true;
    }
    if (rest_.CutBefore(count)) Add(headers << kCutShift);
    return false;
  }

  void SetVlan(uint32_t tag) {
    Add(kHasVlan);
    packet_.SetBits(Field::kVlanId, tag);
  }

  // A mirror that cuts frames sends them on as short ones, and only their IP header tells how long
  // they were. A length that no link could carry is just false.
  void SetIpLength(uint32_t length) {
    if (length > rest_.length && length <= kLongestJumboBytes && !frame_.is_uncut) [[unlikely]] {
      const auto whole = static_cast<uint32_t>(rest_.bytes.data() - frame_.bytes.data()) + length;
      packet_.SetBits(Field::kFrameLen, std::max(packet_.Bits(Field::kFrameLen), whole));
    }
    rest_.SetLength(length);
  }

  // The same for a frame that ends before its IP header does: it may have had any length.
  bool NeedIpHeader(size_t count, uint32_t headers) {
    if (Need(count, headers | kAnyTransport)) [[likely]]
      return true;
    if (!rest_.CutBefore(count)) Add(kCutFrameLength);
    return false;
  }

  // Gives the EtherType of what follows. IP on Ethernet, with one tag at most, is found in line.
  uint32_t LinkLayer() {
    if (frame_.link == Link::kEthernet && rest_.Captured(kEthernetHeaderBytes + kVlanTagBytes)) {
      const uint32_t type = Load16(rest_.bytes, 12);
      if (IsIp(type)) [[likely]] {
        rest_.Skip(kEthernetHeaderBytes);
        return type;
      }
      if (const uint32_t inner = Load16(rest_.bytes, 16); type == kEtherVlan && IsIp(inner)) {
        SetVlan(Load16(rest_.bytes, 14));
        rest_.Skip(kEthernetHeaderBytes + kVlanTagBytes);
        return inner;
      }
    }
    const Unwrapped found = Unwrap(frame_);
    if (found.vlan_tag) SetVlan(*found.vlan_tag);
    if (found.cut) Add(((found.vlan_tag ? 0U : kHasVlan) | kHasIp | kAnyTransport) << kCutShift);
    if (found.ends_early) Add(kCutFrameLength);
    rest_ = found.rest;
    return found.type;
  }

  // These four return whether a transport header follows. Like Wireshark, this one takes IPv6 also
  // under IPv4's EtherType.
  bool Network(uint32_t type) {
    if (!IsIp(type) || !NeedIpHeader(1, kHasIp)) return false;
    const uint32_t version = Load8(rest_.bytes, 0) >> 4;
    return version == 4 ? type == kEtherIpv4 && Ipv4() : version == 6 && Ipv6();
  }

  bool Ipv4() {
    if (!NeedIpHeader(kIpv4HeaderBytes, kHasIpv4)) return false;
    const uint32_t header_bytes = (Load8(rest_.bytes, 0) & 0xf) * 4;
    uint32_t length = Load16(rest_.bytes, 2);
    if (length == 0) length = std::min(rest_.length, kMaxIpBytes);  // Left to segmentation offload.
    if (header_bytes < kIpv4HeaderBytes || length < header_bytes) return false;

    const uint32_t more = Load16(rest_.bytes, 6) >> 13 & 1;
    const uint32_t offset = Load16(rest_.bytes, 6) & 0x1fff;
    Add(kHasIpv4);
    packet_.words[kSrcWord] = Load32(rest_.bytes, 12);
    const std::string_view header = rest_.bytes.substr(0, header_bytes);
    packet_.words[kDstWord] = Load32(header, DestinationOffset(header));
    packet_.SetBits(Field::kIpTtl, Load8(rest_.bytes, 8));
    packet_.SetBits(Field::kIpProto, Load8(rest_.bytes, 9));
    packet_.SetBits(Field::kIpFlagsMf, more);
    packet_.SetBits(Field::kIpFragOffset, offset);
    packet_.SetBits(Field::kNetLen, length);
    packet_.SetBits(Field::kNetProto, Load8(rest_.bytes, 9));
    packet_.SetBits(Field::kNetFragment, (more | offset) != 0 ? 1 : 0);
    SetIpLength(length);
    if (rest_.CutBefore(header_bytes)) Add(kCutIpv4Options);
    const bool authenticated = Load8(header, 9) == kProtoAuthentication;
    rest_.Skip(header_bytes);
    return offset == 0 && (!authenticated || ExtensionHeaders(kProtoAuthentication));
  }

  bool Ipv6() {
    if (!NeedIpHeader(kIpv6HeaderBytes, kHasIpv6)) return false;
    Add(kHasIpv6);
#pragma GCC unroll 8
    for (size_t i = 0; i < 8; ++i) packet_.words[kSrcWord + i] = Load32(rest_.bytes, 8 + 4 * i);
    const uint32_t stated = Load16(rest_.bytes, 4);
    const uint32_t next = Load8(rest_.bytes, 6);
    // A jumbogram states no length, and nor does what is left to segmentation offload.
    const bool unstated = stated == 0 && next != kProtoNoNextHeader;
    const uint32_t length =
        unstated ? std::min(rest_.length, kMaxIpBytes) : kIpv6HeaderBytes + stated;
    packet_.SetBits(Field::kIpv6Plen, stated);
    packet_.SetBits(Field::kIpv6Nxt, next);
    packet_.SetBits(Field::kIpv6Hlim, Load8(rest_.bytes, 7));
    packet_.SetBits(Field::kNetLen, length);
    SetIpLength(length);
    rest_.Skip(kIpv6HeaderBytes);
    return ExtensionHeaders(next);
  }

  bool ExtensionHeaders(uint32_t next) {
    bool first_fragment = true;
    while (first_fragment && IsExtensionHeader(next)) {
      if (!Need(kExtensionUnitBytes, kAnyTransport)) {
        if (rest_.CutBefore(kExtensionUnitBytes)) Add(kCutExtensionHeaders);
        break;
      }
      size_t header_bytes = (Load8(rest_.bytes, 1) + 1) * kExtensionUnitBytes;
      if (next == kProtoAuthentication) header_bytes = (Load8(rest_.bytes, 1) + 2) * size_t{4};
      if (next == kProtoFragment) {
        header_bytes = kExtensionUnitBytes;
        first_fragment = Load16(rest_.bytes, 2) >> 3 == 0;
        // An atomic fragment, first and last at once, is a whole packet.
        if (!first_fragment || (Load8(rest_.bytes, 3) & 1) != 0)
          packet_.SetBits(Field::kNetFragment, 1);
      }
      next = Load8(rest_.bytes, 0);
      rest_.Skip(header_bytes);
    }
    packet_.SetBits(Field::kNetProto, next);
    return first_fragment;
  }

  std::string_view Tcp() {
    if (!Need(4, kAnyTcp)) return {};
    Add(kHasTcpPorts);
    packet_.words[kPortsWord] = Load32(rest_.bytes, 0);
    if (!Need(16, kHasTcp)) return {};  // Up to the window.
    const uint32_t header_bytes = (Load8(rest_.bytes, 12) >> 4) * 4;
    if (header_bytes < kTcpHeaderBytes) return {};
    Add(kHasTcpFlags);
    packet_.SetBits(Field::kTcpFlags, Load16(rest_.bytes, 12));
    packet_.SetBits(Field::kTcpWindow, Load16(rest_.bytes, 14));
    // A fragment does not tell how long the segment is.
    if (rest_.length >= header_bytes && packet_.Bits(Field::kNetFragment) == 0) {
      Add(kHasTcpLen);
      packet_.SetBits(Field::kTcpLen, rest_.length - header_bytes);
    }
    rest_.Skip(header_bytes);
    return Payload();
  }

  std::string_view Udp() {
    if (!Need(4, kAnyUdp)) return {};
    Add(kHasUdpPorts);
    packet_.words[kPortsWord] = Load32(rest_.bytes, 0);
    if (!Need(6, IsOnDnsPort(packet_) ? kHasUdp | kHasDns : kHasUdp)) return {};
    Add(kHasUdp);
    const uint32_t length = Load16(rest_.bytes, 4);
    packet_.SetBits(Field::kUdpLength, length);
    const bool jumbogram = length == 0 && packet_.Has(Field::kIpv6Src);
    if (length < kUdpHeaderBytes && !jumbogram) return {};
    rest_.Skip(kUdpHeaderBytes);
    if (IsOnDnsPort(packet_)) Dns();
    return Payload();
  }

  std::string_view Payload() {
    if (rest_.CutBefore(rest_.length)) Add(kCutPayload);
    return rest_.bytes;
  }

  void Dns() {
    ParseDnsHeader(rest_.bytes, packet_);
    if (Need(kDnsFlagsEnd, kHasDns)) Need(kDnsAnswersEnd, kHasDnsAnswers);
  }

  static constexpr uint32_t kLongestJumboBytes = 10'000;
  static constexpr size_t kMaxIpBytes = (size_t{1} << Info(Field::kNetLen).width) - 1;

  FrameRest rest_;
  const Frame& frame_;
  Packet& packet_;
};

}  // namespace

[[gnu::flatten]] std::string_view ParseFrame(const Frame& frame, Packet& packet) {
  packet = {};
  packet.words[kPresentWord] = kHasFrame;
  packet.SetBits(Field::kFrameLen, frame.wire_length);
  packet.words[kPortWord] = frame.in_port;
  return Parser(frame, packet).Parse();
}

[[gnu::flatten]] std::optional<FrameRest> ParseIpHeaders(const Frame& frame, Packet& packet) {
  packet = {};
  return Parser(frame, packet).ParseIpHeaders();
}

}  // namespace needlepoint
