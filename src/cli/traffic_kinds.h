// Sorts a sample of packets into kinds, such as "UDP from port 123", each with a Flowspec match.
#pragma once

#include "cli/sampled_packet.h"

namespace needlepoint::cli {

// What is not set may be anything.
struct TrafficKind {
  uint32_t protocol = 0;
  bool fragments = false;
  std::optional<uint32_t> tcp_flags;  // The six that are not for ECN.
  std::optional<uint32_t> icmp_type;
  std::optional<uint32_t> source_port;
  std::optional<uint32_t> destination_port;
  auto operator<=>(const TrafficKind&) const = default;
};

struct KindOfSample {
  TrafficKind kind;
  int64_t packets = 0;
  double weight = 0;  // The packets that those stand for.
  double bytes = 0;   // Of all of them.
  Prefix sources;     // The longest that holds them all.
};

// The heaviest first. A port makes a kind of its own if it has a good part of the like packets.
std::vector<KindOfSample> SortIntoKinds(std::span<const SampledPacket> packets);

std::string NameOf(const TrafficKind& kind);

// The /24 or the /48.
Prefix NetOf(const Prefix& address);

// The words after `match` in GoBGP's syntax. It names the sources only if all are in one net.
std::vector<std::string> FlowspecMatch(const Prefix& victim, const KindOfSample& sample);

}  // namespace needlepoint::cli
