#include "packet/link_layer.h"

#include <array>

namespace needlepoint {
namespace {

constexpr uint32_t kMaxIeee8023Length = 1500;  // Up to here, an EtherType is a length instead.
constexpr uint32_t kMacBytes = 12;             // Both addresses.
// In the place of an EtherType, for what has none.
constexpr uint32_t kUnknown = kEtherExperimental;
constexpr uint32_t kControl = kEtherSlowProtocols;

constexpr bool IsVlan(uint32_t type) {
  return type == kEtherVlan || type == kEtherServiceVlan || type == kEtherOldServiceVlan ||
         type == 0x9200 || type == 0x9300;
}

uint32_t TypeByIpVersion(std::string_view bytes) {
  const uint32_t version = bytes.empty() ? 0 : Load8(bytes, 0) >> 4;
  return version == 4 ? kEtherIpv4 : version == 6 ? kEtherIpv6 : kUnknown;
}

// Each method passes over one header, and gives the EtherType of what follows.
class Unwrapper {
 public:
  explicit Unwrapper(const Frame& frame) : out_{FrameRest(frame)} {}

  Unwrapped Run(Link link) {
    out_.type = LinkHeader(link);
    while (const std::optional<uint32_t> inner = Wrapper(out_.type)) {
      if (*inner == kUnknown && out_.type == kEtherMacsec) break;  // Worth naming.
      out_.type = *inner;
    }
    out_.ends_early &= out_.type == kUnknown;
    return out_;
  }

 private:
  bool Need(size_t count) {
    out_.cut |= rest_.CutBefore(count);
    out_.ends_early |= rest_.length < count;
    return rest_.Captured(count);
  }
  uint32_t Byte(size_t at) const { return Load8(rest_.bytes, at); }
  uint32_t Short(size_t at) const { return Load16(rest_.bytes, at); }

  uint32_t Pass(size_t header_bytes, uint32_t next) {
    if (!Need(header_bytes)) return kUnknown;
    rest_.Skip(header_bytes);
    return next;
  }
  uint32_t TypeAt(size_t offset, size_t header_bytes) {
    return Need(header_bytes) ? Pass(header_bytes, Short(offset)) : kUnknown;
  }
  uint32_t TypeAfter(size_t bytes) { return TypeAt(bytes, bytes + 2); }
  uint32_t IpAfter(size_t bytes) {
    return Need(bytes + 1) ? Pass(bytes, TypeByIpVersion(After(rest_.bytes, bytes))) : kUnknown;
  }

  uint32_t LinkHeader(Link link) {
    switch (link) {
      case Link::kEthernet:
        return kEtherBridged;
      case Link::kRawIp:
        return IpAfter(0);
      case Link::kLoopback:
        return Loopback();
      case Link::kLinuxCooked:
        return Cooked(TypeAt(14, 16));
      case Link::kLinuxCooked2:
        return Cooked(TypeAt(0, 20));
      case Link::kSerial:
        return Serial();
      case Link::kPppoe:
        return kEtherPppoe;
      case Link::kFrameRelay:
        return FrameRelay();
      case Link::kLlc:
        return Need(1) && Byte(0) >> 4 == 4 ? kEtherIpv4 : kEtherLlc;
      case Link::kMpls:
        return kEtherMpls;
      case Link::kJuniperEthernet:
        return Juniper(Link::kEthernet);
      case Link::kJuniperSerial:
        return Juniper(Link::kSerial);
      case Link::kJuniperFrameRelay:
        return Juniper(Link::kFrameRelay);
      case Link::kJuniperIp:
        return Juniper(Link::kRawIp);
      case Link::kNflog:
        return Nflog();
      case Link::kPflog:
        return Need(1) ? IpAfter((Byte(0) + 3) & ~3U) : kUnknown;
      case Link::kEnc:
        return IpAfter(12);
      case Link::kIpnet:
        return IpAfter(24);
      case Link::kPpi:
        return Ppi();
      case Link::kNetAnalyzer:
        return Pass(4, kEtherBridged);
      case Link::kInfiniBand:
        return TypeAt(40, 44);
      case Link::kUnknown:
        break;
    }
    return kUnknown;
  }

