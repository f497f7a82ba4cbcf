// Adds the nodes that start with an entry in their own cluster file which the plans lack.
#pragma once

#include <map>
#include <string>

#include "control/address_check.h"
#include "control/scheduler.h"
#include "store/vacated_seats.h"

namespace needlepoint::control {

// Only a request gives a member switch another address or name, as nothing tells a move or a rename
// from a mistake. One whose move a restore undid gets it back if the earlier address is found
// vacant, or if this planner remembers the move.
class Enrollment {
 public:
  using WasAt = std::function<bool(const std::string& name, const std::string& address)>;

  Enrollment(const Context& context, const LatestPlan& latest, Scheduler& scheduler,
             WasAt before_restore)
      : context_(context),
        latest_(latest),
        scheduler_(scheduler),
        before_restore_(std::move(before_restore)) {}

  void Receive(const protocol::Enroll& enroll);
  void Receive(protocol::NodeId from, const protocol::Sighting& sighting) {
    addresses_.Receive(from, sighting);
  }

  void Follow(const store::VacatedSeats& vacated) { vacated_ = &vacated; }
  // An operator who adds a switch where it had moved from says that its packets are there again.
  void RenewVacated(Request& request) const;

  // A sentence for each member whose name another process asks for, or that had moved away.
  std::vector<std::string> Problems() const;

 private:
  struct Rival {
    std::string address;
    Nanos heard = 0;  // In steady time.
  };

  std::map<std::string, std::string> VacatedAddresses() const;  // That members have, by name.
  void CheckName(NodeChange change);
  void JudgeHolder(NodeChange change, const protocol::Sighting& sighting);
  void Queue(const NodeChange& change);
  void Submit();

  const Context& context_;
  const LatestPlan& latest_;
  Scheduler& scheduler_;
  const WasAt before_restore_;
  const store::VacatedSeats* vacated_ = nullptr;
  AddressCheck addresses_{context_};
  std::map<std::string, NodeChange> waiting_;  // By address.
  std::map<std::string, Rival> rivals_;        // By name.
  bool busy_ = false;
};

}  // namespace needlepoint::control
