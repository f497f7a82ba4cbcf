#include "stream/links.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int kCongestedFraction = 3;  // Of a pull's life.
constexpr int kLagWindows = 3;  // For so long after most links were slow, that is expected again.
constexpr size_t kMostUnheard = 16;  // That peers are asked to probe.

}  // namespace

Links::State Links::StateOf(uint32_t switch_index) const {
  if (switch_index >= links_.size()) return State::kPrompt;
  const Timing& timing = context_.timing;
  const Link& link = links_[switch_index];
  const Nanos awake = context_.clock.last_awake();
  const Nanos owed = awake - link.unanswered_since.value_or(awake);
  // One that shows that it is alive may be in time for the next window.
  const int waits = link.unanswered_since && link.heard > link.unanswered_since ? 2 : 1;
  if (owed > waits * timing.switch_wait + 2 * usual_lag()) return State::kSilent;
  if (link.last_lags[1] + timing.round_trip > Patience()) return State::kSlow;
  if (owed > Patience()) return State::kOverdue;
  const bool late = owed >= timing.round_trip + usual_lag() || awake < link.rests_until;
  return late ? State::kLate : State::kPrompt;
}

// The patience is that of now, as the first of many slow answers seems an exception when it comes.
bool Links::IsAtFault(uint32_t switch_index, Window window) const {
  if (switch_index >= links_.size()) return false;
  const Link& link = links_[switch_index];
  const bool can_answer =
      link.owed <= link.sealed ||
      (link.owed != kNever && context_.SinceClose(link.owed) >= context_.timing.switch_wait);
  const Nanos longest = std::max(can_answer ? context_.clock.Awake() - link.owed_since : 0,
                                 link.stalled_in >= window ? link.stall : 0);
  const State state = StateOf(switch_index);
  return longest > Patience() || state == State::kSlow || state == State::kSilent;
}

bool Links::HasBeenLate(uint32_t switch_index) const {
  return switch_index < links_.size() && context_.clock.Awake() < links_[switch_index].late_until;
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

void Links::NoteSent(uint32_t switch_index, Window window, Nanos answerable, bool is_probe) {
  Link& link = links_[switch_index];
  // Further pulls do not put off the probe for one that is not answered.
  if (!link.unanswered_since || is_probe) link.last_sent = answerable;
  if (!link.unanswered_since) link.unanswered_since = answerable;
  if (window == 0 || window >= link.owed) return;
  link.owed = window;
  link.owed_since = answerable;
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

void Links::NoteAnswer(uint32_t switch_index, const protocol::Report& report, bool settles) {
  Link& link = links_[switch_index];
  link.heard = context_.clock.Awake();
  link.doubted = false;
  link.holds_from = report.holds_from;
  link.down_since = report.link_down_since;
  if (!settles) return;
  // When most switches were silent and one comes back, the fault was probably this node's.
  // A pull may have waited for the new connection, so a link that is back can count as slow.
  const Nanos long_ago = *link.heard - context_.timing.silent_after - 2 * usual_lag();
  if ((StateOf(switch_index) >= State::kOverdue && !ReachesMostSwitches()) ||
      (link.unanswered_since.value_or(kNever) <= long_ago && MostOweSince(long_ago)))
    ForgiveSilence();
  const Nanos took = *link.heard - link.owed_since;
  if (std::exchange(link.owed, kNever) <= link.sealed && took > Patience()) {
    link.stall = std::max(took, link.stalled_in == link.sealed ? link.stall : 0);
    link.stalled_in = link.sealed;
  }
  link.sealed = std::max(link.sealed, report.window);
  if (StateOf(switch_index) >= State::kSlow)
    link.late_until = context_.clock.Awake() + context_.timing.window;
  link.unanswered_since.reset();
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

// A switch that has just come back answers one node a little sooner than another.
void Links::CompareWithPeers() {
  const Timing& timing = context_.timing;
  const Nanos awake = context_.clock.Awake();
  unheard_.clear();
  peers_reach_more_ = false;
  for (const uint32_t index : context_.roster.witnesses) {
    if (index >= links_.size()) break;
    const bool overdue = StateOf(index) >= State::kOverdue;
    auto& heard = links_[index].heard_by_peers;
    if (!overdue || (heard && awake - heard->second > timing.silent_after)) heard.reset();
    peers_reach_more_ |= heard && heard->second - heard->first >= timing.patience;
    if (overdue) unheard_.push_back(index);
  }
  if (!ReachesMostSwitches()) unheard_.clear();
  unheard_.resize(std::min(unheard_.size(), kMostUnheard));
}

bool Links::PeersHearMore() const {
  return std::ranges::any_of(
      unheard_, [&](uint32_t index) { return links_[index].heard_by_peers.has_value(); });
}

void Links::NoteHeardByPeer(uint32_t switch_index) {
  if (StateOf(switch_index) < State::kOverdue) return;
  auto& heard = links_[switch_index].heard_by_peers;
  const Nanos awake = context_.clock.Awake();
  heard = {heard ? heard->first : awake, awake};
}

void Links::ForgiveSilence() {
  for (uint32_t index = 0; index < links_.size(); ++index) ForgiveSilence(index);
}

void Links::ForgiveSilence(uint32_t switch_index) {
  if (switch_index >= links_.size()) return;
  Link& link = links_[switch_index];
  if (link.unanswered_since) link.unanswered_since = context_.clock.Awake();
  link.owed_since = context_.clock.Awake();
}

std::optional<bool> Links::Answers(uint32_t switch_index) {
  if (switch_index >= links_.size()) return false;
  Link& link = links_[switch_index];
  if (StateOf(switch_index) >= State::kOverdue) return false;
  if (link.heard && context_.clock.Awake() - *link.heard < context_.timing.probe_interval)
    return true;
  link.doubted = true;
  return std::nullopt;
}

bool Links::MostOweSince(Nanos time) const {
  return most_owe_from_ <= time && context_.roster.HoldsForMost([&](uint32_t index) {
    return index < links_.size() && links_[index].unanswered_since.value_or(kNever) <= time;
  });
}

bool Links::MayBeCutOff() const {
  return PeersHearMore() ||
         MostOweSince(context_.clock.Awake() - context_.timing.round_trip - usual_lag());
}

bool Links::ReachesMostSwitches() const {
  const Timing& timing = context_.timing;
  if (context_.clock.Awake() - most_owe_from_ <= std::min(timing.patience, timing.switch_wait))
    return true;
  return !context_.roster.HoldsForMost(
      [&](uint32_t index) { return StateOf(index) >= State::kOverdue; });
}

}  // namespace needlepoint::stream
