#include "launch/supervisor.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/file.h"
#include "launch/roles.h"

namespace needlepoint::launch {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kCheckPeriod = 100 * kMillisecond;
constexpr Nanos kLeastLife = kSecond;  // Between two starts of one node.
constexpr Nanos kStopTimeout = 30 * kSecond;
constexpr Nanos kStopPoll = 5 * kMillisecond;
constexpr std::streamoff kLastWordsBytes = 2'000;
constexpr int kBadInputStatus = 2;

std::string LastWords(const fs::path& log) {
  std::ifstream in(log, std::ios::ate);
  in.seekg(std::max<std::streamoff>(0, in.tellg() - kLastWordsBytes));
  std::string words(std::istreambuf_iterator<char>(in), {});
  absl::StripAsciiWhitespace(&words);
  return words;
}

std::vector<pid_t> LockHolders(const fs::path& folder) {
  std::vector<fs::path> locks;
  std::error_code missing;
  for (const auto& file : fs::directory_iterator(folder / "locks", missing)) locks.push_back(file);
  for (const auto& file : fs::directory_iterator(folder, missing)) {
    if (file.path().filename().string().starts_with(kEtcdRole)) {
      locks.push_back(store::EtcdLock(file));
    }
  }
  std::vector<pid_t> holders;
  for (const fs::path& lock : locks) {
    if (const std::optional<pid_t> holder = LockHolder(lock)) holders.push_back(*holder);
  }
  return holders;
}

}  // namespace

fs::path StateFolder::Log(const NodeName& node) const {
  return path / "logs" / (node.FileStem() + ".log");
}

fs::path StateFolder::Lock(const NodeName& node) const { return path / "locks" / node.FileStem(); }

std::optional<pid_t> StateFolder::Worker(const NodeName& node) const {
  return LockHolder(node.role == kEtcdRole ? store::EtcdLock(EtcdFolder(path, node.index))
                                           : Lock(node));
}

bool StateFolder::InUse() const { return !LockHolders(path).empty(); }

void StateFolder::Clear() const {
  const absl::StatusOr<ClusterFile> cluster = ReadClusterFile(path / kClusterFileName);
  if (!cluster.ok()) return;
  for (const NodeName& node : ListNodes(*cluster)) {
    if (node.role == kEtcdRole) fs::remove_all(EtcdFolder(path, node.index));
    fs::remove(Log(node));
    fs::remove(Lock(node));
  }
  // Stream nodes that were added later are not in the file.
  std::error_code missing;
  for (const fs::path& lock :
       std::vector<fs::path>(fs::directory_iterator(path / "locks", missing), {})) {
    if (!lock.filename().string().starts_with("stream-")) continue;
    fs::remove(path / "logs" / (lock.filename().string() + ".log"));
    fs::remove(lock);
  }
  fs::remove(path / kClusterFileName);
}

absl::Status StateFolder::Claim() const {
  const absl::StatusOr<ClusterFile> earlier = ReadClusterFile(path / kClusterFileName);
  const bool leftovers = earlier.ok() && earlier->scratch;
  if (InUse() || (!leftovers && fs::exists(path / kClusterFileName))) {
    return BadInput("{} holds another cluster: choose another --dir", path.string());
  }
  Clear();
  return absl::OkStatus();
}

// Every role is built to be killed, so there is no gentler way to stop one.
absl::StatusOr<size_t> StateFolder::StopAll() const {
  std::vector<pid_t> holders = LockHolders(path);
  const size_t count = holders.size();
  for (const Nanos began = net::SteadyNow(); !holders.empty(); holders = LockHolders(path)) {
    if (net::SteadyNow() - began > kStopTimeout) {
      return absl::DeadlineExceededError(fmt::format("process {} will not end", holders[0]));
    }
    for (const pid_t holder : holders) {
      if (kill(holder, SIGKILL) != 0 && errno != ESRCH) {
        return SystemError(fmt::format("cannot stop process {}", holder));
      }
    }
    std::this_thread::sleep_for(std::chrono::nanoseconds(kStopPoll));
  }
  return count;
}

Supervisor::Supervisor(net::EventLoop& loop, Options options)
    : loop_(loop), options_(std::move(options)) {
  loop_.Every(kCheckPeriod, [this] {
    for (Child& child : children_) Check(child);
  });
}

Supervisor::~Supervisor() {
  std::vector<NodeName> stopped;
  for (Child& child : children_) {
    if (child.process) child.process->Signal(SIGKILL);
    stopped.push_back(child.node);
  }
  children_.clear();
  // An etcd server is its guard's child, and follows it a moment later.
  const Nanos began = net::SteadyNow();
  for (const NodeName& node : stopped) {
    while (options_.folder.Worker(node) && net::SteadyNow() - began < kStopTimeout) {
      std::this_thread::sleep_for(std::chrono::nanoseconds(kStopPoll));
    }
  }
}

absl::Status Supervisor::Start(const NodeName& node) {
  NP_RETURN_IF_ERROR(MakeFolder(options_.folder.Log(node).parent_path()));
  NP_RETURN_IF_ERROR(MakeFolder(options_.folder.Lock(node).parent_path()));
  Child child{node};
  NP_RETURN_IF_ERROR(Launch(child));
  children_.push_back(std::move(child));
  return absl::OkStatus();
}

absl::Status Supervisor::Launch(Child& child) {
  child.started = net::SteadyNow();
  NP_ASSIGN_OR_RETURN(
      child.process,
      Process::Start({.arguments = {ThisProgram(), child.node.role, "--cluster",
                                    fs::absolute(options_.cluster_file), "--id=" + child.node.id,
                                    "--dir", fs::absolute(options_.folder.path)},
                      .log = options_.folder.Log(child.node),
                      .lock = options_.folder.Lock(child.node),
                      .outlives_parent = options_.detached}));
  return absl::OkStatus();
}

void Supervisor::Check(Child& child) {
  if (const std::optional<Exit> exit = child.process ? child.process->Poll() : std::nullopt) {
    const std::string words = LastWords(options_.folder.Log(child.node));
    const std::string what = child.node.ToString() + " " + exit->ToString();
    if (!options_.may_restart(child.node, child.restarts)) {
      return loop_.Stop({exit->status == kBadInputStatus ? absl::StatusCode::kInvalidArgument
                                                         : absl::StatusCode::kAborted,
                         words.empty() ? what : what + ":\n" + words});
    }
    spdlog::warn("{}; restarting it. {} ends: {}", what, options_.folder.Log(child.node).string(),
                 words.substr(words.rfind('\n') + 1));
    child.process.reset();
    ++child.restarts;
  }
  if (child.process || net::SteadyNow() - child.started < kLeastLife) return;
  if (const absl::Status launched = Launch(child); !launched.ok()) {
    spdlog::error("{}: {}", child.node.ToString(), std::string(launched.message()));
  }
}

void Supervisor::Release() {
  for (Child& child : children_) {
    if (child.process) child.process->Release();
  }
  children_.clear();
}

}  // namespace needlepoint::launch
