// Adds nodes to a local cluster, and starts their processes.
#pragma once

#include <functional>

#include "control/request.h"
#include "deploy/cluster_file.h"

namespace needlepoint::cli {

using SubmitNodes =
    std::function<absl::StatusOr<control::Answer>(std::vector<control::NodeChange>)>;

// Both return once the change is durable and the processes run.
absl::StatusOr<control::Answer> AddLocalStreams(const std::string& dir, int64_t count,
                                                const SubmitNodes& submit);

// `entry` has no address yet. A name that the cluster file lists keeps what `entry` leaves out.
absl::StatusOr<control::Answer> AddLocalSwitch(const std::string& dir, deploy::SwitchEntry entry,
                                               const SubmitNodes& submit);

}  // namespace needlepoint::cli
