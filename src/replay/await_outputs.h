// Keeps a replay's cluster up until its outputs have had all its alerts and results.
#pragma once

#include "node/participant.h"

namespace needlepoint::replay {

// Call it once the last result is committed. Fails if a receiver takes no event for a long time.
absl::Status AwaitOutputs(node::Participant& self);

}  // namespace needlepoint::replay
