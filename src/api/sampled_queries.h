// Tells whoever submits a query that the cluster's sampled switches cannot answer it.
#pragma once

#include "api/result_board.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

using TakeAnswer = std::function<void(const control::Answer&)>;

// Adds the advice to the request's answer, and passes that on. A rate is known from the settings,
// or from the latest results.
TakeAnswer WithSamplingAdvice(planner::PlannerNode& node, const ResultBoard& results,
                              const control::Request& request, TakeAnswer then);

}  // namespace needlepoint::api
