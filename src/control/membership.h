// Adds and removes switches and stream nodes.
#pragma once

#include <map>

#include "control/revision.h"
#include "control/scheduler.h"

namespace needlepoint::control {

absl::Status Validate(const NodeChange& change);

// The revision for a request that changes nodes. Each change gets a verdict, named by the switch's
// name or the stream node's id. The plan starts at `from`, and the changes at `start`.
Revision ReviseMembers(allocate::Planner& planner, const Snapshot& base,
                       const std::vector<NodeChange>& changes, Window from, Window start);

// Adds the nodes that start with an entry in their own cluster file which the plans lack.
class Enrollment {
 public:
  Enrollment(const Context& context, Scheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  void Receive(const protocol::Enroll& enroll);

 private:
  struct Wish {
    NodeChange change;
    Nanos received = 0;
  };
  using Wishes = std::map<std::string, Wish>;  // By address.

  void Submit();

  const Context& context_;
  Scheduler& scheduler_;
  Wishes waiting_;
  Wishes refused_;
  bool busy_ = false;
};

}  // namespace needlepoint::control
