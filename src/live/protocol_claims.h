// Keeps out of a link's `rx_dropped` the frames that the kernel has no use for. It counts those as
// dropped after a capture has seen them, unless some socket is bound to their protocol. With such
// a socket for each protocol, the counter holds only frames that no capture saw.
#pragma once

#include <span>
#include <vector>

#include "base/file.h"

namespace needlepoint {

// The sockets take no frame, and serve every link of the network namespace.
class ProtocolClaims {
 public:
  // The kernel may compare each frame with each claim.
  static constexpr size_t kMaxClaims = 64;

  // Claims the protocols that are common on a backbone's links.
  static absl::StatusOr<ProtocolClaims> Open();

  // Does nothing if the protocol is covered, or kMaxClaims are made.
  absl::Status Claim(uint16_t ether_type);

  // The protocols whose frames do not count as dropped. It only grows.
  std::span<const uint16_t> covered() const { return covered_; }
  bool full() const { return sockets_.size() == kMaxClaims; }

 private:
  ProtocolClaims() = default;

  std::vector<uint16_t> covered_;
  std::vector<Descriptor> sockets_;
};

// Listens on one link, for protocols that are not yet claimed.
class LinkListener {
 public:
  static absl::StatusOr<LinkListener> Open(int link_index, const ProtocolClaims& claims);

  // Claims those that it has heard. Gives whether it has listened all the time since the last call,
  // which it has not if the link was taken down, however briefly.
  absl::StatusOr<bool> ClaimHeard(ProtocolClaims& claims);

 private:
  LinkListener(Descriptor socket, int link_index)
      : socket_(std::move(socket)), link_index_(link_index) {}

  absl::Status IgnoreCovered(const ProtocolClaims& claims);

  Descriptor socket_;
  int link_index_;
  size_t ignored_ = 0;  // How many of the covered protocols its filter has.
};

}  // namespace needlepoint
