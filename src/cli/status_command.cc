#include "cli/inputs.h"
#include "cli/result_text.h"
#include "cli/terminal.h"
#include "cli/text_table.h"
#include "launch/participant.h"
#include "launch/supervisor.h"
#include "packet/timeline.h"

namespace needlepoint::cli {
namespace {

using nlohmann::ordered_json;
using Stage = launch::Participant::Stage;

constexpr Nanos kProbeTimeout = 600 * kMillisecond;
constexpr Nanos kRemoteProbeTimeout = 2 * kSecond;
constexpr Nanos kStoreTimeout = 2 * kSecond;

struct Options {
  ClusterChoice cluster;
  bool json = false;
};

ordered_json DescribeProcess(launch::Participant& self, const launch::StateFolder& folder,
                             const launch::NodeName& node) {
  std::optional<int64_t> pid = folder.Worker(node);
  std::string state = pid ? "unresponsive" : "down";
  if (node.role == launch::kEtcdRole) {
    const bool guarded = LockHolder(folder.Lock(node)).has_value();
    state = self.store_admin().HasQuorum(node.index) ? "up" : pid || guarded ? "no quorum" : state;
  }
  for (const auto& [incarnation, answer] : self.answers()) {
    if (RoleName(answer.node.role) != node.role || answer.node.index != node.index) continue;
    pid = answer.vitals.pid;
    state = answer.vitals.stage == Stage::kRunning ? "up" : "starting";
  }
  ordered_json process = {{"role", node.role},
                          {"id", node.id},
                          {"pid", pid ? ordered_json(*pid) : ordered_json()},
                          {"address", node.address.ToString()},
                          {"state", state}};
  if (node.role == RoleName(messages::Role::kPlanner)) {
    process["api"] = self.cluster().planners[node.index].api.ToString();
  }
  return process;
}

// Null if the cluster has no clock, has not started, or cannot say.
ordered_json CurrentWindow(launch::Participant& self) {
  const launch::ClusterFile& cluster = self.cluster();
  net::EventLoop& loop = self.loop();
  loop.AfterWall(kStoreTimeout, [&loop] { loop.Stop(absl::DeadlineExceededError("no answer")); });
  const auto start = launch::ReadStart(loop, self.store()).value_or(std::nullopt);
  if (!start || cluster.speed == 0) return nullptr;
  const Nanos now = start->ClockOf(cluster).At(net::WallNow());
  return std::max(start->first_window, WindowOf(now, cluster.config.window_length));
}

std::string Describe(const ordered_json& status) {
  std::vector<std::vector<std::string>> rows = {{"ROLE", "ID", "PID", "ADDRESS", "STATE", "API"}};
  for (const ordered_json& process : status["processes"]) {
    std::ranges::transform(process, std::back_inserter(rows.emplace_back()), Plain);
  }
  return fmt::format("Window {}\n\n{}", Plain(status["window"]), FormatTable(rows));
}

absl::Status Status(const Options& options) {
  NP_ASSIGN_OR_RETURN(const launch::ClusterFile cluster, options.cluster.Read());
  NP_ASSIGN_OR_RETURN(const auto self, launch::Participant::Observe(cluster));
  const Nanos timeout = cluster.credentials.empty() ? kProbeTimeout : kRemoteProbeTimeout;
  self->FollowPlans(timeout).IgnoreError();  // Without the store, the file's nodes are shown.
  NP_RETURN_IF_ERROR(self->AwaitStage(Stage::kLoading, timeout).status());
  ordered_json processes = ordered_json::array();
  bool store_serves = false;
  for (const launch::NodeName& node : launch::ListNodes(self->cluster())) {
    processes.push_back(DescribeProcess(*self, {options.cluster.dir}, node));
    store_serves |= node.role == launch::kEtcdRole && processes.back()["state"] == "up";
  }
  const ordered_json status = {{"window", store_serves ? CurrentWindow(*self) : nullptr},
                               {"processes", processes}};
  return Print(options.json ? status.dump() + "\n" : Describe(status));
}

}  // namespace

void AddStatusCommand(CLI::App& program) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      AddCommand(program, "status", "Show a cluster's window and its processes",
                 "needlepoint status\nneedlepoint status --cluster cluster.toml --json",
                 [options] { return Status(*options); });
  AddClusterOptions(command, options->cluster);
  command.add_flag("--json", options->json, "Print one JSON object");
}

}  // namespace needlepoint::cli
