#include "stream/standby.h"

#include "program/limits.h"

namespace needlepoint::stream {

// After an outage of the store every result is late, and the owners need time to catch up.
Nanos Standby::StuckSince(const QueryState& state, const Pending& pending) const {
  return std::max(
      {context_.timing.Close(pending.window), results_.LastStoreTrouble(), state.others_caught_up});
}

// The switches may have dropped the window, so a result that another node holds cannot be made
// again. That node gets as long to commit it as it has had to wait.
bool Standby::MayBeHeld(const QueryState& state, const Pending& pending) const {
  const Nanos window = context_.timing.window;
  const Nanos since = StuckSince(state, pending);
  const Nanos waited = since - context_.timing.Close(pending.window);
  return waited > program::kSnapshotsHeld * window &&
         context_.clock.Trace() - since < std::min(waited, kMaxOpenWindows * window);
}

void Standby::NoteOwnState(Window closed, bool able) {
  able_ = able;
  if (!able) last_unable_ = context_.clock.Trace();
  behind_ = std::ranges::any_of(results_.Watched(), [&](const QueryState* state) {
    return !state->open.empty() && state->open.front().rank == 0 &&
           state->open.front().window <= closed - kWindowsUntilLate;
  });
}

Standby::Standing Standby::StandingOf(const QueryState& state, const Pending& pending) const {
  if (pending.rank == 0) return Standing::kDue;
  if (pending.rank == kNoRank) return Standing::kNotYet;
  const Timing& timing = context_.timing;
  const Nanos close = timing.Close(pending.window);
  const Nanos seen_open = state.read_at;

  const Nanos stuck_for = seen_open - StuckSince(state, pending);
  // If the near nodes are all alive and stuck, overload is likely, and more runs would add to it.
  const int64_t reluctance = pending.turn > kNearRank ? pending.turn - kNearRank : 1;
  // Behind slow links, the owner may wait until the last resort.
  const Nanos owners_end = std::min(timing.deadline + peers_.QueueAllowance(), timing.last_resort);
  const Nanos patience =
      owners_end + timing.round_trip + (pending.turn - 1) * reluctance * timing.next_in_line;
  // An owner that works off a backlog holds the later results too.
  if (stuck_for >= patience && !behind_ && !MayBeHeld(state, state.open.front()))
    return Standing::kDue;

  // The others ping nobody, and move up as those before them fail.
  if (pending.turn > kNearRank) return Standing::kNotYet;
  // Near successors do not wait for a store that is slow to say so, since they ping first.
  const bool overdue = std::max(seen_open, context_.clock.Trace() - timing.store_patience) >=
                       close + timing.store_patience;
  return overdue || state.last_was_ours ? Standing::kIfOthersYield : Standing::kNotYet;
}

bool Standby::PredecessorsYield(const QueryState& state, const Pending& pending) {
  const bool needs_proof = behind_ || MayBeHeld(state, pending);
  const bool outrank_unable = able_ && context_.clock.Trace() - results_.LastStoreTrouble() >
                                           context_.timing.store_patience;
  bool yield = true;
  // All are pinged at once, so that two dead nodes take no longer than one.
  for (uint32_t rank = 0; rank < pending.rank; ++rank) {
    const uint32_t node = pending.succession.NodeAt(rank);
    const Health health = peers_.Check(node);
    if (health == Health::kAble) return false;
    yield &= needs_proof
                 ? peers_.Silence(node) >= context_.timing.silent_after
                 : health == Health::kSilent ||
                       (health != Health::kUnknown && outrank_unable && !peers_.MayOnlyQueue(node));
  }
  return yield;
}

std::string_view Standby::CauseOfTakeover(const Pending& pending) const {
  switch (peers_.HealthOf(pending.succession.NodeAt(0))) {
    case Health::kSilent:
      return "does not answer";
    case Health::kCutOff:
      return "lacks switches";
    case Health::kLacksStore:
      return "lacks the store";
    default:
      return "has not committed in time";
  }
}

bool Standby::IsContested(const Pending& pending) const {
  bool contested =
      pending.succession.size() > 1 && last_unable_ > context_.timing.Close(pending.window);
  for (uint32_t rank = 0; rank < pending.rank; ++rank)
    contested |= peers_.HealthOf(pending.succession.NodeAt(rank)) != Health::kSilent;
  return contested;
}

bool Standby::Looms(const Pending& pending) const {
  if (pending.turn > kNearRank) return false;
  for (uint32_t rank = 0; rank < pending.rank; ++rank) {
    if (peers_.Silence(pending.succession.NodeAt(rank)) <= context_.timing.round_trip) return false;
  }
  return true;
}

Standby::Help Standby::HelpFor(const Pending& pending) {
  Help help = Help::kNone;
  for (uint32_t rank = 0; rank < std::min(kNearRank + 1, pending.succession.size()); ++rank) {
    if (rank == pending.rank) continue;
    const Health health = peers_.Check(pending.succession.NodeAt(rank));
    if (health == Health::kAble) return Help::kAtHand;
    if (health == Health::kCutOff) continue;
    help = std::max(help, health == Health::kSilent ? Help::kUnlikely : Help::kPerhaps);
  }
  return help;
}

}  // namespace needlepoint::stream
