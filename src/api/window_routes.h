// The routes that say where windows' time went.
#pragma once

#include "api/http.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// From memory, so that both answer when the store does not.
void AnswerWindows(planner::PlannerNode& node, const Call& call, const Respond& respond);
void AnswerWindow(planner::PlannerNode& node, const Call& call, const Respond& respond);

}  // namespace needlepoint::api
