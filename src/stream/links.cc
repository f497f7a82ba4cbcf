#include "stream/links.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int kSlowLagFraction = 3;  // Of a pull's life.
constexpr int kLagWindows = 4;       // For so long after a slow answer, others are expected.
constexpr size_t kMostUnheard = 16;  // That peers are asked to probe.

// A node that is cut off after it still shows that in time for a successor.
Nanos MostLagOfOneAnswer(const Timing& timing) { return timing.silent_after * 3 / 8; }

}  // namespace

Links::State Links::StateOf(uint32_t switch_index) const {
  if (switch_index >= links_.size()) return State::kPrompt;
  const Link& link = links_[switch_index];
  return link.silent ? State::kSilent : Overdue(link) ? State::kOverdue : State::kPrompt;
}

bool Links::Overdue(const Link& link) const {
  return link.unanswered_since && context_.clock.Awake() - *link.unanswered_since >
                                      context_.timing.straggler_wait + Leeway(link);
}

bool Links::IsSlow(uint32_t switch_index) const {
  return links_[switch_index].lag > context_.timing.pull_life / kSlowLagFraction;
}

bool Links::TakesPulls(uint32_t switch_index) const {
  const Link& link = links_[switch_index];
  const Nanos awake = context_.clock.Awake();
  // What waits for a slow link here goes in one pull, and does not lengthen the link's queue.
  const bool is_busy = IsSlow(switch_index) && link.unanswered_since.value_or(kNever) <= awake;
  return !link.silent && !is_busy && awake >= link.rests_until;
}

void Links::NoteSent(uint32_t switch_index, Nanos answerable, bool is_probe) {
  Link& link = links_[switch_index];
  // Further pulls do not put off the probe for one that is not answered.
  if (!link.unanswered_since || is_probe) link.last_sent = answerable;
  if (!link.unanswered_since) link.unanswered_since = answerable;
}

void Links::NoteWorstLag(Link& link, Nanos lag) const {
  if (lag < link.lag / 2) return;
  link.lag = std::max(link.lag, lag);
  link.lagged = context_.clock.Awake();
}

void Links::NoteLag(uint32_t switch_index, Nanos lag) {
  if (switch_index >= links_.size()) return;
  Link& link = links_[switch_index];
  link.last_lags = {link.last_lags[1], lag};
  const Nanos queue = std::ranges::min(link.last_lags);
  link.queue = std::max(link.queue, queue);
  NoteWorstLag(link, queue);
  // Pulls would expire in such a queue, and so only keep it from draining.
  const bool clogged = queue > context_.timing.pull_life + context_.timing.slow_link_grace;
  link.rests_until = clogged ? context_.clock.Awake() + queue : 0;
}

void Links::NoteAnswer(uint32_t switch_index, const protocol::Report& report, Nanos lag,
                       bool settles) {
  Link& link = links_[switch_index];
  link.heard = context_.clock.Awake();
  link.doubted = false;
  link.holds_from = report.holds_from;
  link.down_since = report.link_down_since;
  if (settles) {
    // When most switches were silent and one comes back, the fault was probably this node's.
    if (Overdue(link) && !ReachesMostSwitches()) ForgiveSilence();
    link.unanswered_since.reset();
    link.silent = false;
  }
  NoteWorstLag(link, lag);
}

void Links::FindUsualLag() {
  const Nanos since = context_.clock.Awake() - kLagWindows * context_.timing.window;
  std::vector<Nanos> lags;
  for (Link& link : links_) {
    // A queue that has grown shorter may still be long.
    if (link.lag > 0 && link.lagged < since) {
      link.lagged = link.heard.value_or(0);
      link.lag = link.queue =
          link.lagged < since ? 0 : std::max<Nanos>(std::ranges::min(link.last_lags), 0);
    }
    if (link.lag > 0) lags.push_back(ExpectedLag(link));
  }
  const int64_t half = context_.switches() / 2;
  if (std::ssize(lags) > half) std::ranges::nth_element(lags, lags.begin() + half, std::greater());
  usual_lag_ = std::ssize(lags) > half ? lags[half] : 0;
}

// A lasting queue counts in full, as probes and takeovers would keep it long.
Nanos Links::ExpectedLag(const Link& link) const {
  return std::min(link.lag, std::max(link.queue, MostLagOfOneAnswer(context_.timing)));
}

// What every wait for the switch is prolonged by.
Nanos Links::Leeway(const Link& link) const { return 2 * std::max(ExpectedLag(link), usual_lag_); }

// It goes by the queue of now, so that a link that is fast again soon makes up for lost pulls.
Nanos Links::ProbeGap(uint32_t switch_index) const {
  const Link& link = links_[switch_index];
  const Nanos usual = std::min(Leeway(link), 2 * MostLagOfOneAnswer(context_.timing));
  return context_.timing.probe_interval +
         std::max(usual, 2 * std::min(link.queue, std::ranges::min(link.last_lags)));
}

Nanos Links::Patience() const { return context_.timing.straggler_wait + UsualLeeway(); }

std::vector<uint32_t> Links::Laggards() const {
  const Nanos most_lag = Patience() - context_.timing.round_trip;
  std::vector<uint32_t> laggards;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    if (links_[index].lag > most_lag) laggards.push_back(index);
  }
  return laggards;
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
  none_owes_before_ = awake;
  for (Link& link : links_) {
    none_owes_before_ = std::min(none_owes_before_, link.unanswered_since.value_or(kNever));
    if (Overdue(link)) lapse_ = std::max(lapse_, link.unanswered_since);
    link.silent = link.unanswered_since &&
                  awake - *link.unanswered_since > context_.timing.silent_after + Leeway(link);
  }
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
    const bool overdue = Overdue(links_[index]);
    auto& heard = links_[index].heard_by_peers;
    if (!overdue || (heard && awake - heard->second > timing.silent_after)) heard.reset();
    peers_reach_more_ |= heard && heard->second - heard->first >= timing.straggler_wait;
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
  link.silent = false;
}

std::optional<bool> Links::Answers(uint32_t switch_index) {
  if (switch_index >= links_.size()) return false;
  Link& link = links_[switch_index];
  if (Overdue(link)) return false;
  if (link.heard && context_.clock.Awake() - *link.heard < context_.timing.probe_interval)
    return true;
  link.doubted = true;
  return std::nullopt;
}

bool Links::MostOweSince(Nanos time) const {
  return none_owes_before_ <= time && context_.roster.HoldsForMost([&](uint32_t index) {
    return index < links_.size() && links_[index].unanswered_since.value_or(kNever) <= time;
  });
}

bool Links::ReachesMostSwitches() const {
  if (context_.clock.Awake() - none_owes_before_ <= context_.timing.straggler_wait) return true;
  return !context_.roster.HoldsForMost(
      [&](uint32_t index) { return index < links_.size() && Overdue(links_[index]); });
}

}  // namespace needlepoint::stream
