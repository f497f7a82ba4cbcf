#include <absl/strings/str_split.h>

#include <cmath>
#include <set>

#include "base/file.h"
#include "base/time_format.h"
#include "cli/local_cluster.h"
#include "deploy/layout.h"
#include "deploy/node_name.h"
#include "deploy/packing.h"
#include "deploy/zones.h"
#include "net/credentials.h"
#include "query/windows.h"

namespace needlepoint::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kCredentialsFolder[] = "credentials";
constexpr Nanos kElectionTimeoutOfZones = 300 * kMillisecond;  // Ten round trips of 30 ms.

struct InitOptions {
  ClusterOptions cluster{.speed = 1, .threads = 1};
  std::string out;
  deploy::Hosts hosts;
  std::vector<std::string> live;     // NAME=HOST/INTERFACE
  std::vector<std::string> routers;  // NAME=HOST:PORT/EXPORTER
  double packets_per_thread = 0;     // A second. Given only to pack switches by load.
  uint16_t base_port = 7'400;
  std::optional<int64_t> election_milliseconds;
  std::vector<std::string> zones;  // NAME=HOST,...
  std::string start;
};

// Fills in the switches' hosts too.
absl::StatusOr<deploy::ClusterFile> DescribeLiveCluster(InitOptions& options) {
  std::vector<deploy::SwitchEntry> switches;
  for (const std::string& text : options.live) {
    const size_t equals = text.find('=');
    const size_t slash = text.find('/', equals);
    if (slash == std::string::npos) return BadInput("'{}' is not NAME=HOST/INTERFACE", text);
    NP_ASSIGN_OR_RETURN(auto interfaces, ParseInterfaces(text.substr(slash + 1)));
    switches.push_back(
        {.name = text.substr(0, equals), .source = deploy::FromInterfaces{std::move(interfaces)}});
    options.hosts.switches.push_back(text.substr(equals + 1, slash - equals - 1));
  }
  for (const std::string& text : options.routers) {
    const size_t equals = text.find('=');
    const size_t slash = text.find('/', equals);
    if (slash == std::string::npos) return BadInput("'{}' is not NAME=HOST:PORT/EXPORTER", text);
    NP_ASSIGN_OR_RETURN(const auto listen,
                        net::Address::Parse(text.substr(equals + 1, slash - equals - 1)));
    switches.push_back({.name = text.substr(0, equals),
                        .source = deploy::FromSflow{listen, text.substr(slash + 1)}});
    options.hosts.switches.push_back(listen.host);
  }
  return PrepareLiveCluster(options.cluster, std::move(switches));
}

absl::Status PackSwitches(InitOptions& options, deploy::ClusterFile& cluster) {
  NP_ASSIGN_OR_RETURN(const auto scenario, deploy::LoadScenario(options.cluster.inputs));
  if (!scenario) return BadInput("--pack needs a scenario, as only that tells the switches' loads");
  std::vector<double> loads = deploy::PeakLoads(*scenario);
  for (size_t i = 0; i < loads.size(); ++i) {
    loads[i] *= cluster.speed;
    const double threads = std::ceil(loads[i] / options.packets_per_thread);
    cluster.switches[i].threads =
        static_cast<int64_t>(std::clamp<double>(threads, 1, kMaxDefaultThreads));
  }
  deploy::Packing packing = deploy::PackByLoad(loads, options.hosts.switches);
  options.hosts.switches = std::move(packing.hosts);
  fmt::print("At their peaks, the switches give a host up to {:.3g} million packets a second.\n",
             packing.heaviest_share / 1e6);
  return absl::OkStatus();
}

absl::Status AddZones(const InitOptions& options, deploy::ClusterFile& cluster) {
  for (const std::string& text : options.zones) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
    const auto& [name, hosts] = parts;
    if (hosts.empty()) return BadInput("'{}' is not NAME=HOST,...", text);
    cluster.zones.push_back({name, absl::StrSplit(hosts, ',', absl::SkipEmpty())});
    cluster.election_timeout = kElectionTimeoutOfZones;
  }
  if (cluster.zones.empty() && cluster.config.spare_zone)
    return BadInput("`spare_zone` needs --zone");
  // It is on for zones that come later too, unless the settings turn it off.
  cluster.config.spare_zone = true;
  if (const std::string& path = options.cluster.inputs.config; !path.empty()) {
    NP_ASSIGN_OR_RETURN(const std::string text, ReadFile(path, kMaxConfigBytes));
    NP_ASSIGN_OR_RETURN(const Config given, ParseConfig(text, path, cluster.config));
    cluster.config.spare_zone = given.spare_zone;
  }
  return absl::OkStatus();
}

absl::Status CheckSurvivesEachZone(const deploy::ClusterFile& cluster) {
  const auto all_up = [](const deploy::NodeName&) { return true; };
  for (const deploy::ZoneLoss& loss : JudgeZones(cluster, cluster.MakeMembers(), 0, all_up)) {
    if (loss.harms.empty()) continue;
    return BadInput(
        "{} Give etcd hosts in three zones, and planners and stream nodes in two or more.",
        loss.ToString());
  }
  return absl::OkStatus();
}

// That host could acknowledge a change by itself, and its loss would stop the store.
absl::Status CheckNoHostIsAQuorum(const deploy::ClusterFile& cluster) {
  std::map<std::string, size_t> members;
  for (const net::Address& address : cluster.StoreAddresses()) ++members[address.host];
  if (members.size() != 2) return absl::OkStatus();
  return BadInput(
      "with two etcd hosts, one would have two of the three members, and its loss could lose "
      "acknowledged changes: give three hosts, or one if that may happen");
}

