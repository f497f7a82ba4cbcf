#include "cli/local_cluster.h"
#include "cli/standing_cluster.h"
#include "deploy/layout.h"
#include "live/live_source.h"
#include "node/sampled_input.h"

namespace needlepoint::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kLiveSwitchName[] = "local";
constexpr char kLoopbackRouterName[] = "router";
// So that a live cluster shows something at once.
constexpr char kFirstLiveQuery[] =
    "query traffic [alerts = \"off\"] { packets | reduce frames = count(), bytes = sum(frame.len) "
    "by in_port }\n";

struct UpOptions {
  ClusterOptions wanted{.speed = 1};
  ClusterChoice cluster;
  std::vector<LiveInterface> interfaces;
  SflowOptions sflow;
  bool speed_given = false;

  bool IsLive() const { return !interfaces.empty() || sflow.listen; }
};

absl::StatusOr<deploy::ClusterFile> DescribeWanted(const UpOptions& options) {
  if (!options.IsLive()) return PrepareCluster(options.wanted, /*standing=*/true);
  std::vector<deploy::SwitchEntry> switches = options.sflow.Switches(kLoopbackRouterName);
  if (!options.interfaces.empty()) {
    switches.insert(switches.begin(), {.name = kLiveSwitchName,
                                       .source = deploy::FromInterfaces{options.interfaces}});
  }
  return PrepareLiveCluster(options.wanted, std::move(switches));
}

// What cannot change during a cluster's life.
std::vector<std::string> FixedInputs(const deploy::ClusterFile& cluster) {
  std::vector<std::string> inputs = {FormatConfig(cluster.config), cluster.inputs.scenario,
                                     std::to_string(cluster.inputs.seed.value_or(0))};
  for (const deploy::SwitchEntry& node : cluster.switches) {
    std::string& source = inputs.emplace_back(node.Capture() ? node.Capture()->path : "");
    if (const auto* sflow = node.Sflow()) source = sflow->listen.ToString() + sflow->exporter;
    for (const LiveInterface& interface : node.Interfaces()) {
      source += fmt::format("{}:{}:{}:{},", interface.name, interface.in_port, interface.xdp,
                            interface.tunnel ? NameOf(*interface.tunnel) : "");
    }
  }
  return inputs;
}

absl::Status CheckSameInputs(const UpOptions& options, const deploy::ClusterFile& existing) {
  const deploy::InputOptions& inputs = options.wanted.inputs;
  if (!inputs.queries.empty()) {
    fmt::print(stderr, "The cluster keeps the queries that it has; `query add` changes them.\n");
  }
  if (options.speed_given && options.wanted.speed != existing.speed) {
    fmt::print(stderr, "The cluster keeps its speed of {}.\n", existing.speed);
  }
  if (inputs.traces.empty() && inputs.scenario.empty() && inputs.config.empty() &&
      !options.IsLive()) {
    if (inputs.strategy.empty() || inputs.strategy == StrategyName(existing.config.strategy)) {
      return absl::OkStatus();
    }
  } else {
    NP_ASSIGN_OR_RETURN(const auto wanted, DescribeWanted(options));
    std::vector<std::string> had = FixedInputs(existing);
    had.resize(FixedInputs(wanted).size());  // `node add` may have listed more switches since.
    if (FixedInputs(wanted) == had) return absl::OkStatus();
  }
  return BadInput(
      "{} holds a cluster with other traffic or settings: leave out the inputs to start that one, "
      "choose another --dir, or discard it with `needlepoint down --purge`",
      options.cluster.dir);
}

absl::Status Start(const deploy::StateFolder& folder, bool is_new) {
  NP_ASSIGN_OR_RETURN(const auto standing, StandingCluster::Open(folder));
  NP_ASSIGN_OR_RETURN(const size_t started, standing->Raise(is_new));
  node::Participant& self = standing->self();
  NP_RETURN_IF_ERROR(self.AwaitCluster().status());
  const deploy::ClusterFile& cluster = self.cluster();
  const bool secure = !cluster.credentials.empty();
  fmt::print("The cluster in {} is ready; nodes started: {}. Its web page is {}://{}/\n",
             folder.path.string(), started, secure ? "https" : "http",
             cluster.planners[0].api.ToString());
  for (const protocol::NodeId node : cluster.removed) {
    if (node.role != protocol::Role::kSwitch || cluster.unlisted.contains(node)) continue;
    fmt::print("Switch {} is not a member, so it is not counted: `node add` brings it back.\n",
               cluster.switches[node.index].name);
  }
  if (secure) fmt::print("Its authority and tokens are in {}.\n", cluster.credentials);
  return is_new ? ReportAdmission(self.start().refusals, self.start().coarse) : absl::OkStatus();
}

