// Adds the nodes that start with an entry in their own cluster file which the plans lack.
#pragma once

#include <map>
#include <string>

#include "control/address_check.h"
#include "control/scheduler.h"

namespace needlepoint::control {

// A switch takes a member's name only if the member's address is found vacant, and takes a member's
// address only if it answers there itself.
//
// Once a switch has been turned away, the store has `contested/<name>`, and only a request moves
// that name. Otherwise the order of the next restart would decide who has it.
class Enrollment {
 public:
  Enrollment(const Context& context, const LatestPlan& latest, Scheduler& scheduler)
      : context_(context), latest_(latest), scheduler_(scheduler) {}

  void Receive(protocol::NodeId from, const protocol::Enroll& enroll);
  void Receive(protocol::NodeId from, const protocol::Sighting& sighting) {
    addresses_.Receive(from, sighting);
  }

 private:
  struct Wish {
    NodeChange change;
    Nanos received = 0;
  };
  using Wishes = std::map<std::string, Wish>;  // By address.

  void CheckName(protocol::NodeId from, NodeChange change);
  void JudgeHolder(protocol::NodeId from, NodeChange change, const protocol::Sighting& sighting);
  void Queue(const NodeChange& change);
  void Submit();

  const Context& context_;
  const LatestPlan& latest_;
  Scheduler& scheduler_;
  AddressCheck addresses_{context_};
  Wishes waiting_;
  Wishes refused_;
  bool busy_ = false;
};

}  // namespace needlepoint::control
