#include "packet/tunnel.h"

#include "base/hash.h"
#include "packet/frame_parser.h"
#include "packet/link_layer.h"

namespace needlepoint {
namespace {

using Outer = Tunnel::Outer;

constexpr uint32_t kEtherErspan2 = 0x88be;  // Also of type I, which has no header.
constexpr uint32_t kEtherErspan3 = 0x22eb;

constexpr uint32_t kVxlanPort = 4'789, kVxlanGenericPort = 4'790, kLinuxVxlanPort = 8'472;
constexpr uint32_t kGenevePort = 6'081, kGreInUdpPort = 4'754, kTzspPort = 37'008;
constexpr uint32_t kHpPort = 7'932, kJuniperPort = 30'030;
constexpr uint32_t kHasVni = 0x08;  // In VXLAN's first byte.

constexpr bool IsVxlanPort(uint32_t port) {
  return port == kVxlanPort || port == kVxlanGenericPort || port == kLinuxVxlanPort;
}

constexpr bool IsTunnelPort(uint32_t port) {
  return IsVxlanPort(port) || port == kGenevePort || port == kGreInUdpPort || port == kTzspPort ||
         port == kHpPort || port == kJuniperPort;
}

// By the EtherType that a tunnel's header gives.
std::optional<Link> LinkInside(uint32_t type) {
  if (type == kEtherBridged) return Link::kEthernet;
  if (type == kEtherIpv4 || type == kEtherIpv6) return Link::kRawIp;
  if (type == kEtherMpls || type == kEtherMplsMulticast) return Link::kMpls;
  return std::nullopt;
}

// Walks down the headers that follow the outer IP header.
class TunnelReader {
 public:
  TunnelReader(FrameRest rest, uint32_t in_port) : rest_(rest), in_port_(in_port) {}

  Tunnel Gre() {
    constexpr uint32_t kChecksum = 0x8000, kRouted = 0x4000, kKey = 0x2000, kNumber = 0x1000;
    constexpr uint32_t kVersion = 7;
    if (!rest_.Captured(4)) return {Outer::kUnknown};
    const uint32_t flags = Short(0);
    const uint32_t type = Short(2);
    if ((flags & (kRouted | kVersion)) != 0) return {};  // Such as PPTP.
    if (type == 0) return {Outer::kNoPacket};
    const bool is_erspan = type == kEtherErspan2 || type == kEtherErspan3;
    Begin(is_erspan ? "ERSPAN" : "GRE", is_erspan ? MirrorTunnel::kErspan : MirrorTunnel::kGre);

    const size_t key_at = (flags & kChecksum) != 0 ? 8 : 4;
    const size_t number_at = key_at + ((flags & kKey) != 0 ? 4 : 0);
    const size_t header_bytes = number_at + ((flags & kNumber) != 0 ? 4 : 0);
    if (!rest_.Captured(header_bytes)) return tunnel_;
    tunnel_.session = uint64_t{type} << 48;
    if ((flags & kKey) != 0) tunnel_.session |= Load32(rest_.bytes, key_at);
    if ((flags & kNumber) != 0) tunnel_.number = Load32(rest_.bytes, number_at);
    rest_.Skip(header_bytes);

    if (type == kEtherErspan3 || (type == kEtherErspan2 && tunnel_.number)) return Erspan();
    return FrameAfter(0, is_erspan ? Link::kEthernet : LinkInside(type));
  }

  // An ordinary flow can have any port, so the payload must fit too where its form is known.
  Tunnel Udp(bool expects_vxlan) {
    constexpr uint32_t kTzspOfEthernet = 0x01000001;
    if (!rest_.Captured(4)) return {Outer::kUnknown};
    const uint32_t port = Short(2);
    const bool is_vxlan_port = IsVxlanPort(port);
    rest_.Skip(kUdpHeaderBytes);
    if (!rest_.Captured(kVxlanBytes)) {
      return {is_vxlan_port && rest_.CutBefore(kVxlanBytes) ? Outer::kUnknown : Outer::kOtherIp};
    }
    if (is_vxlan_port ? (Load8(rest_.bytes, 0) & kHasVni) != 0 : IsPlainVxlan(expects_vxlan))
      return Vxlan(port);
    if (port == kGenevePort && LinkInside(Short(2))) Begin("Geneve");
    if (port == kGreInUdpPort && LinkInside(Short(2))) Begin("GRE in UDP");
    if (port == kTzspPort && Load32(rest_.bytes, 0) == kTzspOfEthernet) Begin("TZSP");
    if (port == kHpPort) Begin("HP ERM");
    if (port == kJuniperPort) Begin("Juniper's packet mirror");
    return tunnel_;
  }

 private:
  static constexpr size_t kVxlanBytes = 8;

  uint32_t Short(size_t at) const { return Load16(rest_.bytes, at); }

  void Begin(std::string_view name, MirrorTunnel kind = MirrorTunnel::kNone) {
    tunnel_ = {Outer::kTunnel, name, kind};
  }

  Tunnel FrameAfter(size_t header_bytes, std::optional<Link> link) {
    if (!link || !rest_.Captured(header_bytes)) return tunnel_;
    rest_.Skip(header_bytes);
    tunnel_.inner = {*link, rest_.bytes, static_cast<uint32_t>(rest_.length), in_port_};
    return tunnel_;
  }

