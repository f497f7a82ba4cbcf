// Raises the plans' protocol level to this planner's, once every node runs a release that has it.
#pragma once

#include "node/participant.h"
#include "planner/planner_node.h"

namespace needlepoint::node {

// For as long as the loop runs.
void RaiseLevelWhenAllHaveIt(Participant& self, planner::PlannerNode& planner);

}  // namespace needlepoint::node
