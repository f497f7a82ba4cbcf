// Tells the switches which addresses have lately had alerts, so that they keep those samples
// longer. When there are too many, tenants get equal shares, as do a tenant's queries and a query's
// alerts. Every planner keeps the list, so that any can take the lead.
#pragma once

#include <array>
#include <map>
#include <string>
#include <utility>

#include "control/token_book.h"
#include "delivery/subscription.h"
#include "packet/prefix.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// Callbacks into it may be pending in the node, so the event loop must not run once it is gone.
class VictimKeeper {
 public:
  struct Claim {
    std::array<size_t, 3> holders = {};  // Hashes for its tenant, its query and its alert.
    Nanos noted = 0;                     // On the steady clock.
  };
  using Claims = std::map<std::pair<size_t, Prefix>, Claim>;  // By tenant and victim.

  VictimKeeper(planner::PlannerNode& node, const control::TokenBook& tokens);

 private:
  void Subscribe();
  void Read();
  void Judge(const delivery::SharedRecord& record,
             const std::map<std::string, std::string>& labels);
  void Note(const Claims& claims, bool were_more, Window window);
  void Announce();

  planner::PlannerNode& node_;
  const control::TokenBook& tokens_;
  std::shared_ptr<delivery::Subscription> events_;
  Window subscribed_in_ = 0;
  Claims noted_;
  bool announcing_ = false;
  bool has_dropped_ = false;  // Since the last announcement.
};

}  // namespace needlepoint::api
