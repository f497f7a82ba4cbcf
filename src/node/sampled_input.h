// What a switch's process does differently if it sees only samples. For any other, it does nothing.
#pragma once

#include <atomic>

#include "deploy/cluster_file.h"
#include "past/agent.h"
#include "sampled/sflow_port.h"
#include "switch/switch_node.h"

namespace needlepoint::node {

// Whether the switch is sampled, and must wait until every node can read its answers. A member
// waits only once it `answers_probes`, or it would hold the level down itself.
bool AwaitsUpgrade(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                   const plan::Members& members, bool answers_probes);

class SampledInput {
 public:
  // `follows`: the process is to take a running one's place.
  static absl::StatusOr<SampledInput> Open(const deploy::ClusterFile& file,
                                           const deploy::SwitchEntry& entry, bool follows = false);

  // `others` opens the switch's capture, interfaces or scenario.
  absl::StatusOr<Lanes> OpenLanes(const switches::OpenLanes& others) const;

  // Makes `plane` one that counts samples, unless the cluster could not read its answers.
  absl::Status Admit(const plan::Members& members, const runtime::Cluster& cluster, uint32_t id,
                     std::unique_ptr<emulator::DataPlane>& plane,
                     const std::shared_ptr<past::Agent>& recorder = nullptr) const;

  void NoteLevel(uint32_t level) const { *level_ = level; }  // The cluster's, as it changes.
  switches::DelayByWindow Delay() const;                     // For late samples.
  std::vector<std::string> Problems() const;

 private:
  deploy::SwitchEntry entry_;
  uint64_t seed_ = 0;
  uint32_t one_in_ = 0;  // As the settings give it.
  std::shared_ptr<sampled::SflowPort> port_;
  std::shared_ptr<std::atomic<uint32_t>> level_ = std::make_shared<std::atomic<uint32_t>>();
};

}  // namespace needlepoint::node
