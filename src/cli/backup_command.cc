#include <unistd.h>

#include "base/file.h"
#include "base/time_format.h"
#include "cli/history_backup.h"
#include "cli/inputs.h"
#include "cli/standing_cluster.h"
#include "deploy/history_folder.h"
#include "deploy/layout.h"
#include "deploy/supervisor.h"
#include "etcd/etcd_admin.h"
#include "etcd/etcd_backup.h"
#include "etcd/etcd_folder.h"
#include "etcd/etcd_guard.h"
#include "live/live_source.h"
#include "net/credentials.h"
#include "node/roles.h"

namespace needlepoint::cli {
namespace {

namespace fs = std::filesystem;

struct BackupOptions {
  ClusterChoice cluster;
  std::string file;
  std::optional<size_t> member;
  std::optional<uint32_t> planner;
  bool no_history = false;
};

absl::StatusOr<net::Tls> StoreTls(const deploy::ClusterFile& cluster) {
  return net::LoadTls(cluster.StoreCredentials(), net::TlsUse::kMutual);
}

absl::Status Backup(const BackupOptions& options) {
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, options.cluster.Read());
  if (cluster.memory_store)
    return BadInput(
        "this replay keeps its store in memory: to back one up, set `nodes` under [store]");
  NP_ASSIGN_OR_RETURN(std::string text, ReadFile(options.cluster.Path(), kMaxConfigBytes));
  NP_ASSIGN_OR_RETURN(const net::Tls tls, StoreTls(cluster));
  const bool local = options.cluster.file.empty() && deploy::IsLocalCluster(cluster);
  etcd::BackupHeader header{cluster.id, std::move(text), local,
                            FormatInstant(net::WallNow() / kSecond * kSecond), !options.no_history};
  NP_RETURN_IF_ERROR(PrepareBackup(cluster, options.file, header));
  runtime::EventLoop loop;
  loop.StopOnSignals();
  NP_ASSIGN_OR_RETURN(
      const uint64_t bytes,
      etcd::SaveBackup(loop, cluster.EtcdOptionsOf(0, {}), tls, header, options.file,
                       std::bind_front(FetchHistory, cluster, options.file)));
  fmt::print("Saved the store{} and the cluster file to {}: {:.1f} MB.\n",
             etcd::AttachedBytes(options.file) > 0 ? ", the history" : "", options.file,
             static_cast<double>(bytes) / 1e6);
  return absl::OkStatus();
}

// The earlier data stays. Each member needs room for a copy and its log, and then more to start.
absl::Status CheckRoom(const BackupOptions& options, const fs::path& folder, size_t members,
                       size_t archives) {
  const uint64_t history = etcd::AttachedBytes(options.file);
  const uint64_t needed = members * (fs::file_size(options.file) - history + etcd::kMinFreeBytes) +
                          archives * history + etcd::kMinFreeBytes;
  const fs::path disk = fs::exists(folder) ? folder : folder.parent_path();
  if (fs::space(disk).available >= needed) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("the restore needs {} MB free in {}, so nothing was changed. You may delete any "
                  "`etcd-N/replaced` and `etcd-N/restoring` there",
                  needed >> 20, options.cluster.dir));
}

absl::Status RestoreMember(const BackupOptions& options, const deploy::ClusterFile& cluster,
                           size_t member) {
  NP_ASSIGN_OR_RETURN(const net::Tls tls, StoreTls(cluster));
  const etcd::EtcdOptions etcd =
      cluster.EtcdOptionsOf(member, deploy::EtcdFolder(options.cluster.dir, member));
  runtime::EventLoop loop;
  etcd::EtcdAdmin admin(loop, etcd, tls);
  const std::vector<etcd::MemberHealth> health = admin.Health();
  for (size_t other = 0; other < health.size(); ++other) {
    if (health[other] == etcd::MemberHealth::kDown) continue;
    return absl::FailedPreconditionError(
        fmt::format("etcd {} is running: stop every member before a restore", other));
  }
  return etcd::RestoreBackup(loop, etcd, tls, options.file);
}

// A restore where the member does not run would seem to work, and change nothing.
absl::Status CheckPlace(const fs::path& dir, size_t member) {
  const fs::path folder = deploy::EtcdFolder(dir, member);
  if (fs::exists(folder)) return absl::OkStatus();
  return BadInput(
      "etcd {} has not run in {}, so nothing was changed: check the host, --id and --dir. If it is "
      "to run on a new disk there, create {} first",
      member, dir.string(), folder.string());
}

absl::Status RestorePlanner(const BackupOptions& options, const deploy::ClusterFile& cluster) {
  if (*options.planner >= cluster.planners.size()) {
    return BadInput("--planner must be from 0 to {}", cluster.planners.size() - 1);
  }
  NP_ASSIGN_OR_RETURN(const auto history,
                      deploy::HistoryFolder::Find(cluster, *options.planner, options.cluster.dir));
  if (!history.has_run) {
    return BadInput(
        "planner {} has not run in {}, so nothing was changed: check the host, --planner and "
        "--dir. On a new disk, start that planner first",
        *options.planner, options.cluster.dir);
  }
  const fs::path& folder = history.path;
  NP_RETURN_IF_ERROR(RestoreHistory(options.file, folder));
  fmt::print("Restored {:.1f} MB of history to {}. The other planners will copy it.\n",
             static_cast<double>(etcd::AttachedBytes(options.file)) / 1e6, folder.string());
  return absl::OkStatus();
}

