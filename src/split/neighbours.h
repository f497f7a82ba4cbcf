// Lets two rows of a table share a route, where a switch has no room for one each.
#pragma once

#include <functional>
#include <map>

#include "query/table.h"

namespace needlepoint::split {

// How many packets of the training sample have an address in the prefix.
using SampledIn = std::function<size_t(const Prefix&)>;

// Enough pairs to leave `most` routes, or else none: by each one's first row, the prefix that holds
// it and the next row, and no other. It takes those whose numbers are most alike and that have
// least traffic between them. No query has a say, so all queries of a table get the same routes.
std::map<uint32_t, Prefix> PairNeighbours(const query::Table& table, size_t most,
                                          const SampledIn& sampled_in);

}  // namespace needlepoint::split
