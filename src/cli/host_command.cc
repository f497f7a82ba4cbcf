#include <spdlog/spdlog.h>

#include "cli/inputs.h"
#include "deploy/supervisor.h"
#include "net/socket.h"

namespace needlepoint::cli {
namespace {

absl::Status Host(const ClusterChoice& choice, const std::string& name) {
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, choice.Read());
  std::vector<deploy::NodeName> nodes = deploy::ListNodes(cluster);
  std::erase_if(nodes, [&](const deploy::NodeName& node) { return node.address.host != name; });
  if (nodes.empty()) return BadInput("{} puts no node on {}", choice.Path().string(), name);
  for (const deploy::NodeName& node : nodes) {
    const std::string switch_name = node.role == "switch" ? node.id : "";
    absl::Status loaded =
        net::LoadTls(cluster.credentials, net::TlsUse::kNodes, switch_name).status();
    if (!loaded.ok() && !absl::IsUnavailable(loaded)) return loaded;
  }
  runtime::EventLoop loop;
  loop.StopOnSignals();
  const deploy::StateFolder folder{choice.dir};
  deploy::Supervisor supervisor(loop, {.cluster_file = choice.Path(),
                                       .folder = folder,
                                       .may_restart = [](auto&, int) { return true; }});
  for (const deploy::NodeName& node : nodes) {
    NP_RETURN_IF_ERROR(supervisor.Start(node));
    spdlog::info("started {}; its log is {}", node.ToString(), folder.Log(node).string());
  }
  const absl::Status stopped = loop.Run();
  return absl::IsCancelled(stopped) ? absl::OkStatus() : stopped;
}

}  // namespace

void AddHostCommand(CLI::App& program) {
  const auto cluster = std::make_shared<ClusterChoice>();
  const auto name = std::make_shared<std::string>();
  CLI::App& command = AddCommand(
      program, "host", "Run one host's nodes in the foreground, and restart those that die",
      "needlepoint host --cluster cluster.toml --name c1 --dir /var/lib/needlepoint",
      [=] { return Host(*cluster, net::WithoutFinalDot(*name)); });
  AddNodeOptions(command, *cluster);
  command.add_option("--name", *name, "This host, as the cluster file names it")
      ->type_name("HOST")
      ->required();
}

}  // namespace needlepoint::cli
