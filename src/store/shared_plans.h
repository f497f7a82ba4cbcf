// One decoded copy of each plan for a whole process, which on the rig holds a thousand nodes.
#pragma once

#include "store/plan_log.h"

namespace needlepoint::store {

// Decodes the plan, unless someone in this process still holds it and its bytes. Thread-safe.
absl::StatusOr<StoredPlan> DecodeShared(Window from, PlanBytes bytes);

}  // namespace needlepoint::store
