// Adds the nodes that start with an entry in their own cluster file which the plans lack.
#pragma once

#include <map>
#include <string>

#include "control/address_check.h"
#include "control/scheduler.h"

namespace needlepoint::control {

// Only a request gives a member switch another address, as nothing tells a move from a second host
// with its name. One whose move a restore undid gets it back if the earlier address is found
// vacant. A switch takes a member's address only if it answers there itself.
class Enrollment {
 public:
  Enrollment(const Context& context, const LatestPlan& latest, Scheduler& scheduler)
      : context_(context), latest_(latest), scheduler_(scheduler) {}

  void Receive(const protocol::Enroll& enroll);
  void Receive(protocol::NodeId from, const protocol::Sighting& sighting) {
    addresses_.Receive(from, sighting);
  }

 private:
  void CheckName(NodeChange change);
  void JudgeHolder(NodeChange change, const protocol::Sighting& sighting);
  void Queue(const NodeChange& change);
  void Submit();

  const Context& context_;
  const LatestPlan& latest_;
  Scheduler& scheduler_;
  AddressCheck addresses_{context_};
  std::map<std::string, NodeChange> waiting_;  // By address.
  bool busy_ = false;
};

}  // namespace needlepoint::control
