// The few parts of an IP packet that the checks of a capture read in every frame.
#pragma once

#include <optional>

#include "base/hash.h"
#include "packet/link_layer.h"

namespace needlepoint {

struct IpView {
  // Nothing unless the frame has an IP header. IPv6's extension headers count as its payload.
  static std::optional<IpView> Of(const Frame& frame) {
    const Unwrapped found = Unwrap(frame);
    const bool v4 = found.type == kEtherIpv4;
    if (!v4 && found.type != kEtherIpv6) return std::nullopt;
    if (!found.rest.Captured(v4 ? kIpv4HeaderBytes : kIpv6HeaderBytes)) return std::nullopt;
    const std::string_view ip = found.rest.bytes;
    const size_t header_bytes = v4 ? (Load8(ip, 0) & 0xf) * 4 : kIpv6HeaderBytes;
    const size_t length = v4 ? Load16(ip, 2) : kIpv6HeaderBytes + Load16(ip, 4);
    return IpView{.source = v4 ? ip.substr(12, 4) : ip.substr(8, 16),
                  .destination = v4 ? ip.substr(16, 4) : ip.substr(24, 16),
                  .payload = After(ip.substr(0, length), header_bytes),
                  .payload_length = length - std::min(length, header_bytes),
                  .protocol = Load8(ip, v4 ? 9 : 6),
                  .identification = v4 ? Load16(ip, 4) : 0,
                  .fragment_field = v4 ? Load16(ip, 6) : 0,
                  .hops_left = Load8(ip, v4 ? 8 : 7)};
  }

  bool IsFragment() const { return (fragment_field & 0x3fff) != 0 || protocol == kProtoFragment; }
  bool IsSyn() const {
    return protocol == kProtoTcp && payload.size() > 13 && (Load8(payload, 13) & 0x02) != 0;
  }

  // Hashes of the addresses and ports: its own, and those that a reply has.
  uint64_t Flow() const { return HashBytes(source, HashBytes(destination, Ports())); }
  uint64_t ReverseFlow() const {
    return HashBytes(destination, HashBytes(source, Ports() << 16 | Ports() >> 16));
  }
  uint32_t Ports() const {
    const bool has_ports = protocol == kProtoTcp || protocol == kProtoUdp;
    return has_ports && payload.size() >= 4 ? Load32(payload, 0) : 0;
  }

  std::string_view source;
  std::string_view destination;
  std::string_view payload;   // As far as it was captured.
  size_t payload_length = 0;  // By the header.
  uint32_t protocol = 0;
  uint32_t identification = 0;
  uint32_t fragment_field = 0;
  uint32_t hops_left = 0;
};

}  // namespace needlepoint
