// The four roles as processes. Each returns only if it fails.
#pragma once

#include <filesystem>

#include "deploy/cluster_file.h"
#include "emulator/data_plane.h"
#include "etcd/etcd_guard.h"
#include "node/new_process.h"
#include "node/old_process.h"
#include "node/seat_memory.h"

namespace needlepoint::node {

// A process's parts in the restart that began it, if one did, and in the one that will end it.
struct Restarts {
  Relaunch relaunch;
  NewProcess as_new{relaunch};
  OldProcess as_old{relaunch};
  SeatMemory seat;  // For when the switch starts over within the process.
};

// With a `plane` in place of the emulator, it reads no packets. It needs `restarts` to be
// restarted, and a `dir` to keep a recording.
absl::Status RunSwitch(deploy::ClusterFile file, uint32_t index,
                       std::unique_ptr<emulator::DataPlane> plane = nullptr,
                       Restarts* restarts = nullptr, const std::filesystem::path& dir = {});

// These two keep a copy of the revocations in `dir`.
absl::Status RunStream(const deploy::ClusterFile& file, uint32_t index,
                       const std::filesystem::path& dir);
// Planner 0 also makes the first plan and starts the cluster, if that has not been done.
absl::Status RunPlanner(deploy::ClusterFile file, uint32_t index, const std::filesystem::path& dir);

// Keeps its data in EtcdFolder.
absl::Status RunEtcd(const deploy::ClusterFile& cluster, uint32_t index,
                     const std::filesystem::path& dir, etcd::Override override);

}  // namespace needlepoint::node
