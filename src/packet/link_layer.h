// Finds the IP header behind a frame's link header, tags and wrappers. Safe on any bytes.
#pragma once

#include <optional>

#include "packet/frame.h"
#include "packet/protocols.h"

namespace needlepoint {

// Takes the link type's number in a capture file.
Link FindLink(uint32_t link_type);

struct Unwrapped {
  FrameRest rest;                      // From the header of `type` on.
  uint32_t type = kEtherExperimental;  // The first EtherType that is not a tag or a wrapper.
  std::optional<uint32_t> vlan_tag;    // The outer one.
  bool cut = false;                    // The capture ends before `type` can be told.
  bool ends_early = false;             // So does the frame itself.
};

Unwrapped Unwrap(const Frame& frame);

// Whether the EtherType is of a protocol that is known to carry no IP, such as ARP or LLDP.
bool IsLinkControl(uint32_t type);

}  // namespace needlepoint
