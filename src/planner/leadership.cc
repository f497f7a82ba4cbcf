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

// A leader may have the CPU or the link for its beats, which are small, and for little else.
constexpr Window kLaggingWindows = 2;
constexpr Nanos kLaggingTime = 2 * kSecond;
constexpr int kUnreadBeatsBeforeTakeover = 10;
constexpr int kUnjudgedBeatsBeforeTakeover = 120;
constexpr int kMostPatienceDoublings = 6;  // The work may be slow for any leader.

}  // namespace

// A follower writes only a key that is absent, or if all is still as it last saw it.
std::vector<store::Condition> Leadership::MayWrite(const std::string& name) const {
  const auto held_by = [](const std::string& planner) {
    return store::Condition{store::Condition::Kind::kValueEquals, {kLeaderKey}, 0, planner};
  };
  if (leading_) return {held_by(name)};
  // After a pause, what it has seen may be long over.
  const bool is_fresh = context_.environment.Now() - beat_began_ < 3 * kLeaderBeat;
  if (is_fresh && (read_.is_too_long || judged_.is_too_long)) return {held_by(leader_)};
  return {
      {.range = {kLeaderKey}, .revision = still_beats_ >= kStillBeatsBeforeTakeover ? seen_ : 0}};
}

void Leadership::NoteWork(const store::TxnResult& read) {
  if (context_.cluster.unpaced) return;
  const bool is_led = !read.succeeded && !read.entries[0].empty();
  const std::string before = std::exchange(leader_, is_led ? read.entries[0][0].value : "");
  if (!is_led) {
    for (Lag* lag : {&read_, &judged_}) *lag = {.failed_leaders = lag->failed_leaders};
    return;
  }
  const Window settled = delivery::DecodeSettled(read.entries[2]);
  const auto cursor =
      delivery::Position::Parse(read.entries[1].empty() ? "" : read.entries[1][0].value);
  NoteLag(read_, cursor.ok() ? cursor->Oldest() : 0, settled, kUnreadBeatsBeforeTakeover,
          leader_ != before);
  NoteLag(judged_, delivery::DecodeSettled(read.entries[3]), settled, kUnjudgedBeatsBeforeTakeover,
          leader_ != before);
}

void Leadership::NoteLag(Lag& lag, Window mark, Window settled, int patience,
                         bool new_leader) const {
  const Nanos length = context_.WindowLength();
  if (settled - mark < std::max(kLaggingWindows, kLaggingTime / length)) {
    lag = {};
    return;
  }
  if (new_leader)
    lag = {.failed_leaders = std::min(lag.failed_leaders + 1, kMostPatienceDoublings)};
  patience <<= lag.failed_leaders;
  // It then gains half a window in each.
  const bool catches_up = 2 * (mark - lag.mark) >= 3 * patience * kLeaderBeat / length + 1;
  if (lag.beats == 0 || catches_up)
    lag = {.mark = mark, .settled = settled, .failed_leaders = lag.failed_leaders};
  lag.is_too_long = ++lag.beats > patience && settled > lag.settled;
}

bool Leadership::SurelyLeading() const {
  const Nanos since = context_.environment.Now() - beat_began_;
  return leading_ && (context_.cluster.unpaced || since < kStillBeatsBeforeTakeover * kLeaderBeat);
}

void Leadership::Beat() {
  const std::string name = std::to_string(context_.index);
  store::Txn txn{MayWrite(name),
                 {store::Put(kLeaderKey, name)},
                 {store::Get({kLeaderKey}), store::Get({delivery::kAlertCursorKey}),
                  store::kSettled.Read(), delivery::kEventLog.settled.Read()}};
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
