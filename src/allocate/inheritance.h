// What the new version of a whole query takes over from the one that is running.
#pragma once

#include "allocate/sizing.h"

namespace needlepoint::allocate {

// A new version starts from what the running one really takes. Training can lower that only if it
// did not underrate the running one.
void Inherit(const AllocatedQuery& running, const Network& network, AllocatedQuery& next);

}  // namespace needlepoint::allocate