absl::Status RestoreDeployment(const BackupOptions& options, const etcd::BackupHeader& header) {
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, options.cluster.Read());
  if (cluster.id != header.cluster_id) {
    return BadInput("{} is of another cluster; its first line holds that cluster's file",
                    options.file);
  }
  if (options.planner) return RestorePlanner(options, cluster);
  const size_t member = options.member.value_or(0);
  if (member >= cluster.etcd.size() || (!options.member && !cluster.etcd[0].address.IsLoopback())) {
    return BadInput("give this host's etcd member with --id, from 0 to {}",
                    cluster.etcd.size() - 1);
  }
  NP_RETURN_IF_ERROR(CheckPlace(options.cluster.dir, member));
  NP_RETURN_IF_ERROR(CheckRoom(options, deploy::EtcdFolder(options.cluster.dir, member), 1, 0));
  NP_RETURN_IF_ERROR(RestoreMember(options, cluster, member));
  fmt::print("Restored etcd {} to {}. Start it first, with --dir {}, and then the other members.\n",
             member, header.time, options.cluster.dir);
  if (etcd::AttachedBytes(options.file) > 0) {
    fmt::print(
        "To restore its history too, run this on a planner's host with --planner N for --id.\n");
  }
  return absl::OkStatus();
}

// The folder must be empty, or hold the backup's own cluster.
absl::Status CheckFolder(const BackupOptions& options, const etcd::BackupHeader& header) {
  const deploy::StateFolder folder{options.cluster.dir};
  const bool has_file = fs::exists(options.cluster.Path());
  if (!has_file && !header.local) {
    return BadInput("{} is of a deployment: give its cluster file with --cluster", options.file);
  }
  if (!has_file && folder.InUse()) {
    return BadInput("{} is in use: run `needlepoint down`, or choose another --dir",
                    options.cluster.dir);
  }
  if (!has_file) return folder.CheckStoresAreOf(header.cluster_id);
  const absl::StatusOr<deploy::ClusterFile> earlier = options.cluster.Read();
  if (!earlier.ok()) {
    return BadInput("{}\nCorrect that file, or move it away to restore the backup's",
                    std::string(earlier.status().message()));
  }
  if (earlier->id != header.cluster_id) {
    return BadInput(
        "{} holds another cluster: choose another --dir, or discard it with "
        "`needlepoint down --purge`",
        options.cluster.dir);
  }
  return folder.CheckStoresAreOf(header.cluster_id);
}

// Whether one entry of a switch has a part of another switch's, which its `other_entry` has not.
bool TookFromAny(const deploy::SwitchEntry& entry, const deploy::SwitchEntry& other_entry,
                 const std::vector<deploy::SwitchEntry>& switches) {
  std::vector<LiveInterface> gained = entry.Interfaces();
  std::erase_if(gained, [&](const LiveInterface& one) {
    return std::ranges::count(other_entry.Interfaces(), one.name, &LiveInterface::name) > 0;
  });
  const auto capture_of = [](const deploy::SwitchEntry& one) {
    return one.Capture() ? one.Capture()->path : "";
  };
  return std::ranges::any_of(switches, [&](const deploy::SwitchEntry& from) {
    const auto took = [&](auto part) {
      return std::invoke(part, entry) == std::invoke(part, from) &&
             std::invoke(part, entry) != std::invoke(part, other_entry);
    };
    return from.name != entry.name &&
           (took(&deploy::SwitchEntry::address) ||
            (entry.Reads<deploy::FromCapture>() && took(capture_of)) ||
            std::ranges::find_first_of(gained, from.Interfaces(), HaveFramesInCommon) !=
                gained.end());
  });
}

// `up` starts every switch of the file, and one that is new joins. So a later switch could count
// the packets of one that it replaced, which the backup brings back. Edits of an entry stay, unless
// they passed packets from one switch to another, which would then count twice or not at all.
absl::Status RestoreSwitches(const fs::path& path, deploy::ClusterFile cluster,
                             const etcd::BackupHeader& header) {
  using deploy::SwitchEntry;
  const auto saved = deploy::ParseClusterFile(header.cluster_file, path);
  if (!saved.ok()) return absl::OkStatus();  // An earlier release's may need the edits.
  std::vector<SwitchEntry> switches = saved->switches;
  for (const SwitchEntry& entry : cluster.switches) {
    const auto earlier = std::ranges::find(switches, entry.name, &SwitchEntry::name);
    if (earlier == switches.end()) {
      fmt::print("Switch {} came after the backup: `node add` brings it back.\n", entry.name);
    } else if (!TookFromAny(entry, *earlier, saved->switches) &&
               !TookFromAny(*earlier, entry, cluster.switches)) {
      *earlier = entry;
    } else {
      fmt::print("Switch {} has its entry of the backup again.\n", entry.name);
      cluster.config.sampled_one_in.erase(entry.name);
      if (saved->config.sampled_one_in.contains(entry.name))
        cluster.config.sampled_one_in[entry.name] = saved->config.sampled_one_in.at(entry.name);
      cluster.config.core_ports.erase(entry.name);
      if (const auto ports = saved->config.core_ports.find(entry.name);
          ports != saved->config.core_ports.end())
        cluster.config.core_ports.insert(*ports);
    }
  }
  if (std::ranges::is_permutation(switches, cluster.switches)) return absl::OkStatus();
  cluster.switches = std::move(switches);
  return deploy::WriteClusterFile(std::move(cluster), path);
}