  // Absent if the type is not a wrapper's.
  std::optional<uint32_t> Wrapper(uint32_t type) {
    if (IsVlan(type)) {
      if (!out_.vlan_tag && Need(kVlanTagBytes)) out_.vlan_tag = Short(0);
      return TypeAfter(2);
    }
    if (type <= kMaxIeee8023Length) {
      rest_.Limit(type);
      return kEtherLlc;
    }
    switch (type) {
      case kEtherBridged:
        return Ethernet();
      case kEtherLlc:
        return Llc();
      case kEtherMpls:
      case kEtherMplsMulticast:
        return Mpls();
      case kEtherPppoe:
        return Pppoe();
      case kEtherPpp:
        return Ppp();
      case kEtherVnTag:
      case kEtherHsr:
      case kEtherRedundancyTag:
        return TypeAfter(4);
      case kEtherPortExtender:
        return TypeAfter(6);
      case kEtherVmwareLab:
        return TypeAfter(22);
      case kEtherCiscoMetadata:  // Its length counts options of 4 bytes, after a first one.
        return Need(2) ? TypeAfter(2 + 4 * std::max(1U, Byte(1))) : kUnknown;
      case kEtherArista:  // A time of 48 or of 64 bits.
        return Need(4) ? TypeAfter((Short(2) & 0xf0) == 0x20 ? 10 : 12) : kUnknown;
      case kEtherBackbone:
        return Pass(4, kEtherBridged);
      case kEtherFabricPath:
        return Pass(2, kEtherBridged);
      case kEtherTrill:
        return Need(2) ? Pass(6 + 4 * (Short(0) >> 6 & 0x1f), kEtherBridged) : kUnknown;
      case kEtherMacsec:
        return Macsec();
      case kEtherServiceHeader:
        return ServiceHeader();
      default:
        return std::nullopt;
    }
  }

  uint32_t Ethernet() {
    constexpr size_t kCiscoIslBytes = 26;
    if (!Need(kEthernetHeaderBytes)) return kUnknown;
    const bool isl = (Byte(0) | 2) == 3 && Load32(rest_.bytes, 1) == 0x000c0000 &&
                     Short(kMacBytes) <= kMaxIeee8023Length;
    return isl ? Pass(kCiscoIslBytes, kEtherBridged) : TypeAfter(kMacBytes);
  }

  // A cooked header's small types are Linux's own protocol numbers, not lengths.
  static uint32_t Cooked(uint32_t type) {
    constexpr uint32_t kCookedLlc = 4;
    return type == kCookedLlc ? kEtherLlc : type > kMaxIeee8023Length ? type : kControl;
  }

  // The address family is in the byte order of the capturing host, and IPv6's varies by system.
  uint32_t Loopback() {
    if (!Need(4)) return kUnknown;
    const uint32_t word = Load32(rest_.bytes, 0);
    const uint32_t family = word > 0xffff ? boost::endian::endian_reverse(word) : word;
    if (family == 2) return Pass(4, kEtherIpv4);
    return family == 24 || family == 28 || family == 30 ? Pass(4, kEtherIpv6) : kUnknown;
  }

  uint32_t Serial() {
    if (!Need(1)) return kUnknown;
    const bool cisco = (Byte(0) & 0x7f) == 0x0f;
    return cisco ? TypeAfter(2) : kEtherPpp;
  }

  uint32_t Pppoe() {
    if (!Need(6)) return kUnknown;
    if (Byte(1) != 0) return kControl;
    rest_.Limit(6 + Short(4));
    return Pass(6, kEtherPpp);
  }

