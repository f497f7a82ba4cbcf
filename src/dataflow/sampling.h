// Bounds on a distinct count from the number of its elements that a secret hash sampled.
//
// With each element sampled at rate p, the number sampled has mean m = pn, and by the Chernoff
// bound lands at or beyond k on either side with probability at most exp(-(m - k + k ln(k / m))).
// A bound is the furthest n at which that exponent is still under kSamplingExponent. Over both
// sides of all 2^40 keys that a window can hold, at any of 32 rates, one fails with probability
// under 2^46 e^-69, which is below 1e-16 for each sampled count in a query, whatever the traffic.
#pragma once

#include <cstdint>

namespace needlepoint::dataflow {

inline constexpr double kSamplingExponent = 69;

// The rate is 2^-shift. At shift 0 both bounds equal `sampled`.
int64_t FewestElements(int64_t sampled, int shift);
int64_t MostElements(int64_t sampled, int shift);

// The largest number sampled that still proves at most `elements`, or -1 if none does.
int64_t SampledProvingAtMost(int64_t elements, int shift);

// The smallest number sampled that proves more than `elements`.
int64_t SampledProvingMoreThan(int64_t elements, int shift);

}  // namespace needlepoint::dataflow
