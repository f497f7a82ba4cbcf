#include "stream/links.h"

#include <algorithm>

#include "packet/timeline.h"

namespace needlepoint::stream {
namespace {

constexpr int kCongestedFraction = 3;  // Of a pull's life.
constexpr int kLagWindows = 3;   // For so long after most links were slow, that is expected again.
constexpr int kMostDoubts = 16;  // The switches that one ping has this node probe.

}  // namespace

Links::State Links::StateOf(uint32_t switch_index) const {
  if (switch_index >= links_.size()) return State::kPrompt;
  const Timing& timing = context_.timing;
  const Link& link = links_[switch_index];
  const Nanos awake = context_.clock.last_awake();
  const Nanos owed = awake - link.unanswered_since.value_or(awake);
  // One that is alive when the next window closes may be in time for that.
  const Nanos alive_for = link.heard.value_or(0) - link.unanswered_since.value_or(awake);
  const int waits = alive_for > timing.window - timing.probe_interval ? 2 : 1;
  if (awake - link.silent_since > waits * timing.switch_wait + 2 * usual_lag())
    return State::kSilent;
  if (owed - std::max<Nanos>(alive_for, 0) > Patience() + std::max<Nanos>(link.last_lags[1], 0))
    return State::kOverdue;
  if (link.last_lags[1] + timing.round_trip > Patience()) return State::kSlow;
  const bool late = owed >= timing.round_trip + usual_lag() || awake < link.rests_until;
  return late ? State::kLate : State::kPrompt;
}

// A window counts once the switch has shown that it is sealed, or once it has to be.
Window Links::LastAnswerable(const Link& link) const {
  const Timing& timing = context_.timing;
  return std::max(link.sealed,
                  WindowOf(context_.clock.Trace() - timing.LatestSeal(), timing.window) - 1);
}

// The patience is that of now, as the first of many slow answers seems an exception when it comes.
bool Links::IsAtFault(uint32_t switch_index, Window window) const {
  if (switch_index >= links_.size()) return false;
  const Timing& timing = context_.timing;
  const Link& link = links_[switch_index];
  const State state = StateOf(switch_index);
  if (state == State::kSilent) return ReachesSwitches() || IsConfirmed(switch_index);
  if (window > LastAnswerable(link)) return false;
  const Nanos awake = context_.clock.Awake();
  const Nanos wait = link.owed <= std::max(window, link.sealed) ? awake - link.owed_since : 0;
  // After a late answer that leaves no time for the patience, it has only a round trip.
  const Nanos deadline = awake - context_.SinceClose(window) + timing.deadline;
  if (window <= link.sealed &&
      link.answered_late > deadline - timing.patience - timing.round_trip &&
      HasBeenLate(switch_index) && wait > timing.round_trip + usual_lag())
    return IsConfirmed(switch_index, /*by_last_wait=*/true);
  return (wait > Patience() || state == State::kSlow) && IsConfirmed(switch_index);
}

Nanos Links::StallSince(uint32_t switch_index, Window window, Nanos asked) const {
  if (switch_index >= links_.size()) return 0;
  const Stall& stall = links_[switch_index].stall;
  return stall.ended > asked && window <= stall.last ? stall.length : 0;
}

// A switch that has just come back answers one node a little sooner than another.
bool Links::IsConfirmed(uint32_t switch_index, bool by_last_wait) const {
  const Timing& timing = context_.timing;
  const Link& link = links_[switch_index];
  const Nanos awake = context_.clock.Awake();
  const auto& heard = link.heard_by_peers;
  if (heard && awake - heard->first >= timing.round_trip && awake - heard->second <= Patience())
    return false;
  // Two nodes that are cut off would confirm each other.
  if (peers_hear_more_ && !ReachesMostSwitches()) return false;
  // Peers take a second to find what a switch that has just stood still is doing again.
  by_last_wait |= link.was_mute && HasBeenLate(switch_index);
  return alone_ || link.confirmed >= awake - (by_last_wait ? timing.window : timing.patience);
}

bool Links::HasBeenLate(uint32_t switch_index) const {
  return switch_index < links_.size() &&
         links_[switch_index].answered_late > context_.clock.Awake() - context_.timing.window;
}

bool Links::IsCongested(uint32_t switch_index) const {
  return LagOf(links_[switch_index]) > context_.timing.pull_life / kCongestedFraction;
}

bool Links::TakesPulls(uint32_t switch_index) const {
  const Link& link = links_[switch_index];
  const Nanos awake = context_.clock.last_awake();
  // What waits for a slow link here goes in one pull, and does not lengthen the link's queue.
  const bool is_busy = IsCongested(switch_index) && link.unanswered_since.value_or(kNever) <= awake;
  return !is_busy && awake >= link.rests_until && StateOf(switch_index) != State::kSilent;
}

void Links::NoteSent(uint32_t switch_index, Window window, Nanos answerable, Purpose purpose) {
  Link& link = links_[switch_index];
  // Further pulls do not put off the probe for one that is not answered.
  if (!link.unanswered_since || purpose == Purpose::kProbe) link.last_sent = answerable;
  if (!link.unanswered_since) link.unanswered_since = answerable;
  const Window open = WindowOf(context_.clock.Trace(), context_.timing.window);
  const Nanos next_close = context_.clock.Awake() - context_.SinceClose(open);
  link.silent_since =
      std::min(link.silent_since, purpose == Purpose::kResult ? answerable : next_close);
  if (purpose == Purpose::kResult) link.needed_until = answerable + context_.timing.promised;
  NoteOwed(switch_index, window, answerable);
}

void Links::NoteOwed(uint32_t switch_index, Window window, Nanos answerable) {
  Link& link = links_[switch_index];
  if (window == 0 || window >= link.owed) return;
  if (link.owed > link.sealed) link.owed_since = answerable;
  link.owed = window;
}

void Links::RecentLag::Note(Nanos latest, Nanos now, Nanos memory) {
  if (now - seen > memory) lag = 0;
  if (latest < lag / 2) return;
  lag = std::max(lag, latest);
  seen = now;
}

void Links::NoteLag(uint32_t switch_index, Nanos lag) {
  if (switch_index >= links_.size()) return;
  Link& link = links_[switch_index];
  link.last_lags = {link.last_lags[1], lag};
  link.has_news = true;
  const Nanos queue = std::ranges::min(link.last_lags);
  // Pulls would expire in such a queue, and so only keep it from draining.
  const bool clogged = queue > context_.timing.pull_life + context_.timing.slow_link_grace;
  link.rests_until = clogged ? context_.clock.Awake() + queue : 0;
}

void Links::NoteUnsealed(uint32_t switch_index, Window window) {
  Link& link = links_[switch_index];
  if (StateOf(switch_index) != State::kSilent) link.heard = context_.clock.Awake();
  if (window <= link.owed) link.confirmed = context_.clock.Awake();
}

void Links::NoteAnswer(uint32_t switch_index, const protocol::Report& report, bool settles) {
  Link& link = links_[switch_index];
  const Nanos awake = context_.clock.Awake();
  link.doubted = false;
  link.holds_from = report.holds_from;
  link.down_since = report.link_down_since;
  if (!settles) return NoteUnsealed(switch_index, link.owed);
  // When most switches were silent and one comes back, the fault was probably this node's.
  // A pull may have waited for the new connection, so a link that is back can count as slow.
  const Nanos long_ago = awake - context_.timing.silent_after - 2 * usual_lag();
  if ((StateOf(switch_index) >= State::kOverdue && !ReachesMostSwitches()) ||
      (link.unanswered_since.value_or(kNever) <= long_ago && MostOweSince(long_ago)))
    ForgiveSilence();
  const Nanos took = awake - link.owed_since;
  if (link.owed != kNever && took > Patience() && link.owed <= LastAnswerable(link) &&
      IsConfirmed(switch_index))
    link.stall = {LastAnswerable(link), took, awake};
  const bool waited = awake - link.unanswered_since.value_or(awake) > Patience();
  if (waited || StateOf(switch_index) >= State::kSlow) {
    if (waited) link.was_mute = link.heard <= link.unanswered_since;
    link.answered_late = awake;
  }
  link.heard = link.answered = awake;
  link.sealed = std::max(link.sealed, report.window);
  link.owed = link.silent_since = kNever;
  link.unanswered_since.reset();
  link.heard_by_peers.reset();
}

// Switches that are late in turn do not add up to a slow network, so each link's lag is soon
// forgotten.
void Links::FindUsualLag() {
  const Timing& timing = context_.timing;
  const Nanos awake = context_.clock.Awake();
  std::vector<Nanos> lags;
  for (Link& link : links_) {
    // A lasting queue counts in full, as probes and takeovers would keep it long. One answer counts
    // for so little that a node which is cut off after it still shows that in time for a successor.
    const Nanos most = std::max(std::ranges::min(link.last_lags), timing.silent_after * 3 / 8);
    const bool is_news = std::exchange(link.has_news, false);
    link.recent.Note(is_news ? std::min(link.last_lags[1], most) : 0, awake, timing.window);
    if (link.recent.lag > 0) lags.push_back(link.recent.lag);
  }
  const int64_t half = context_.switches() / 2;
  if (std::ssize(lags) > half) std::ranges::nth_element(lags, lags.begin() + half, std::greater());
  usual_lag_.Note(std::ssize(lags) > half ? lags[half] : 0, awake, kLagWindows * timing.window);
}

// The next probe comes before the last has expired, so one is waiting whenever a late switch seals.
// But a queue that most links have would only grow by that. It is the queue of now that counts, so
// that a link that is fast again soon makes up for lost pulls.
Nanos Links::ProbeGap(uint32_t switch_index) const {
  const Link& link = links_[switch_index];
  const Nanos queue = std::min(std::ranges::min(link.last_lags), usual_lag());
  const Timing& timing = context_.timing;
  // Just before the deadline, the time that a lost probe costs is all that a run has left.
  const Nanos owed = link.unanswered_since ? context_.clock.Awake() - *link.unanswered_since : 0;
  const bool is_last_chance = owed > timing.window && owed < timing.switch_wait;
  return timing.probe_interval / (is_last_chance ? 4 : 1) +
         std::max(std::min(2 * LagOf(link), context_.timing.slow_link_grace), 2 * queue);
}

std::map<uint32_t, Window> Links::PortsDownSince(Window window) const {
  std::map<uint32_t, Window> all;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const std::optional<Window>& since = links_[index].down_since;
    if (since && *since <= window) all[index] = *since;
  }
  return all;
}

