// Tells whether a frame is a tunnel's, and finds the frame inside. Safe on any bytes.
#pragma once

#include <optional>
#include <string_view>

#include "packet/frame.h"

namespace needlepoint {

struct Tunnel {
  std::string_view name;       // Empty if it is of no known kind.
  std::optional<Frame> inner;  // If it can be read.
  bool only_mirrors = false;   // Its kind is used for nothing but mirror sessions.
  bool is_esp = false;
  bool is_open_vpn = false;
  bool is_dns = false;
};

// Nothing if the frame cannot be a tunnel's. Any UDP or ESP packet can, and TCP at OpenVPN's port.
std::optional<Tunnel> FindTunnel(const Frame& frame);

}  // namespace needlepoint
