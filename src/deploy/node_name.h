// The processes of a cluster, as commands and tables name them.
#pragma once

#include <string>
#include <vector>

#include "deploy/cluster_file.h"
#include "protocol/messages.h"

namespace needlepoint::deploy {

inline constexpr std::string_view kEtcdRole = "etcd";

struct NodeName {
  std::string role;  // Also the command that runs it.
  uint32_t index = 0;
  std::string id;  // A switch's name; otherwise the index.
  net::Address address;

  std::string ToString() const { return role + " " + id; }
  // Safe as a file's name, whatever the switch is called.
  std::string FileStem() const { return fmt::format("{}-{}", role, index); }
};

NodeName NameOf(const ClusterFile& cluster, protocol::NodeId node);

// etcd, planners, stream nodes, switches; not those that were removed.
std::vector<NodeName> ListNodes(const ClusterFile& cluster);

// "a, b, c and 4 more".
std::string Enumerate(const ClusterFile& cluster, const std::vector<protocol::NodeId>& nodes);

}  // namespace needlepoint::deploy
