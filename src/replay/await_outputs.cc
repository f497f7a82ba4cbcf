#include "replay/await_outputs.h"

#include "delivery/alerter.h"
#include "delivery/output_cursor.h"
#include "store/keys.h"

namespace needlepoint::replay {
namespace {

using delivery::Position;

constexpr Nanos kPollGap = 50 * kMillisecond;
constexpr Nanos kOutputStallLimit =
    40 * kSecond;  // Longer than the longest pause between two tries.

struct Progress {
  bool done = false;
  std::string positions;  // Changes whenever a reader gets further.
};

absl::StatusOr<store::TxnResult> Run(node::Participant& self, store::Txn txn) {
  return self.loop().Await<absl::StatusOr<store::TxnResult>>(
      [&](auto done) { self.store().Run(std::move(txn), done); });
}

// Done when no result is newer than the alerter's position, and no line than any output's.
absl::StatusOr<Progress> ReadProgress(node::Participant& self) {
  NP_ASSIGN_OR_RETURN(const store::TxnResult read,
                      Run(self, {.then = {store::Get({delivery::kAlertCursorKey}),
                                          store::Get(delivery::OutputCursors()),
                                          store::Get(delivery::AllOutputNotes())}}));
  if (read.entries[0].empty()) return Progress{};
  Progress progress;
  store::Txn check;
  const auto require = [&](const delivery::Log& log, const Position& at) {
    check.conditions.push_back(store::UnchangedSince(log.keys.From(at.Oldest()), at.done));
    progress.positions += at.ToString() + ' ';
  };
  NP_ASSIGN_OR_RETURN(const Position alerted, Position::Parse(read.entries[0][0].value));
  require(delivery::kResultLog, alerted);
  bool refused = false;
  for (const delivery::Destination& output : delivery::DestinationsOf(self.cluster().config)) {
    require(output.log(), output.PositionIn(read.entries[1]).value_or(Position{}));
    refused |= output.HasRefusedIn(read.entries[2]);
  }
  NP_ASSIGN_OR_RETURN(const store::TxnResult checked, Run(self, std::move(check)));
  progress.done = checked.succeeded && !refused;
  return progress;
}

}  // namespace

absl::Status AwaitOutputs(node::Participant& self) {
  if (delivery::DestinationsOf(self.cluster().config).empty()) return absl::OkStatus();
  std::string positions;
  for (Nanos moved = net::SteadyNow(); net::SteadyNow() - moved < kOutputStallLimit;) {
    if (const absl::StatusOr<Progress> progress = ReadProgress(self); progress.ok()) {
      if (progress->done) return absl::OkStatus();
      if (positions != progress->positions) moved = net::SteadyNow();
      positions = progress->positions;
    }
    NP_RETURN_IF_ERROR(self.loop().Sleep(kPollGap));
  }
  return absl::UnavailableError(fmt::format(
      "the results are whole, but not all was sent: a webhook or another output took nothing "
      "for {} s. With --dir, the planners' logs say why",
      kOutputStallLimit / kSecond));
}

}  // namespace needlepoint::replay
