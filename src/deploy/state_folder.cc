#include "deploy/state_folder.h"

#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/file.h"
#include "base/hash.h"
#include "deploy/history_folder.h"
#include "deploy/layout.h"
#include "etcd/etcd_folder.h"
#include "etcd/etcd_guard.h"

namespace needlepoint::deploy {
namespace {

namespace fs = std::filesystem;
using protocol::Role;

constexpr Nanos kStopTimeout = 30 * kSecond;
constexpr std::chrono::milliseconds kStopPoll(5);
constexpr size_t kMaxCommandBytes = 1 << 16;

// The nodes that the folder's entries are named after, as in "stream-7".
std::vector<NodeName> NodesIn(const fs::path& folder) {
  const std::array roles = {kEtcdRole, RoleName(Role::kPlanner), RoleName(Role::kStream),
                            RoleName(Role::kSwitch)};
  std::vector<NodeName> nodes;
  std::error_code missing;
  for (const auto& entry : fs::directory_iterator(folder, missing)) {
    const std::string name = entry.path().filename();
    const size_t dash = name.find('-');
    const NodeName node{name.substr(0, dash),
                        static_cast<uint32_t>(std::strtoul(&name[dash + 1], nullptr, 10))};
    if (std::ranges::count(roles, node.role) > 0 && node.FileStem() == name) nodes.push_back(node);
  }
  return nodes;
}

std::vector<fs::path> StoresIn(const fs::path& folder) {
  std::vector<fs::path> stores;
  for (const NodeName& node : NodesIn(folder)) {
    if (node.role == kEtcdRole) stores.push_back(EtcdFolder(folder, node.index));
  }
  return stores;
}

enum class Holder : uint8_t { kLocal, kOther, kEnding };

// Local if a Supervisor started it in this role, from the cluster file in its own folder. The
// command line is compared with itself, as the folder may have other names.
Holder Identify(pid_t pid, const std::string& role) {
  const auto command = ReadFile(fmt::format("/proc/{}/cmdline", pid), kMaxCommandBytes);
  // A process loses its command line before its locks.
  if (!command.ok() || command->empty()) return Holder::kEnding;
  const std::vector<std::string> words = absl::StrSplit(*command, '\0');
  const bool local = words.size() > 6 && words[1] == role && words[2] == "--cluster" &&
                     words[5] == "--dir" && words[3] == fs::path(words[6]) / kClusterFileName;
  return local ? Holder::kLocal : Holder::kOther;
}

// The processes that hold nodes' locks.
std::map<pid_t, Holder> LockHolders(const StateFolder& folder, const std::string& cluster_id) {
  std::map<pid_t, Holder> holders;
  for (const NodeName& node : NodesIn(folder.path / "locks")) {
    if (const auto pid = LockHolder(folder.Lock(node))) holders[*pid] = Identify(*pid, node.role);
  }
  for (const fs::path& store : StoresIn(folder.path)) {
    const bool local = !cluster_id.empty() && etcd::IsEtcdFolderOf(store, cluster_id);
    if (const auto pid = LockHolder(etcd::EtcdLock(store))) {
      holders[*pid] = local ? Holder::kLocal : Holder::kOther;
    }
  }
  return holders;
}

// A process loses its locks before its ports and interfaces, which take a while if it has packet
// rings. Only its end shows that all are free. Before Linux 5.3, it seems to have ended at once.
class EndWatch {
 public:
  explicit EndWatch(pid_t pid) : process_(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))) {}

  bool HasEnded() const {
    pollfd end = {.fd = process_.number(), .events = POLLIN};
    return end.fd < 0 || poll(&end, 1, 0) > 0;
  }

 private:
  Descriptor process_;
};

absl::Status CheckOwner(const fs::path& folder, const fs::path& entry) {
  struct stat found = {};
  if (stat(entry.c_str(), &found) != 0 || found.st_uid == geteuid()) return absl::OkStatus();
  return BadInput(
      "{0} holds the cluster of user {1}, so nothing was changed: run this as that user, for "
      "example with `sudo -u '#{1}'`. To take it over for good, `chown -R` that folder",
      folder.string(), found.st_uid);
}

}  // namespace

fs::path EtcdFolder(const fs::path& dir, uint32_t index) {
  return dir / etcd::EtcdOptions::MemberName(index);
}

fs::path StateFolder::Log(const NodeName& node) const {
  return path / "logs" / (node.FileStem() + ".log");
}

fs::path StateFolder::Lock(const NodeName& node) const { return path / "locks" / node.FileStem(); }

fs::path StateFolder::Recordings(std::string_view cluster_id) const {
  return path / fmt::format("recording-{:016x}", HashBytes(cluster_id));
}

fs::path StateFolder::FirstQueries() const { return path / "needlepoint-first.npq"; }

std::optional<pid_t> StateFolder::Worker(const NodeName& node) const {
  return LockHolder(node.role == kEtcdRole ? etcd::EtcdLock(EtcdFolder(path, node.index))
                                           : Lock(node));
}

