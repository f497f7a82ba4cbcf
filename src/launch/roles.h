// The four roles as processes. Each returns only if it fails.
#pragma once

#include <filesystem>

#include "launch/cluster_file.h"
#include "store/etcd_guard.h"

namespace needlepoint::launch {

absl::Status RunSwitch(ClusterFile file, uint32_t index);
absl::Status RunStream(const ClusterFile& file, uint32_t index);

// Planner 0 also makes the first plan and starts the cluster, if that has not been done.
absl::Status RunPlanner(ClusterFile file, uint32_t index);

// Keeps its data in EtcdFolder.
absl::Status RunEtcd(const ClusterFile& cluster, uint32_t index, const std::filesystem::path& dir,
                     store::Override override);

inline std::filesystem::path EtcdFolder(const std::filesystem::path& dir, uint32_t index) {
  return dir / store::EtcdOptions::MemberName(index);
}

}  // namespace needlepoint::launch
