#include "deploy/layout.h"

#include <boost/locale/encoding_utf.hpp>
#include <fstream>

#include "base/process.h"
#include "capture/captures.h"
#include "net/credentials.h"
#include "net/local_peer.h"

namespace needlepoint::deploy {
namespace {

namespace fs = std::filesystem;

constexpr char kLoopback[] = "127.0.0.1";
constexpr char kLocalCredentials[] = "store-credentials";
constexpr size_t kIdBytes = 8;

std::string Absolute(const std::string& path) {
  return path.empty() ? path : fs::absolute(path).lexically_normal().string();
}

// A cluster file is TOML, which holds no other text.
absl::Status CheckPathsAreUtf8(const ClusterFile& cluster) {
  std::vector<std::string> paths = {cluster.inputs.queries, cluster.inputs.train,
                                    cluster.inputs.scenario};
  for (const SwitchEntry& node : cluster.switches) {
    if (const FromCapture* capture = node.Capture()) paths.push_back(capture->path);
  }
  for (const std::string& path : paths) {
    if (boost::locale::conv::utf_to_utf<char>(path) != path) {
      return BadInput("the name {} is not UTF-8; rename it", path);
    }
  }
  return absl::OkStatus();
}

// A switch that finds no sound index makes its own, so a failure here costs only time.
void SaveIndexes(const ClusterFile& cluster) {
  for (size_t i = 0; i < cluster.indexed.size(); ++i) {
    const fs::path path = cluster.IndexFileOf(cluster.switches[i]);
    MakeFolder(path.parent_path()).IgnoreError();
    std::ofstream(path, std::ios::binary) << cluster.indexed[i].saved_index;
  }
}

// A host for each node, if there are zones.
std::vector<std::string> ZoneByZone(const ClusterFile& cluster,
                                    const std::vector<std::string>& hosts, size_t nodes) {
  if (cluster.zones.empty()) return hosts;
  std::map<std::string, std::vector<std::string>> by_zone;
  for (const std::string& host : hosts) by_zone[cluster.ZoneOf(host)].push_back(host);
  std::vector<std::string> dealt;
  for (size_t round = 0; dealt.size() < nodes; ++round) {
    for (const auto& [zone, own] : by_zone) dealt.push_back(own[round % own.size()]);
  }
  dealt.resize(nodes);
  return dealt;
}

}  // namespace

PortPicker PortsFrom(uint16_t base) {
  return [base, used = std::map<std::string, int>()](
             const std::string& host) mutable -> absl::StatusOr<uint16_t> {
    const int port = base + used[host]++;
    if (port > UINT16_MAX) return BadInput("{} needs more ports than follow {}", host, base);
    return static_cast<uint16_t>(port);
  };
}

absl::StatusOr<ClusterFile> DescribeCluster(const InputOptions& options, const Inputs& inputs,
                                            bool standing) {
  ClusterFile cluster{.id = net::RandomHex(kIdBytes),
                      .config = inputs.config,
                      .inputs = {.queries = Absolute(options.queries),
                                 .train = Absolute(options.train),
                                 .scenario = Absolute(options.scenario),
                                 .windows = options.windows,
                                 .seed = options.seed},
                      .timeline = inputs.traffic.timeline,
                      .indexed = inputs.captures};
  if (cluster.config.store_nodes == 0) cluster.config.store_nodes = standing ? 3 : 1;
  for (const Topology::Switch& node : inputs.traffic.topology.switches) {
    cluster.switches.push_back({node.name});
  }
  if (!options.traces.empty()) {
    NP_ASSIGN_OR_RETURN(const auto captures, ListCaptures(options.traces));
    if (captures.size() != cluster.switches.size()) {
      return BadInput("{} changed while it was being read", options.traces);
    }
    for (size_t i = 0; i < captures.size(); ++i) {
      cluster.switches[i].source =
          FromCapture{Absolute(captures[i].path), inputs.captures.at(i).extent};
    }
  }
  NP_RETURN_IF_ERROR(CheckPathsAreUtf8(cluster));
  if (standing && inputs.scenario && !options.first_window) cluster.timeline = {};
  if (standing && !options.windows && !cluster.timeline.stretches.empty()) {
    cluster.timeline.stretches.back().last = kNever;
  }
  return cluster;
}

absl::Status PlaceNodes(ClusterFile& cluster, const Hosts& hosts, const PortPicker& pick_port) {
  absl::Status status;
  const auto place = [&](auto& nodes, const std::vector<std::string>& on, const auto& addresses) {
    for (size_t i = 0; i < nodes.size(); ++i) {
      const std::string host = net::WithoutFinalDot(on[i * on.size() / nodes.size()]);
      for (net::Address* address : addresses(nodes[i])) {
        const absl::StatusOr<uint16_t> port = status.ok() ? pick_port(host) : status;
        status = port.status();
        *address = {host, port.value_or(0)};
      }
    }
  };
  cluster.etcd.resize(cluster.config.store_nodes);
  cluster.planners.resize(cluster.config.planner_nodes);
  cluster.streams.resize(cluster.config.stream_nodes);
  place(cluster.etcd, ZoneByZone(cluster, hosts.etcd, cluster.etcd.size()),
        [](etcd::EtcdMember& node) {
          return std::array{&node.address, &node.peer, &node.guard};
        });
  place(cluster.planners, ZoneByZone(cluster, hosts.planners, cluster.planners.size()),
        [](PlannerEntry& node) {
          return std::array{&node.api, &node.address};
        });
  place(cluster.streams, ZoneByZone(cluster, hosts.streams, cluster.streams.size()),
        [](net::Address& node) { return std::array{&node}; });
  place(cluster.switches, hosts.switches,
        [](SwitchEntry& node) { return std::array{&node.address}; });
  return status;
}

bool IsLocalCluster(const ClusterFile& cluster) {
  if (!std::ranges::all_of(cluster.StoreAddresses(), &net::Address::IsLoopback)) return false;
  return !cluster.store_credentials.empty() ||
         fs::path(cluster.credentials).filename() == kLocalCredentials;
}

absl::Status CreateLocalCluster(ClusterFile& cluster, const fs::path& dir,
                                net::PortReservations& ports) {
  NP_RETURN_IF_ERROR(cluster.RaiseOpenFileLimitForStore());
  const std::vector<std::string> here = {kLoopback};
  NP_RETURN_IF_ERROR(PlaceNodes(cluster, {here, here, here, here},
                                [&](const std::string&) { return ports.Reserve(); }));
  (net::CanTellUsersApart() ? cluster.store_credentials : cluster.credentials) = kLocalCredentials;
  NP_RETURN_IF_ERROR(cluster.Validate());
  NP_RETURN_IF_ERROR(net::IssueCredentials(dir / cluster.StoreCredentials(), {}));
  NP_RETURN_IF_ERROR(WriteClusterFile(cluster, dir / kClusterFileName));
  std::vector<IndexedCapture> indexed = std::move(cluster.indexed);
  NP_ASSIGN_OR_RETURN(cluster, ReadClusterFile(dir / kClusterFileName));
  cluster.indexed = std::move(indexed);
  SaveIndexes(cluster);
  return absl::OkStatus();
}

}  // namespace needlepoint::deploy
