// Captures with AF_XDP. See journal/live-rate.md.
#pragma once

#include "live/frame_queue.h"
#include "live/link_state.h"

namespace needlepoint {

struct XdpCapture {
  FrameQueues queues;  // One for each of the link's receive queues.
  uint32_t program_id = 0;
};

// Attaches a program that hands each frame to a queue, so that the host never gets it. A frame that
// comes by a newer receive queue goes to the host, where a ring must catch it. The program goes
// with the last queue, or with the process.
//
// The kernel stamps no frame, so each gets the time of the last look before it came. If it may be
// from well into a later window, it counts as dropped.
absl::StatusOr<XdpCapture> OpenXdp(const LinkState& link, uint32_t receive_queues,
                                   Nanos window_length);

}  // namespace needlepoint
