// Tells a few broken packets, which claim to be longer than their frames, from a mirror that cuts
// frames. Only a capture can be judged so, as it takes all of the frames.
#pragma once

#include <algorithm>

#include "packet/ip_view.h"

namespace needlepoint {

class FalseLengths {
 public:
  void Add(const Frame& frame, const IpView& ip) {
    const size_t claimed = ip.payload.data() - frame.bytes.data() + ip.payload_length;
    if (claimed <= frame.wire_length) {
      longest_whole_ = std::max(longest_whole_, frame.wire_length);
    } else {
      longest_short_ = std::max(longest_short_, frame.wire_length);
      ++short_frames_;
    }
  }

  // A mirror that cut those few would have cut the longer frames too.
  bool ShowsNoCut() const {
    return short_frames_ <= kMostBrokenPackets && longest_whole_ > longest_short_;
  }

 private:
  static constexpr uint64_t kMostBrokenPackets = 9;

  uint64_t short_frames_ = 0;
  uint32_t longest_short_ = 0;
  uint32_t longest_whole_ = 0;
};

}  // namespace needlepoint
