// Linux's IPsec needs no interface of its own. It then shows a packet that it has decrypted once
// more where it came in, and one that it has encrypted as if it were the host's own.
#pragma once

#include <functional>
#include <span>

#include "capture/sighting.h"

namespace needlepoint {

// Calls `doubt` for those. Takes the sightings in the order of time.
void FindIpsecEnds(std::span<Sighting* const> sightings,
                   const std::function<void(Sighting&)>& doubt);

}  // namespace needlepoint
