#include <absl/strings/str_join.h>

#include "cli/local_nodes.h"
#include "cli/remote.h"

namespace needlepoint::cli {
namespace {

using allocate::Verdict;
using protocol::Role;

constexpr int64_t kMaxCount = 1'024;

struct NodeOptions {
  Remote remote;
  std::string role;
  std::vector<std::string> words;
  std::string site;
  std::string capture;
  std::vector<LiveInterface> interfaces;
  std::optional<MirrorTunnel> tunnel;
  SflowOptions sflow;
  bool force = false;
  std::string replaces;
  int64_t count = 1;
};

Role RoleOf(const NodeOptions& options) {
  return options.role == RoleName(Role::kSwitch) ? Role::kSwitch : Role::kStream;
}

deploy::SwitchSource SourceOf(const NodeOptions& options) {
  if (!options.capture.empty()) return deploy::FromCapture{options.capture};
  if (options.sflow.listen) return options.sflow.Switches("")[0].source;
  if (options.interfaces.empty()) return deploy::FromScenario{};
  deploy::FromInterfaces live{options.interfaces};
  for (LiveInterface& interface : live.interfaces) interface.tunnel = options.tunnel;
  return live;
}

std::string DescribeVerdict(const std::string& role, const Verdict& verdict) {
  if (verdict.kind == Verdict::Kind::kRemoved) {
    return fmt::format("{} {}: removed from window {}; it stops once no result needs it\n", role,
                       verdict.name, verdict.first_window);
  }
  if (verdict.first_window == 0) return fmt::format("{} {}: already serves\n", role, verdict.name);
  return fmt::format("{} {}: serves from window {}\n", role, verdict.name, verdict.first_window);
}

// Fails if a node was refused or not found; the others take effect.
absl::Status Report(const NodeOptions& options, const control::Answer& answer) {
  absl::Status status;
  std::string text;
  for (const Verdict& verdict : answer.verdicts) {
    if (verdict.kind == Verdict::Kind::kNotFound) {
      status.Update(BadInput("the cluster has no {} {}", options.role, verdict.name));
    } else if (verdict.kind == Verdict::Kind::kRefused) {
      status.Update(BadInput("{} {}: {}", options.role, verdict.name, verdict.why));
    } else {
      text += DescribeVerdict(options.role, verdict);
    }
  }
  NP_RETURN_IF_ERROR(Print(options.remote.json ? api::Dump(api::AnswerJson(answer)) + '\n' : text));
  return status;
}

absl::StatusOr<control::Answer> AddHere(const NodeOptions& options, const SubmitNodes& submit) {
  const std::optional<std::string> dir = options.remote.LocalDir();
  if (!dir) return BadInput("give the new node's address, as HOST:PORT");
  if (RoleOf(options) == Role::kStream) return AddLocalStreams(*dir, options.count, submit);
  return AddLocalSwitch(
      *dir, {.name = options.words[0], .source = SourceOf(options), .site = options.site}, submit);
}

bool IsSampled(const NodeOptions& options) {
  const absl::StatusOr<deploy::ClusterFile> file = options.remote.ReadClusterFile();
  if (options.sflow.listen || !file.ok()) return options.sflow.listen.has_value();
  const auto listed =
      std::ranges::find(file->switches, options.words[0], &deploy::SwitchEntry::name);
  return file->IsSampled(listed != file->switches.end() ? *listed
                                                        : deploy::SwitchEntry{options.words[0]});
}

absl::Status CheckBlindsNoQuery(api::Client& client, const std::string& name) {
  NP_ASSIGN_OR_RETURN(const api::Json list, client.Get({"queries"}));
  std::vector<std::string> blinded;
  for (const api::Json& query : list.at("queries")) {
    if (query.value("needs_every_packet", false)) blinded.push_back(query.at("name"));
  }
  if (blinded.empty()) return absl::OkStatus();
  return OverLimit(
      "switch {} sees only samples, which would leave these queries of distinct counts or single "
      "packets without upper bounds: {}. Remove them, or give --force",
      name, absl::StrJoin(blinded, ", "));
}

absl::Status Add(const NodeOptions& options) {
  const bool is_switch = RoleOf(options) == Role::kSwitch;
  const std::vector<std::string>& words = options.words;
  const bool here = words.size() == (is_switch ? 1 : 0);
  if (is_switch && (words.empty() || words.size() > 2)) {
    return BadInput("give the switch's name, then its address unless it is to start here");
  }
  if (!(is_switch && here) && (!options.capture.empty() || !options.interfaces.empty())) {
    return BadInput("--capture and --interface are for a switch that starts here, with no address");
  }
  if (options.sflow.listen && (!is_switch || !here || options.sflow.exporters.size() > 1))
    return BadInput("--sflow is for a switch that starts here, with no address and one --exporter");
  if (!is_switch && !options.site.empty()) return BadInput("--site is for a switch");
  if ((!is_switch || here) && !options.replaces.empty()) {
    return BadInput("--replaces is for a switch, and needs its new name and its address");
  }
  if ((is_switch || !here) && options.count != 1) {
    return BadInput("--count is for stream nodes that start here, with no address");
  }
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  if (is_switch && !options.force && IsSampled(options))
    NP_RETURN_IF_ERROR(CheckBlindsNoQuery(*client, words[0]));
  const SubmitNodes submit = [&client](std::vector<control::NodeChange> nodes) {
    return client->Change({.nodes = std::move(nodes)});
  };
  std::vector<control::NodeChange> nodes;
  for (size_t i = is_switch ? 1 : 0; i < words.size(); ++i) {
    nodes.push_back({RoleOf(options), is_switch ? words[0] : "", words[i], options.site});
    nodes.back().replaces = options.replaces;
  }
  NP_ASSIGN_OR_RETURN(const auto answer, here ? AddHere(options, submit) : submit(nodes));
  return Report(options, answer);
}

absl::Status Remove(const NodeOptions& options) {
  api::ChangeRequest request;
  for (const std::string& id : options.words) {
    request.nodes.push_back({.role = RoleOf(options), .id = id, .remove = true});
  }
  NP_ASSIGN_OR_RETURN(const auto client, options.remote.Connect());
  NP_ASSIGN_OR_RETURN(const control::Answer answer, client->Change(request));
  return Report(options, answer);
}

void AddRoleWord(CLI::App& command, NodeOptions& options) {
  command.add_option("role", options.role, "switch or stream")
      ->type_name("ROLE")
      ->check(CLI::IsMember({"switch", "stream"}).description(""))
      ->required();
}

}  // namespace

void AddNodeCommand(CLI::App& program) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& node = *program.add_subcommand(
      "node", "Add or remove a switch or a stream node; restart a switch, or revoke its key");
  node.require_subcommand(1);
  node.footer("Examples:\n  needlepoint node add stream\n  needlepoint node rm switch ams-3");

