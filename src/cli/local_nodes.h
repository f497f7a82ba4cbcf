// Adds nodes to a local cluster, and starts their processes.
#pragma once

#include <functional>

#include "launch/cluster_file.h"
#include "planner/request.h"

namespace needlepoint::cli {

using SubmitNodes =
    std::function<absl::StatusOr<planner::Answer>(std::vector<planner::NodeChange>)>;

// Both return once the change is durable and the processes run.
absl::StatusOr<planner::Answer> AddLocalStreams(const std::string& dir, int64_t count,
                                                const SubmitNodes& submit);

// `entry` has no address yet. A name that the cluster file lists keeps what `entry` leaves out.
absl::StatusOr<planner::Answer> AddLocalSwitch(const std::string& dir, launch::SwitchEntry entry,
                                               const SubmitNodes& submit);

}  // namespace needlepoint::cli
