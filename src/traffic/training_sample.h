// A sample of the training traffic that costs only the packets that are in it.
#pragma once

#include "packet/source.h"
#include "traffic/network.h"

namespace needlepoint::traffic {

// As many whole windows as fit, counting back from the last. If not even one does, packets of the
// last window, each with the same chance.
TrafficSample SampleTraining(const Network& network, uint64_t max_packets);

}  // namespace needlepoint::traffic
