// Keeps a planner informed of how etcd's members, the planners and the stream nodes are.
// Switches are too many to ask, and results name those that are missing.
#pragma once

#include <deque>

#include "api/health.h"
#include "control/latest_plan.h"
#include "etcd/etcd_health.h"
#include "node/participant.h"

namespace needlepoint::node {

class NodeWatch {
 public:
  // `index` is this planner's. It must outlive the running of the loop.
  NodeWatch(Participant& self, uint32_t index, const net::Tls& store_tls);

  // Until then it knows of no stream node.
  void Follow(const control::LatestPlan& latest) { latest_ = &latest; }

  // Leaves out the nodes that have not had time to answer yet.
  std::vector<api::NodeHealth> Nodes() const;
  std::vector<api::ZoneHealth> Zones() const;  // It takes those to be up.

 private:
  std::map<protocol::NodeId, std::string> Addresses() const;
  void Probe();
  void CheckStore();

  Participant& self_;
  const uint32_t index_;
  const control::LatestPlan* latest_ = nullptr;
  const Nanos gap_;  // On the wall clock.
  etcd::EtcdHealth store_;
  std::vector<etcd::MemberHealth> members_;
  // When the latest probes went out. A planner that stood still itself has sent none meanwhile.
  std::deque<Nanos> probed_;
  std::map<protocol::NodeId, Nanos> first_probed_;
};

}  // namespace needlepoint::node
