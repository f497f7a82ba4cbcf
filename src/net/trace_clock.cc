#include "net/trace_clock.h"

#include <algorithm>
#include <chrono>
#include <ctime>

namespace needlepoint::net {
namespace {

constexpr long double kLongestDuration = 1e18;  // Adding it to an instant cannot overflow.

Nanos Bounded(long double duration) {
  return static_cast<Nanos>(std::clamp(duration, -kLongestDuration, kLongestDuration));
}

}  // namespace

Nanos WallNow() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

Nanos SteadyNow() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

Nanos BootNow() {
  timespec now = {};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

Nanos TraceClock::TraceDuration(Nanos wall_duration) const {
  return speed == 1 ? wall_duration : Bounded(static_cast<long double>(wall_duration) * speed);
}

Nanos TraceClock::At(Nanos wall) const {
  Nanos trace = trace_origin + TraceDuration(wall - wall_origin);
  for (size_t i = 1; i < timeline.stretches.size(); ++i) {
    const Nanos from = (timeline.stretches[i - 1].last + 1 + kWindowsAroundJump) * window_length;
    const Nanos to = (timeline.stretches[i].first - kWindowsAroundJump) * window_length;
    if (trace >= from && to > from) trace += to - from;
  }
  return trace;
}

Nanos TraceClock::WallDuration(Nanos trace_duration) const {
  return Bounded(static_cast<long double>(trace_duration) / speed);
}

}  // namespace needlepoint::net
