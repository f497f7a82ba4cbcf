// Trace time as a function of the wall clock.
#pragma once

#include "base/time.h"

namespace needlepoint::net {

// Unix time. It can step.
Nanos WallNow();

// From an arbitrary origin. It never steps.
Nanos SteadyNow();

// The same, but it also runs while the host is suspended.
Nanos BootNow();

// The default is the wall clock itself.
struct TraceClock {
  // Time to finish a stretch before the clock jumps, and to prepare the next after it.
  static constexpr int64_t kWindowsAroundJump = 4;

  Nanos wall_origin = 0;
  Nanos trace_origin = 0;
  double speed = 1;

  // The clock jumps over the gaps between these stretches.
  Timeline timeline;
  Nanos window_length = kSecond;

  Nanos At(Nanos wall) const;
  Nanos TraceDuration(Nanos wall_duration) const;
  Nanos WallDuration(Nanos trace_duration) const;
};

}  // namespace needlepoint::net
