// Clustered addresses: each prefix splits what it holds unevenly between its halves.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "packet/prefix.h"
#include "traffic/random.h"

namespace needlepoint::traffic {

// IPv4 space that is not routed, in order.
std::vector<Prefix> UnroutedPrefixes();

// How many prefixes of `length` bits lie in `space` and outside `taken`, which are disjoint, lie
// inside `space` and are no longer than `length`.
uint64_t FreeBlocks(const Prefix& space, int length, std::span<const Prefix> taken = {});

// Appends the `high` words of `count` of those prefixes. `taken` must be in order.
void ScatterBlocks(const Prefix& space, int length, std::span<const Prefix> taken, uint64_t count,
                   Random& random, std::vector<uint64_t>& blocks);

// Every number of `bits` bits, in an order of which any first part is clustered.
std::vector<uint16_t> ClusteredOrder(int bits, Random& random);

}  // namespace needlepoint::traffic
