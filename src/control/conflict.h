// Whether a request still means what its sender meant.
#pragma once

#include <vector>

#include "control/latest_plan.h"
#include "control/request.h"

namespace needlepoint::control {

// Whether a version of the query that has results from `from` on lacks the caller's label.
bool IsAnothers(const std::string& name, const Caller& caller, const Snapshot& base, Window from);

// A request has a conflict if a version that it replaces is not the newest in `base`, or if a plan
// that starts at `from` is too late for its window. This empties each such request, and gives every
// request's answer so far. `opening` is as for Revise.
std::vector<Answer> RefuseConflicts(std::vector<Request>& requests, const Snapshot& base,
                                    Window from, bool opening);

// What a request with those verdicts overwrites.
std::vector<Overwritten> OverwrittenBy(const Request& request, const Answer& answer,
                                       const Snapshot& base);

// The conflict of a request that may not do that. Empty if it overwrites nothing.
std::string OverwriteConflict(const std::vector<Overwritten>& overwritten);

}  // namespace needlepoint::control
