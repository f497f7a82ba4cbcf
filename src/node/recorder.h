// A switch process's recorder of samples.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "deploy/cluster_file.h"
#include "past/agent.h"
#include "runtime/event_loop.h"

namespace needlepoint::node {

// Null if it is to record nothing: without a `dir`, or in a cluster that is thrown away.
std::shared_ptr<past::Agent> MakeRecorder(const deploy::ClusterFile& file,
                                          const deploy::SwitchEntry& entry,
                                          const runtime::Cluster& cluster,
                                          const plan::Members& members, uint32_t id,
                                          runtime::Environment& environment,
                                          const std::filesystem::path& dir);

// From now on, deletes the cluster's recordings in `dir` that no switch continues. `self` is the
// switch that this process runs, or null.
void SweepRecordings(const deploy::ClusterFile& file, const deploy::SwitchEntry* self,
                     runtime::EventLoop& loop, const std::filesystem::path& dir);

}  // namespace needlepoint::node
