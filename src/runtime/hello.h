// How a Transport opens a connection.
#pragma once

#include <unistd.h>

#include <string>

#include "base/wire.h"
#include "net/connection.h"
#include "net/local_peer.h"
#include "protocol/codec.h"
#include "protocol/level.h"

namespace needlepoint::runtime {

inline constexpr Nanos kDialTimeout = 900 * kMillisecond;  // Just before TCP would repeat its SYN.

// The dialer's first frame. Its layout never changes, so that any two releases can tell why they
// cannot talk.
struct Hello {
  uint32_t version = protocol::BuildLevel();
  std::string cluster_id;
  protocol::NodeId from;
  protocol::NodeId to;
};

inline std::string Frame(const std::string& payload) {
  std::string frame;
  net::AppendFrame(frame, payload);
  return frame;
}

// Anyone may take the port of a node that is down. But root may look at any user's cluster.
inline bool IsStranger(net::Socket& dialed, protocol::NodeId self) {
  const bool inspects = geteuid() == 0 && self.role == protocol::Role::kConductor;
  return !inspects && net::IsToAnotherUser(dialed, geteuid());
}

}  // namespace needlepoint::runtime
