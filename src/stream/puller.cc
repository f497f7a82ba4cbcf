#include "stream/puller.h"

#include <algorithm>
#include <cmath>

#include "base/wire.h"
#include "packet/timeline.h"

namespace needlepoint::stream {
namespace {

// A pull is remembered for this many lives, so that a late answer can still be used.
constexpr int kRememberedLives = 4;
// A report must fit in one message. The first does with ordinary packets, the second with any.
constexpr int64_t kMaxPullTuples = 30'000;
constexpr int64_t kSafePullTuples = 512;
// In a probe interval. When all switches are slow, probing them all would only slow them more.
constexpr int64_t kMostVainProbes = 32;
constexpr size_t kMostUnheard = 16;  // That peers are asked to probe.

// The statistics take the size of one pull in so many, as that encodes it a second time.
constexpr uint64_t kPullsPerSizeSample = 17;

constexpr int64_t kLeastAskTuples = 8;  // That an ask is cut down to.

int64_t RoundUp(double tuples) { return static_cast<int64_t>(std::ceil(tuples)); }

void CutDown(SwitchRequest& request, int64_t most) {
  if (request.Cost() <= most) return;
  const double booked = request.Booked();
  request.asks.resize(std::min<int64_t>(std::ssize(request.asks), most));
  for (program::Ask& ask : request.asks) {
    ask.limit = std::min<int64_t>(ask.limit, most / std::ssize(request.asks) - 1);
  }
  request.fill = std::min(booked / static_cast<double>(request.Cost()), 1.0);
}

}  // namespace

int64_t SwitchRequest::Cost() const {
  int64_t cost = 0;
  for (const program::Ask& ask : asks) cost += int64_t{ask.limit} + 1;
  return cost;
}

double SwitchRequest::Booked() const { return fill * static_cast<double>(Cost()); }

// Ids start at random, so that answers to an earlier process are not mistaken for this one's.
Puller::Puller(const Context& context, timekeeping::ClusterClock& time)
    : context_(context), time_(time), next_id_(context.environment.Random() / 4 + 1) {}

void Puller::Add(uint32_t switch_index, const std::shared_ptr<SwitchRequest>& request) {
  if (switch_index >= links_.size()) links_.resize(switch_index + 1);
  CutDown(*request,
          std::clamp<int64_t>(context_.budget.share() - 1, 1, MostTuples(links_[switch_index])));
  links_[switch_index].requests.push_back(request);
  has_new_ = has_unsent_ = true;
}

int64_t Puller::MostTuples(const Link& link) const {
  const bool recent = context_.clock.Awake() - link.limited < context_.timing.window;
  return link.most_tuples > 0 && recent ? link.most_tuples : kMaxPullTuples;
}

// After a second loss, the answer may have been too large to send.
void Puller::NoteLoss(Link& link, SwitchRequest& request) {
  if (++request.losses < 2 || request.Cost() <= kSafePullTuples) return;
  link.most_tuples = std::max({request.Cost() / 4, kSafePullTuples, 2 * std::ssize(request.asks)});
  link.limited = context_.clock.Awake();
  CutDown(request, link.most_tuples);
}

// A pull that leaves before the close waits at the switch.
Nanos Puller::AnswerableAt(Window window) const {
  return context_.clock.Awake() +
         std::clamp<Nanos>(-context_.SinceClose(window), 0, context_.PullLead());
}

bool Puller::BetweenRounds() const {
  return round_pulls_ == 0 || context_.clock.Awake() >= round_due_;
}

void Puller::Flush() {
  // The node looks for work far more often than a walk over a thousand switches finds any.
  if (!std::exchange(ticked_, false) && !has_unsent_) return;
  const std::vector<uint32_t>& serving = context_.roster.switches;
  if (!serving.empty() && serving.back() >= links_.size()) links_.resize(serving.back() + 1);
  if (links_.empty()) return;
  if (std::exchange(has_new_, false)) {
    ++round_;
    round_pulls_ = 0;
  }
  bool room = true;
  const uint32_t first = first_in_turn_;
  // Half of what nobody has booked saves a second pull where answers are larger than expected.
  const int64_t slack = std::max<int64_t>(context_.budget.Available() - Backlog() - held_, 0) / 2 /
                        std::ssize(links_);
  has_unsent_ = false;
  for (uint32_t turn = 0; turn < links_.size(); ++turn) {
    const uint32_t index = (first + turn) % links_.size();
    Link& link = links_[index];
    std::erase_if(link.requests, [](const auto& weak) {
      const auto request = weak.lock();
      return !request || request->answered;
    });
    // A switch that found no room keeps its turn, or smaller pulls could pass it for ever.
    if (room && !link.silent && !SendRequests(index, slack)) {
      room = false;
      first_in_turn_ = index;
    }
    for (const auto& weak : link.requests) {
      const auto request = weak.lock();
      if (request->pull != 0) continue;
      has_unsent_ = true;
      request->held_back |= !link.silent;
    }
  }
  SendProbes();
}

void Puller::SendProbes() {
  const Nanos awake = context_.clock.Awake();
  const Nanos interval = context_.timing.probe_interval;
  const uint32_t first = first_to_probe_;
  for (uint32_t turn = 0; turn < links_.size(); ++turn) {
    const uint32_t index = (first + turn) % links_.size();
    const Link& link = links_[index];
    if (link.requests.empty() && !std::ranges::binary_search(context_.roster.switches, index)) {
      continue;
    }
    if (link.last_sent && awake - *link.last_sent < interval) continue;
    // Whether one switch is down or this node is cut off shows only by asking the others.
    const bool untried = lapse_ ? link.last_sent <= lapse_ : !link.last_sent && !time_.Agreed();
    if (!untried && !(NeedsProbe(link) && vain_probes_.At(awake) < kMostVainProbes)) continue;
    if (context_.budget.Available() <= 0) return;
    Probe(index);
    if (untried) continue;
    vain_probes_.Add(1, awake + interval);
    first_to_probe_ = index + 1;
  }
}

// Not for long, as a switch that has not answered at all would be named as missing.
bool Puller::Yields(const SwitchRequest& request) const {
  return request.retried && !request.assured &&
         context_.clock.Awake() - request.last_sent < context_.timing.straggler_wait;
}

bool Puller::SendRequests(uint32_t switch_index, int64_t slack) {
  Sent sent{.switch_index = switch_index};
  std::vector<program::Ask> asks;
  int64_t cost = 1;
  double booked = 1;
  const auto send = [&] {
    sent.grant = std::min({std::exchange(cost, 1), RoundUp(std::exchange(booked, 1)) + slack,
                           context_.budget.Available()});
    Send(std::exchange(sent, {.switch_index = switch_index}), std::exchange(asks, {}));
  };
  bool all = true;
  for (const auto& weak : links_[switch_index].requests) {
    const auto request = weak.lock();
    if (request->pull != 0) continue;
    const int64_t most = request->first_sent ? kSafePullTuples : MostTuples(links_[switch_index]);
    if (!sent.parts.empty() && cost + request->Cost() > most) send();
    const int64_t left = context_.budget.Available() - RoundUp(booked + request->Booked());
    if (Yields(*request) && left < held_) continue;
    all = left >= 0;
    if (!all) break;
    // Or it could take all that is booked for the requests after it.
    CutDown(*request,
            RoundUp(2 * request->Booked()) + slack + kLeastAskTuples * std::ssize(request->asks));
    cost += request->Cost();
    booked += request->Booked();
    sent.window = std::max(sent.window, request->window);
    sent.parts.push_back({request, static_cast<uint32_t>(request->asks.size())});
    asks.insert(asks.end(), request->asks.begin(), request->asks.end());
    request->pull = next_id_;
    request->last_sent = AnswerableAt(request->window);
    if (!request->first_sent) request->first_sent = request->last_sent;
  }
  if (!sent.parts.empty()) send();
  return all;
}

bool Puller::NeedsProbe(const Link& link) const {
  return link.unanswered_since || link.doubted || time_.NeedsAnswers() ||
         std::ranges::any_of(link.requests, [](const auto& e) { return e.lock()->pull != 0; });
}

// A probe waits for the same seal as the asks before it, so it overtakes only ones that were lost.
// One for a switch in doubt names the last closed window, which an answer shows to be sealed. Any
// other names no window, and so is answered whatever this node's clock says.
void Puller::Probe(uint32_t switch_index) {
  Sent probe{.switch_index = switch_index};
  for (const auto& weak : links_[switch_index].requests) {
    const Window window = weak.lock()->window;
    if (probe.window == 0 || context_.SinceClose(window) >= 0)
      probe.window = std::max(probe.window, window);
  }
  if (probe.window == 0 && links_[switch_index].doubted && time_.Agreed()) {
    probe.window = WindowOf(context_.clock.Trace(), context_.timing.window) - 1;
  }
  Send(std::move(probe), {});
}

void Puller::Send(Sent sent, std::vector<program::Ask> asks) {
  sent.clock = time_.Now();
  sent.steady = time_.Steady();
  sent.awake = context_.clock.Awake();
  Link& link = links_[sent.switch_index];
  const Nanos answerable = AnswerableAt(sent.window);
  // Further pulls do not put off the probe for one that is not answered.
  if (!link.unanswered_since || sent.parts.empty()) link.last_sent = answerable;
  if (!link.unanswered_since) link.unanswered_since = answerable;
  if (!sent.parts.empty()) {
    sent.round = round_;
    ++round_pulls_;
    round_due_ = answerable + context_.timing.round_trip;
  }
  context_.budget.Grant(sent.grant);
  int64_t items = 1;
  for (const program::Ask& ask : asks) items += ask.Items();
  protocol::Pull pull{next_id_,
                      sent.window,
                      sent.clock,
                      sent.clock + context_.timing.pull_life,
                      std::move(asks),
                      sent.grant - 1,
                      sent.clock - context_.timing.clock_tolerance,
                      time_.Agreed()};
  context_.budget.NoteRequest(items, pull.id % kPullsPerSizeSample == 0
                                         ? kPullsPerSizeSample * wire::Encode(pull).size()
                                         : 0);
  context_.environment.Send({protocol::Role::kSwitch, sent.switch_index}, std::move(pull));
  sent_.emplace(next_id_++, std::move(sent));
}

void Puller::Tick() {
  ticked_ = true;
  const Nanos awake = context_.clock.Awake();
  const Nanos life = context_.timing.grant_life;
  for (auto pull = sent_.begin(); pull != sent_.end() && awake - pull->second.awake > life;) {
    context_.budget.Release(std::exchange(pull->second.grant, 0));
    const bool forgotten = awake - pull->second.awake > kRememberedLives * life;
    pull = forgotten ? sent_.erase(pull) : std::next(pull);
  }
  for (Link& link : links_) {
    if (Overdue(link, awake)) lapse_ = std::max(lapse_, link.unanswered_since);
    link.silent =
        link.unanswered_since && awake - *link.unanswered_since > context_.timing.silent_after;
  }
  CompareWithPeers();
}

// A switch that has just come back answers one node a little sooner than another.
void Puller::CompareWithPeers() {
  const Timing& timing = context_.timing;
  const Nanos awake = context_.clock.Awake();
  unheard_.clear();
  peers_reach_more_ = false;
  for (const uint32_t index : context_.roster.witnesses) {
    if (index >= links_.size()) break;
    auto& heard = links_[index].heard_by_peers;
    if (!Overdue(index) || (heard && awake - heard->second > timing.silent_after)) heard.reset();
    peers_reach_more_ |= heard && heard->second - heard->first >= timing.straggler_wait;
    if (Overdue(index)) unheard_.push_back(index);
  }
  if (!ReachesMostSwitches()) unheard_.clear();
  unheard_.resize(std::min(unheard_.size(), kMostUnheard));
}

bool Puller::PeersHearMore() const {
  return std::ranges::any_of(
      unheard_, [&](uint32_t index) { return links_[index].heard_by_peers.has_value(); });
}

void Puller::NoteHeardByPeer(uint32_t switch_index) {
  if (!Overdue(switch_index)) return;
  auto& heard = links_[switch_index].heard_by_peers;
  const Nanos awake = context_.clock.Awake();
  heard = {heard ? heard->first : awake, awake};
}

void Puller::Receive(uint32_t switch_index, protocol::Report report, size_t bytes) {
  int64_t tuples = 1;
  for (const program::Section& section : report.sections) tuples += section.Tuples();
  context_.budget.Receive(tuples, bytes);

  const auto found = sent_.find(report.id);
  if (found == sent_.end() || found->second.switch_index != switch_index) return;
  const Sent sent = std::move(sent_.extract(found).mapped());
  context_.budget.Release(sent.grant);
  if (sent.round == round_ && !sent.parts.empty()) {
    round_due_ = context_.clock.Awake() + context_.timing.answer_gap;
    if (--round_pulls_ == 0) context_.wake();
  }
  time_.Hear(switch_index, sent.steady, report);
  if (!context_.clock.Compare(sent.clock, report.clock)) {
    // The switch does answer, and it may be this node that is wrong.
    if (!time_.NotAhead()) ForgiveSilence();
    return;
  }
  if (report.only_clock) return;
  // A switch that answers only probes that name no window is still of no use.
  Link& link = links_[switch_index];
  link.heard = context_.clock.Awake();
  link.doubted = false;
  link.holds_from = report.holds_from;
  const auto is_of_a_later_window = [](const auto& weak) {
    const auto request = weak.lock();
    return !request || request->window > 0;
  };
  const bool names_window = sent.window > 0 || !sent.parts.empty();
  if (names_window || std::ranges::none_of(link.requests, is_of_a_later_window)) {
    if (Overdue(link, context_.clock.Awake()) && !ReachesMostSwitches()) ForgiveSilence();
    // The probe has ended a silence, and others may too.
    if (sent.parts.empty() && link.unanswered_since.value_or(kNever) < sent.awake)
      vain_probes_ = {};
    link.unanswered_since.reset();
    link.silent = false;
  }
  const uint64_t id = report.id;
  Deliver(sent, std::move(report));
  for (const auto& weak : link.requests) {
    const auto request = weak.lock();
    if (request && request->pull < id && request->window <= sent.window &&
        (sent.parts.empty() || sent.awake - request->last_sent > context_.timing.probe_interval)) {
      if (request->pull != 0) NoteLoss(link, *request);
      request->pull = 0;
      has_unsent_ = true;
      context_.wake();
    }
  }
}

void Puller::Deliver(const Sent& sent, protocol::Report report) {
  std::vector<program::Section>& sections = report.sections;
  std::ranges::stable_sort(sections, {}, &program::Section::ask);
  int64_t asks_done = -int64_t{report.asks_left};
  for (const Sent::Part& part : sent.parts) asks_done += part.asks;
  auto section = sections.begin();
  uint32_t end_ask = 0;
  for (const Sent::Part& part : sent.parts) {
    const uint32_t first_ask = std::exchange(end_ask, end_ask + part.asks);
    std::vector<program::Section> own;
    for (; section != sections.end() && section->ask < end_ask; ++section) {
      own.push_back(std::move(*section));
      own.back().ask -= first_ask;
    }
    const auto request = part.request.lock();
    if (!request || request->answered) continue;
    if (end_ask <= asks_done) {
      for (const auto& [ask, limit] : report.lowered_limits) {
        if (ask >= first_ask && ask - first_ask < request->asks.size() && ask < end_ask) {
          request->asks[ask - first_ask].limit = limit;
        }
      }
      request->answered = true;
      request->on_answer(std::move(own));
    } else if (request->pull == report.id) {
      // It is cut down to twice its booking, and booked in full, so that the next pull gets
      // further.
      CutDown(*request, std::max(RoundUp(2 * request->Booked()),
                                 kLeastAskTuples * std::ssize(request->asks)));
      request->fill = 1;
      request->retried = true;
      request->pull = 0;
      has_unsent_ = true;
      request->first_sent.reset();
      context_.wake();
    }
  }
}

int64_t Puller::Backlog() const {
  if (!has_unsent_) return 0;
  double firm = 0;
  double yielding = 0;
  for (const Link& link : links_) {
    if (link.silent) continue;
    double report = 1;
    for (const auto& weak : link.requests) {
      const auto request = weak.lock();
      if (!request || request->answered || request->pull != 0) continue;
      (Yields(*request) ? yielding : firm) += request->Booked() + std::exchange(report, 0);
    }
  }
  const int64_t unheld = context_.budget.Available() - RoundUp(firm) - held_;
  return RoundUp(firm) + std::clamp<int64_t>(unheld, 0, RoundUp(yielding));
}

bool Puller::Overdue(const Link& link, Nanos awake) const {
  return link.unanswered_since && awake - *link.unanswered_since > context_.timing.straggler_wait;
}

// When most switches were silent and one comes back, the fault was probably this node's.
void Puller::ForgiveSilence() {
  for (uint32_t index = 0; index < links_.size(); ++index) ForgiveSilence(index);
}

void Puller::ForgiveSilence(uint32_t switch_index) {
  if (switch_index >= links_.size()) return;
  Link& link = links_[switch_index];
  if (link.unanswered_since) link.unanswered_since = context_.clock.Awake();
  link.silent = false;
}

std::optional<bool> Puller::Answers(uint32_t switch_index) {
  if (switch_index >= links_.size()) return false;
  Link& link = links_[switch_index];
  const Nanos awake = context_.clock.Awake();
  if (Overdue(link, awake)) return false;
  if (link.heard && awake - *link.heard < context_.timing.probe_interval) return true;
  link.doubted = true;
  return std::nullopt;
}

bool Puller::ReachesMostSwitches() const {
  const Nanos awake = context_.clock.Awake();
  return !context_.roster.HoldsForMost(
      [&](uint32_t index) { return index < links_.size() && Overdue(links_[index], awake); });
}

}  // namespace needlepoint::stream
