#include "etcd/etcd_alone.h"

#include <numeric>

#include "etcd/etcd_folder.h"
#include "net/credentials.h"
#include "net/port_reservations.h"
#include "store/change_key.h"

namespace needlepoint::etcd {
namespace {

constexpr Nanos kStartPollPeriod = 20 * kMillisecond;
constexpr Nanos kLongestElectionTimeout = 50 * kSecond;  // That etcd takes.
constexpr size_t kTokenBytes = 8;

// For an etcd that is about to be killed, and that no client may take for the member.
absl::StatusOr<EtcdOptions> HiddenFromClients(EtcdOptions options, net::PortReservations& ports) {
  NP_ASSIGN_OR_RETURN(const uint16_t port, ports.Reserve());
  options.members[options.self].address = {"127.0.0.1", port};
  return options;
}

absl::Status WriteFoundersLog(runtime::EventLoop& loop, EtcdOptions options) {
  std::vector<size_t> founders(options.members.size());
  std::iota(founders.begin(), founders.end(), 0);
  options.election_timeout = kLongestElectionTimeout;
  NP_ASSIGN_OR_RETURN(Process etcd, StartEtcd(options, EtcdStart::kAsIs, founders));
  while (ReadLog(options.DataFolder()).members.size() < founders.size()) {
    if (const std::optional<Exit> exit = etcd.Poll()) {
      return absl::AbortedError(fmt::format("etcd cannot start: it {}", exit->ToString()));
    }
    NP_RETURN_IF_ERROR(loop.Sleep(kStartPollPeriod));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status LoneEtcd::PairWith(size_t partner) {
  NP_RETURN_IF_ERROR(MarkPartner(options_, partner));
  NP_RETURN_IF_ERROR(CommitWholeLog(options_.DataFolder()));
  return Run(EtcdStart::kAlone,
             [&](EtcdAdmin& admin) { return admin.Add(partner, /*as_learner=*/false).status(); });
}

absl::Status LoneEtcd::Supersede(uint64_t term) {
  NP_RETURN_IF_ERROR(MarkPartner(options_, std::nullopt));
  NP_RETURN_IF_ERROR(MarkEpochOwed(options_));
  NP_RETURN_IF_ERROR(CommitWholeLog(options_.DataFolder(), term));
  NP_RETURN_IF_ERROR(Run(EtcdStart::kAlone, [](EtcdAdmin& admin) { return admin.BeginEpoch(); }));
  MarkEpochBegun(options_);
  return absl::OkStatus();
}

absl::Status LoneEtcd::Found(const std::string& restored) {
  // A member that joined by replaying the new log would lack all that the database had before it.
  const int usual = std::exchange(options_.entries_between_snapshots, 1);
  absl::Status founded = Run(EtcdStart::kAsIs, [&](EtcdAdmin& admin) {
    NP_RETURN_IF_ERROR(admin.Put(store::kRestoredKey, restored));
    while (!ReadLog(options_.DataFolder()).has_snapshot) NP_RETURN_IF_ERROR(admin.BeginEpoch());
    return absl::OkStatus();
  });
  options_.entries_between_snapshots = usual;
  return founded;
}

absl::Status LoneEtcd::BeginLog(uint64_t term) {
  net::PortReservations ports;
  NP_ASSIGN_OR_RETURN(const EtcdOptions hidden, HiddenFromClients(options_, ports));
  NP_RETURN_IF_ERROR(WriteFoundersLog(loop_, hidden));
  // The other founders may have been quicker, and have a leader.
  if (ReadLog(options_.DataFolder()).end.HasData()) return absl::OkStatus();
  return CommitWholeLog(options_.DataFolder(), term);
}

bool LoneEtcd::StartsWithoutData() {
  EtcdOptions trial = options_;
  trial.folder /= "trial";
  trial.cluster_id = net::RandomHex(kTokenBytes);  // So that it finds no quorum.
  std::error_code ignored;
  std::filesystem::remove_all(trial.folder, ignored);
  const bool starts = MakeFolder(trial.folder).ok() && WriteFoundersLog(loop_, trial).ok();
  std::filesystem::remove_all(trial.folder, ignored);
  return starts;
}

absl::Status LoneEtcd::Run(EtcdStart how, const std::function<absl::Status(EtcdAdmin&)>& work) {
  net::PortReservations ports;
  NP_ASSIGN_OR_RETURN(EtcdOptions hidden, HiddenFromClients(options_, ports));
  hidden.cluster_id = net::RandomHex(kTokenBytes);  // A founder's identity comes from it.
  // A store that is full, or larger than today's quota, must still take this work's few writes.
  std::error_code missing;
  const auto bytes = static_cast<int64_t>(std::filesystem::file_size(hidden.Database(), missing));
  hidden.quota_bytes += missing ? 0 : bytes;
  NP_ASSIGN_OR_RETURN(Process etcd, StartEtcd(hidden, how, {hidden.self}));
  EtcdAdmin& admin = admins_.emplace_back(loop_, hidden, tls_);
  while (!admin.HasQuorum(hidden.self)) {
    if (const std::optional<Exit> exit = etcd.Poll()) {
      return absl::AbortedError(fmt::format("etcd cannot start alone: it {}", exit->ToString()));
    }
    NP_RETURN_IF_ERROR(loop_.Sleep(kStartPollPeriod));
  }
  admin.LiftSpaceAlarm();
  // etcd has removed only the voters.
  for (size_t member = 0; member < hidden.members.size(); ++member) {
    if (member != hidden.self) NP_RETURN_IF_ERROR(admin.Remove(member));
  }
  return work(admin);
}

}  // namespace needlepoint::etcd
