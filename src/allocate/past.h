// A new version of a query goes on with the past of the one before, if it keeps the same rows.
#pragma once

#include "allocate/allocation.h"

namespace needlepoint::allocate {

// For `next`, which is to replace `latest` from that window on. None if it starts afresh.
// Labels and the rows of tables may differ. With one `earlier`, so may the steps that it does not
// read.
std::optional<plan::Past> InheritedPast(const AllocatedQuery& latest, const AllocatedQuery& next,
                                        Window first_window, const plan::Members& members);

}  // namespace needlepoint::allocate