  // Types II and III, which say 1 and 2 as their version.
  Tunnel Erspan() {
    constexpr uint32_t kEthernetFrame = 0, kIpPacket = 2;
    const uint32_t version = rest_.Captured(8) ? Short(0) >> 12 : 0;
    if (version != 1 && (version != 2 || !rest_.Captured(12))) {
      tunnel_.number.reset();  // Its session is unknown.
      return tunnel_;
    }
    tunnel_.session |= uint64_t{Short(2) & 0x3ff} << 32;
    if (version == 1) return FrameAfter(8, Link::kEthernet);
    const uint32_t content = Short(10) >> 10 & 0x1f;
    if (content != kEthernetFrame && content != kIpPacket) return tunnel_;
    const bool has_subheader = (Short(10) & 1) != 0;
    return FrameAfter(has_subheader ? 20 : 12,
                      content == kIpPacket ? Link::kRawIp : Link::kEthernet);
  }

  // With no extension. Unless it is expected, it must be around a frame of the usual types too.
  bool IsPlainVxlan(bool is_expected) const {
    if (Load32(rest_.bytes, 0) != kHasVni << 24 || Load8(rest_.bytes, 7) != 0) return false;
    if (is_expected) return true;
    const uint32_t type = rest_.Captured(kVxlanBytes + kEthernetHeaderBytes) ? Short(20) : 0;
    return type == kEtherIpv4 || type == kEtherIpv6 || type == kEtherArp || type == kEtherVlan ||
           type == kEtherServiceVlan || type == kEtherMpls;
  }

  Tunnel Vxlan(uint32_t port) {
    constexpr uint32_t kNamesProtocol = 0x04;
    constexpr auto kProtocols = std::to_array<uint32_t>(
        {0, kEtherIpv4, kEtherIpv6, kEtherBridged, kEtherServiceHeader, kEtherMpls});
    Begin("VXLAN", MirrorTunnel::kVxlan);
    if (port != kVxlanGenericPort || (Load8(rest_.bytes, 0) & kNamesProtocol) == 0) {
      return FrameAfter(kVxlanBytes, Link::kEthernet);
    }
    const uint32_t next = Load8(rest_.bytes, 3);
    return FrameAfter(kVxlanBytes, LinkInside(next < kProtocols.size() ? kProtocols[next] : 0));
  }

  FrameRest rest_;
  const uint32_t in_port_;
  Tunnel tunnel_;
};

uint64_t HashOfAddress(const Packet& packet, Word first) {
  const auto half = [&](int at) { return uint64_t{packet.words[at]} << 32 | packet.words[at + 1]; };
  return Mix(half(first), half(first + 2));
}

}  // namespace

bool IsPlainlyNoTunnel(const Frame& frame) {
  constexpr size_t kIp = kEthernetHeaderBytes;
  const std::string_view bytes = frame.bytes;
  if (frame.link != Link::kEthernet || bytes.size() < kIp + kIpv6HeaderBytes) return false;
  const uint32_t start = Load32(bytes, 12);
  const bool is_ipv4 = start >> 8 == 0x080045 && (Load16(bytes, kIp + 6) & 0x1fff) == 0;
  if (!is_ipv4 && start >> 12 != 0x86dd6) return false;
  const uint32_t protocol = Load8(bytes, kIp + (is_ipv4 ? 9 : 6));
  const size_t udp = kIp + (is_ipv4 ? kIpv4HeaderBytes : kIpv6HeaderBytes);
  if (protocol != kProtoUdp || bytes.size() < udp + kUdpHeaderBytes + 4)
    return protocol == kProtoTcp;
  return !IsTunnelPort(Load16(bytes, udp + 2)) && Load32(bytes, udp + kUdpHeaderBytes) != kHasVni
                                                                                              << 24;
}

Tunnel FindTunnel(const Frame& frame, std::optional<MirrorTunnel> named) {
  Packet packet;
  const std::optional<FrameRest> rest = ParseIpHeaders(frame, packet);
  if ((packet.words[kPresentWord] & kCutExtensionHeaders) != 0) return {Outer::kUnknown};
  if (!rest) {
    const bool is_known = packet.Has(Field::kNetSrc) || IsLinkControl(Unwrap(frame).type);
    return {is_known ? Outer::kNoPacket : Outer::kUnknown};
  }
  const uint32_t protocol = packet.Bits(Field::kNetProto);
  if (protocol != kProtoGre && protocol != kProtoUdp) return {};
  TunnelReader reader(*rest, frame.in_port);
  Tunnel tunnel = protocol == kProtoGre ? reader.Gre() : reader.Udp(named == MirrorTunnel::kVxlan);
  if (tunnel.outer != Outer::kTunnel) return tunnel;
  const uint64_t source = HashOfAddress(packet, kSrcWord);
  const uint64_t destination = HashOfAddress(packet, kDstWord);
  tunnel.sender = packet.Address(Field::kNetSrc);
  tunnel.way = Mix(source, destination);
  tunnel.way_back = Mix(destination, source);
  tunnel.session = Mix(tunnel.way, tunnel.session);
  return tunnel;
}

}  // namespace needlepoint
