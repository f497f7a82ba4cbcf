// A switch's generated packets, as sources that read a batch at a time.
#pragma once

#include <memory>

#include "packet/source.h"
#include "traffic/world.h"

namespace needlepoint::traffic {

// Has the packets of these windows, which are numbered as in results.
Lanes OpenLanes(const std::shared_ptr<const World>& world, uint32_t switch_index,
                Timeline::Stretch windows);

}  // namespace needlepoint::traffic
