// The faults that are in force.
#pragma once

#include <set>

#include "protocol/messages.h"

namespace needlepoint::sim {

using protocol::NodeId;
using protocol::Role;

// Each fault adds to a count while it lasts, so that faults can overlap.
struct Conditions {
  Nanos one_way = 0;                              // The healthy network's longest delay.
  std::multiset<std::pair<NodeId, NodeId>> cuts;  // From, to.
  std::multiset<NodeId> slow;
  int lossy = 0;  // Messages are also repeated and reordered.

  std::multiset<NodeId> cut_from_store;
  int store_down = 0;
  Nanos store_delay = 0;  // Each way.
  int store_erratic = 0;  // Some transactions fail, whether or not they take effect.
};

}  // namespace needlepoint::sim
