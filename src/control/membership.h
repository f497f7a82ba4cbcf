// Adds and removes switches and stream nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/revision.h"

namespace needlepoint::control {

absl::Status Validate(const NodeChange& change);

// The revision for a request that changes nodes. Each change gets a verdict, named by the switch's
// name or the stream node's id. The plan starts at `from`, and the changes at `start`.
Revision ReviseMembers(allocate::Planner& planner, const Snapshot& base, const Request& request,
                       Window from, Window start);

// An address at which a switch that asks by itself may still run, and so keeps it from moving.
std::optional<std::string> HeldElsewhere(const plan::Members& members, const NodeChange& change,
                                         Window from);

}  // namespace needlepoint::control
