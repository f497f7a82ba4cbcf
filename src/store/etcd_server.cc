#include "store/etcd_server.h"

#include <absl/strings/str_join.h>

#include "net/credentials.h"
#include "store/etcd_store.h"

namespace needlepoint::store {
namespace {

constexpr int kHeartbeatsPerElection = 5;            // etcd's least.
constexpr Nanos kLoneHeartbeat = 10 * kMillisecond;  // A lone member waits for its own election.
constexpr int kEntriesBetweenSnapshots = 10'000;     // Held in memory, and replayed on a start.

std::vector<std::string> TlsFlags(const std::filesystem::path& credentials) {
  std::vector<std::string> flags = {"--experimental-peer-skip-client-san-verification"};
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
  const absl::StatusOr<std::filesystem::path> program = FindProgram("etcd");
  if (!program.ok()) {
    return absl::NotFoundError(
        fmt::format("{}; on Debian, install etcd-server", std::string(program.status().message())));
  }
  const EtcdMember& self = options.members[options.self];
  const auto listen = [&](const net::Address& address) {
    return options.Url({address.ListenIp(), address.port});
  };
  std::vector<std::string> peers;
  for (const size_t index : members) {
    peers.push_back(EtcdOptions::MemberName(index) + "=" +
                    options.Url(options.members[index].peer));
  }
  const Nanos heartbeat = options.members.size() == 1
                              ? kLoneHeartbeat
                              : options.election_timeout / kHeartbeatsPerElection;
  std::vector<std::string> arguments = {
      *program,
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
      fmt::format("--quota-backend-bytes={}", options.quota_bytes),
      fmt::format("--snapshot-count={}", kEntriesBetweenSnapshots),
      fmt::format("--unsafe-no-fsync={}", options.scratch),
      fmt::format("--experimental-watch-progress-notify-interval={}ms",
                  kWatchProgressPeriod / kMillisecond),
      "--experimental-backend-bbolt-freelist-type=map",
      "--pre-vote",
      // The guard changes members only through a live quorum. The check would add a 5 s wait.
      "--strict-reconfig-check=false",
      "--logger=zap",
      "--log-level=error",
  };
  if (!options.credentials.empty()) {
    std::ranges::move(TlsFlags(options.credentials), std::back_inserter(arguments));
  }
  // etcd takes settings from ETCD_* variables too, and exits if one meets a flag.
  return Process::Start({.arguments = std::move(arguments),
                         .lock = EtcdLock(options.folder),
                         .inherits_environment = false});
}

}  // namespace needlepoint::store
