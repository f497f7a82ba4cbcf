// The [captures] tables: what an operator says of a capture that the file itself cannot show.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "packet/mirror_tunnel.h"

namespace needlepoint {

inline constexpr int64_t kLeastMtu = 68;  // IPv4's.
inline constexpr int64_t kMostMtu = 1 << 20;

// What is not set is left to the rule.
struct CaptureSettings {
  // Takes those settings that `other` has.
  void Override(const CaptureSettings& other) {
    if (other.ports) ports = other.ports;
    if (other.mtu) mtu = other.mtu;
    if (other.counts_repeats) counts_repeats = other.counts_repeats;
    if (other.tunnel) tunnel = other.tunnel;
  }

  bool operator==(const CaptureSettings&) const = default;

  std::optional<std::vector<uint32_t>> ports;  // An empty list is "all".
  std::optional<int64_t> mtu;
  std::optional<bool> counts_repeats;
  std::optional<MirrorTunnel> tunnel;
};

// By switch. Those of kEveryCapture hold where a switch's own say nothing.
using CaptureTables = std::map<std::string, CaptureSettings>;
inline constexpr char kEveryCapture[] = "";

}  // namespace needlepoint
