// Turns a run's inputs into a cluster file, with the nodes spread over hosts and ports.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "deploy/cluster_file.h"
#include "net/port_reservations.h"

namespace needlepoint::deploy {

// A role's nodes are dealt to its hosts in runs, so the switches of a site stay together. With
// zones, the other roles are dealt to those in turn.
struct Hosts {
  std::vector<std::string> switches;
  std::vector<std::string> streams;
  std::vector<std::string> planners;
  std::vector<std::string> etcd;
};

// Gives a port on the host that it has not given before.
using PortPicker = std::function<absl::StatusOr<uint16_t>(const std::string& host)>;

// Counts up on each host.
PortPicker PortsFrom(uint16_t base);

// The settings, inputs and switches of a cluster that runs `inputs`, without addresses. With
// `standing`, it has no last window unless the options give one, and a scenario is on the wall
// clock.
absl::StatusOr<ClusterFile> DescribeCluster(const InputOptions& options, const Inputs& inputs,
                                            bool standing);

// Adds as many stream nodes, planners and etcd members as the config says, and every address.
absl::Status PlaceNodes(ClusterFile& cluster, const Hosts& hosts, const PortPicker& pick_port);

// Places the nodes on loopback, makes etcd's credentials and writes the cluster file, all in `dir`.
absl::Status CreateLocalCluster(ClusterFile& cluster, const std::filesystem::path& dir,
                                net::PortReservations& ports);

// Whether the file is from CreateLocalCluster. A deployment may be on loopback too.
bool IsLocalCluster(const ClusterFile& cluster);

}  // namespace needlepoint::deploy
