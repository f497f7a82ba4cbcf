#include "cli/local_cluster.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "capture/captures.h"
#include "cli/output_file.h"
#include "cli/standing_cluster.h"
#include "delivery/output_cursor.h"
#include "deploy/layout.h"
#include "deploy/supervisor.h"
#include "etcd/etcd_guard.h"
#include "packet/timeline.h"
#include "replay/await_outputs.h"
#include "store/served_store.h"

namespace needlepoint::cli {
namespace {

constexpr int kMaxRestarts = 3;  // Of each node.

absl::StatusOr<std::unique_ptr<store::StoreServer>> ServeStoreIfInMemory(
    const deploy::ClusterFile& cluster) {
  if (!cluster.memory_store) return nullptr;
  NP_ASSIGN_OR_RETURN(const net::Tls tls, net::LoadTls(cluster.credentials, net::TlsUse::kMutual));
  return store::StoreServer::Open(cluster.etcd[0].address, tls);
}

// `posted` says whether the outputs got every line; the results are whole either way.
absl::Status Conduct(deploy::ClusterFile& cluster, const std::string& dir, Recording& recording,
                     absl::Status& posted) {
  const TemporaryFolder temporary;
  const deploy::StateFolder folder{dir.empty() ? temporary.path() : std::filesystem::path(dir)};
  NP_RETURN_IF_ERROR(MakeFolder(folder.path));
  NP_ASSIGN_OR_RETURN(std::optional<Turn> turn, TakeTurn(folder));
  NP_RETURN_IF_ERROR(ClaimFolder(folder));
  net::PortReservations ports;
  NP_RETURN_IF_ERROR(deploy::CreateLocalCluster(cluster, folder.path, ports));
  NP_RETURN_IF_ERROR(recording.OpenFiles());
  NP_ASSIGN_OR_RETURN(const auto store, ServeStoreIfInMemory(cluster));
  NP_ASSIGN_OR_RETURN(const auto self,
                      node::Participant::Join(cluster, {protocol::Role::kConductor, 0}));
  self->loop().StopOnSignals();
  // A replay without a clock is meant to be complete, and only a stream node loses nothing by
  // dying.
  const auto may_restart = [&](const deploy::NodeName& node, int restarts) {
    return self->start().wall != 0 && restarts < kMaxRestarts &&
           (cluster.speed > 0 || node.role == RoleName(protocol::Role::kStream));
  };
  deploy::Supervisor supervisor(self->loop(),
                                {.cluster_file = folder.path / deploy::kClusterFileName,
                                 .folder = folder,
                                 .may_restart = may_restart});
  for (const deploy::NodeName& node : deploy::ListNodes(cluster)) {
    NP_RETURN_IF_ERROR(supervisor.Start(node));
  }
  turn.reset();
  NP_RETURN_IF_ERROR(recording.Follow(*self));
  posted = replay::AwaitOutputs(*self);
  return absl::OkStatus();
}

}  // namespace

void AddSpeedOption(CLI::App& command, ClusterOptions& options) {
  const std::string unpaced = options.speed == 0 ? "; 0 is unpaced" : "";
  command.add_option("--speed", options.speed, "Trace seconds per wall second" + unpaced)
      ->type_name("X")
      ->capture_default_str();
}

CLI::Option* AddXdpFlag(CLI::App& command, ClusterOptions& options) {
  return command.add_flag("--xdp", options.xdp,
                          "Read with AF_XDP, which takes every frame away from the host");
}

void AddClusterInputs(CLI::App& command, ClusterOptions& options) {
  AddInputOptions(command, options.inputs);
  AddSpeedOption(command, options);
  command.add_option("--threads", options.threads, "Packet threads for each switch")
      ->type_name("N");
}

absl::Status ClaimFolder(const deploy::StateFolder& folder) {
  NP_RETURN_IF_ERROR(folder.Claim());
  if (std::filesystem::space(folder.path).available >= etcd::kMinFreeBytes) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("the store needs {} MB free in {}: choose another --dir",
                  etcd::kMinFreeBytes >> 20, folder.path.string()));
}

