#include <spdlog/spdlog.h>

#include <set>

#include "base/time_format.h"
#include "cli/local_cluster.h"
#include "cli/output_file.h"
#include "launch/layout.h"
#include "launch/supervisor.h"
#include "net/credentials.h"

namespace needlepoint::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kCredentialsFolder[] = "credentials";

struct InitOptions {
  ClusterOptions cluster{.speed = 1, .threads = 1};
  std::string out;
  launch::Hosts hosts;
  std::vector<std::string> live;  // NAME=HOST/INTERFACE
  uint16_t base_port = 7'400;
  int64_t election_milliseconds = 250;
  std::string start;
};

// Fills in the switches' hosts too.
absl::StatusOr<launch::ClusterFile> DescribeLiveCluster(InitOptions& options) {
  NP_RETURN_IF_ERROR(launch::LoadQueries(options.cluster.inputs, nullptr).status());
  launch::Inputs inputs;
  NP_ASSIGN_OR_RETURN(inputs.config, launch::LoadConfig(options.cluster.inputs, nullptr));
  NP_ASSIGN_OR_RETURN(launch::ClusterFile cluster,
                      launch::DescribeCluster(options.cluster.inputs, inputs, /*standing=*/true));
  for (const std::string& text : options.live) {
    const size_t equals = text.find('=');
    const size_t slash = text.find('/', equals);
    if (slash == std::string::npos) return BadInput("'{}' is not NAME=HOST/INTERFACE", text);
    cluster.switches.push_back({.name = text.substr(0, equals),
                                .threads = options.cluster.threads,
                                .interface = text.substr(slash + 1)});
    options.hosts.switches.push_back(text.substr(equals + 1, slash - equals - 1));
  }
  WarnOfUnknownSwitches(cluster);
  return cluster;
}

// Inputs under the cluster file's folder move with it.
void MakePathsRelative(launch::ClusterFile& cluster, const fs::path& folder) {
  const auto shorten = [&](std::string& path) {
    const fs::path relative = fs::path(path).lexically_relative(folder);
    if (!relative.empty() && *relative.begin() != "..") path = relative;
  };
  shorten(cluster.inputs.queries);
  shorten(cluster.inputs.train);
  shorten(cluster.inputs.scenario);
  for (launch::SwitchEntry& node : cluster.switches) shorten(node.capture);
}

absl::Status Init(InitOptions options) {
  if (fs::exists(options.out)) return BadInput("{} already exists", options.out);
  if (options.live.empty() == options.hosts.switches.empty()) {
    return BadInput("give either --switch-hosts, with a scenario or captures, or --switch");
  }
  NP_ASSIGN_OR_RETURN(launch::ClusterFile cluster,
                      options.live.empty() ? PrepareCluster(options.cluster, /*standing=*/true)
                                           : DescribeLiveCluster(options));
  for (const auto& [name, ports] : cluster.config.core_ports) {
    if (HasSwitch(cluster, name)) continue;
    return BadInput(
        "remove or correct `{}` in [core_ports]: a misspelt switch would count its transit packets",
        name);
  }
  cluster.start = ParseInstant(options.start);
  if (!cluster.start && !options.start.empty()) {
    return BadInput("--start must be a time such as 2030-01-31T12:00:00Z");
  }
  cluster.election_timeout = options.election_milliseconds * kMillisecond;
  cluster.credentials = kCredentialsFolder;
  NP_RETURN_IF_ERROR(
      launch::PlaceNodes(cluster, options.hosts, launch::PortsFrom(options.base_port)));
  NP_RETURN_IF_ERROR(cluster.Validate());
  std::set<std::string> hosts;
  for (const net::Address& address : cluster.AllAddresses()) hosts.insert(address.host);
  const fs::path folder = fs::absolute(options.out).lexically_normal().parent_path();
  MakePathsRelative(cluster, folder);
  NP_RETURN_IF_ERROR(
      net::IssueCredentials(folder / kCredentialsFolder, {hosts.begin(), hosts.end()}));
  NP_RETURN_IF_ERROR(launch::WriteClusterFile(cluster, options.out));
  fmt::print(
      "Wrote {0} for {1} nodes on {2} hosts. Copy it, its inputs and {3}/ (less {4}) to each host, "
      "and run there:\n  needlepoint host --cluster {0} --name HOST --dir STATE\n",
      options.out, launch::ListNodes(cluster).size(), hosts.size(), kCredentialsFolder,
      net::kAuthorityKeyFile);
  return absl::OkStatus();
}

