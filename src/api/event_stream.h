// A log as server-sent events. Each event's id is a position that any planner can resume from.
#pragma once

#include "api/access_control.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// `name` is the type of the events.
void OpenEventStream(planner::PlannerNode& node, delivery::Feed& feed, const std::string& name,
                     const control::TokenBook& tokens, const Call& call, const Respond& respond);

}  // namespace needlepoint::api