// Inputs under the cluster file's folder move with it.
void MakePathsRelative(deploy::ClusterFile& cluster, const fs::path& folder) {
  const auto shorten = [&](std::string& path) {
    const fs::path relative = fs::path(path).lexically_relative(folder);
    if (!relative.empty() && *relative.begin() != "..") path = relative;
  };
  shorten(cluster.inputs.queries);
  shorten(cluster.inputs.train);
  shorten(cluster.inputs.scenario);
  for (deploy::SwitchEntry& node : cluster.switches) {
    if (auto* capture = std::get_if<deploy::FromCapture>(&node.source)) shorten(capture->path);
  }
}

// An output's URL often holds its password, and only planners need it.
absl::Status WriteFileForSwitches(deploy::ClusterFile cluster, fs::path path) {
  if (!cluster.HasOutputs()) return absl::OkStatus();
  Config& config = cluster.config;
  config.webhooks = config.batch_webhooks = config.alertmanagers = {};
  config.postgresql.clear();
  path.replace_filename(path.stem().string() + "-for-switches.toml");
  NP_RETURN_IF_ERROR(deploy::WriteClusterFile(std::move(cluster), path));
  fmt::print(
      "On a host that runs only switches, use {} as the cluster file. It lacks the outputs' "
      "URLs.\n",
      path.string());
  return absl::OkStatus();
}

absl::Status Init(InitOptions options) {
  if (fs::exists(options.out)) return BadInput("{} already exists", options.out);
  const bool is_live = !options.live.empty() || !options.routers.empty();
  if (is_live != options.hosts.switches.empty()) {
    return BadInput(
        "give either --switch-hosts, with a scenario or captures, or --switch and --router");
  }
  NP_ASSIGN_OR_RETURN(
      deploy::ClusterFile cluster,
      is_live ? DescribeLiveCluster(options) : PrepareCluster(options.cluster, /*standing=*/true));
  NP_ASSIGN_OR_RETURN(const auto queries, deploy::LoadQueries(options.cluster.inputs, nullptr));
  for (const query::Query& query : queries)
    NP_RETURN_IF_ERROR(query::CheckWindows(query, cluster.config.window_length));
  if (options.packets_per_thread > 0) NP_RETURN_IF_ERROR(PackSwitches(options, cluster));
  cluster.start = ParseInstant(options.start);
  if (!cluster.start && !options.start.empty()) {
    return BadInput("--start must be a time such as 2030-01-31T12:00:00Z");
  }
  NP_RETURN_IF_ERROR(AddZones(options, cluster));
  if (options.election_milliseconds)
    cluster.election_timeout = *options.election_milliseconds * kMillisecond;
  cluster.credentials = kCredentialsFolder;
  NP_RETURN_IF_ERROR(
      deploy::PlaceNodes(cluster, options.hosts, deploy::PortsFrom(options.base_port)));
  NP_RETURN_IF_ERROR(cluster.Validate());
  NP_RETURN_IF_ERROR(CheckSurvivesEachZone(cluster));
  NP_RETURN_IF_ERROR(CheckNoHostIsAQuorum(cluster));
  std::set<std::string> hosts;
  for (const net::Address& address : cluster.AllAddresses()) hosts.insert(address.host);
  const fs::path folder = fs::absolute(options.out).lexically_normal().parent_path();
  MakePathsRelative(cluster, folder);
  std::vector<std::string> switches;
  for (const deploy::SwitchEntry& node : cluster.switches) switches.push_back(node.name);
  NP_RETURN_IF_ERROR(
      net::IssueCredentials(folder / kCredentialsFolder, {hosts.begin(), hosts.end()}, switches));
  NP_RETURN_IF_ERROR(deploy::WriteClusterFile(cluster, options.out));
  fmt::print(
      "Wrote {0} for {1} nodes on {2} hosts. Copy it, its inputs and {3}/ (less {4}) to each "
      "host.\n"
      "A host that runs only switches gets a {3}/ with only {6} and its own switches' files from "
      "{3}/{5}/.\n"
      "Then run on each:\n"
      "  needlepoint host --cluster {0} --name HOST --dir STATE\n",
      options.out, deploy::ListNodes(cluster).size(), hosts.size(), kCredentialsFolder,
      net::kAuthorityKeyFile, net::kSwitchFolder, net::kAuthorityFile);
  return WriteFileForSwitches(std::move(cluster), options.out);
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
  command.add_option("--zone", options->zones, "Hosts that can fail together, as in a data centre")
      ->type_name("NAME=HOST,...");
  auto* live = command.add_option("--switch", options->live, "A switch that reads live interfaces")
                   ->type_name("NAME=HOST/INTERFACE[:IN_PORT],...")
                   ->excludes("--traces", "--scenario", "--speed");
  command
      .add_option("--router", options->routers, "A switch that takes a router's sFlow on that port")
      ->type_name("NAME=HOST:PORT/EXPORTER")
      ->excludes("--traces", "--scenario", "--speed");
  AddXdpFlag(command, options->cluster)->needs(live);
  command
      .add_option("--pack", options->packets_per_thread,
                  "Place a scenario's switches by load, with a thread for every N packets a second")
      ->type_name("N")
      ->check(CLI::PositiveNumber)
      ->excludes("--threads");
  command.add_option("--base-port", options->base_port, "Each host's ports count up from this")
      ->type_name("PORT")
      ->capture_default_str();
  command
      .add_option("--election-timeout", options->election_milliseconds,
                  "etcd's; at least ten round trips between its members. 250, or 300 with zones")
      ->type_name("MS");
  command.add_option("--start", options->start, "The first window does not begin before this")
      ->type_name("TIME");
}

}  // namespace needlepoint::cli
