// Tells a preview's pins from a run's. A preview finds only keys that lack a pin, and does not know
// how they compare with those that have one, so its pins only add to the run's.
#pragma once

#include "program/readout.h"

namespace needlepoint::program {

// It is a focus that adds, and has no skips.
inline Focus SightedFocus(uint64_t tap) { return {.tap = tap, .adds_skips = true}; }
inline bool IsSighted(const Focus& focus) { return focus.adds_skips && !focus.skips; }

}  // namespace needlepoint::program
