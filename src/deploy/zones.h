// Whether a cluster would go on without one of its zones.
#pragma once

#include <functional>

#include "deploy/node_name.h"

namespace needlepoint::deploy {

struct ZoneLoss {
  std::string zone;
  std::vector<std::string> harms;  // For a person. None if the cluster would survive it.

  std::string ToString() const;  // A sentence.
};

// For each zone, with the nodes that are up now. The `members` give the stream nodes' zones, and
// one that has none may be in any. The queries have `reserved` so many tuples a window.
std::vector<ZoneLoss> JudgeZones(const ClusterFile& cluster, const plan::Members& members,
                                 int64_t reserved,
                                 const std::function<bool(const NodeName&)>& is_up);

}  // namespace needlepoint::deploy
