// Tells whether a frame is a tunnel's. Safe on any bytes.
#pragma once

#include <string_view>

#include "packet/frame.h"

namespace needlepoint {

struct Tunnel {
  std::string_view name;      // Empty if the frame is of no known kind of tunnel.
  bool only_mirrors = false;  // Its kind is used for nothing but mirror sessions.
};

Tunnel FindTunnel(const Frame& frame);

}  // namespace needlepoint
