// How fast a sub-agent's samples have come, which shows when it was behind with them.
//
// One that lags sends too few before a boundary, and too many after it. Traffic that dips or surges
// does only one of those. See journal/sflow.md.
#pragma once

#include <span>
#include <vector>

#include "base/time.h"

namespace needlepoint::sampled {

class Pace {
 public:
  void Add(Nanos now, size_t samples);

  // Samples that came before the time that this gives may be from before the boundary. It needs all
  // that came until kLongestSampleDelay after that, and forgets what no later boundary needs.
  Nanos CaughtUpAfter(Nanos boundary);

 private:
  struct Step {
    Nanos start = 0;
    double samples = 0;
  };

  std::span<const Step> Between(Nanos from, Nanos to) const;
  double RateBetween(Nanos from, Nanos to) const;  // In a nanosecond, as are the next two's.
  double OwedAt(Nanos boundary, double rate) const;
  double LargestSurplus(Nanos from, double rate, bool forgives) const;
  Nanos RepeatedSilence(Nanos from, Nanos to) const;

  std::vector<Step> steps_;  // Only those with samples.
  double fullest_ = 0;       // Of its datagrams.
};

}  // namespace needlepoint::sampled