  // The address and control bytes are optional, and so is a protocol's first byte if it is 0.
  uint32_t Ppp() {
    if (Need(2) && Short(0) == 0xff03) rest_.Skip(2);
    if (!Need(2)) return kUnknown;
    const size_t width = Byte(0) % 2 == 1 ? 1 : 2;
    const uint32_t protocol = width == 1 ? Byte(0) : Short(0);
    switch (protocol) {
      case 0x21:
        return Pass(width, kEtherIpv4);
      case 0x57:
        return Pass(width, kEtherIpv6);
      case 0x281:
      case 0x283:
        return Pass(width, kEtherMpls);
      case 0x31:  // Bridging, with flags and a media type.
        return Pass(width + 2, kEtherBridged);
      case 0x3d:  // Multilink. Only a first fragment has headers.
        return Need(width + 1) && (Byte(width) & 0x80) != 0 ? Pass(width + 4, kEtherPpp) : kUnknown;
      default:
        return protocol >= 0x8000 ? kControl : kUnknown;
    }
  }

  // After the address comes a control byte and a protocol number or, from Cisco, an EtherType.
  uint32_t FrameRelay() {
    size_t address_bytes = 2;
    while (address_bytes < 4 && Need(address_bytes) && Byte(address_bytes - 1) % 2 == 0) {
      ++address_bytes;
    }
    if (!Need(address_bytes + 3)) return kUnknown;
    rest_.Skip(address_bytes);
    if (Byte(0) != 3) return TypeAfter(0);
    rest_.Skip(Byte(1) == 0 ? 2 : 1);
    const uint32_t protocol = Byte(0);
    rest_.Skip(1);
    if (protocol == 0x80) return Snap();
    if (protocol == 0xcf) return kEtherPpp;
    return protocol == 0xcc ? kEtherIpv4 : protocol == 0x8e ? kEtherIpv6 : kControl;
  }

  uint32_t Llc() {
    if (!Need(3)) return kUnknown;
    if (Short(0) == 0x0606 && Byte(2) == 3) return Pass(3, kEtherIpv4);
    if (Short(0) != 0xaaaa || Byte(2) != 3) return kControl;
    rest_.Skip(3);
    return Snap();
  }

  uint32_t Snap() {
    if (!Need(5)) return kUnknown;
    const uint32_t organization = Load32(rest_.bytes, 0) >> 8;
    if (organization == 0 || organization == 0xf8) return TypeAfter(3);
    const bool bridged = organization == 0x0080c2 && (Short(3) == 1 || Short(3) == 7);
    return bridged ? Pass(7, kEtherBridged) : kControl;
  }

  // Nothing says what follows the last label, so it is told by its looks.
  uint32_t Mpls() {
    if (!Need(4)) return kUnknown;
    if (Byte(2) % 2 == 0) return Pass(4, kEtherMpls);
    rest_.Skip(4);
    if (!Need(kEthernetHeaderBytes + 2)) return kUnknown;
    const uint32_t ip = TypeByIpVersion(rest_.bytes);
    if (ip != kUnknown && FillsTheRest(ip)) return ip;
    if (out_.cut) return kUnknown;
    if (ip == kEtherIpv6 && MayBeCutIpv6()) return CutIpv6OrEthernet();
    if (LooksLikeEthernet()) return kEtherBridged;
    if (Byte(0) >> 4 == 0) return Pass(4, kEtherBridged);  // A pseudowire's control word.
    if (Byte(0) != 0x10) return ip;
    // The associated channel, whose types are PPP's.
    return Short(2) == 0x21 || Short(2) == 0x57 ? Pass(2, kEtherPpp) : kControl;
  }

  bool FillsTheRest(uint32_t ip) {
    constexpr size_t kMostTrailerBytes = 32;
    const size_t length = ip == kEtherIpv4 ? Short(2) : kIpv6HeaderBytes + Short(4);
    if (length > rest_.length) return ip == kEtherIpv4 && HasIpv4Checksum();  // A mirror cut it.
    return length >= kIpv4HeaderBytes && rest_.length - length <= kMostTrailerBytes;
  }

