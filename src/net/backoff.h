// How long to wait before trying again.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace needlepoint::net {

// The wait is a small share of how long the trouble has lasted. So a short fault, such as an
// election, is hardly prolonged, and in a long one each client tries about once in `longest`.
class Backoff {
 public:
  static constexpr Nanos kShortest = 20 * kMillisecond;
  static constexpr int kTroublePerWait = 8;
  static constexpr Nanos kMemory = 30 * kSecond;  // Failures this far apart are unrelated.

  Backoff() = default;
  explicit Backoff(Nanos longest) : longest_(longest) {}

  // Notes a failure. `random` takes up to half off, so that clients do not move in step.
  Nanos Next(Nanos now, uint64_t random) {
    if (!failing_ || now - latest_ > kMemory) first_ = now;
    failing_ = true;
    latest_ = now;
    const Nanos wait = std::clamp((now - first_) / kTroublePerWait, kShortest, longest_);
    return wait - static_cast<Nanos>(random % static_cast<uint64_t>(wait / 2));
  }

  void Reset() { failing_ = false; }

 private:
  Nanos longest_ = kSecond;
  bool failing_ = false;
  Nanos first_ = 0;
  Nanos latest_ = 0;
};

}  // namespace needlepoint::net
