// A test of keys gives the same rows before a `reduce` as after it, and there it spares the
// switches from counting the other keys at all.
#pragma once

#include <vector>

#include "packet/packet.h"
#include "query/query.h"

namespace needlepoint::split {

// Moves each test that a switch can make, if it reads only keys, back to the packets.
std::vector<query::Step> PushFilters(const std::vector<query::Step>& steps,
                                     const Topology& topology);

}  // namespace needlepoint::split
