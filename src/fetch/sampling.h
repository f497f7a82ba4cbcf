// Bounds on a distinct count from the number of its elements that a secret hash sampled.
//
// With each of n elements sampled at rate p, the number sampled lands at or beyond k, on either
// side, with probability at most exp(-n D(k / n, p)), where D is the relative entropy (Chernoff).
// A bound is the furthest n at which that is still over n exp(-kSamplingExponent). Over both sides
// of every key, at any of 32 rates, a bound therefore fails with probability under 2^6 e^-69 for
// each element in the window, whatever the traffic. That is below 1e-16 for every 2^40 packets.
#pragma once

#include <cstdint>

namespace needlepoint::fetch {

inline constexpr double kSamplingExponent = 69;

// The rate is 2^-shift. At shift 0 both bounds equal `sampled`.
int64_t FewestElements(int64_t sampled, int shift);
int64_t MostElements(int64_t sampled, double shift);

// The largest number sampled that still proves at most `elements`, or -1 if none does.
int64_t SampledProvingAtMost(int64_t elements, double shift);

// The smallest number sampled that proves more than `elements`.
int64_t SampledProvingMoreThan(int64_t elements, int shift);

}  // namespace needlepoint::fetch