bool Links::HasHeardAll() const {
  return std::ranges::all_of(context_.roster.switches, [&](uint32_t index) {
    return index < links_.size() && links_[index].heard;
  });
}

void Links::Tick() {
  const Nanos awake = context_.clock.Awake();
  FindUsualLag();
  Nanos earliest = awake;
  int64_t owing = 0;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const std::optional<Nanos>& since = links_[index].unanswered_since;
    if (!since) continue;
    earliest = std::min(earliest, *since);
    owing += *since < awake ? 1 : 0;
    if (StateOf(index) >= State::kOverdue) lapse_ = std::max(lapse_, since);
  }
  most_owe_from_ = 2 * owing > std::ssize(context_.roster.witnesses) ? earliest : awake;
  CompareWithPeers();
}

void Links::CompareWithPeers() {
  const Timing& timing = context_.timing;
  const Nanos awake = context_.clock.Awake();
  unheard_.clear();
  peers_hear_more_ = peers_reach_more_ = false;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const State state = StateOf(index);
    auto& heard = links_[index].heard_by_peers;
    // One that is drained or removed matters only while results still ask it about old windows.
    const bool matters = state >= State::kSlow &&
                         (context_.roster.IsWitness(index) || awake < links_[index].needed_until);
    if (heard &&
        (!matters || awake - heard->second > std::max(timing.silent_after, timing.switch_wait)))
      heard.reset();
    if (matters) unheard_.push_back(index);
    // A link that is only slow is no reason for a takeover, as that would slow it further.
    if (!heard || state < State::kOverdue) continue;
    peers_hear_more_ = true;
    peers_reach_more_ |= awake - heard->first >= timing.round_trip;
  }
}

