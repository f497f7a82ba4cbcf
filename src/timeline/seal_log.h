// A switch's latest seals, until its planners have been told of them.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "protocol/timeline_report.h"

namespace needlepoint::timeline {

class SealLog {
 public:
  // `cpu` is all that the process has used. What it used before its first seal is of no window.
  void Add(protocol::SealTimes seal, Nanos cpu) {
    seal.cpu = added_++ > 0 ? cpu - cpu_ : 0;
    cpu_ = cpu;
    if (seals_.size() == kMostSeals) seals_.pop_front();
    seals_.push_back(seal);
  }

  // Those that are new to a planner. `told` is its place in the log, from 0.
  std::optional<std::vector<protocol::SealTimes>> TakeNews(int64_t& told) const {
    const int64_t news =
        std::min<int64_t>(added_ - std::exchange(told, added_), std::ssize(seals_));
    if (news == 0) return std::nullopt;
    return std::vector(seals_.end() - news, seals_.end());
  }

 private:
  static constexpr size_t kMostSeals = 32;  // More than a second has windows.

  std::deque<protocol::SealTimes> seals_;
  int64_t added_ = 0;
  Nanos cpu_ = 0;
};

}  // namespace needlepoint::timeline
