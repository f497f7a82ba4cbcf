#include "switch/clock_watch.h"

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <utility>

namespace needlepoint::switches {
namespace {

constexpr Nanos kHarmlessMove = 100 * kMillisecond;
constexpr Nanos kLongestLook = 10 * kMillisecond;
constexpr int64_t kDriftFraction = 500;  // Four times the most that ntpd corrects.

}  // namespace

Nanos RawNow() {
  timespec now = {};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

ClockWatch::ClockWatch(Clock wall, Clock raw)
    : wall_(std::move(wall)), raw_(std::move(raw)), looked_(raw_()), offset_(wall_() - looked_) {}

bool ClockWatch::WasSet() {
  const Nanos raw = raw_();
  const Nanos offset = wall_() - raw;
  if (raw_() - raw > kLongestLook) return false;  // The process was paused between the two.
  const Nanos drift = (raw - std::exchange(looked_, raw)) / kDriftFraction;
  offset_ += std::clamp(offset - offset_, -drift, drift);
  if (std::abs(offset - offset_) <= kHarmlessMove) return false;
  offset_ = offset;
  return true;
}

}  // namespace needlepoint::switches
