// Small random traffic, in the addresses, ports and names that random queries ask about.
#pragma once

#include <vector>

#include "base/dice.h"
#include "packet/memory_source.h"

namespace needlepoint::property {

struct TrafficShape {
  uint32_t switches = 1;
  Window first_window = 0;
  int64_t windows = 1;
  Nanos window_length = kSecond;
  int64_t packets_per_window = 0;
  int64_t hosts = 1;
  bool skewed = false;
  int64_t ipv6_percent = 0;
  int64_t roaming_percent = 0;  // Packets that enter away from their pair's usual switch.
};

// Windows differ in volume, and some bring a flood, a scan or nothing at all.
std::vector<MemoryPacket> RandomTraffic(const TrafficShape& shape, Dice& dice);

// Host 0 is 10.0.0.1 or 2001:db8::1. Hosts share prefixes at every length.
Prefix Host(int64_t index, bool v6);

}  // namespace needlepoint::property
