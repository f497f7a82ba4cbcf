// Puts the commands that do not go through the API into the log of changes.
#pragma once

#include "control/change_log.h"
#include "node/participant.h"

namespace needlepoint::node {

// For an observer. It makes the `writes` in the entry's commit, and runs the loop.
absl::Status LogCommand(Participant& self, control::LoggedChange change, store::Txn writes = {});

// For a planner: logs the restore that made this store, unless another has.
void LogRestore(Participant& self);

}  // namespace needlepoint::node