  CLI::App& add = AddCommand(
      node, "add", "Add a node at a window boundary. Without an address it starts here, in --dir",
      "needlepoint node add stream\n"
      "needlepoint node add switch ams-3 --capture ams-3.pcap\n"
      "needlepoint node add stream c9:7000 c9:7001 --cluster cluster.toml\n"
      "needlepoint node add switch ams-3 s3:7000 --site ams --cluster cluster.toml",
      [options] { return Add(*options); });
  AddRoleWord(add, *options);
  add.add_option("words", options->words, "A switch's name and address, or stream nodes' addresses")
      ->type_name("[NAME] HOST:PORT");
  add.add_option("--site", options->site, "The switch's site; by default it is its own")
      ->type_name("SITE");
  add.add_option("--replaces", options->replaces, "To rename a switch, its former name")
      ->type_name("NAME");
  auto* capture =
      add.add_option("--capture", options->capture, "The switch's packets")->type_name("FILE");
  auto* live = AddInterfaceOption(add, options->interfaces)->excludes(capture);
  AddTunnelOption(add, options->tunnel)->needs(live);
  AddSflowOptions(add, options->sflow)->excludes(capture, live);
  add.add_flag("--force", options->force,
               "Add a sampled switch, though some queries need every packet");
  add.add_option("--count", options->count, "How many stream nodes to start")
      ->type_name("N")
      ->check(CLI::Range(int64_t{1}, kMaxCount).description(""));
  AddRemoteOptions(add, options->remote);

  CLI::App& remove = AddCommand(node, "rm", "Remove nodes at a window boundary",
                                "needlepoint node rm stream 4 5\nneedlepoint node rm switch ams-3",
                                [options] { return Remove(*options); });
  AddRoleWord(remove, *options);
  remove.add_option("ids", options->words, "Switch names, or stream nodes' numbers")
      ->type_name("ID")
      ->required();
  AddRemoteOptions(remove, options->remote);

  AddRestartCommand(node);
  AddRevokeCommand(node);
}

}  // namespace needlepoint::cli