  bool HasIpv4Checksum() {
    const size_t header_bytes = size_t{4} * (Byte(0) & 0xf);
    if (header_bytes < kIpv4HeaderBytes || rest_.length < header_bytes || !Need(header_bytes))
      return false;
    uint32_t sum = 0;
    for (size_t at = 0; at < header_bytes; at += 2) sum += Short(at);
    return sum % 0xffff == 0;
  }

  // A sender chooses its source address, so that tells nothing. But its packet must be routable.
  bool MayBeCutIpv6() {
    constexpr size_t kLongestJumboBytes = 10'000;
    const size_t length = kIpv6HeaderBytes + Short(4);
    if (length <= rest_.length || length > kLongestJumboBytes) return false;
    if (rest_.length < kIpv6HeaderBytes || !Need(kIpv6HeaderBytes)) return false;
    const uint32_t destination = Byte(24);
    return destination >> 5 == 1 || destination >> 1 == 0x7e || destination == 0xff ||
           Short(24) == 0x64;
  }

  uint32_t CutIpv6OrEthernet() const {
    if (!LooksLikeEthernet()) return kEtherIpv6;
    size_t at = kMacBytes;
    while (rest_.Captured(at + 8) && IsVlan(Short(at))) at += kVlanTagBytes;
    const bool has_ip_inside = Short(at) == TypeByIpVersion(After(rest_.bytes, at + 2));
    const uint32_t next = Byte(6);
    const bool has_transport = next == kProtoTcp || next == kProtoUdp || next == kProtoIcmpv6;
    if (!has_ip_inside) return has_transport ? kEtherIpv6 : kUnknown;
    const bool has_options =
        IsExtensionHeader(next) && rest_.Captured(kIpv6HeaderBytes + 1) &&
        (Byte(kIpv6HeaderBytes) == kProtoTcp || Byte(kIpv6HeaderBytes) == kProtoUdp);
    return has_transport || has_options ? kUnknown : kEtherBridged;
  }

  bool LooksLikeEthernet() const {
    const uint32_t type = Short(kMacBytes);
    const std::string_view inner = After(rest_.bytes, kEthernetHeaderBytes);
    if (type == kEtherIpv4 || type == kEtherIpv6) return type == TypeByIpVersion(inner);
    if (type == kEtherArp) return Load16(inner, 0) == 1;
    if (type == kEtherPppoe) return Load16(inner, 0) == 0x1100;
    return IsVlan(type) || type == kEtherMpls || type == kEtherBackbone;
  }

  uint32_t Macsec() {
    constexpr uint32_t kHasChannel = 0x20, kEncrypted = 0x0c;
    if (!Need(1) || (Byte(0) & kEncrypted) != 0) return kUnknown;
    return TypeAfter((Byte(0) & kHasChannel) != 0 ? 14 : 6);
  }

  uint32_t ServiceHeader() {
    constexpr auto kNext = std::to_array<uint32_t>(
        {kUnknown, kEtherIpv4, kEtherIpv6, kEtherBridged, kEtherServiceHeader, kEtherMpls});
    if (!Need(4) || Byte(3) >= kNext.size()) return kUnknown;
    const size_t header_bytes = size_t{4} * (Byte(1) & 0x3f);
    return header_bytes == 0 ? kUnknown : Pass(header_bytes, kNext[Byte(3)]);
  }

  // A router may have taken off the link header, and then names what is left.
  uint32_t Juniper(Link inner) {
    constexpr uint32_t kNoLinkHeader = 0x02, kHasExtensions = 0x80;
    if (!Need(6) || !rest_.bytes.starts_with("MGC")) return kUnknown;
    const uint32_t flags = Byte(3);
    rest_.Skip((flags & kHasExtensions) != 0 ? 6 + Short(4) : 4);
    if ((flags & kNoLinkHeader) == 0) return LinkHeader(inner);
    if (!Need(4)) return kUnknown;
    const uint32_t protocol = Byte(0) | Byte(3);  // In the router's byte order.
    return protocol == 4 || protocol == 5 || protocol == 8 ? Pass(4, kEtherMpls) : IpAfter(4);
  }

