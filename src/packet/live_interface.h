// The settings of a network interface that a switch reads.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "packet/mirror_tunnel.h"

namespace needlepoint {

// The names of links that an interface gets its frames from, as the operator gave them. If set,
// even to none, they stand for those that the kernel does not name.
using LowerLinks = std::optional<std::vector<std::string>>;

struct LiveInterface {
  std::string name;
  LowerLinks lower_links;
  int64_t in_port = 0;  // What its packets have in that field.
  // AF_XDP in place of packet rings. It spares the kernel some work, but takes the frames from the
  // host. Set it for a mirror port whose rate the rings do not hold. See journal/live-rate.md.
  bool xdp = false;
  std::optional<MirrorTunnel> tunnel;

  bool operator==(const LiveInterface&) const = default;
};

}  // namespace needlepoint
