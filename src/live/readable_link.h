// Whether an interface can be read so that each frame is one packet, as it was on the wire.
#pragma once

#include "live/link_state.h"
#include "packet/frame.h"
#include "packet/live_interface.h"

namespace needlepoint {

Link LinkOfHardware(uint16_t hardware_type);

// Its state, or else what the operator must change.
absl::StatusOr<LinkState> FindReadableLink(const LiveInterface& interface, const LinkTable& table);

// An XDP program sees only a frame's bytes, and none of the kernel's notes of tags or merging.
absl::Status CheckXdpSeesAll(const LinkState& link, const LinkTable& table);

}  // namespace needlepoint
