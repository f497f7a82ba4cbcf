// Counts by what a table gives an address, such as its customer, in place of the address.
#pragma once

#include <optional>

#include "split/split.h"

namespace needlepoint::split {

// If the split's only key is an address that it only looks up before it groups the rows again: the
// same with a region for each outcome of those lookups. See program::Table::region_keys.
std::optional<Split> CountedByRoute(const Split& split, size_t most_routes);

}  // namespace needlepoint::split
