// Finds out which switch answers at an address.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/context.h"

namespace needlepoint::control {

// This planner calls there, and has some stream nodes do so too: results rest on what they reach.
class AddressCheck {
 public:
  using Done = std::function<void(const protocol::Sighting&)>;

  explicit AddressCheck(const Context& context) : context_(context) {}

  // `done` gets the weightiest of their findings. It is dropped if too many wait for that address.
  // If none of them reports, the address counts as one that hangs.
  void Ask(const std::string& address, std::vector<uint32_t> stream_nodes, Done done);

  void Receive(protocol::NodeId from, const protocol::Sighting& sighting);

 private:
  struct Round {
    uint64_t number = 0;
    std::set<protocol::NodeId> awaited;
    std::optional<protocol::Sighting> best;
    std::vector<Done> waiting;
  };

  void Finish(const std::string& address);

  const Context& context_;
  std::map<std::string, Round> rounds_;  // By address.
  uint64_t begun_ = 0;
};

}  // namespace needlepoint::control
