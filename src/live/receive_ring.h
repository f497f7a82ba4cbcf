// Captures with the rings of packet sockets. Unlike libpcap, it tells which frames offload has
// merged from several packets. See journal/live-rate.md.
#pragma once

#include "base/status.h"
#include "live/frame_queue.h"

namespace needlepoint {

// The interface is promiscuous for as long as the rings live. The host still gets its frames.
absl::StatusOr<FrameQueues> OpenRings(int interface_index, Link link, size_t count);

}  // namespace needlepoint