  // The packet is one of several attributes, which are in the capturing host's byte order.
  uint32_t Nflog() {
    constexpr uint32_t kPayload = 9;
    for (rest_.Skip(4); Need(4);) {
      const bool little = (Byte(3) & 0x3f) == 0;
      const size_t length = little ? Byte(0) | Byte(1) << 8 : Short(0);
      if (length < 4) break;
      if (Byte(little ? 2 : 3) == kPayload) return IpAfter(4);
      rest_.Skip((length + 3) / 4 * 4);
    }
    return kUnknown;
  }

  uint32_t Ppi() {
    if (!Need(8)) return kUnknown;
    const Link inner = FindLink(Byte(4) | Byte(5) << 8);
    rest_.Skip(Byte(2) | Byte(3) << 8);
    return inner == Link::kPpi ? kUnknown : LinkHeader(inner);
  }

  Unwrapped out_;
  FrameRest& rest_ = out_.rest;
};

}  // namespace

Link FindLink(uint32_t link_type) {
  // clang-format off
  static constexpr auto kLinks = std::to_array<std::pair<uint32_t, Link>>({
      {1, Link::kEthernet},
      {0, Link::kLoopback}, {108, Link::kLoopback},
      // Raw IP has had several numbers, and has one for each version.
      {12, Link::kRawIp}, {14, Link::kRawIp}, {101, Link::kRawIp},
      {228, Link::kRawIp}, {229, Link::kRawIp},
      {113, Link::kLinuxCooked}, {276, Link::kLinuxCooked2},
      {9, Link::kSerial}, {50, Link::kSerial}, {104, Link::kSerial}, {112, Link::kSerial},
      {51, Link::kPppoe}, {107, Link::kFrameRelay}, {219, Link::kMpls},
      {11, Link::kLlc}, {100, Link::kLlc}, {106, Link::kLlc},
      {167, Link::kJuniperEthernet}, {178, Link::kJuniperEthernet},
      {179, Link::kJuniperSerial}, {181, Link::kJuniperSerial}, {180, Link::kJuniperFrameRelay},
      {136, Link::kJuniperIp},
      {239, Link::kNflog}, {117, Link::kPflog}, {109, Link::kEnc}, {226, Link::kIpnet},
      {192, Link::kPpi}, {240, Link::kNetAnalyzer}, {242, Link::kInfiniBand}});
  // clang-format on
  const auto found = std::ranges::find(kLinks, link_type, &std::pair<uint32_t, Link>::first);
  return found == kLinks.end() ? Link::kUnknown : found->second;
}

Unwrapped Unwrap(const Frame& frame) { return Unwrapper(frame).Run(frame.link); }

bool IsLinkControl(uint32_t type) {
  // clang-format off
  static constexpr auto kTypes = std::to_array<uint32_t>({
      kEtherArp, kEtherSlowProtocols,
      0x0842 /* wake on LAN */, 0x2000 /* CDP */, 0x22f4 /* IS-IS */, 0x6002 /* DEC MOP */,
      0x8035 /* RARP, Cisco's keepalive */, 0x809b, 0x80f3 /* AppleTalk */, 0x8137 /* IPX */,
      0x8808 /* flow control */, 0x8863 /* PPPoE discovery */, 0x888e /* 802.1X */,
      0x886d /* Intel ANS */, 0x8892 /* PROFINET */, 0x8899 /* Realtek */, 0x88a2 /* AoE */,
      0x88a4 /* EtherCAT */, 0x88b8, 0x88ba /* IEC 61850 */, 0x88d9 /* LLTD */,
      0x88e1, 0x8912 /* HomePlug */, 0x88e3 /* MRP */, 0x893a /* IEEE 1905 */,
      0x88cc /* LLDP */, 0x88f5 /* MVRP */, 0x88f7 /* PTP */, 0x8902 /* CFM */,
      0x8906, 0x8914 /* FCoE */, 0x9000 /* loop test */, 0xfefe /* OSI */});
  // clang-format on
  return std::ranges::count(kTypes, type) > 0;
}

}  // namespace needlepoint
