#include "sim/roles.h"

#include "control/allocation_log.h"
#include "sampled/sampled_plane.h"
#include "sampled/thinned_lanes.h"
#include "stream/stream_node.h"
#include "switch/switch_node.h"

namespace needlepoint::sim {
namespace {

std::unique_ptr<store::PlanRelay> StartRelay(store::Store& store,
                                             runtime::Environment& environment) {
  auto relay = std::make_unique<store::PlanRelay>(store, environment);
  relay->Start();
  return relay;
}

}  // namespace

using protocol::NodeId;
using protocol::Role;

std::string AddressOf(NodeId node) {
  return fmt::format("{}-{}:7400", RoleName(node.role), node.index);
}

std::vector<NodeId> NodesOf(const runtime::Cluster& cluster, Role role) {
  std::vector<NodeId> nodes(role == Role::kSwitch   ? std::ssize(cluster.topology.switches)
                            : role == Role::kStream ? cluster.config.stream_nodes
                                                    : cluster.config.planner_nodes);
  for (uint32_t index = 0; index < nodes.size(); ++index) nodes[index] = {role, index};
  return nodes;
}

plan::Members MembersOf(const runtime::Cluster& cluster) {
  plan::Members members = plan::FirstMembers(cluster.topology, cluster.config.stream_nodes);
  for (uint32_t id = 0; id < members.switches.size(); ++id) {
    members.switches[id].address = AddressOf({Role::kSwitch, id});
  }
  for (uint32_t id = 0; id < members.streams.size(); ++id) {
    members.streams[id].address = AddressOf({Role::kStream, id});
  }
  return members;
}

std::vector<store::Txn> WritesOfFirst(const allocate::Allocation& plan) {
  store::Publication publication =
      control::PrepareAllocation(plan, control::MakeCatalog(plan), nullptr, 0);
  publication.body.push_back(std::move(publication.commit));
  return std::move(publication.body);
}

void Roles::StartSwitch(const runtime::Cluster& cluster, uint32_t index,
                        runtime::Environment& environment, Lanes lanes, switches::OpenLanes reopen,
                        std::unique_ptr<emulator::DataPlane> plane, switches::DelayByWindow delay) {
  plans = std::make_unique<switches::PlanSubscriber>(environment, cluster.config, index);
  plans->Start();
  const auto rate = cluster.config.sampled_one_in.find(cluster.topology.switches[index].name);
  if (rate != cluster.config.sampled_one_in.end()) {
    const auto one_in = static_cast<uint32_t>(rate->second);
    lanes = sampled::Thin(std::move(lanes), one_in, environment.Random());
    reopen = [all = std::move(reopen), one_in,
              seed = environment.Random()]() -> absl::StatusOr<Lanes> {
      NP_ASSIGN_OR_RETURN(Lanes whole, all());
      return sampled::Thin(std::move(whole), one_in, seed);
    };
    const Config& config = cluster.config;
    plane = sampled::CountSamples(
        emulator::DataPlane::Create(config.limits, config.window_length, cluster.topology, index),
        cluster.topology, index, sampled::AtFixedRate(one_in));
  }
  auto role =
      std::make_unique<switches::SwitchNode>(cluster, index, environment, *plans, std::move(lanes),
                                             1, std::move(reopen), std::move(plane));
  role->SlowDown(std::move(delay));
  node = std::move(role);
  node->Start();
}

void Roles::StartStream(const runtime::Cluster& cluster, uint32_t index,
                        runtime::Environment& environment, store::Store& store) {
  relay = StartRelay(store, environment);
  node = std::make_unique<stream::StreamNode>(cluster, index, environment, store);
  node->Start();
}

void Roles::StartPlanner(const runtime::Cluster& cluster, uint32_t index,
                         runtime::Environment& environment, store::Store& store,
                         std::shared_ptr<allocate::Planner> planner,
                         std::shared_ptr<archive::Disk> disk) {
  relay = StartRelay(store, environment);
  node =
      std::make_unique<planner::PlannerNode>(cluster, index, environment, store, std::move(planner),
                                             delivery::kMaxRetainedBytes, std::move(disk));
  node->Start();
}

void Roles::Receive(NodeId from, protocol::Message message, size_t bytes) const {
  if (relay) relay->Receive(from, message);
  node->Receive(from, std::move(message), bytes);
}

}  // namespace needlepoint::sim
