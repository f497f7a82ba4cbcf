// A sample of the training traffic that costs only the packets that are in it.
#pragma once

#include "packet/source.h"
#include "traffic/world.h"

namespace needlepoint::traffic {

// As many whole windows as fit, counting back from the last. If not even one does, packets of the
// last window, each with the same chance.
TrafficSample SampleTraining(const World& world, uint64_t max_packets);

}  // namespace needlepoint::traffic
