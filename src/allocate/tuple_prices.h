// Estimates what a sized query costs the stream side.
#pragma once

#include "allocate/sizing.h"

namespace needlepoint::allocate {

// Samples at a sampled threshold, up to twice this: enough to decide a key at about 1.2 thresholds.
inline constexpr double kSampledThreshold = 2'048;

// A key at the threshold has about this many packets, or pairs.
double PacketsAtThreshold(const Tap& tap);

// How many of a key's packets enter the network together.
double PacketsPerSighting(const program::Table& shape);

// How many switches see a key that has so many packets, if each enters on its own.
double Sightings(double packets, const Network& network);

// What any query costs.
int64_t FixedTuples(const Network& network);

// Sets the query's expected tuples, and its reservation unless that is for a fallback.
void PriceTuples(AllocatedQuery& query, const Network& network);

}  // namespace needlepoint::allocate