absl::Status RestoreLocal(const BackupOptions& options, const etcd::BackupHeader& header) {
  const deploy::StateFolder folder{options.cluster.dir};
  if (header.local) NP_RETURN_IF_ERROR(MakeFolder(folder.path));
  if (!fs::exists(folder.path)) return CheckFolder(options, header);
  NP_ASSIGN_OR_RETURN(const Turn turn, TakeTurn(folder));
  NP_RETURN_IF_ERROR(folder.CheckIsOwn());
  NP_RETURN_IF_ERROR(CheckFolder(options, header));
  const size_t members = options.cluster.Read().value_or(deploy::ClusterFile{}).etcd.size();
  NP_RETURN_IF_ERROR(
      CheckRoom(options, deploy::EtcdFolder(folder.path, 0), std::max<size_t>(members, 1), 1));
  NP_RETURN_IF_ERROR(folder.StopAll().status());
  // The folder's own file may have been edited since.
  if (!fs::exists(options.cluster.Path())) {
    NP_RETURN_IF_ERROR(ReplaceFile(folder.UnfinishedRestore(), ""));
    NP_RETURN_IF_ERROR(ReplaceFile(options.cluster.Path(), header.cluster_file, Readers::kOwner));
  }
  NP_ASSIGN_OR_RETURN(const deploy::ClusterFile cluster, options.cluster.Read());
  if (!fs::exists(cluster.StoreCredentials())) {
    NP_RETURN_IF_ERROR(net::IssueCredentials(cluster.StoreCredentials(), {}));
  }
  NP_ASSIGN_OR_RETURN(const auto history, deploy::HistoryFolder::Find(cluster, 0, folder.path));
  NP_RETURN_IF_ERROR(RestoreHistory(options.file, history.path));
  NP_RETURN_IF_ERROR(RestoreMember(options, cluster, 0));
  NP_RETURN_IF_ERROR(RestoreSwitches(options.cluster.Path(), cluster, header));
  // Or two of them could serve the old store until they hear of member 0.
  for (size_t other = 1; other < cluster.etcd.size(); ++other) {
    etcd::SetDataAside(cluster.EtcdOptionsOf(other, deploy::EtcdFolder(folder.path, other)));
  }
  fs::remove(folder.UnfinishedRestore());
  fmt::print("Restored the store to {}.\n", header.time);
  std::fflush(stdout);
  execl(ThisProgram().c_str(), ThisProgram().c_str(), "up", "--dir", folder.path.c_str(), nullptr);
  return SystemError("cannot run `needlepoint up`");
}

absl::Status Restore(const BackupOptions& options) {
  NP_ASSIGN_OR_RETURN(const etcd::BackupHeader header, etcd::CheckBackup(options.file));
  return options.cluster.file.empty() ? RestoreLocal(options, header)
                                      : RestoreDeployment(options, header);
}

}  // namespace

void AddBackupCommands(CLI::App& program) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& backup = AddCommand(
      program, "backup", "Save a running cluster's queries, results and alerts to a file",
      "needlepoint backup monday.backup\nneedlepoint backup monday.backup --cluster cluster.toml",
      [options] { return Backup(*options); });
  CLI::App& restore = AddCommand(
      program, "restore", "Bring a cluster back from a backup, dropping what it has stored since",
      "needlepoint restore monday.backup\n"
      "needlepoint restore monday.backup --cluster cluster.toml --id 0 --dir /var/lib/needlepoint",
      [options] { return Restore(*options); });
  for (CLI::App* command : {&backup, &restore}) {
    command->add_option("file", options->file, "The backup")->type_name("FILE")->required();
    AddClusterOptions(*command, options->cluster);
  }
  restore.add_option("--id", options->member, "In a deployment, this host's etcd member")
      ->type_name("N")
      ->needs("--cluster");
  restore
      .add_option("--planner", options->planner,
                  "In a deployment, restore only the history, for this host's planner")
      ->type_name("N")
      ->needs("--cluster")
      ->excludes("--id");
  backup.add_flag("--no-history", options->no_history, "Leave out what only the archive holds");
}

}  // namespace needlepoint::cli
