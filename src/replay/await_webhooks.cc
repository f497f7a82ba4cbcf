#include "replay/await_webhooks.h"

#include "delivery/alerter.h"
#include "delivery/webhook_cursor.h"
#include "store/keys.h"

namespace needlepoint::replay {
namespace {

using delivery::Position;

constexpr Nanos kPollGap = 50 * kMillisecond;
constexpr Nanos kWebhookStallLimit =
    40 * kSecond;  // Longer than the longest pause between two tries.

struct Progress {
  bool done = false;
  std::string positions;  // Changes whenever a reader gets further.
};

absl::StatusOr<store::TxnResult> Run(node::Participant& self, store::Txn txn) {
  return self.loop().Await<absl::StatusOr<store::TxnResult>>(
      [&](auto done) { self.store().Run(std::move(txn), done); });
}

// Done when no result is newer than the alerter's position, and no event than any webhook's.
absl::StatusOr<Progress> ReadProgress(node::Participant& self) {
  NP_ASSIGN_OR_RETURN(const store::TxnResult read,
                      Run(self, {.then = {store::Get({delivery::kAlertCursorKey}),
                                          store::Get(delivery::WebhookCursors())}}));
  if (read.entries[0].empty()) return Progress{};
  Progress progress;
  store::Txn check;
  const auto require = [&](const delivery::Log& log, const Position& at) {
    check.conditions.push_back(store::UnchangedSince(log.keys.From(at.Oldest()), at.done));
    progress.positions += at.ToString() + ' ';
  };
  NP_ASSIGN_OR_RETURN(const Position alerted, Position::Parse(read.entries[0][0].value));
  require(delivery::kResultLog, alerted);
  for (const Position& at : delivery::WebhookPositions(self.cluster().config, read.entries[1])) {
    require(delivery::kEventLog, at);
  }
  NP_ASSIGN_OR_RETURN(const store::TxnResult checked, Run(self, std::move(check)));
  progress.done = checked.succeeded;
  return progress;
}

}  // namespace

absl::Status AwaitWebhooks(node::Participant& self) {
  if (delivery::WebhookUrls(self.cluster().config).empty()) return absl::OkStatus();
  std::string positions;
  for (Nanos moved = net::SteadyNow(); net::SteadyNow() - moved < kWebhookStallLimit;) {
    if (const absl::StatusOr<Progress> progress = ReadProgress(self); progress.ok()) {
      if (progress->done) return absl::OkStatus();
      if (positions != progress->positions) moved = net::SteadyNow();
      positions = progress->positions;
    }
    NP_RETURN_IF_ERROR(self.loop().Sleep(kPollGap));
  }
  return absl::UnavailableError(
      fmt::format("the results are whole, but some alerts were not posted: a webhook took no "
                  "event for {} s. With --dir, the planners' logs say why",
                  kWebhookStallLimit / kSecond));
}

}  // namespace needlepoint::replay
