// Trace time, and the windows that it is cut into.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace needlepoint {

using Nanos = int64_t;   // A duration, or an instant in Unix time.
using Window = int64_t;  // floor(instant / window length).

inline constexpr Nanos kMillisecond = 1'000'000;
inline constexpr Nanos kSecond = 1'000 * kMillisecond;
inline constexpr Window kNever = std::numeric_limits<Window>::max();

// The windows that get results: every one on a live network, some stretches in a replay.
struct Timeline {
  struct Stretch {
    Window first = 0;
    Window last = kNever;
  };
  std::vector<Stretch> stretches;  // Ascending, like the next. No packet lies outside the two.
  std::vector<Stretch> lost;       // Skipped, though captures lack their packets.

  // Whether all these windows are known to have had no packets.
  bool IsEmpty(Window first, Window last) const {
    for (const Stretch& stretch : lost) {
      if (first <= stretch.last && stretch.first <= last) return false;
    }
    return AtOrAfter(first) > last;
  }

  bool Contains(Window window) const { return AtOrAfter(window) == window; }

  // The first window with results that is not before `window`, or kNever.
  Window AtOrAfter(Window window) const {
    for (const Stretch& stretch : stretches) {
      if (window <= stretch.last) return window < stretch.first ? stretch.first : window;
    }
    return kNever;
  }
};

}  // namespace needlepoint
