#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/process.h"
#include "cli/inputs.h"
#include "deploy/node_name.h"
#include "etcd/etcd_store.h"
#include "node/roles.h"
#include "node/seat.h"
#include "protocol/level.h"

namespace needlepoint::cli {
namespace {

struct RoleOptions {
  ClusterChoice cluster;
  std::string id;
  bool trust_disk = false;
  bool start_alone = false;
  std::optional<uint32_t> follows;
  std::unique_ptr<node::Restarts> restarts;  // A switch's.
};

using Runner = std::function<absl::Status(deploy::ClusterFile, uint32_t index)>;

absl::Status RunOnce(const std::string& role, const RoleOptions& options, const Runner& run) {
  NP_ASSIGN_OR_RETURN(deploy::ClusterFile cluster, options.cluster.Read());
  for (const deploy::NodeName& node : deploy::ListNodes(cluster)) {
    if (node.role == role && node.id == options.id) return run(std::move(cluster), node.index);
  }
  // One that was added later finds its address in the plans.
  if (uint32_t id = 0; role == "stream" && absl::SimpleAtoi(options.id, &id)) {
    return run(std::move(cluster), id);
  }
  return BadInput("{} has no {} {}", options.cluster.Path().string(), role, options.id);
}

absl::Status RunRole(const std::string& role, RoleOptions& options, const Runner& run) {
  if (options.follows) {
    return protocol::TalksWith(*options.follows)
               ? absl::OkStatus()
               : BadInput("the new program speaks another protocol than the one that runs");
  }
  if (role == "switch") {
    options.restarts = std::make_unique<node::Restarts>();
    options.restarts->seat = node::SeatMemory(options.cluster.dir);
  }
  while (true) {
    absl::Status ended = RunOnce(role, options, run);
    if (options.restarts && options.restarts->as_old.has_successor()) {
      options.restarts->as_old.AwaitRelease();
      return absl::OkStatus();
    }
    if (options.restarts && options.restarts->as_new.waits()) {
      options.restarts->as_new.GiveUp(ended);
      continue;
    }
    if (node::IsRetired(ended)) {
      spdlog::info("{}", std::string(ended.message()));
      return absl::OkStatus();
    }
    if (!etcd::IsRestoredStore(ended) && !node::IsReseated(ended)) return ended;
    spdlog::warn("{}: starting again", std::string(ended.message()));
  }
}

CLI::App& AddRole(CLI::App& program, const std::string& role, const std::string& description,
                  const std::string& example_id, const std::shared_ptr<RoleOptions>& options,
                  const Runner& run) {
  CLI::App& command =
      AddCommand(program, role, description,
                 fmt::format("needlepoint {} --cluster cluster.toml --id {}", role, example_id),
                 [=] { return RunRole(role, *options, run); });
  AddNodeOptions(command, options->cluster);
  command.add_option("--id", options->id, "A switch's name; for other roles, a number from 0")
      ->type_name("ID")
      ->required();
  return command;
}

}  // namespace

void AddRoleCommands(CLI::App& program) {
  const auto options = std::make_shared<RoleOptions>();
  AddRole(program, "planner", "Run one planner in the foreground", "0", options,
          [options](deploy::ClusterFile cluster, uint32_t index) {
            return node::RunPlanner(std::move(cluster), index, options->cluster.dir);
          });
  AddRole(program, "stream", "Run one stream node in the foreground", "17", options,
          [options](const deploy::ClusterFile& cluster, uint32_t index) {
            return node::RunStream(cluster, index, options->cluster.dir);
          });
  AddRole(program, "switch", "Run one switch in the foreground", "ams-1", options,
          [options](deploy::ClusterFile cluster, uint32_t index) {
            return node::RunSwitch(std::move(cluster), index, nullptr, options->restarts.get(),
                                   options->cluster.dir);
          })
      .add_option(node::kFollowsOption, options->follows)
      ->group("");
  CLI::App& etcd = AddRole(program, "etcd",
                           "Run one etcd member in the foreground, guarded against a stale disk",
                           "0 --dir /var/lib/needlepoint", options,
                           [options](const deploy::ClusterFile& cluster, uint32_t index) {
                             return node::RunEtcd(cluster, index, options->cluster.dir,
                                                  options->start_alone ? etcd::Override::kStartAlone
                                                  : options->trust_disk ? etcd::Override::kTrustDisk
                                                                        : etcd::Override::kNone);
                           });
  auto* trust = etcd.add_flag("--trust-disk", options->trust_disk,
                              "Go on without the third disk. Can lose acknowledged changes");
  etcd.add_flag("--start-alone", options->start_alone,
                "Make this disk the whole store. Can lose acknowledged changes")
      ->excludes(trust);
}

}  // namespace needlepoint::cli
