// Which of the admitted queries have all their tuples reserved. The others have a fallback.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "planning/sizing.h"

namespace needlepoint::planning {

int64_t Reserved(const std::vector<PlannedQuery>& queries);

// The tuples by which reservations may still grow; below 0 if they have taken some of the room that
// is kept for surges.
int64_t TuplesToReserve(const std::vector<PlannedQuery>& queries, const Config& config);

// Gives the queries at these indexes their reservations, out of what the others leave, the cheapest
// for their worth first. Returns for each why it has a fallback, or nothing.
std::vector<std::string> Reserve(std::span<const size_t> newcomers,
                                 std::vector<PlannedQuery>& queries, const Network& network);

// Reserves all the tuples of queries that have a fallback, as far as room was freed. Returns
// whether any were.
bool DropFallbacks(std::vector<PlannedQuery>& queries, const Network& network);

}  // namespace needlepoint::planning
