// Whether a switch that is behind the clock should finish its window, or give it up.
#pragma once

#include <array>

#include "base/time.h"

namespace needlepoint::switches {

// Stream nodes wait for a window until the next one closes. That is its deadline.
class CatchUp {
 public:
  explicit CatchUp(Nanos window_length) : length_(window_length) {}

  // Counting the packets of a `span` of time `took` so long, or would have with all workers.
  void NoteSlice(Nanos span, Nanos took);

  // The share of the workers that it takes to count a `span` of packets `within` so long.
  double ShareNeeded(Nanos span, Nanos within) const;

  // Never before the window's `end`, as the next one would gain nothing by that. A window that must
  // miss its deadline is still finished if the next has time to spare, since `previous` and long
  // tables need it.
  bool ShouldGiveUp(Nanos now, Nanos read_until, Nanos end) const;

 private:
  Nanos length_;
  // Of the last slices: the time taken for each unit of the packets' time. The least counts, as a
  // pause says nothing of the speed afterwards.
  std::array<double, 3> costs_ = {};
};

}  // namespace needlepoint::switches
