// What the kernel says of a network interface.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/file.h"

namespace needlepoint {

struct LinkState {
  int index = 0;
  uint16_t hardware_type = 0;  // An ARPHRD_ number.
  bool has_carrier = false;    // And is up.
  uint32_t carrier_changes = 0;
  uint64_t missed = 0;   // Frames that the device had no room for.
  uint64_t dropped = 0;  // More of those, and frames of a protocol that the kernel does not know.
};

// The frames that found a receive backlog of this host full, on any interface.
uint64_t BacklogDrops();

// Asks in the network namespace in which it was made.
class LinkWatcher {
 public:
  explicit LinkWatcher(std::string interface);

  absl::StatusOr<LinkState> State() const;

  // The kinds of receive offload that are on, as ethtool names them.
  std::vector<std::string> MergingFeatures() const;

 private:
  std::string interface_;
  Descriptor socket_;
};

}  // namespace needlepoint
