#include "etcd/etcd_server.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <thread>

#include "base/file.h"
#include "etcd/etcd_store.h"
#include "net/credentials.h"

namespace needlepoint::etcd {
namespace {

constexpr int kHeartbeatsPerElection = 5;            // etcd's least.
constexpr Nanos kLoneHeartbeat = 10 * kMillisecond;  // A lone member waits for its own election.
constexpr Nanos kHelpTimeout = 30 * kSecond;
constexpr size_t kMaxHelpBytes = 1 << 20;
// etcd syncs and sleeps after each batch, which with its default of 1,000 is most of the time.
constexpr int kCompactionBatchKeys = 10'000;

// Releases of etcd differ in which of their flags are experimental.
struct Program {
  static absl::StatusOr<Program> Find(const std::filesystem::path& folder) {
    const absl::StatusOr<std::filesystem::path> path = FindProgram("etcd");
    if (!path.ok()) {
      return absl::NotFoundError(
          fmt::format("{}; on Debian, install etcd-server", std::string(path.status().message())));
    }
    const std::filesystem::path help = folder / "help";
    std::filesystem::remove(help);
    NP_ASSIGN_OR_RETURN(Process etcd, Process::Start({.arguments = {*path, "--help"},
                                                      .log = help,
                                                      .inherits_environment = false}));
    for (const Nanos began = net::SteadyNow(); !etcd.Poll();) {
      if (net::SteadyNow() - began > kHelpTimeout) {
        return absl::DeadlineExceededError(fmt::format("`{} --help` does not end", path->string()));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    Program program{*path, ReadFile(help, kMaxHelpBytes).value_or("")};
    std::filesystem::remove(help);
    return program;
  }

  std::string Flag(const std::string& name) const {
    return (absl::StrContains(help, "--" + name) ? "--" : "--experimental-") + name;
  }

  std::filesystem::path path;
  std::string help;
};

std::vector<std::string> TlsFlags(const Program& program,
                                  const std::filesystem::path& credentials) {
  std::vector<std::string> flags = {program.Flag("peer-skip-client-san-verification")};
  for (const std::string prefix : {"--", "--peer-"}) {
    flags.insert(flags.end(),
                 {prefix + "client-cert-auth",
                  prefix + "cert-file=" + (credentials / net::kCertificateFile).string(),
                  prefix + "key-file=" + (credentials / net::kKeyFile).string(),
                  prefix + "trusted-ca-file=" + (credentials / net::kAuthorityFile).string()});
  }
  return flags;
}

}  // namespace

std::string EtcdOptions::Url(const net::Address& address) const {
  return (credentials.empty() ? "http://" : "https://") + address.ToString();
}

std::filesystem::path EtcdLock(const std::filesystem::path& folder) { return folder / "lock"; }

absl::StatusOr<Process> StartEtcd(const EtcdOptions& options, EtcdStart how,
                                  const std::vector<size_t>& members) {
  NP_ASSIGN_OR_RETURN(const Program program, Program::Find(options.folder));
  const EtcdMember& self = options.members[options.self];
  const auto listen = [&](const net::Address& address) {
    return options.Url({address.ListenIp(), address.port});
  };
  std::vector<std::string> peers;
  for (const size_t index : members) {
    peers.push_back(EtcdOptions::MemberName(index) + "=" + options.PeerUrl(index));
  }
  const Nanos heartbeat = options.members.size() == 1
                              ? kLoneHeartbeat
                              : options.election_timeout / kHeartbeatsPerElection;
  std::vector<std::string> arguments = {
      program.path,
      "--name=" + EtcdOptions::MemberName(options.self),
      "--data-dir=" + options.DataFolder().string(),
      "--listen-client-urls=" + listen(self.address),
      "--advertise-client-urls=" + options.Url(self.address),
      "--listen-peer-urls=" + listen(self.peer),
      "--initial-advertise-peer-urls=" + options.Url(self.peer),
      "--initial-cluster=" + absl::StrJoin(peers, ","),
      "--initial-cluster-token=" + options.cluster_id,
      fmt::format("--initial-cluster-state={}", how == EtcdStart::kJoin ? "existing" : "new"),
      fmt::format("--force-new-cluster={}", how == EtcdStart::kAlone),
      fmt::format("--heartbeat-interval={}", heartbeat / kMillisecond),
      fmt::format("--election-timeout={}", heartbeat / kMillisecond * kHeartbeatsPerElection),
      fmt::format("--quota-backend-bytes={}", options.LimitBytes()),
      fmt::format("--snapshot-count={}", options.entries_between_snapshots),
      fmt::format("--unsafe-no-fsync={}", options.scratch),
      fmt::format("--max-txn-ops={}", store::kMaxTxnOperations + kAddedOperations),
      fmt::format("{}={}ms", program.Flag("watch-progress-notify-interval"),
                  kWatchProgressPeriod / kMillisecond),
      program.Flag("backend-bbolt-freelist-type") + "=map",
      fmt::format("{}={}", program.Flag("compaction-batch-limit"), kCompactionBatchKeys),
      "--pre-vote",
      // The guard changes members only through a live quorum. The check would add a 5 s wait.
      "--strict-reconfig-check=false",
      "--logger=zap",
      "--log-level=error",
  };
  if (!options.credentials.empty()) {
    std::ranges::move(TlsFlags(program, options.credentials), std::back_inserter(arguments));
  }
  // etcd takes settings from ETCD_* variables too, and exits if one meets a flag.
  return Process::Start({.arguments = std::move(arguments),
                         .lock = EtcdLock(options.folder),
                         .inherits_environment = false});
}

}  // namespace needlepoint::etcd
