// Makes a sampled router of a source that has every packet, such as a scenario's.
#pragma once

#include "packet/source.h"

namespace needlepoint::sampled {

// Each packet is kept with a chance of one in so many, whatever became of the others.
Lanes Thin(Lanes lanes, uint32_t one_in, uint64_t seed);

}  // namespace needlepoint::sampled
