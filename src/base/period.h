// How many of the cluster's windows make one of a query's.
#pragma once

#include "base/time.h"

namespace needlepoint {

inline constexpr Nanos kLongestQueryWindow = 3'600 * kSecond;

// A query's windows are aligned to Unix time. Each has the number of the last of the cluster's that
// it covers.
struct Period {
  // A `length` of 0 is the cluster's own.
  static constexpr Period Of(Nanos length, Nanos window_length) {
    return {length > window_length ? length / window_length : 1};
  }

  constexpr bool IsLong() const { return windows > 1; }

  // The ends of the query's window that covers `window`.
  constexpr Window FirstOf(Window window) const {
    return window - (window % windows + windows) % windows;
  }
  constexpr Window LastOf(Window window) const {
    return window > kNever - windows ? kNever : FirstOf(window) + windows - 1;
  }

  // The latest of the query's windows that is over when `window` is.
  constexpr Window LastThrough(Window window) const {
    return window == kNever ? kNever : FirstOf(window + 1) - 1;
  }

  // The first of the query's windows that ends in the timeline, and not before `window`; or kNever.
  Window NextIn(const Timeline& timeline, Window window) const {
    do window = LastOf(timeline.AtOrAfter(window));
    while (!timeline.Contains(window));
    return window;
  }

  int64_t windows = 1;
  bool operator==(const Period&) const = default;
};

}  // namespace needlepoint
