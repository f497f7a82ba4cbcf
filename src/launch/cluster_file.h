// The one file that describes a cluster: its settings, its inputs, and where each node listens.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "launch/inputs.h"
#include "net/address.h"

namespace needlepoint::launch {

// Its name inside a local cluster's --dir.
inline constexpr std::string_view kClusterFileName = "cluster.toml";

struct SwitchNode {
  std::string name;
  net::Address address;
  int64_t threads = 1;
  // Where its packets come from. With neither, the scenario makes them.
  std::string capture;
  std::string interface;
};

struct PlannerNode {
  net::Address address;
  net::Address api;
};

struct EtcdNode {
  net::Address address;  // For clients.
  net::Address peer;
  net::Address guard;  // Where the member's guard tells the others about its disk.
};

struct ClusterFile {
  std::string id;       // Nodes of different clusters refuse each other.
  Config config;        // Its node counts are those of the lists below.
  InputOptions inputs;  // Only queries, train, scenario, windows and seed.

  double speed = 1;            // Trace seconds per wall second; 0 is unpaced.
  Timeline timeline;           // Empty: windows follow the wall clock from the cluster's start.
  std::optional<Nanos> start;  // The first window does not begin before this wall time.

  std::string credentials;  // A folder made by `needlepoint certs`; empty allows only loopback.
  Nanos election_timeout = 250 * kMillisecond;

  std::vector<SwitchNode> switches;
  std::vector<net::Address> streams;
  std::vector<PlannerNode> planners;
  std::vector<EtcdNode> etcd;

  absl::Status Validate() const;
  Topology MakeTopology() const;
  std::vector<net::Address> ApiAddresses() const;
  std::vector<net::Address> StoreAddresses() const;
  std::vector<net::Address> AllAddresses() const;
};

// Relative paths in the file are taken from the file's folder.
absl::StatusOr<ClusterFile> ReadClusterFile(const std::filesystem::path& path);

absl::Status WriteClusterFile(ClusterFile cluster, const std::filesystem::path& path);

}  // namespace needlepoint::launch