void Links::Testify(const std::vector<uint32_t>& asked, protocol::Pong& pong) {
  const Nanos lately = context_.clock.Awake() - context_.timing.probe_interval;
  std::vector<uint32_t> unheard;
  // If most links are slow, probes would slow them more.
  int doubts = 2 * asked.size() > context_.roster.witnesses.size() ? 0 : kMostDoubts;
  for (const uint32_t index : asked) {
    if (index >= links_.size()) continue;
    Link& link = links_[index];
    if (StateOf(index) >= State::kSlow) {
      unheard.push_back(index);
    } else if (link.answered > lately) {
      pong.heard.push_back(index);
    } else if (!link.unanswered_since && doubts-- > 0) {
      link.doubted = true;
    }
  }
  if (!unheard.empty() && context_.roster.level >= protocol::kWitnessLevel)
    pong.unheard = std::move(unheard);
}

void Links::NoteTestimony(const protocol::Pong& pong) {
  const Nanos awake = context_.clock.Awake();
  for (const uint32_t index : pong.unheard.value_or(std::vector<uint32_t>())) {
    if (index < links_.size()) links_[index].confirmed = awake;
  }
  for (const uint32_t index : pong.heard) {
    if (index >= links_.size()) continue;
    Link& link = links_[index];
    // The peer may have heard it just before this node's wait began.
    if (awake - link.unanswered_since.value_or(awake) <= Patience()) continue;
    link.heard_by_peers = {link.heard_by_peers ? link.heard_by_peers->first : awake, awake};
    link.silent_since = std::max(link.silent_since, awake);
  }
}

void Links::ForgiveSilence() {
  for (uint32_t index = 0; index < links_.size(); ++index) ForgiveSilence(index);
}

void Links::ForgiveSilence(uint32_t switch_index) {
  if (switch_index >= links_.size()) return;
  Link& link = links_[switch_index];
  if (link.unanswered_since) link.unanswered_since = context_.clock.Awake();
  link.owed_since = context_.clock.Awake();
  link.silent_since = std::max(link.silent_since, link.owed_since);
  link.heard_by_peers.reset();
}

bool Links::MostOweSince(Nanos time) const {
  return most_owe_from_ <= time && context_.roster.HoldsForMost([&](uint32_t index) {
    return index < links_.size() && links_[index].unanswered_since.value_or(kNever) <= time;
  });
}

bool Links::ReachesMostSwitches() const {
  const Timing& timing = context_.timing;
  if (context_.clock.Awake() - most_owe_from_ <= std::min(timing.patience, timing.switch_wait))
    return true;
  return !context_.roster.HoldsForMost(
      [&](uint32_t index) { return StateOf(index) >= State::kOverdue; });
}

}  // namespace needlepoint::stream
