// Turns the body of a change into a request, with the stored tables that it names by hash.
#pragma once

#include <string>

#include "api/http.h"
#include "control/latest_plan.h"
#include "control/request.h"

namespace needlepoint::api {

// Works off the role's thread, and reads the store only for tables that this planner lacks.
void CompileBody(const control::Context& context, control::LatestPlan& latest, const Call& call,
                 const control::Callback<control::Request>& done);

}  // namespace needlepoint::api
