// From a captured frame to its fields, with Wireshark's values. Safe on any bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "packet/packet.h"

namespace needlepoint {

enum class Link : uint8_t { kEthernet, kRawIp, kLoopback, kLinuxCooked, kLinuxCooked2 };

// Takes the link type's number in a capture file or in libpcap.
std::optional<Link> FindLink(uint32_t link_type);

struct Frame {
  Link link = Link::kEthernet;
  std::string_view bytes;  // As captured, perhaps cut short.
  uint32_t wire_length = 0;
  uint32_t in_port = 0;
};

// Overwrites `packet`, and returns the part of the frame that is its payload.
std::string_view ParseFrame(const Frame& frame, Packet& packet);

// Needs !batch.Full().
inline void AddFrame(Nanos time, const Frame& frame, PacketBatch& batch) {
  batch.AddInPlace(time, ParseFrame(frame, batch.packets[batch.size]));
}

}  // namespace needlepoint
