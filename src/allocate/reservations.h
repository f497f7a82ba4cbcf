// Which of the admitted queries have all their tuples reserved. The others have a fallback.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

int64_t Reserved(const std::vector<AllocatedQuery>& queries);

// Gives the query a fallback, and lowers its reservation to what that takes.
void FallBack(AllocatedQuery& query, const Network& network);

// Gives the first queries their reservations, the cheapest for their worth first, and the rest a
// fallback. Returns why each of those has one, by name.
std::map<std::string, std::string> ReserveFirst(std::vector<AllocatedQuery>& queries,
                                                const Network& network);

// Reserves all the tuples of queries that have a fallback, the oldest first, as far as room was
// freed. A late query also waits until the others are `calm`. Returns whether any were.
bool DropFallbacks(Allocation& plan, bool calm, const Network& network);

// Withholds what the stream nodes cannot serve of the reservations: from late queries first, and
// then from the youngest. Planning works on whole reservations, so it begins by restoring them.
void WithholdExcess(std::vector<AllocatedQuery>& queries, int64_t served);
void RestoreWithheld(std::vector<AllocatedQuery>& queries);

}  // namespace needlepoint::allocate
