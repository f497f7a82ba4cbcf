#include "deploy/node_name.h"

namespace needlepoint::deploy {

using protocol::Role;

NodeName NameOf(const ClusterFile& cluster, protocol::NodeId node) {
  NodeName name{std::string(RoleName(node.role)), node.index, std::to_string(node.index)};
  if (node.role == Role::kSwitch && node.index < cluster.switches.size()) {
    name.id = cluster.switches[node.index].name;
    name.address = cluster.switches[node.index].address;
  } else if (node.role == Role::kStream && node.index < cluster.streams.size()) {
    name.address = cluster.streams[node.index];
  } else if (node.role == Role::kPlanner) {
    name.address = cluster.planners[node.index].address;
  }
  return name;
}

std::vector<NodeName> ListNodes(const ClusterFile& cluster) {
  std::vector<NodeName> nodes;
  for (uint32_t i = 0; i < cluster.etcd.size() && !cluster.memory_store; ++i) {
    nodes.push_back({std::string(kEtcdRole), i, std::to_string(i), cluster.etcd[i].address});
  }
  for (const auto& [role, count] : {std::pair{Role::kPlanner, cluster.planners.size()},
                                    {Role::kStream, cluster.streams.size()},
                                    {Role::kSwitch, cluster.switches.size()}}) {
    for (uint32_t i = 0; i < count; ++i) {
      if (!cluster.removed.contains({role, i})) nodes.push_back(NameOf(cluster, {role, i}));
    }
  }
  return nodes;
}

std::string Enumerate(const ClusterFile& cluster, const std::vector<protocol::NodeId>& nodes) {
  constexpr size_t kNamed = 5;
  std::string text;
  for (size_t i = 0; i < std::min(kNamed, nodes.size()); ++i) {
    text += (i > 0 ? ", " : "") + NameOf(cluster, nodes[i]).ToString();
  }
  return nodes.size() > kNamed ? fmt::format("{} and {} more", text, nodes.size() - kNamed) : text;
}

}  // namespace needlepoint::deploy
