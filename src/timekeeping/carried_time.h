// The cluster's time as a switch remembers it.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "runtime/environment.h"

namespace needlepoint::timekeeping {

// Clocks that are so close agree.
inline constexpr Nanos kTolerance = 250 * kMillisecond;

// By how much a switch's clock may be wrong before results name it.
constexpr Nanos SwitchTolerance(Nanos window_length) {
  return std::clamp(window_length / 12, kTolerance / 10, kTolerance);
}

// What the host's clock is ahead of its steady one. It changes only when the clock is set.
inline Nanos OwnOffset(runtime::Environment& host) { return host.Now() - host.Steady(); }

class CarriedTime {
 public:
  explicit CarriedTime(runtime::Environment& host) : host_(host) {}

  // Given the cluster's time of a moment ago. If the host's clock agrees, that is carried from now.
  bool Confirm(Nanos time) {
    if (time < host_.Now() - kTolerance || time > host_.Now() + kTolerance) return false;
    offset_ = OwnOffset(host_);
    confirmed_ = host_.Steady();
    return true;
  }

  std::optional<Nanos> Now() const {
    return offset_ ? std::optional(host_.Steady() + *offset_) : std::nullopt;
  }

  // Whether the host's clock agreed at most so long ago, and has not been set since.
  bool AgreedWithin(Nanos age) const {
    return offset_ && host_.Steady() - confirmed_ <= age &&
           std::abs(OwnOffset(host_) - *offset_) <= kTolerance;
  }

 private:
  runtime::Environment& host_;
  std::optional<Nanos> offset_;
  Nanos confirmed_ = 0;  // In steady time.
};

}  // namespace needlepoint::timekeeping
