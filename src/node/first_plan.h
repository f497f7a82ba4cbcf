// What a planner's process does before its role can run.
#pragma once

#include "allocate/planner.h"
#include "node/participant.h"

namespace needlepoint::node {

// Trains a planner. With `may_start`, if the cluster has not started: makes the first plan, waits
// for the other nodes, then picks the first window and commits both.
absl::StatusOr<std::shared_ptr<allocate::Planner>> TrainAndStart(Participant& self, bool may_start);

}  // namespace needlepoint::node
