// The packets in a result of whole packets, and a capture file of them.
#pragma once

#include <span>

#include "packet/packet.h"
#include "query/result.h"

namespace needlepoint::cli {

struct SampledPacket {
  Packet headers{};
  std::string payload;
  std::string switch_name;
  double weight = 1;  // How many packets it stands for.
};

// Each of the result's columns is a field.
std::vector<SampledPacket> PacketsIn(const query::Result& result);

// Has an interface for each port of each switch. All packets get that time.
std::string FormatPcapng(std::span<const SampledPacket> packets, Nanos time,
                         std::string_view comment);

}  // namespace needlepoint::cli
