#include "stream/node_clock.h"

namespace needlepoint::stream {

Nanos NodeClock::Awake() const {
  const Nanos elapsed = std::clamp<Nanos>(environment_.Now() - now_at_tick_, 0, 2 * timing_.tick);
  return awake_ = std::max(awake_, awake_at_tick_ + elapsed);
}

bool NodeClock::Leaping() const {
  const Nanos elapsed = environment_.Now() - now_at_tick_;
  return std::abs(elapsed - timing_.tick) > timing_.clock_tolerance;
}

bool NodeClock::Tick() {
  const bool leapt = Leaping();
  awake_at_tick_ = awake_ = std::max(Awake(), awake_at_tick_ + timing_.tick);
  now_at_tick_ = environment_.Now();
  if (leapt) witnessed_ = std::min(witnessed_, now_at_tick_);
  return leapt;
}

// Whatever transit and pauses took, the reading was made between then and now.
bool NodeClock::Compare(Nanos sent, Nanos reading) {
  const bool agrees = sent - timing_.clock_tolerance <= reading &&
                      reading <= environment_.Now() + timing_.clock_tolerance;
  if (agrees) witnessed_ = std::max(witnessed_, reading);
  return agrees;
}

}  // namespace needlepoint::stream