void StateFolder::AwaitEnd(const std::vector<NodeName>& nodes) const {
  const Nanos began = net::SteadyNow();
  for (const NodeName& node : nodes) {
    while (Worker(node) && net::SteadyNow() - began < kStopTimeout) {
      std::this_thread::sleep_for(kStopPoll);
    }
  }
}

bool StateFolder::InUse() const { return !LockHolders(*this, "").empty(); }

absl::Status StateFolder::CheckStoresAreOf(std::string_view cluster_id) const {
  for (const fs::path& store : StoresIn(path)) {
    NP_RETURN_IF_ERROR(etcd::CheckEtcdFolder(store, cluster_id));
  }
  return absl::OkStatus();
}

absl::Status StateFolder::CheckIsNoDeployment() const {
  const absl::StatusOr<ClusterFile> cluster = ReadClusterFile(path / kClusterFileName);
  if (!cluster.ok() || IsLocalCluster(*cluster)) return absl::OkStatus();
  return BadInput(
      "{} holds a deployment's cluster file, so nothing was changed: `needlepoint host` runs its "
      "nodes, and other commands take it as --cluster",
      path.string());
}

// By a lock, as anyone's editor may have replaced the cluster file, and the folder may be shared.
absl::Status StateFolder::CheckIsOwn() const {
  NP_RETURN_IF_ERROR(CheckOwner(path, Lock({std::string(kEtcdRole), 0})));
  return CheckOwner(path, Lock({std::string(RoleName(Role::kPlanner)), 0}));
}

// A member that no Supervisor has started has no lock.
absl::Status StateFolder::CheckRunsEtcd(uint32_t index) const {
  const fs::path lock = Lock({std::string(kEtcdRole), index});
  return CheckOwner(path, fs::exists(lock) ? lock : EtcdFolder(path, index));
}

absl::Status StateFolder::Clear() const {
  if (!fs::exists(path / kClusterFileName)) {
    fs::remove(UnfinishedRestore());
    return absl::OkStatus();
  }
  NP_ASSIGN_OR_RETURN(const ClusterFile cluster, ReadClusterFile(path / kClusterFileName));
  NP_RETURN_IF_ERROR(CheckIsNoDeployment());
  if (InUse()) return BadInput("{} is in use, so nothing was deleted", path.string());
  for (const fs::path& store : StoresIn(path)) {
    if (etcd::IsEtcdFolderOf(store, cluster.id)) fs::remove_all(store);
  }
  std::set<uint32_t> planners;
  // Each node that ran has left a lock, even one that was added later and is not in the file.
  for (const NodeName& node : NodesIn(path / "locks")) {
    if (node.role == RoleName(Role::kPlanner)) planners.insert(node.index);
    fs::remove(Log(node));
    fs::remove(Lock(node));
  }
  ClearHistoryFolders(cluster, planners, path);
  for (const SwitchEntry& node : cluster.switches) fs::remove(cluster.IndexFileOf(node));
  fs::remove_all(Recordings(cluster.id));
  fs::remove(FirstQueries());
  fs::remove(path / kClusterFileName);
  fs::remove(UnfinishedRestore());
  return absl::OkStatus();
}

absl::Status StateFolder::Claim() const {
  const absl::StatusOr<ClusterFile> earlier = ReadClusterFile(path / kClusterFileName);
  const bool leftovers = earlier.ok() && earlier->scratch;
  if (InUse() || (!leftovers && fs::exists(path / kClusterFileName))) {
    return BadInput("{} holds another cluster: choose another --dir", path.string());
  }
  NP_RETURN_IF_ERROR(CheckStoresAreOf(leftovers ? earlier->id : ""));
  return Clear();
}

// Every role is built to be killed, so there is no gentler way to stop one.
absl::StatusOr<size_t> StateFolder::StopAll() const {
  NP_RETURN_IF_ERROR(CheckIsNoDeployment());
  const std::string id = ReadClusterFile(path / kClusterFileName).value_or(ClusterFile{}).id;
  std::map<pid_t, EndWatch> killed;
  for (const Nanos began = net::SteadyNow();; std::this_thread::sleep_for(kStopPoll)) {
    std::optional<pid_t> left;
    for (const auto& [pid, holder] : LockHolders(*this, id)) {
      if (holder != Holder::kOther) left = pid;
      if (holder != Holder::kLocal || !killed.try_emplace(pid, pid).second) continue;
      if (kill(pid, SIGKILL) != 0 && errno != ESRCH) {
        return SystemError(fmt::format("cannot stop process {}", pid));
      }
    }
    for (const auto& [pid, watch] : killed) {
      if (!watch.HasEnded()) left = pid;
    }
    if (!left) return killed.size();
    if (net::SteadyNow() - began > kStopTimeout) {
      return absl::DeadlineExceededError(fmt::format("process {} will not end", *left));
    }
  }
}

}  // namespace needlepoint::deploy
