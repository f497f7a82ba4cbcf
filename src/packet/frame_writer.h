// The inverse of the frame parser.
#pragma once

#include <string>
#include <string_view>

#include "packet/packet.h"

namespace needlepoint {

// An Ethernet frame that is cut after `payload`, with the packet's full lengths in its headers.
// Parsed with the packet's frame.len and in_port, it gives both back, provided that the packet's
// lengths agree with each other and its DNS fields with the payload.
std::string WriteFrame(const Packet& packet, std::string_view payload);

}  // namespace needlepoint
