#include "capture/sighting.h"

#include "base/hash.h"
#include "packet/link_layer.h"
#include "packet/tunnel.h"

namespace needlepoint {
namespace {

constexpr size_t kArpBytes = 28;
constexpr size_t kPayloadBytes = 32;
constexpr size_t kSequenceBytes = 8;  // With the acknowledgement.
constexpr size_t kLinkAddressBytes = 6;
constexpr uint64_t kAnyPacket = 1;

std::string_view Part(std::string_view bytes, size_t at, size_t count) {
  return After(bytes, at).substr(0, count);
}

bool IsZero(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

// Fills in what the link's header says. Gives whether the link is a host's loopback.
bool ReadLinkHeader(const CaptureReader::Record& record, Place& place) {
  constexpr uint32_t kOutgoing = 4, kLoopbackDevice = 772;
  // Linux's ipip, ip6tnl, sit, gre and ip6gre, and those without a header, such as WireGuard's.
  constexpr std::array kTunnelDevices = {768U, 769U, 776U, 778U, 823U, 0xfffeU};
  const std::string_view bytes = record.frame.bytes;
  const bool second = record.frame.link == Link::kLinuxCooked2;
  if (record.frame.link == Link::kEthernet) {
    place.sender = HashBytes(Part(bytes, kLinkAddressBytes, kLinkAddressBytes));
    place.receiver = HashBytes(Part(bytes, 0, kLinkAddressBytes));
  }
  if ((!second && record.frame.link != Link::kLinuxCooked) || bytes.size() < 16) {
    place.is_tunnel = record.frame.link == Link::kRawIp;
    return record.frame.link == Link::kLoopback;
  }
  place.direction = Load8(bytes, second ? 10 : 1) == kOutgoing ? Direction::kOut : Direction::kIn;
  place.names_interface = second;
  if (Load8(bytes, second ? 11 : 5) != 0) {
    place.sender = HashBytes(Part(bytes, second ? 12 : 6, kLinkAddressBytes));
  }
  const uint32_t device = Load16(bytes, second ? 8 : 2);
  place.is_tunnel = std::ranges::count(kTunnelDevices, device) > 0;
  return device == kLoopbackDevice;
}

// Others, such as those of groups, are used by many hosts at once.
bool IsOfOneHost(std::string_view address) {
  return !IsZero(address) && Load8(address, 0) < (address.size() == 4 ? 224U : 255U);
}

// Takes what follows the IPv6 header.
void ReadIpv6Fragment(uint32_t next, std::string_view rest, Sighting& seen) {
  constexpr size_t kUnitBytes = 8;
  for (; rest.size() >= kUnitBytes && IsExtensionHeader(next) && next != kProtoAuthentication;
       next = Load8(rest, 0), rest = After(rest, (Load8(rest, 1) + 1) * kUnitBytes)) {
    if (next != kProtoFragment) continue;
    seen.is_fragment = (Load16(rest, 2) & 0xfff9) != 0;  // The offset and "more fragments".
    if (Load16(rest, 2) >> 3 != 0) seen.start = 0;
    seen.Key(Likeness::kDatagram) = Mix(kProtoFragment, Load32(rest, 4));
    return;
  }
}

void ReadIp(std::string_view ip, size_t wire_length, bool v4, Sighting& seen) {
  const uint32_t protocol = Load8(ip, v4 ? 9 : 6);
  const bool tcp = protocol == kProtoTcp;
  const bool udp = protocol == kProtoUdp;
  const size_t header_bytes = v4 ? (Load8(ip, 0) & 0xf) * 4 : kIpv6HeaderBytes;
  const size_t stated = Load16(ip, v4 ? 2 : 4);  // 0 if it is left to segmentation offload.
  seen.length = stated == 0 || v4 ? stated : header_bytes + stated;
  const std::string_view transport =
      After(stated == 0 ? ip : ip.substr(0, seen.length), header_bytes);
  const uint32_t identification = v4 ? Load16(ip, 4) : 0;
  const uint32_t fragment = v4 ? Load16(ip, 6) & 0x3fff : 0;  // The offset and "more fragments".
  const uint64_t number = Mix(protocol, identification);
  seen.place.ttl = static_cast<int>(Load8(ip, v4 ? 8 : 7));
  seen.is_fragment = fragment != 0;

  // Translation changes the ports, the checksums and the identifier of a ping.
  const std::string_view data =
      tcp ? Part(transport, 4, kSequenceBytes) : Part(transport, udp ? 8 : 6, kPayloadBytes);
  const std::string_view flags = Part(transport, tcp ? 12 : 0, udp ? 0 : 2);
  const uint64_t content =
      HashBytes(flags, HashBytes(data, Mix(number, uint64_t{seen.length} << 16 | fragment)));
  const size_t width = v4 ? 4 : 16;
  const std::string_view addresses = ip.substr(v4 ? 12 : 8, 2 * width);
  seen.addresses = HashBytes(addresses);
  seen.is_ipv6 = !v4;
  seen.content = HashBytes(data, identification);
  seen.payload = static_cast<uint32_t>(HashBytes(data));
  seen.Key(Likeness::kPacket) =
      HashBytes(Part(transport, 0, tcp || udp ? 4 : 0), Mix(content, seen.addresses));
  if (!IsZero(data)) {
    seen.Key(Likeness::kContent) = content;
  } else if (identification > 1) {  // Some senders give all their packets 0 or 1.
    seen.Key(Likeness::kBareContent) = content;
  }

  const bool is_whole = ip.size() >= seen.length;
  seen.may_differ = !is_whole && identification <= 1 && !(tcp && data.size() == kSequenceBytes);
  if (!seen.may_differ || data.size() >= kPayloadBytes / 2) {
    seen.frame = HashBytes(transport, seen.Key(Likeness::kPacket));
  }

  if ((fragment & 0x1fff) == 0) {
    seen.start = HashBytes(Part(transport, tcp || udp ? 4 : 0, tcp ? 4 : 2));
  }
  if (v4) seen.Key(Likeness::kDatagram) = number;
  if (!v4) ReadIpv6Fragment(protocol, transport, seen);
  if (tcp && fragment == 0 && transport.size() > 12) {
    const size_t headers = header_bytes + size_t{Load8(transport, 12) >> 4} * 4;
    if (const size_t length = stated == 0 ? wire_length : seen.length; length > headers) {
      seen.Key(Likeness::kStream) = HashBytes(Part(transport, 8, 4));  // The acknowledgement.
      seen.segment = {Load32(transport, 4), static_cast<uint32_t>(length - headers)};
    }
  }

  seen.is_numbered = identification > 1 || (seen.Key(Likeness::kStream) != 0 && !IsZero(data));

  const std::string_view source = addresses.substr(0, width);
  const std::string_view destination = addresses.substr(width);
  if (IsOfOneHost(source)) seen.Key(Likeness::kSource) = HashBytes(source);
  if (IsOfOneHost(destination)) seen.Key(Likeness::kDestination) = HashBytes(destination);
}

Sighting SightOuterHeaders(const CaptureReader::Record& record, const Unwrapped& frame,
                           size_t depth) {
  Sighting seen = {.time = record.time,
                   .place = {.interface = uint64_t{record.interface} << 32 | record.frame.in_port,
                             .direction = record.direction,
                             .has_label = frame.has_label}};
  const bool loopback = ReadLinkHeader(record, seen.place);
  const std::string_view bytes = frame.rest.bytes.substr(0, depth);
  const bool v4 = frame.type == kEtherIpv4;
  const bool ip = v4 || frame.type == kEtherIpv6;
  const size_t header_bytes = v4 ? kIpv4HeaderBytes : kIpv6HeaderBytes;
  if (ip && bytes.size() >= header_bytes) {
    ReadIp(bytes, frame.rest.length, v4, seen);
  } else if (depth == 0 || (ip && depth < header_bytes)) {
    seen.Key(Likeness::kBareContent) = kAnyPacket;
  } else {
    seen.frame = seen.Key(Likeness::kPacket) = HashBytes(bytes.substr(0, kArpBytes), frame.type);
    seen.length = frame.rest.length;
  }
  // What a host sends to itself goes nowhere else.
  if (loopback) seen.keys = {seen.Key(Likeness::kPacket)};
  return seen;
}

uint64_t KeyAsInnermost(const Sighting& inner) {
  if (inner.addresses == 0) return 0;
  if (inner.Key(Likeness::kStream) != 0) return inner.Key(Likeness::kStream);
  const uint64_t content = inner.Key(Likeness::kContent);
  if (content != 0) return inner.is_numbered ? inner.content : content;  // As its first fragment's.
  const uint64_t bare_content = inner.Key(Likeness::kBareContent);
  return bare_content != 0 ? bare_content : inner.Key(Likeness::kPacket);
}

void NoteInnermost(const Sighting& inner, Sighting& whole) {
  if (inner.is_fragment && whole.piece.datagram == 0) {
    whole.piece = {Mix(inner.addresses, inner.Key(Likeness::kDatagram)), inner.start != 0};
  }
  Innermost& innermost = whole.innermost;
  innermost = {.key = KeyAsInnermost(inner),
               .source = inner.Key(Likeness::kSource),
               .destination = inner.Key(Likeness::kDestination),
               .segment = inner.segment,
               .ttl = inner.place.ttl,
               .layers = innermost.layers,
               .is_numbered = inner.is_numbered};
}

Carried ReadInnerFrame(const Frame& inner, size_t depth, Sighting& whole) {
  constexpr uint8_t kMostLayers = 4;
  const Unwrapped frame = Unwrap(inner);
  const Sighting seen = SightOuterHeaders({.frame = inner}, frame, depth);
  // Its keys are those of the packet outside the tunnel, unless they lack bytes that it has.
  const bool v4 = frame.type == kEtherIpv4;
  const bool is_ip = seen.addresses != 0;
  const bool tcp = is_ip && Load8(frame.rest.bytes, v4 ? 9 : 6) == kProtoTcp;
  const size_t keyed = (v4 ? kIpv4HeaderBytes : kIpv6HeaderBytes) +
                       (tcp ? kTcpHeaderBytes : kUdpHeaderBytes + kPayloadBytes);
  if (!frame.cut && !frame.rest.CutBefore(std::min(keyed, frame.rest.length))) {
    ++whole.innermost.layers;
    NoteInnermost(seen, whole);
    if (const std::optional<Tunnel> next = FindTunnel(inner);
        next && next->inner && whole.innermost.layers < kMostLayers) {
      ReadInnerFrame(*next->inner, depth, whole);
    }
    return {.key = KeyAsInner(seen, Clue::kPacket),
            .sender = seen.place.sender,
            .clue = Clue::kPacket,
            .segment = seen.segment};
  }
  if (is_ip) return {.key = seen.addresses, .clue = Clue::kAddresses};
  const bool has_header = frame.cut && inner.link == Link::kEthernet;
  return {.key = has_header ? inner.wire_length - kEthernetHeaderBytes : frame.rest.length,
          .clue = Clue::kLength};
}

}  // namespace

Sighting Sight(const CaptureReader::Record& record, size_t depth) {
  Sighting seen = SightOuterHeaders(record, Unwrap(record.frame), depth);
  if (seen.Key(Likeness::kDestination) == 0 && seen.Key(Likeness::kSource) == 0) return seen;
  NoteInnermost(seen, seen);
  const std::optional<Tunnel> tunnel = FindTunnel(record.frame);
  if (!tunnel) return seen;
  if (tunnel->inner) {
    seen.carried = ReadInnerFrame(*tunnel->inner, depth, seen);
  } else if (!seen.place.is_tunnel) {
    seen.carried = {
        .key = kAnyPacket, .is_esp = tunnel->is_esp, .is_open_vpn = tunnel->is_open_vpn};
  }
  seen.may_be_sealed = seen.carried.clue >= Clue::kLength && !tunnel->is_dns;
  return seen;
}

bool IsOnLoopback(const CaptureReader::Record& record) {
  Place place;
  return ReadLinkHeader(record, place);
}

uint64_t KeyAsInner(const Sighting& seen, Clue clue) {
  if (clue == Clue::kAddresses) return seen.addresses;
  if (clue == Clue::kLength) return seen.length;
  if (clue == Clue::kNone) return kAnyPacket;
  // Offload may merge TCP segments on one side of the tunnel's end, and not on the other.
  const uint64_t stream = seen.Key(Likeness::kStream);
  return stream != 0 ? Mix(stream, seen.addresses) : seen.Key(Likeness::kPacket);
}

}  // namespace needlepoint
