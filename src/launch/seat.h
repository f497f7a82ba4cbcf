// How a switch finds its place in a cluster, without the store.
#pragma once

#include "launch/participant.h"
#include "switch/plan_subscriber.h"

namespace needlepoint::launch {

struct Seat {
  uint32_t id = 0;       // The plans' id for its name. Cluster files may list switches differently.
  net::Cluster cluster;  // With the plans' topology.
};

// Starts `plans`, and runs the loop until the cluster has started and a plan lists the switch.
absl::StatusOr<Seat> AwaitSeat(Participant& self, const SwitchEntry& entry,
                               switches::PlanSubscriber& plans);

}  // namespace needlepoint::launch
