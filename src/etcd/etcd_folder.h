// An etcd member's folder, and whose it is.
//
//   cluster-id   the cluster that it belongs to
//   data         etcd's own
//   replaced     the data that a restore has displaced
//   rejoining    exists from when the guard wipes the data until the member votes again
//   data/partner the member that this one last set out to pair with
//   data/owes-epoch  exists from before the data becomes a new store until it has its epoch
#pragma once

#include "etcd/etcd_recovery.h"
#include "etcd/etcd_server.h"

namespace needlepoint::etcd {

// Whether the folder's mark names this cluster.
bool IsEtcdFolderOf(const std::filesystem::path& folder, std::string_view cluster_id);

// Bad input if the folder holds a store that is not known to be this cluster's.
absl::Status CheckEtcdFolder(const std::filesystem::path& folder, std::string_view cluster_id);

// After that check, the folder belongs to this cluster.
absl::Status ClaimEtcdFolder(const EtcdOptions& options);

// What the folder says of a stopped member. Throws as ReadLog does.
Disk ReadDisk(const EtcdOptions& options);

// These set what ReadDisk gives.
absl::Status MarkRejoining(const EtcdOptions& options, std::optional<LogEnd> copy_of);
void MarkRejoined(const EtcdOptions& options);
absl::Status MarkPartner(const EtcdOptions& options, std::optional<size_t> partner);

absl::Status MarkEpochOwed(const EtcdOptions& options);
void MarkEpochBegun(const EtcdOptions& options);
bool OwesEpoch(const EtcdOptions& options);

// Moves a stopped member's data, if it has any, to `replaced`.
void SetDataAside(const EtcdOptions& options);

// Gives all that is in the folder to the user who runs the member: the owner of the folder, or if
// that is root and the member has not run there, of the one above it. Root may have put files there
// that this user could not read.
absl::Status ReturnToOwner(const std::filesystem::path& folder);

}  // namespace needlepoint::etcd
