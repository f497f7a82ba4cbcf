// Without training, a newcomer has no price. So it is admitted on trial, and the verdict on its
// tuples is given once its first windows have shown what it takes.
#pragma once

#include <vector>

#include "allocate/sizing.h"
#include "allocate/usage_log.h"

namespace needlepoint::allocate {

inline constexpr uint32_t kTrialLevel = 2;  // Earlier releases cannot read a plan with a trial.

// Reserves the tuples of those that fit, the oldest first, and makes the others late. One that is
// mostly throttled still has no price, so it is late and stays on trial. `histories` has one for
// each query. Returns whether any changed.
bool JudgeTrials(std::vector<AllocatedQuery>& queries, const std::vector<History>& histories,
                 const Network& network);

}  // namespace needlepoint::allocate
