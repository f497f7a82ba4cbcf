#include "node/logged_commands.h"

#include <absl/strings/str_split.h>

#include "store/change_key.h"
#include "store/keys.h"

namespace needlepoint::node {
namespace {

constexpr int kMostLogAttempts = 16;
constexpr int64_t kUncutLog = INT64_MAX / 2;  // The planners cut it to size at their next change.

const char* OperatorOf(const deploy::ClusterFile& cluster) {
  return cluster.credentials.empty() ? "(owner)" : "(node key)";
}

}  // namespace

absl::Status LogCommand(Participant& self, control::LoggedChange change, store::Txn writes) {
  change.time = control::LoggedTime(net::WallNow());
  change.by = OperatorOf(self.cluster());
  const auto run = [&](const store::Txn& txn) {
    return self.loop().Await<absl::StatusOr<store::TxnResult>>(
        [&](auto done) { self.store().Run(txn, done); });
  };
  for (int attempt = 0; attempt < kMostLogAttempts; ++attempt) {
    NP_ASSIGN_OR_RETURN(const auto read,
                        run({.then = {control::ChangeLog::Read()}, .for_client = true}));
    NP_ASSIGN_OR_RETURN(const auto log, control::ChangeLog::Decode(read.entries[0]));
    store::Publication logged{.commit = writes};
    log.Append({change}, self.loop().Random(), kUncutLog, logged);
    // A commit that was run twice fails the second time, and then finds its own entry.
    logged.commit.otherwise = {store::GetKeys(logged.commit.then[writes.then.size()].range)};
    NP_ASSIGN_OR_RETURN(const auto written, run(logged.commit));
    if (written.succeeded || !written.entries[0].empty()) return absl::OkStatus();
  }
  return absl::UnavailableError("other changes kept coming first");
}

void LogRestore(Participant& self) {
  const auto look_again = [&self](const auto& /*outcome*/) {
    self.loop().AfterWall(control::kBeat, [&self] { LogRestore(self); });
  };
  const auto write = [&self, look_again](const absl::StatusOr<store::TxnResult>& read) {
    if (read.ok() && read->entries[0].empty()) return;
    const auto log = read.ok() ? control::ChangeLog::Decode(read->entries[1]) : read.status();
    if (!log.ok()) return look_again(log);
    const store::Entry& mark = read->entries[0][0];
    const std::pair<std::string, std::string> times = absl::StrSplit(mark.value, ' ');
    store::Publication logged{.commit = {.then = {store::Delete({mark.key})}}};
    log->Append({{.time = times.first,
                  .by = OperatorOf(self.cluster()),
                  .subject = "backup",
                  .name = times.second,
                  .action = "restored"}},
                self.loop().Random(), kUncutLog, logged);
    self.store().Run(logged.commit, look_again);
  };
  self.store().Run(
      {.then = {store::Get({store::kRestoredKey}), control::ChangeLog::Read()}, .for_client = true},
      write);
}

}  // namespace needlepoint::node
