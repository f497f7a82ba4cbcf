// Keeps two switches of one host from reading the same packets, which would count twice.
#pragma once

#include "deploy/cluster_file.h"
#include "plan/plan.h"

namespace needlepoint::node {

// Compares a switch that is to be added with the members on its host. It reads their captures
// through.
absl::Status CheckAddsOwnPackets(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                                 const plan::Members& members);

// For a switch that starts. A member's capture is left to the next function.
absl::Status CheckStartsWithOwnPackets(const deploy::ClusterFile& file,
                                       const deploy::SwitchEntry& entry, const plan::Plan& plan);

// For a member that starts, and has `found` so much in its capture. That is compared again, unless
// it is still the one that was compared.
absl::Status CheckKeepsOwnPackets(const deploy::ClusterFile& file, const deploy::SwitchEntry& entry,
                                  const plan::Members& members, const CaptureExtent& found);

}  // namespace needlepoint::node
