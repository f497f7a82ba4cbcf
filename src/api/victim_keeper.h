// Tells the switches which addresses have lately had alerts, so that they keep those samples
// longer.
#pragma once

#include <map>
#include <vector>

#include "packet/prefix.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// Callbacks into it may be pending in the node, so the event loop must not run once it is gone.
class VictimKeeper {
 public:
  explicit VictimKeeper(planner::PlannerNode& node);

 private:
  void Note(const std::vector<Prefix>& victims);
  void Announce();

  planner::PlannerNode& node_;
  std::map<Prefix, Nanos> noted_;  // On the steady clock.
  bool announcing_ = false;
};

}  // namespace needlepoint::api
