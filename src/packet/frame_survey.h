// Looks for signs that queries will not see the traffic that their author means.
#pragma once

#include <string>
#include <vector>

#include "packet/frame.h"

namespace needlepoint {

// Frames that cannot be read are counted one by one. The rest is judged from a sample.
class FrameSurvey {
 public:
  void Add(const Frame& frame) {
    if (++frames_ == next_sampled_) [[unlikely]] {
      Sample(frame);
    }
    if (!IsPlainIp(frame)) [[unlikely]] {
      CountIfUnreadable(frame);
    }
  }

  // One sentence for each finding.
  std::vector<std::string> Warnings() const;

 private:
  // The EtherType and the IP header's first half byte or byte. The version is hard to predict, so
  // there is no branch on it.
  static bool IsPlainIp(const Frame& frame) {
    if (frame.link != Link::kEthernet || frame.bytes.size() < 34) return false;
    const uint32_t start = Load32(frame.bytes, 12);
    return std::min(start >> 8 ^ 0x080045, start >> 12 ^ 0x86dd6) == 0;
  }

  void Sample(const Frame& frame);
  void CountIfUnreadable(const Frame& frame);

  uint64_t frames_ = 0;
  uint64_t unreadable_ = 0;
  uint32_t first_unreadable_type_ = 0;

  uint64_t next_sampled_ = 1;
  bool cut_ = false;
};

}  // namespace needlepoint
