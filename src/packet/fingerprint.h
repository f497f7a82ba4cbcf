// Hashes of the parts of a packet by which it can be recognized after a host has passed it on.
#pragma once

#include <cstdint>

#include "packet/link_layer.h"

namespace needlepoint {

// Equal in every process, so that all find the same copies.
struct Fingerprint {
  uint64_t content = 0;  // What neither forwarding nor address translation changes.
  uint64_t number = 0;   // The protocol and IPv4's identification, which fragments keep.
  uint64_t source = 0;   // The protocol and the address.
  uint64_t destination = 0;
  uint64_t with_source = 0;  // The content, the address and the port.
  uint64_t with_destination = 0;
  int ttl = 0;  // 0 if it is not IP.
  bool is_fragment = false;
  bool has_number = false;  // Not 0 or 1, which senders use for all their packets.
  // Has such a number, a TCP sequence number or a payload. Generated traces often have none, and
  // then different packets look alike.
  bool is_distinctive = true;
};

Fingerprint FingerprintOf(const Unwrapped& frame);

uint64_t MixBytes(uint64_t hash, std::string_view bytes);

}  // namespace needlepoint
