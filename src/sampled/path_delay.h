// How much longer a sub-agent's datagrams are on their way than the quickest of the last minute or
// two, by its uptime. Over longer times, the two clocks drift apart.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace needlepoint::sampled {

class PathDelay {
 public:
  // Of the last datagram.
  Nanos delay() const { return is_trusted_ ? delay_ : 0; }

  // For a datagram that came `gap` after the last, and whose uptime is `ran` later.
  void Follow(Nanos gap, Nanos ran) {
    behind_ += std::max(gap - ran, -kLongestDelay);
    if (age_ += gap; age_ > kPeriod) {
      is_trusted_ = least_ - least_before_ < kMostDrift;
      least_before_ = std::exchange(least_, 0) - std::exchange(behind_, 0);
      age_ = 0;
    }
    least_ = std::min(least_, behind_);
    const Nanos late = behind_ - std::min(least_, least_before_);
    is_trusted_ &= late < kLongestDelay;
    counts_seconds_ &= ran % kSecond == 0;
    // A clock that moves in short steps is right just after one.
    const Nanos at_last_step = counts_seconds_ ? 0 : ran > 0 ? late : std::min(delay_, late);
    delay_ = std::max(at_last_step, late - kLongestStep);
  }

 private:
  static constexpr Nanos kPeriod = 60 * kSecond;
  static constexpr Nanos kLongestStep = 2'100 * kMillisecond;  // It may miss a second.
  // More than either of these is a broken clock.
  static constexpr Nanos kMostDrift = 500 * kMillisecond;  // In a period.
  static constexpr Nanos kLongestDelay = 10 * kSecond;

  Nanos behind_ = 0;  // Its clock, since this period began.
  Nanos least_ = 0;   // Of that, in this period and in the last.
  Nanos least_before_ = 0;
  Nanos age_ = 0;  // Of this period.
  Nanos delay_ = 0;
  bool counts_seconds_ = true;
  bool is_trusted_ = true;
};

}  // namespace needlepoint::sampled
