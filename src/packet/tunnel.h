// Reads the headers of the tunnels that can bring a mirror. Safe on any bytes.
#pragma once

#include <optional>
#include <string_view>

#include "packet/frame.h"
#include "packet/mirror_tunnel.h"
#include "packet/prefix.h"

namespace needlepoint {

struct Tunnel {
  // What a frame is, as far as it was captured.
  enum class Outer : uint8_t {
    kTunnel,
    kOtherIp,
    kNoPacket,  // ARP and the like, a tunnel's keepalive, or a fragment after the first.
    kUnknown,   // It is cut or cannot be read, so it may be a tunnel's.
  };

  bool IsOf(MirrorTunnel setting) const {
    return kind == setting || (kind == MirrorTunnel::kErspan && setting == MirrorTunnel::kGre);
  }

  Outer outer = Outer::kOtherIp;

  // The rest is for kTunnel.
  std::string_view name;
  MirrorTunnel kind = MirrorTunnel::kNone;  // kNone if no setting unwraps it.
  uint64_t way = 0;                         // Hashes of its ends, in each order.
  uint64_t way_back = 0;
  Prefix sender;
  uint64_t session = 0;            // The frames of one session are numbered in turn.
  std::optional<uint32_t> number;  // GRE's sequence number.
  std::optional<Frame> inner;      // Absent if the tunnel's header is cut, or of an unknown form.
};

// If the operator has `named` VXLAN, its header is enough to tell it on any port.
Tunnel FindTunnel(const Frame& frame, std::optional<MirrorTunnel> named = std::nullopt);

// True of most frames that are kOtherIp, and much quicker than FindTunnel.
bool IsPlainlyNoTunnel(const Frame& frame);

}  // namespace needlepoint
