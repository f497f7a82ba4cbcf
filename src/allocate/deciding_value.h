// How far a counter must count before a query no longer cares how much further it goes.
#pragma once

#include <optional>

#include "bounds/split_query.h"

namespace needlepoint::allocate {

// A value from `least` to `most`, by doubling, such that knowing only that the leaf's measure is at
// least so large settles each of the query's tests of it. There is none if the query ranks, groups
// or keeps the measure, or compares it with another count. The query has no bands.
std::optional<int64_t> DecidingValue(const bounds::SplitQuery& query, uint32_t leaf,
                                     uint8_t measure, int64_t least, int64_t most);

}  // namespace needlepoint::allocate
