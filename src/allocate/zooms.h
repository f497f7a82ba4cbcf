// Prefix refinement, one level a window, for the baselines that use it.
#pragma once

#include <vector>

#include "allocate/sizing.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

// Gives the source levels `step_bits` apart, if it has a key to zoom on.
void AddZoomLevels(split::Source& source, int step_bits);

struct Zooms {
  std::vector<Prefix> prefixes;  // Those over the threshold in training, widest first.
  double cell_sightings = 0;     // The cells in use, once for each switch.
};

// Needs a tap with zoom levels.
Zooms FindZooms(const Tap& leader, const Training& training, const Network& network);

}  // namespace needlepoint::allocate