absl::Status Host(const ClusterChoice& choice, const std::string& name) {
  NP_ASSIGN_OR_RETURN(const launch::ClusterFile cluster, choice.Read());
  NP_RETURN_IF_ERROR(net::LoadTls(cluster.credentials, net::TlsUse::kMutual).status());
  std::vector<launch::NodeName> nodes = launch::ListNodes(cluster);
  std::erase_if(nodes, [&](const launch::NodeName& node) { return node.address.host != name; });
  if (nodes.empty()) return BadInput("{} puts no node on {}", choice.Path().string(), name);
  net::EventLoop loop;
  loop.StopOnSignals();
  const launch::StateFolder folder{choice.dir};
  launch::Supervisor supervisor(loop, {.cluster_file = choice.Path(),
                                       .folder = folder,
                                       .may_restart = [](auto&, int) { return true; }});
  for (const launch::NodeName& node : nodes) {
    NP_RETURN_IF_ERROR(supervisor.Start(node));
    spdlog::info("started {}; its log is {}", node.ToString(), folder.Log(node).string());
  }
  const absl::Status stopped = loop.Run();
  return absl::IsCancelled(stopped) ? absl::OkStatus() : stopped;
}

struct CollectOptions {
  ClusterChoice cluster;
  RecordingOptions recording;
  int64_t windows = kNever;
};

absl::Status Collect(const CollectOptions& options) {
  const Nanos began = net::SteadyNow();
  NP_ASSIGN_OR_RETURN(const launch::ClusterFile cluster, options.cluster.Read());
  NP_RETURN_IF_ERROR(CheckApart(options.recording.out, options.cluster.Path()));
  NP_RETURN_IF_ERROR(CheckApart(options.recording.stats, options.cluster.Path()));
  NP_ASSIGN_OR_RETURN(const auto self,
                      launch::Participant::Join(cluster, {messages::Role::kConductor, 0}));
  self->loop().StopOnSignals();
  Recording recording(options.recording, cluster);
  NP_RETURN_IF_ERROR(recording.OpenFiles());
  const absl::Status followed = recording.Follow(*self, options.windows);
  const absl::Status finished = recording.Finish(net::SteadyNow() - began);
  return followed.ok() || absl::IsCancelled(followed) ? finished : followed;
}

}  // namespace

void AddInitCommand(CLI::App& program) {
  const auto options = std::make_shared<InitOptions>();
  CLI::App& command = AddCommand(
      program, "init", "Write the cluster file and credentials for a list of hosts",
      "needlepoint init --out site/cluster.toml --switch ams-1=tap1/eth1 --switch ams-2=tap2/eth1 "
      "\\\n"
      "    --stream-hosts s1,s2 --planner-hosts c1,c2,c3 --etcd-hosts c1,c2,c3\n"
      "needlepoint init --out lab/cluster.toml --scenario lab/storm.toml --switch-hosts a,b \\\n"
      "    --stream-hosts c --planner-hosts c --etcd-hosts a,b,c",
      [options] { return Init(*options); });
  AddClusterInputs(command, options->cluster);
  command.add_option("--out", options->out, "The cluster file")->type_name("FILE")->required();
  const auto hosts = [&](const std::string& role, std::vector<std::string>& list) {
    return command.add_option("--" + role + "-hosts", list, "Where the " + role + " nodes run")
        ->type_name("HOST,...")
        ->delimiter(',');
  };
  hosts("switch", options->hosts.switches);
  hosts("stream", options->hosts.streams)->required();
  hosts("planner", options->hosts.planners)->required();
  hosts("etcd", options->hosts.etcd)->required();
  command.add_option("--switch", options->live, "A switch that reads a live interface")
      ->type_name("NAME=HOST/INTERFACE")
      ->excludes("--traces", "--scenario", "--speed");
  command.add_option("--base-port", options->base_port, "Each host's ports count up from this")
      ->type_name("PORT")
      ->capture_default_str();
  command
      .add_option("--election-timeout", options->election_milliseconds,
                  "etcd's; at least ten round trips between its members")
      ->type_name("MS")
      ->capture_default_str();
  command.add_option("--start", options->start, "The first window does not begin before this")
      ->type_name("TIME");
}

void AddHostCommand(CLI::App& program) {
  const auto cluster = std::make_shared<ClusterChoice>();
  const auto name = std::make_shared<std::string>();
  CLI::App& command = AddCommand(
      program, "host", "Run one host's nodes in the foreground, and restart those that die",
      "needlepoint host --cluster cluster.toml --name c1 --dir /var/lib/needlepoint",
      [=] { return Host(*cluster, *name); });
  AddClusterOptions(command, *cluster);
  command.add_option("--name", *name, "This host, as the cluster file names it")
      ->type_name("HOST")
      ->required();
}

void AddCollectCommand(CLI::App& program) {
  const auto options = std::make_shared<CollectOptions>();
  CLI::App& command = AddCommand(program, "collect",
                                 "Record a running cluster's results and statistics, as `run` does",
                                 "needlepoint collect --cluster cluster.toml --windows 100 --out "
                                 "results.jsonl --stats stats.json",
                                 [options] { return Collect(*options); });
  AddClusterOptions(command, options->cluster);
  AddRecordingOptions(command, options->recording);
  command.add_option("--windows", options->windows, "Stop after the cluster's first N windows")
      ->type_name("N")
      ->check(CLI::PositiveNumber);
}

}  // namespace needlepoint::cli
