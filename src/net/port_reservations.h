// Ports for a cluster on one machine.
#pragma once

#include <vector>

#include "base/file.h"

namespace needlepoint::net {

// Free loopback ports, below those that the kernel gives to outgoing connections. While this
// lives, no other launcher takes them, but nodes can listen on them.
class PortReservations {
 public:
  absl::StatusOr<uint16_t> Reserve();

 private:
  std::vector<Descriptor> held_;
};

}  // namespace needlepoint::net
