// The archive's part in a backup: its segments are the backup's attachments.
#pragma once

#include "deploy/cluster_file.h"
#include "etcd/etcd_backup.h"

namespace needlepoint::cli {

// Fetches from the planners every window that has left the store by now.
absl::Status FetchHistory(const deploy::ClusterFile& cluster, const etcd::TakeAttachment& take);

// Adds a checked backup's segments to a planner's folder, whether or not the planner runs.
absl::Status RestoreHistory(const std::filesystem::path& backup,
                            const std::filesystem::path& folder);

}  // namespace needlepoint::cli
