// Raises the plans' protocol level to this planner's, once every node runs a release that has it.
#pragma once

#include "node/participant.h"
#include "planner/planner_node.h"

namespace needlepoint::node {

// It goes on while the loop runs, until the plans have that level.
void RaiseLevelWhenAllHaveIt(Participant& self, planner::PlannerNode& planner);

}  // namespace needlepoint::node
