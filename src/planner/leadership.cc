#include "planner/leadership.h"

#include <spdlog/spdlog.h>

#include "store/keys.h"

namespace needlepoint::planner {
namespace {

using store::kLeaderKey;

// Shorter than other work's, as it is also how a planner learns that it has lost the store.
constexpr Nanos kLeaderBeat = control::kBeat / 2;
constexpr int kStillBeatsBeforeTakeover = 6;
// The store's client may wait far longer, while this planner's watchers miss their deadline.
constexpr Nanos kSilenceBeforeUnreachable = kSecond;

}  // namespace

void Leadership::Beat() {
  const std::string name = std::to_string(context_.index);
  // A follower writes only a key that is absent, or that is still as it last saw it.
  store::Condition may_write{.range = {kLeaderKey},
                             .revision = still_beats_ >= kStillBeatsBeforeTakeover ? seen_ : 0};
  if (leading_) may_write = {store::Condition::Kind::kValueEquals, {kLeaderKey}, 0, name};
  store::Txn txn{{may_write}, {store::Put(kLeaderKey, name)}, {store::Get({kLeaderKey})}};
  context_.environment.After(kSilenceBeforeUnreachable, [this, before = beats_answered_] {
    if (beats_answered_ == before) store_reachable_ = false;
  });
  context_.store.Run(std::move(txn), [this, name](absl::StatusOr<store::TxnResult> result) {
    // Watchers are better off staying through one failed call.
    context_.environment.After(
        !result.ok() && store_reachable_ ? control::kRetryDelay : kLeaderBeat, [this] { Beat(); });
    if (!result.ok()) return;
    ++beats_answered_;
    store_reachable_ = true;
    const bool held = !result->succeeded && !result->entries[0].empty();
    const bool leading = result->succeeded || (held && result->entries[0][0].value == name);
    if (leading && !leading_) spdlog::info("planner {} leads", name);
    leading_ = leading;
    const store::Revision modified = held ? result->entries[0][0].modified : 0;
    still_beats_ = held && modified == seen_ ? still_beats_ + 1 : 0;
    seen_ = modified;
  });
}

}  // namespace needlepoint::planner
