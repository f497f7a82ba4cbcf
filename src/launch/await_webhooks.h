// Keeps a replay's cluster up until its alerts have reached the webhooks.
#pragma once

#include "launch/participant.h"

namespace needlepoint::launch {

// Call it once the last result is committed. Fails if a receiver takes no event for a long time.
absl::Status AwaitWebhooks(Participant& self);

}  // namespace needlepoint::launch
