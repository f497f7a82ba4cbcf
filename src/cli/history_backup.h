// The archive's part in a backup: its segments are the backup's attachments.
#pragma once

#include "archive/inventory.h"
#include "deploy/cluster_file.h"
#include "etcd/etcd_backup.h"

namespace needlepoint::cli {

// Gives `take` each segment that the planners have from a window on, with the windows that count.
using TakeSegment = std::function<absl::Status(const archive::Segment&, const archive::Windows&)>;
absl::Status FetchSegmentsFrom(const deploy::ClusterFile& cluster, Window first,
                               const TakeSegment& take);

// Fetches from the planners every window that has left the store by now. Fails if the planners have
// lost some that the backup to be `replaced` still has.
absl::Status FetchHistory(const deploy::ClusterFile& cluster, const std::filesystem::path& replaced,
                          const etcd::TakeAttachment& take);

// Gives the header its store's lineages. Fails if the backup to be `replaced` is of another store,
// or if the new one is to have no history and the old one may have the last copy of some.
absl::Status PrepareBackup(const deploy::ClusterFile& cluster,
                           const std::filesystem::path& replaced, etcd::BackupHeader& header);

// Adds a checked backup's segments to a planner's folder, whether or not the planner runs.
absl::Status RestoreHistory(const std::filesystem::path& backup,
                            const std::filesystem::path& folder);

}  // namespace needlepoint::cli
