// What a source of samples knows of one window, besides the packets that it yields.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "packet/packet.h"

namespace needlepoint::sampled {

// The standard lets an sFlow agent hold a sample for a second.
inline constexpr Nanos kLongestSampleDelay = 1'100 * kMillisecond;

// A sample that may have been taken in either of two windows.
struct UndatedSample {
  Packet packet;
  uint32_t one_in = 1;
};

// What has come to light about windows that were sealed before, since the last of them was. A doubt
// is final, and counts for more than any confirmation. Doubts reach up to the last sealed window.
struct Hindsight {
  // Counters have been compared with the samples of the windows in [from, until).
  Window confirmed_from = 0;
  Window confirmed_until = 0;
  // The windows from this one on may each lack up to so many more packets, or any number if unset.
  Window short_from = kNever;
  std::optional<uint64_t> short_by = 0;
  // From this one on, packets may have counted more than once, so that no lower bound holds.
  Window over_from = kNever;
};

// Numbers of packets are estimates: samples times their rates.
struct WindowSamples {
  // Each packet that is yielded stands for so many. A sample of another rate is yielded as often as
  // makes up for that on average.
  uint32_t unit = 1;
  uint32_t one_in = 1;  // The most that one sample stands for, with its copies.
  uint64_t lost = 0;    // In samples that never came.
  std::vector<UndatedSample> undated;
  uint64_t missed = 0;   // The most real packets that the exporter has left out of its sampling.
  bool partial = false;  // It lacks an unknown number of samples.
  bool checked = false;  // See program::Sampled, also for the next.
  uint32_t awaited = 0;
  Hindsight earlier;
};

}  // namespace needlepoint::sampled
