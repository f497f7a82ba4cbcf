// Lets queries that fit as one request also fit as many.
//
// A query that comes early keeps more spare room than it would have got beside all the later ones.
// That room is safe from others' growth, and from requests that overload the switches. But it is no
// part of the guarantee, and the query yields it to a request that is then whole. Earlier releases
// did guarantee it, so the queries that they admitted do not yield. See journal/admission-order.md.
#pragma once

#include <functional>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

inline constexpr uint32_t kYieldingLevel = 3;

// Turns what the queries keep beyond that cut into loans, as far as is needed for `fits`, which is
// false as they are. Those that keep most go first. If all is not enough, they stay as they were.
bool YieldUntil(const std::function<bool()>& fits, uint8_t cut, const Network& network,
                std::vector<AllocatedQuery>& queries);

}  // namespace needlepoint::allocate
