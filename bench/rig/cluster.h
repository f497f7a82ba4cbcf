// Every node of a cluster, as the product's own roles on the rig's hosts.
#pragma once

#include <map>
#include <memory>

#include "node/change_player.h"
#include "rig/meter.h"
#include "rig/store_host.h"
#include "sim/roles.h"

namespace needlepoint::rig {

struct Fault {
  enum class Kind : uint8_t { kKill, kPause, kCut };
  Kind kind = Kind::kKill;
  // A node, such as stream-3 or planner-1; a switch or a site, by its name; or `store`.
  std::string target;
  Nanos at = 0;  // After the first window's start.
  Nanos lasts = 0;
};

class Cluster {
 public:
  struct Process {
    std::unique_ptr<StoreClient> store;
    sim::Roles roles;
    std::unique_ptr<node::ChangePlayer> player;  // Of a planner.
  };
  struct Setup {
    runtime::Cluster cluster;
    Hardware hardware;
    Nanos start = 0;
    size_t threads = 1;
    std::function<void(protocol::NodeId, runtime::Environment&, Process&)> start_roles;
    // Gets what stream nodes tell an observer, on the store's host.
    std::function<void(uint32_t stream_node, const protocol::UsageReport&)> on_usage;
  };

  // All nodes start in the first step.
  explicit Cluster(Setup setup);
  ~Cluster();

  StoreHost& store() { return store_; }

  // It begins with the step in which it falls. Fails on a target that is not there.
  absl::Status Schedule(const Fault& fault);

  // Takes whole steps.
  void RunUntil(Nanos time);

  // Of the run so far: tuples by kind, messages by type, each role's CPU time and queues, and the
  // switches that faults take down.
  nlohmann::ordered_json Measurements() const;
  std::vector<std::string> Refusals() const;  // Of the scenario's changes.

 private:
  class NodeHost;

  NodeHost* Find(protocol::NodeId id) const;
  std::vector<NodeHost*> Named(const std::string& target) const;

  const Setup setup_;
  Nanos now_;
  StoreHost store_;
  std::vector<std::unique_ptr<NodeHost>> hosts_;
  std::map<protocol::Role, std::vector<NodeHost*>> by_role_;
  std::unique_ptr<Stepper> stepper_;
  std::multimap<Nanos, std::function<void()>> faults_;
  std::vector<std::string> down_;  // Switches with faults, as `check --down` takes them.
};

}  // namespace needlepoint::rig