absl::StatusOr<deploy::ClusterFile> PrepareCluster(const ClusterOptions& options, bool standing) {
  if (!(options.speed >= 0 && options.speed <= deploy::kMaxSpeed) ||
      (standing && options.speed == 0)) {
    return BadInput("--speed must be above 0 and at most {}", deploy::kMaxSpeed);
  }
  for (const std::string& path : {options.inputs.queries, options.inputs.scenario}) {
    if (std::error_code absent; !std::filesystem::is_other(path, absent)) continue;
    return BadInput("{} is a pipe or a device, but several nodes must read it: give a file", path);
  }
  ProgressLine progress;
  progress.Show("Reading the inputs");
  // A scenario's own queries are sound, and slow to draw.
  NP_RETURN_IF_ERROR(deploy::LoadQueries(options.inputs, nullptr).status());
  if (!options.inputs.train.empty())
    NP_RETURN_IF_ERROR(ListCaptures(options.inputs.train).status());
  NP_ASSIGN_OR_RETURN(const deploy::Inputs inputs, deploy::LoadInputs(options.inputs));
  NP_ASSIGN_OR_RETURN(deploy::ClusterFile cluster,
                      deploy::DescribeCluster(options.inputs, inputs, standing));
  progress.Clear();
  LogSkippedWindows(cluster.timeline);
  cluster.speed = options.speed;
  // A scenario is run to measure a cluster, and etcd is a part of that.
  cluster.memory_store = options.speed == 0 && !inputs.scenario && inputs.config.store_nodes == 0;
  const int64_t fair_share = CoreCount() / cluster.switches.size();
  for (deploy::SwitchEntry& node : cluster.switches) {
    node.threads = options.threads != 0 ? options.threads
                                        : std::clamp<int64_t>(fair_share, 1, kMaxDefaultThreads);
  }
  return cluster;
}

absl::StatusOr<deploy::ClusterFile> PrepareLiveCluster(const ClusterOptions& options,
                                                       std::vector<deploy::SwitchEntry> switches) {
  NP_RETURN_IF_ERROR(deploy::LoadQueries(options.inputs, nullptr).status());
  deploy::Inputs inputs;
  NP_ASSIGN_OR_RETURN(inputs.config, deploy::LoadConfig(options.inputs, nullptr));
  NP_ASSIGN_OR_RETURN(deploy::ClusterFile cluster,
                      deploy::DescribeCluster(options.inputs, inputs, /*standing=*/true));
  std::vector<std::string> names;
  for (deploy::SwitchEntry& node : switches) {
    // A router may have any ports.
    Config own = cluster.config;
    if (node.Sflow() != nullptr) own.core_ports.clear();
    NP_RETURN_IF_ERROR(CheckNeedsNoCapture(own, node.name, node.Interfaces()));
    node.threads = options.threads != 0 ? options.threads : 1;
    names.push_back(node.name);
    if (!node.Reads<deploy::FromInterfaces>()) continue;
    for (LiveInterface& interface : std::get<deploy::FromInterfaces>(node.source).interfaces) {
      interface.xdp = options.xdp;
      interface.tunnel = options.inputs.captures.tunnel;
    }
  }
  NP_RETURN_IF_ERROR(deploy::CheckNamesOfSwitches(cluster.config, names));
  cluster.switches = std::move(switches);
  return cluster;
}

absl::Status RunToEnd(const ClusterOptions& options, const RecordingOptions& recording_options,
                      const std::string& dir) {
  const Nanos began = net::SteadyNow();
  NP_ASSIGN_OR_RETURN(deploy::ClusterFile cluster, PrepareCluster(options, /*standing=*/false));
  if (options.inputs.queries.empty() && options.inputs.scenario.empty()) {
    return BadInput("there are no queries: give --queries PATH");
  }
  NP_RETURN_IF_ERROR(CheckNotAnInput(recording_options.out, options.inputs));
  NP_RETURN_IF_ERROR(CheckNotAnInput(recording_options.stats, options.inputs));
  NP_RETURN_IF_ERROR(CheckNotAnInput(recording_options.timeline, options.inputs));
  cluster.scratch = true;
  if (!delivery::DestinationsOf(cluster.config).empty()) {
    spdlog::warn("this replay goes to the config's webhooks and other outputs");
  }
  Recording recording(recording_options, cluster);
  absl::Status posted;
  const bool no_packets = cluster.timeline.stretches.empty();
  if (no_packets) fmt::print(stderr, "The captures hold no packet, so there is no window.\n");
  NP_RETURN_IF_ERROR(no_packets ? recording.OpenFiles() : Conduct(cluster, dir, recording, posted));
  const absl::Status finished = recording.Finish(net::SteadyNow() - began);
  return posted.ok() ? finished : posted;
}

}  // namespace needlepoint::cli
