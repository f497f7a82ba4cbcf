// Where the nodes on one machine keep their logs, locks and data.
//
// A local cluster has its cluster file there too. `--dir` can name any folder, even a deployment's,
// so nothing here is deleted or signalled unless it is shown to be the local cluster's.
#pragma once

#include "deploy/node_name.h"

namespace needlepoint::deploy {

std::filesystem::path EtcdFolder(const std::filesystem::path& dir, uint32_t index);

struct StateFolder {
  std::filesystem::path path;

  std::filesystem::path Log(const NodeName& node) const;
  std::filesystem::path Lock(const NodeName& node) const;
  std::filesystem::path Recordings(std::string_view cluster_id) const;  // A folder for each switch.
  std::filesystem::path FirstQueries() const;  // Of a live cluster that was given none.
  // Exists while a restore has brought the cluster file, and not yet the store.
  std::filesystem::path UnfinishedRestore() const { return path / "needlepoint-restoring"; }

  // The process that does the node's work: for etcd, the server rather than its guard.
  std::optional<pid_t> Worker(const NodeName& node) const;

  // Waits until none of these has a worker, or for a while at most.
  void AwaitEnd(const std::vector<NodeName>& nodes) const;

  // Ends every process of the local cluster, and gives their number.
  absl::StatusOr<size_t> StopAll() const;
  bool InUse() const;  // By the nodes of any cluster.

  // Bad input if the cluster file here is a deployment's.
  absl::Status CheckIsNoDeployment() const;

  // Bad input if another user started the cluster here: its nodes would refuse this user's.
  absl::Status CheckIsOwn() const;
  absl::Status CheckRunsEtcd(uint32_t index) const;  // The same for that member.

  // Bad input if the folder holds a store that is not this cluster's.
  absl::Status CheckStoresAreOf(std::string_view cluster_id) const;

  // Deletes what the stopped local cluster left here, and nothing else.
  absl::Status Clear() const;

  // For a new cluster. A finished replay's leftovers are cleared; any other cluster is an error.
  absl::Status Claim() const;
};

}  // namespace needlepoint::deploy
