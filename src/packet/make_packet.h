// Packets with consistent lengths, as the parser would give them for a plain Ethernet frame.
#pragma once

#include <cstdint>
#include <string_view>

#include "packet/packet.h"

namespace needlepoint {

// Both addresses are of one IP version.
struct Flow {
  Prefix source;
  Prefix destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
};

Packet MakeTcp(const Flow& flow, uint32_t flags, uint32_t payload_bytes = 0);

// Has the DNS header's fields if a port is 53 and the payload holds one.
Packet MakeUdp(const Flow& flow, std::string_view payload = {});

}  // namespace needlepoint
