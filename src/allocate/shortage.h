// What keeps a query from being exact, and which change would cure that. A result's reason can
// mislead: crowded cells make a run fetch their spills, so a lack of registers shows as
// `throttled`.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "allocate/allocation.h"

namespace needlepoint::allocate {

struct Shortage {
  std::string resource;  // "registers", "spills" or "tuples".
  std::string advice;    // For a person. It quotes no row of a table.
};

// By the traffic that the plan was made for. None if the query has all that it needs for that.
std::optional<Shortage> FindShortage(const Allocation& plan, const AllocatedQuery& query);

// For a result that is degraded for the reason of this name. None if more of none of the three
// would help.
std::optional<Shortage> FindShortage(const Allocation& plan, const AllocatedQuery& query,
                                     std::string_view reason);

}  // namespace needlepoint::allocate
