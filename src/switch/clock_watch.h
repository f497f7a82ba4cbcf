// Notices that the host's clock was set, in one step or by a fast slew.
#pragma once

#include <functional>

#include "base/time.h"

namespace needlepoint::switches {

// The hardware's own count of time, which nobody can set or slew.
Nanos RawNow();

class ClockWatch {
 public:
  using Clock = std::function<Nanos()>;

  ClockWatch(Clock wall, Clock raw);

  // Whether the clock has moved by more than drift explains, since this last said so.
  bool WasSet();

 private:
  Clock wall_;
  Clock raw_;
  Nanos looked_ = 0;  // On the raw clock.
  Nanos offset_ = 0;  // Of the wall clock from the raw one. It follows drift.
};

}  // namespace needlepoint::switches
