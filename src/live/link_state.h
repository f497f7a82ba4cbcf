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
  std::string name;
  std::string kind;  // Of a virtual interface, as `ip link` names it.
  int parent = 0;    // The link that it lies on, if it names one in this namespace.
  int master = 0;    // The bridge or bond whose port it is.
};

// The frames that found a receive backlog of this host full, on any interface.
uint64_t BacklogDrops();

// Asks in the network namespace in which it was made.
class LinkWatcher {
 public:
  explicit LinkWatcher(std::string interface);

  absl::StatusOr<LinkState> State() const;
  // All that `link` gets its frames from, at any depth: its parent, and its ports.
  absl::StatusOr<std::vector<LinkState>> Below(const LinkState& link) const;

  // The kinds of receive offload that are on, as ethtool names them.
  std::vector<std::string> MergingFeatures() const;

 private:
  absl::StatusOr<std::vector<LinkState>> Ask(std::string_view request) const;

  std::string interface_;
  Descriptor socket_;
};

}  // namespace needlepoint
