// At a tunnel's end, a capture may show a packet both in its outer headers and without them.
#pragma once

#include <functional>
#include <span>

#include "capture/sighting.h"

namespace needlepoint {

// Gives a fate to whichever of the two comes second: the inner packet if the outer one came in, and
// else the outer one. Takes the sightings in the order of time.
void FindTunnelEnds(std::span<Sighting* const> sightings,
                    const std::function<void(Sighting&, Fate)>& set_fate);

}  // namespace needlepoint
