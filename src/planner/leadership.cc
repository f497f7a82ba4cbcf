#include "planner/leadership.h"

#include <spdlog/spdlog.h>

#include "delivery/alerter.h"
#include "store/keys.h"

namespace needlepoint::planner {
namespace {

using store::kLeaderKey;

// Shorter than other work's, as it is also how a planner learns that it has lost the store.
constexpr Nanos kLeaderBeat = control::kBeat / 2;
constexpr int kStillBeatsBeforeTakeover = 6;
// The store's client may wait far longer, while this planner's watchers miss their deadline.
constexpr Nanos kSilenceBeforeUnreachable = kSecond;

// A leader's link may carry its beats, which are small, and nothing else.
constexpr int kSettlingsBeforeTakeover = 2;
constexpr int kIdleBeatsBeforeTakeover = 10;
constexpr int kMostPatienceDoublings = 6;  // The work may be slow for any leader.

}  // namespace

// A follower writes only a key that is absent, or if all is still as it last saw it.
std::vector<store::Condition> Leadership::MayWrite(const std::string& name) const {
  const auto held_by = [](const std::string& planner) {
    return store::Condition{store::Condition::Kind::kValueEquals, {kLeaderKey}, 0, planner};
  };
  if (leading_) return {held_by(name)};
  const int patience = kIdleBeatsBeforeTakeover << work_.failed_leaders;
  if (work_.settlings >= kSettlingsBeforeTakeover && work_.beats >= patience) {
    return {held_by(work_.leader),
            {.range = {delivery::kAlertCursorKey}, .revision = work_.alerts}};
  }
  return {
      {.range = {kLeaderKey}, .revision = still_beats_ >= kStillBeatsBeforeTakeover ? seen_ : 0}};
}

void Leadership::NoteWork(const store::TxnResult& read) {
  if (context_.cluster.unpaced) return;
  if (read.succeeded || read.entries[0].empty()) {
    work_.settlings = work_.beats = 0;
    return work_.leader.clear();
  }
  const auto modified = [&](size_t key) {
    return read.entries[key].empty() ? 0 : read.entries[key][0].modified;
  };
  const Work before = std::exchange(work_, {read.entries[0][0].value, modified(1), modified(2)});
  if (work_.alerts != before.alerts) return;
  const bool is_new = work_.leader != before.leader;
  work_.failed_leaders = std::min(before.failed_leaders + (is_new ? 1 : 0), kMostPatienceDoublings);
  if (is_new) return;
  work_.settlings = before.settlings + (work_.settled != before.settled ? 1 : 0);
  work_.beats = work_.settlings > 0 ? before.beats + 1 : 0;
}

bool Leadership::SurelyLeading() const {
  const Nanos since = context_.environment.Now() - beat_began_;
  return leading_ && (context_.cluster.unpaced || since < kStillBeatsBeforeTakeover * kLeaderBeat);
}

void Leadership::Beat() {
  const std::string name = std::to_string(context_.index);
  store::Txn txn{MayWrite(name),
                 {store::Put(kLeaderKey, name)},
                 {store::Get({kLeaderKey}), store::GetKeys({delivery::kAlertCursorKey}),
                  store::kSettled.Read()}};
  context_.environment.After(kSilenceBeforeUnreachable, [this, before = beats_answered_] {
    if (beats_answered_ == before) store_reachable_ = false;
  });
  context_.store.Run(std::move(txn), [this, name, began = context_.environment.Now()](
                                         absl::StatusOr<store::TxnResult> result) {
    // Watchers are better off staying through one failed call.
    context_.environment.After(
        !result.ok() && store_reachable_ ? control::kRetryDelay : kLeaderBeat, [this] { Beat(); });
    if (!result.ok()) return;
    ++beats_answered_;
    beat_began_ = began;
    store_reachable_ = true;
    const bool held = !result->succeeded && !result->entries[0].empty();
    const bool leading = result->succeeded || (held && result->entries[0][0].value == name);
    if (leading && !leading_) spdlog::info("planner {} leads", name);
    leading_ = leading;
    const store::Revision modified = held ? result->entries[0][0].modified : 0;
    still_beats_ = held && modified == seen_ ? still_beats_ + 1 : 0;
    seen_ = modified;
    NoteWork(*result);
  });
}

}  // namespace needlepoint::planner
