#include "stream/standby.h"

#include <bit>

namespace needlepoint::stream {

namespace {

constexpr int kLongestPingGapWindows = 2;

}  // namespace

int64_t Standby::MessagesPerSecond(const Timing& timing, int64_t nodes) {
  const int64_t pings = kSecond / timing.ping_interval + 1;
  // A node that wakes from a pause also gets the pings that piled up, whose gaps doubled.
  const auto longest_gap = static_cast<uint64_t>(kLongestPingGapWindows * timing.window);
  const auto doublings = static_cast<int64_t>(std::bit_width(longest_gap / timing.ping_interval));
  return (nodes - 1) * (2 * pings + doublings + 2);
}

Standby::Standby(const Context& context, const Ledger& ledger)
    : context_(context), ledger_(ledger), peers_(context.nodes()) {}

bool Standby::ShouldRun(const Account& account, const Debt& debt, bool able) {
  if (debt.rank == 0) return true;
  if (context_.cluster.unpaced) return false;
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  const Nanos close = timing.Close(debt.window);
  const Nanos seen_open = ledger_.LastSeenOpen(debt);

  // After an outage of the store every result is late, and the owners need time to catch up.
  const Nanos stuck_since = std::max({close, ledger_.LastStoreTrouble(), account.others_moved});
  const Nanos stuck_for = seen_open - stuck_since;
  if (stuck_for >= timing.regardless + (debt.rank - 1) * timing.next_in_line) return true;

  // Near successors do not wait for a store that is slow to say so, since they ping first.
  const bool overdue =
      debt.rank <= kNearRank
          ? std::max(seen_open, now - timing.store_patience) >= close + timing.overdue
          : stuck_for >= timing.overdue + (debt.rank - kNearRank) * timing.next_in_line;
  if (!overdue && !account.last_was_ours) return false;
  return PredecessorsYield(debt, able && now - ledger_.LastStoreTrouble() > timing.store_patience);
}

bool Standby::PredecessorsYield(const Debt& debt, bool outrank_unable) {
  bool yield = true;
  // All are pinged at once, so that two dead nodes take no longer than one.
  for (uint32_t rank = 0; rank < debt.rank; ++rank) {
    const Health health = Check(debt.succession.NodeAt(rank));
    if (health == Health::kAble) return false;
    yield &= health == Health::kSilent || (health == Health::kUnable && outrank_unable);
  }
  return yield;
}

Standby::Help Standby::HelpFor(const Debt& debt) {
  Help help = Help::kNone;
  for (uint32_t rank = 0; rank < std::min(kNearRank + 1, context_.nodes()); ++rank) {
    if (rank == debt.rank) continue;
    const Health health = Check(debt.succession.NodeAt(rank));
    if (health == Health::kAble) return Help::kAtHand;
    if (health != Health::kUnable) help = Help::kPerhaps;
  }
  return help;
}

Standby::Health Standby::Check(uint32_t node) {
  const Timing& timing = context_.timing;
  const Nanos awake = context_.clock.Awake();
  Peer& peer = peers_[node];
  // A ping from long ago may just have been lost.
  if (peer.checked && awake - *peer.checked > 2 * timing.window) peer.unanswered_since.reset();
  peer.checked = awake;
  // Pings pile up at a paused node, and count against its budget when it wakes, so they thin out.
  const Nanos silence = peer.unanswered_since ? *peer.pinged - *peer.unanswered_since : 0;
  const Nanos interval =
      std::max(timing.ping_interval, std::min(silence, kLongestPingGapWindows * timing.window));
  if (!peer.pinged || awake - *peer.pinged >= interval) {
    if (!peer.unanswered_since) peer.unanswered_since = awake;
    peer.pinged = awake;
    context_.environment.Send({messages::Role::kStream, node},
                              messages::Ping{context_.environment.Now()});
  }
  if (peer.unanswered_since && awake - *peer.unanswered_since >= timing.pong_wait) {
    return Health::kSilent;
  }
  if (!peer.ponged || awake - *peer.ponged > timing.ping_interval + timing.pong_wait) {
    return Health::kUnknown;
  }
  return peer.able ? Health::kAble : Health::kUnable;
}

void Standby::Receive(uint32_t node, const messages::Pong& pong) {
  // A node with another idea of the time cannot be relied on to close windows.
  if (!context_.clock.Compare({messages::Role::kStream, node}, pong.sent, pong.clock)) return;
  Peer& peer = peers_[node];
  peer.unanswered_since.reset();
  peer.ponged = context_.clock.Awake();
  peer.able = pong.able;
  context_.wake();
}

void Standby::Reset() {
  for (Peer& peer : peers_) peer = {.pinged = peer.pinged};
}

}  // namespace needlepoint::stream
