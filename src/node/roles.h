// The four roles as processes. Each returns only if it fails.
#pragma once

#include <filesystem>

#include "deploy/cluster_file.h"
#include "emulator/data_plane.h"
#include "etcd/etcd_guard.h"

namespace needlepoint::node {

// With a `plane` in place of the emulator, it reads no packets.
absl::Status RunSwitch(deploy::ClusterFile file, uint32_t index,
                       std::unique_ptr<emulator::DataPlane> plane = nullptr);

// These two keep a copy of the revocations in `dir`.
absl::Status RunStream(const deploy::ClusterFile& file, uint32_t index,
                       const std::filesystem::path& dir);
// Planner 0 also makes the first plan and starts the cluster, if that has not been done.
absl::Status RunPlanner(deploy::ClusterFile file, uint32_t index, const std::filesystem::path& dir);

// Keeps its data in EtcdFolder.
absl::Status RunEtcd(const deploy::ClusterFile& cluster, uint32_t index,
                     const std::filesystem::path& dir, etcd::Override override);

}  // namespace needlepoint::node
