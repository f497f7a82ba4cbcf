// Carries on from a plan that an earlier release made.
#pragma once

#include "allocate/sizing.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

// Splits each query anew, in the form that it had, and lays the plan out. A query keeps its room,
// its measured loads and its reservation, and counts as one of the first plan. Fails if one
// cannot have that form, or they do not fit. Views have no first pins yet.
absl::StatusOr<Allocation> ResumePlan(Allocation former, const Training& training,
                                      const Network& network);

}  // namespace needlepoint::allocate
