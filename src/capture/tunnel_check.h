// Finds the windows in which a capture does not show all of a mirror that comes in a tunnel.
#pragma once

#include <map>

#include "capture/capture_index.h"
#include "packet/tunnel_tally.h"

namespace needlepoint {

class TunnelCheck {
 public:
  explicit TunnelCheck(std::optional<MirrorTunnel> setting) : setting_(setting) {}

  // Does what TakeMirrored does. It gets the frames of the ports that count.
  bool Take(Frame& frame, Window window) {
    if (std::exchange(window_, window) != window) [[unlikely]]
      tally_ = &tallies_[window];
    return tally_->Take(setting_, frame);
  }

  // Adds to the index's lacking windows and warnings.
  void Finish(CaptureIndex& index);

 private:
  void FindLosses(CaptureIndex& index) const;
  void FindHiddenMirror(const TunnelTally& whole, CaptureIndex& index) const;

  const std::optional<MirrorTunnel> setting_;
  std::map<Window, TunnelTally> tallies_;
  Window window_ = kNever;
  TunnelTally* tally_ = nullptr;  // Of that window.
};

}  // namespace needlepoint
