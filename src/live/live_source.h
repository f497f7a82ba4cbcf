// Packets from a network interface, as they arrive.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "live/link_losses.h"
#include "packet/source.h"

namespace needlepoint {

Nanos SystemNow();

struct LiveInterface {
  std::string name;
  LowerLinks lower_links;
  uint32_t in_port = 0;  // What its packets have in that field.
  uint32_t switch_index = 0;
  uint32_t site_index = 0;
  std::function<Nanos()> clock = SystemNow;  // The one by which the kernel stamps frames.
};

// Captures what the interface receives, for any address; needs CAP_NET_RAW. Packets carry the
// wall clock's time, and Read does not wait: call it for times that have passed. A packet that
// reaches the capture after its window was read is given the next window's start as its time.
// Lost() rises whenever LinkLosses has a doubt, when the ring overflows, on frames that offload has
// merged or that are dated in the future, and on a skip to a time before it was opened.
absl::StatusOr<std::unique_ptr<PacketSource>> OpenInterface(const LiveInterface& interface);

}  // namespace needlepoint
