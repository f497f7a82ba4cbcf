// A recording, played to a real cluster on the wall clock. Its etcd members, planners and stream
// nodes are the product's own processes. docs/internals/rig.md says what its cluster file needs.
#pragma once

#include "deploy/cluster_file.h"
#include "rig/cache.h"

namespace needlepoint::rig {

// Starts the cluster, with its first window `lead` from now, and prints a line to say so. Returns
// once it has published the last of the recorded plans.
absl::Status PublishPlans(const deploy::ClusterFile& cluster, const Cache& cache, Nanos lead);

// Adds the host's switches to a cache that has only the windows' tables, by counting the packets
// of `scenario`. That gives the same bytes as the recording, which is too large to copy.
absl::Status CountSwitches(const deploy::ClusterFile& cluster, const std::string& scenario,
                           const Cache& cache, const std::string& host);

// Once the cluster has started, runs each of the host's switches on a thread of its own, with its
// own port and connections. They serve the cached windows, whatever pins they are sent. Returns
// once all have failed.
absl::Status ServeSwitches(const deploy::ClusterFile& cluster, const Cache& cache,
                           const std::string& host);

}  // namespace needlepoint::rig