absl::Status Up(const UpOptions& options) {
  const deploy::StateFolder folder{options.cluster.dir};
  std::optional<deploy::ClusterFile> fresh;
  const auto prepare = [&]() -> absl::Status {
    NP_ASSIGN_OR_RETURN(fresh, DescribeWanted(options));
    // So that no node starts in vain.
    for (const deploy::SwitchEntry& entry : fresh->switches)
      NP_RETURN_IF_ERROR(node::SampledInput::Open(*fresh, entry).status());
    return OpenInterfaces(options.interfaces).status();
  };
  if (!fs::exists(options.cluster.Path())) NP_RETURN_IF_ERROR(prepare());
  NP_RETURN_IF_ERROR(MakeFolder(folder.path));
  NP_ASSIGN_OR_RETURN(const Turn turn, TakeTurn(folder));

  if (fs::exists(options.cluster.Path())) {
    if (fs::exists(folder.UnfinishedRestore())) {
      return BadInput(
          "a restore into {} is unfinished: run `needlepoint restore` again, or discard it with "
          "`needlepoint down --purge`",
          options.cluster.dir);
    }
    NP_ASSIGN_OR_RETURN(const deploy::ClusterFile existing, options.cluster.Read());
    if (!existing.scratch) {
      NP_RETURN_IF_ERROR(CheckSameInputs(options, existing));
      return Start(folder, /*is_new=*/false);
    }
  }
  if (!fresh) NP_RETURN_IF_ERROR(prepare());
  NP_RETURN_IF_ERROR(ClaimFolder(folder));
  if (options.IsLive() && fresh->inputs.queries.empty()) {
    fresh->inputs.queries = fs::absolute(folder.FirstQueries());
    NP_RETURN_IF_ERROR(ReplaceFile(folder.FirstQueries(), kFirstLiveQuery));
  }
  net::PortReservations ports;
  NP_RETURN_IF_ERROR(deploy::CreateLocalCluster(*fresh, folder.path, ports));
  absl::Status started = Start(folder, /*is_new=*/true);
  // A cluster that never ran must not stand in the way of corrected inputs.
  if (!started.ok()) folder.Clear().IgnoreError();
  return started;
}

absl::Status Down(const ClusterChoice& cluster, bool purge) {
  const deploy::StateFolder folder{cluster.dir};
  size_t stopped = 0;
  if (fs::exists(folder.path)) {
    NP_ASSIGN_OR_RETURN(const Turn turn, TakeTurn(folder));
    NP_ASSIGN_OR_RETURN(stopped, folder.StopAll());
    if (stopped == 0 && folder.InUse()) {
      return BadInput("what runs in {} is not a local cluster: stop it where it was started",
                      cluster.dir);
    }
    if (purge) NP_RETURN_IF_ERROR(folder.Clear());
  }
  fmt::print("{} in {}.\n", stopped == 0 ? "Nothing was running" : "Stopped the cluster",
             cluster.dir);
  return absl::OkStatus();
}

}  // namespace

void AddUpCommand(CLI::App& program) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App& command = AddCommand(
      program, "up", "Start a standing local cluster, or restart whatever is down",
      "needlepoint up --scenario scenarios/demo.toml\nneedlepoint up --interface "
      "eth0\nneedlepoint up --sflow 192.0.2.10:6343 --exporter 192.0.2.1\nneedlepoint up --dir lab",
      [options] { return Up(*options); });
  AddClusterInputs(command, options->wanted);
  auto* live = AddInterfaceOption(command, options->interfaces)
                   ->group("Inputs")
                   ->excludes("--traces", "--scenario", "--speed", "--windows");
  AddSflowOptions(command, options->sflow)
      ->excludes("--traces", "--scenario", "--speed", "--windows");
  AddXdpFlag(command, options->wanted)->needs(live);
  command.get_option("--speed")->each(
      [options](const std::string&) { options->speed_given = true; });
  AddDirOption(command, options->cluster);
}

void AddDownCommand(CLI::App& program) {
  const auto cluster = std::make_shared<ClusterChoice>();
  const auto purge = std::make_shared<bool>();
  CLI::App& command = AddCommand(
      program, "down", "Stop a local cluster; `up` brings it back with its queries and results",
      "needlepoint down\nneedlepoint down --dir lab --purge",
      [=] { return Down(*cluster, *purge); });
  AddDirOption(command, *cluster);
  command.add_flag("--purge", *purge, "Also delete its queries, results and logs");
}

}  // namespace needlepoint::cli
