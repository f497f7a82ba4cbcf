// The one file that describes a cluster: its settings, its inputs, and where each node listens.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "config/config.h"
#include "deploy/inputs.h"
#include "etcd/etcd_server.h"
#include "net/address.h"
#include "packet/live_interface.h"
#include "plan/members.h"
#include "protocol/messages.h"

namespace needlepoint::deploy {

// Its name inside a local cluster's --dir.
inline constexpr std::string_view kClusterFileName = "cluster.toml";

inline constexpr double kMaxSpeed = 1e6;

// Where a switch's packets come from.
struct FromScenario {
  bool operator==(const FromScenario&) const = default;
};
struct FromCapture {
  std::string path;
  // What it held when the cluster was made. A switch that restarts sees what has gone.
  std::optional<CaptureExtent> extent;

  bool operator==(const FromCapture&) const = default;
};
struct FromInterfaces {
  std::vector<LiveInterface> interfaces;

  bool operator==(const FromInterfaces&) const = default;
};
struct FromSflow {
  net::Address listen;
  std::string exporter;  // The IP address that its router sends from. If empty, any on loopback.

  bool operator==(const FromSflow&) const = default;
};
using SwitchSource = std::variant<FromScenario, FromCapture, FromInterfaces, FromSflow>;

struct SwitchEntry {
  std::string name;
  net::Address address;
  int64_t threads = 1;
  SwitchSource source;
  std::string site;  // In place of the config's [sites].

  template <typename Source>
  bool Reads() const {
    return std::holds_alternative<Source>(source);
  }
  // Null, or none, if it has another kind of source.
  const FromCapture* Capture() const { return std::get_if<FromCapture>(&source); }
  const FromSflow* Sflow() const { return std::get_if<FromSflow>(&source); }
  std::vector<LiveInterface> Interfaces() const;

  bool operator==(const SwitchEntry&) const = default;
};

struct PlannerEntry {
  net::Address address;
  net::Address api;
};

// Hosts that can fail together, such as those of a data centre.
struct Zone {
  std::string name;
  std::vector<std::string> hosts;
};

struct ClusterFile {
  std::string id;       // Nodes of different clusters refuse each other.
  Config config;        // Its node counts are those of the lists below.
  InputOptions inputs;  // Only queries, train, scenario, windows and seed.

  double speed = 1;            // Trace seconds per wall second; 0 is unpaced.
  Timeline timeline;           // Empty: windows follow the wall clock from the cluster's start.
  std::optional<Nanos> start;  // The first window does not begin before this wall time.

  std::string credentials;  // A folder made by `needlepoint certs`; empty allows only loopback.
  // If there are no `credentials`: TLS for etcd, which any web page could otherwise write to, and
  // API tokens for the machine's other users.
  std::string store_credentials;
  Nanos election_timeout = 250 * kMillisecond;
  int64_t store_quota_bytes = int64_t{8} << 30;
  bool scratch = false;  // The store is thrown away afterwards, so its writes are not synced.
  // No etcd runs. The process that started the cluster serves the store, at the member's address.
  bool memory_store = false;

  std::vector<SwitchEntry> switches;
  std::vector<net::Address> streams;
  std::vector<PlannerEntry> planners;
  std::vector<etcd::EtcdMember> etcd;
  std::vector<Zone> zones;

  // These are not in the file; Follow sets them.
  std::set<protocol::NodeId> removed;
  std::set<protocol::NodeId> unlisted;  // Switches that the file cannot start.

  // Nor are these.
  std::vector<IndexedCapture> indexed;  // By switch, in the process that described the cluster.
  std::filesystem::path read_from;

  // Where the file has an address for a stream node that no member has, either the node is about to
  // start there, or it has been replaced by one that has a file of its own.
  enum class Moves : uint8_t { kPending, kPast };

  // Brings the lists of nodes up to date with a plan's. Each node keeps its index. One whose
  // removal or move comes after the `present` window is still in its place.
  void Follow(const plan::Members& members, Window present, Moves moves = Moves::kPending);

  absl::Status Validate() const;
  bool IsSampled(const SwitchEntry& node) const {
    return node.Sflow() != nullptr || config.sampled_one_in.contains(node.name);
  }
  std::string SiteOf(const SwitchEntry& node) const;  // Empty if the file gives none.
  std::string ZoneOf(const std::string& host) const;  // Likewise.
  std::filesystem::path IndexFileOf(const SwitchEntry& node) const;  // Only in a local cluster.
  Topology MakeTopology() const;
  plan::Members MakeMembers() const;
  std::vector<net::Address> ApiAddresses() const;
  std::vector<net::Address> StoreAddresses() const;
  etcd::EtcdOptions EtcdOptionsOf(size_t member, std::filesystem::path folder) const;

  // An error if that leaves an etcd member too few for all the nodes.
  absl::Status RaiseOpenFileLimitForStore() const;
  const std::string& StoreCredentials() const {
    return credentials.empty() ? store_credentials : credentials;
  }
  bool HasOutputs() const {
    return !config.webhooks.empty() || !config.batch_webhooks.empty() ||
           !config.alertmanagers.empty() || !config.postgresql.empty();
  }
  std::vector<net::Address> AllAddresses() const;
};

// Relative paths in the file are taken from the file's folder.
absl::StatusOr<ClusterFile> ReadClusterFile(const std::filesystem::path& path);
absl::StatusOr<ClusterFile> ParseClusterFile(const std::string& text,
                                             const std::filesystem::path& path);

absl::Status WriteClusterFile(ClusterFile cluster, const std::filesystem::path& path);

}  // namespace needlepoint::deploy
