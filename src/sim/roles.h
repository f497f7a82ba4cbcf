// The real roles, put together as in a deployment, for a world on virtual time.
#pragma once

#include <memory>

#include "planner/planner_node.h"
#include "store/plan_relay.h"
#include "switch/plan_subscriber.h"
#include "switch/pump.h"

namespace needlepoint::sim {

std::string AddressOf(protocol::NodeId node);
std::vector<protocol::NodeId> NodesOf(const runtime::Cluster& cluster, protocol::Role role);
plan::Members MembersOf(const runtime::Cluster& cluster);  // At those addresses.

// The transactions that publish a cluster's first plan, in order.
std::vector<store::Txn> WritesOfFirst(const allocate::Allocation& plan);

// What one process runs. Start one role; its environment and its store outlive it.
struct Roles {
  // See SwitchNode.
  void StartSwitch(const runtime::Cluster& cluster, uint32_t index,
                   runtime::Environment& environment, Lanes lanes, switches::OpenLanes reopen,
                   std::unique_ptr<emulator::DataPlane> plane = nullptr,
                   switches::DelayByWindow delay = nullptr);
  void StartStream(const runtime::Cluster& cluster, uint32_t index,
                   runtime::Environment& environment, store::Store& store);
  void StartPlanner(const runtime::Cluster& cluster, uint32_t index,
                    runtime::Environment& environment, store::Store& store,
                    std::shared_ptr<allocate::Planner> planner,
                    std::shared_ptr<archive::Disk> disk = nullptr);

  void Receive(protocol::NodeId from, protocol::Message message, size_t bytes) const;

  planner::PlannerNode& AsPlanner() const { return static_cast<planner::PlannerNode&>(*node); }

  std::unique_ptr<store::PlanRelay> relay;          // Of a stream node or a planner.
  std::unique_ptr<switches::PlanSubscriber> plans;  // Of a switch.
  std::unique_ptr<runtime::Node> node;
};

}  // namespace needlepoint::sim
