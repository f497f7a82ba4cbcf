// How a switch or a stream node finds its place among a cluster's members, and leaves it. One whose
// own cluster file lists it, while no plan ever has, asks the planners to add it.
#pragma once

#include "node/participant.h"
#include "node/seat_memory.h"
#include "switch/plan_subscriber.h"

namespace needlepoint::node {

struct Seat {
  uint32_t id = 0;  // The plans' id for it. Cluster files may list switches differently.
  Topology topology;
};

SeatMemory::Self IdentityOf(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry);

// The switch's id in that window, if `seat` starts only later at the same address; else `seat`.
uint32_t SeatIn(const plan::Members& members, uint32_t seat, Window window);

// Bad input if a table of the file, such as [core_ports], lacks this switch and has a name that may
// be meant for it: a misspelt one, or the one that it had before. Until a switch has served under
// its name and address, that may be the name of any older one that the file does not list.
absl::Status CheckOwnSettings(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                              const plan::Members& members, bool has_served);

// Starts `plans`, and runs the loop until the cluster has started.
absl::StatusOr<runtime::Cluster> AwaitOrigin(Participant& self, switches::PlanSubscriber& plans);

// Then runs it until a plan lists the switch.
absl::StatusOr<Seat> AwaitSeat(Participant& self, const deploy::SwitchEntry& entry,
                               const switches::PlanSubscriber& plans, SeatMemory& memory);

// The file's entry with that number. But if there is none, or a deleted entry has moved another
// host's into its place, it waits for the plans, and takes the address that they give that id,
// or else this host's only entry.
absl::StatusOr<net::Address> FindStreamAddress(const deploy::ClusterFile& file, uint32_t id);

// These stop the loop once the node has been removed and no result can need it, or it has been
// given a new id. For a stream node, `id` is then set to that.
void WatchSeat(Participant& self, const deploy::SwitchEntry& entry, uint32_t id,
               const switches::PlanSubscriber& plans, SeatMemory& memory);
void WatchStreamSeat(Participant& self, uint32_t& id);

bool IsRetired(const absl::Status& stopped);
bool IsReseated(const absl::Status& stopped);

}  // namespace needlepoint::node
