// Drawing training samples from traffic that ends.
#pragma once

#include "packet/source.h"

namespace needlepoint {

// Every packet that counts if there are at most `max_packets`, else that many, drawn uniformly.
// The same traffic always gives the same sample.
absl::StatusOr<TrafficSample> SampleTraffic(const Traffic& traffic, uint64_t max_packets);

}  // namespace needlepoint
