// Finds the windows in which offload may have merged several packets into one frame of a capture.
#pragma once

#include <set>

#include "capture/capture_reader.h"
#include "packet/timeline.h"

namespace needlepoint {

// A short merged frame looks like a jumbo frame. One that is too long for a link shows that the
// capturing host merges packets, and so puts the short ones in doubt too.
class MergedFrames {
 public:
  void Add(const CaptureReader::Record& record, Window window) {
    if (record.frame.wire_length > kUsualMtu) AddLong(record, window);
  }

  std::set<Window> WindowsInDoubt() const { return merges_ ? windows_ : std::set<Window>{}; }

 private:
  static constexpr uint32_t kUsualMtu = 1'500;

  void AddLong(const CaptureReader::Record& record, Window window);

  std::set<Window> windows_;  // With a packet over the usual MTU.
  bool merges_ = false;
};

}  // namespace needlepoint
