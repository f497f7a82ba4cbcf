// A new version of a query goes on with the past of the one before, if it keeps the same rows.
#pragma once

#include "allocate/planner.h"

namespace needlepoint::allocate {

inline constexpr uint32_t kInheritedPastLevel = 2;

// It says whose a query is, as its token may be made only after the query has been relabelled.
inline constexpr const char* kCustomerLabel = "customer";

// For the change's version, which is split as `next` is. None if it starts afresh, as it does if
// the query changes hands. Other labels and the rows of tables may differ. With one `earlier`, so
// may the steps that it does not read.
std::optional<plan::Past> InheritedPast(const Change& change, const AllocatedQuery& next,
                                        Window first_window, const Allocation& plan);

}  // namespace needlepoint::allocate
