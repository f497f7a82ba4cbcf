// Traffic made of packets that are held in memory.
#pragma once

#include <string>
#include <vector>

#include "packet/source.h"

namespace needlepoint {

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): in the order that tests write it.
struct MemoryPacket {
  uint32_t switch_index = 0;
  Nanos time = 0;
  Packet packet = {};
  std::string payload;
};

// The packets may be in any order. The timeline is a replay's; the caller may widen it.
Traffic MemoryTraffic(Topology topology, Nanos window_length, std::vector<MemoryPacket> packets);

// All of them, as a sample.
TrafficSample MemorySample(Topology topology, Nanos window_length,
                           std::vector<MemoryPacket> packets);

}  // namespace needlepoint
