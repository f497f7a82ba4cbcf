#include "stream/puller.h"

#include <algorithm>
#include <span>

#include "base/prefetch.h"
#include "packet/timeline.h"
#include "protocol/codec.h"
#include "protocol/pieces.h"

namespace needlepoint::stream {
namespace {

using enum SwitchRequest::State;

// A pull is remembered for this many lives, so that a late answer can still be used.
constexpr int kRememberedLives = 4;
// A report must fit in one message. The first does with ordinary packets, the second with any.
constexpr int64_t kMaxPullTuples = 30'000;
constexpr int64_t kSafePullTuples = 512;
// In a probe interval. When all switches are slow, probing them all would only slow them more.
constexpr int64_t kMostVainProbes = 32;
constexpr int64_t kMostVainProbesIfMostOwe = 4;

// Sweeps keep to this pace, at which their sockets take about a fifth of a core.
constexpr int64_t kPullsPerTick = 128;

// The statistics take the size of one pull in so many, as that encodes it a second time.
constexpr uint64_t kPullsPerSizeSample = 17;

// A part of an answer is worth a report from so many tuples, or this fraction of a small share.
constexpr int64_t kLeastPiece = 32;
constexpr int64_t kLeastPieceFraction = 32;

// A report gives the size of its queued answers together, so it is divided as was expected.
void ShareOut(int64_t tuples, std::span<SwitchRequest* const> requests) {
  double all = 0;
  for (const SwitchRequest* request : requests) all += request->expected + 1;
  for (SwitchRequest* request : requests) {
    const double part = static_cast<double>(tuples) * (request->expected + 1) / all;
    const auto cost = static_cast<double>(request->Cost());
    request->expected = std::max(
        std::min({part, cost,
                  request->round->may_cut ? request->AtLeastALook(request->expected) : cost}),
        1.0);
    request->Recount();
  }
}

void DropClosed(std::vector<std::shared_ptr<SwitchRequest>>& requests) {
  std::erase_if(requests, [](const auto& request) { return request->state == kClosed; });
}

}  // namespace

// Ids start at random, so that answers to an earlier process are not mistaken for this one's.
Puller::Puller(const Context& context, timekeeping::ClusterClock& time)
    : context_(context),
      time_(time),
      first_id_(context.environment.Random() / 4 + 1),
      awaited_probes_{static_cast<uint32_t>(Mix(context.index) >> 40)} {}

void Puller::Add(Round& round) {
  if (round.requests.empty()) return;
  MakeRoomFor(round.requests.back().switch_index);
  round.sweep = sweep_ + 1;
  const Nanos wait =
      round.follows_up ? std::ssize(round.requests) * context_.timing.tick / kPullsPerTick : 0;
  next_sweep_ = std::min({next_sweep_, pulls_paid_off_, context_.clock.Awake() + wait});
  for (SwitchRequest& request : round.requests) {
    request.CutDown(kMaxPullTuples);  // So that no answer takes much of the switch's queue.
    request.Recount();
    outboxes_[request.switch_index].requests.push_back(request.Share());
    credits_.LineUp(request);
  }
}

void Puller::MakeRoomFor(uint32_t switch_index) {
  if (switch_index < outboxes_.size()) return;
  outboxes_.resize(switch_index + 1);
  links_.Resize(outboxes_.size());
}

int64_t Puller::MostTuples(uint32_t switch_index) const {
  if (!links_.TakesPulls(switch_index)) return 0;
  const Outbox& outbox = outboxes_[switch_index];
  const bool limited =
      outbox.most_tuples > 0 && context_.clock.Awake() - outbox.limited < context_.timing.window;
  return limited ? outbox.most_tuples : kMaxPullTuples;
}

// After a second loss, the answer may have been too large to send.
void Puller::NoteLoss(Outbox& outbox, SwitchRequest& request) {
  if (!std::exchange(request.was_lost, true) || request.last_credit <= kSafePullTuples) return;
  outbox.most_tuples = std::max(request.last_credit / 4, kSafePullTuples);
  outbox.limited = context_.clock.Awake();
}

void Puller::Flush() {
  const std::vector<uint32_t>& serving = context_.roster.switches;
  if (!serving.empty()) MakeRoomFor(serving.back());
  SendRequests();
  // The node looks for work far more often than a walk over a thousand switches finds any.
  if (!std::exchange(ticked_, false)) return;
  SendProbes(awaited_probes_, false);
  SendProbes(silent_probes_, true);
}

void Puller::SendProbes(ProbeLine& line, bool to_silent) {
  const Nanos awake = context_.clock.Awake();
  const Nanos interval = context_.timing.probe_interval;
  const uint32_t first = line.first;
  const bool most_owe = links_.MostOweSince(awake - interval);
  const std::optional<Nanos> lapse = links_.lapse();
  const int64_t most_vain = awake < probes_help_until_ ? kNever
                            : most_owe                 ? kMostVainProbesIfMostOwe
                                                       : kMostVainProbes;
  for (uint32_t turn = 0; turn < outboxes_.size(); ++turn) {
    const uint32_t index = (first + turn) % outboxes_.size();
    const Links::Link& link = links_[index];
    Outbox& outbox = outboxes_[index];
    if (link.last_sent && awake - *link.last_sent < links_.ProbeGap(index)) continue;
    const bool is_silent =
        link.unanswered_since &&
        (!context_.roster.IsWitness(index) || links_.StateOf(index) == Links::State::kSilent);
    if (is_silent != to_silent) continue;
    DropClosed(outbox.requests);
    // Whether one switch is down or this node is cut off shows only by asking the others.
    const bool untried = lapse ? link.last_sent <= lapse && !link.unanswered_since
                               : !link.last_sent && !time_.Agreed();
    const bool has_news = recounts_.Untold(index) || recount_notices_.Untold(index);
    if (!untried && !((NeedsProbe(index) || has_news) && line.vain.At(awake) < most_vain)) continue;
    if (outbox.requests.empty() && !std::ranges::binary_search(context_.roster.switches, index)) {
      continue;
    }
    if (context_.budget.Available() <= 0) continue;
    Probe(index);
    if (untried) continue;
    line.vain.Add(1, awake + interval);
    line.first = index + 1;
  }
}

// Each sweep costs a tuple from every switch, so they go further apart as the share fills.
Nanos Puller::SweepGap() const {
  const int64_t share = std::max<int64_t>(context_.budget.share(), 1);
  const int64_t used = share - std::min(context_.budget.Capacity(0), share);
  return std::max(context_.timing.tick, 2 * context_.timing.one_way * used / share);
}

void Puller::SendRequests() {
  const bool begins_sweep = next_sweep_ <= context_.clock.Awake() && BetweenRounds();
  if (begins_sweep) {
    ++sweep_;
    sweep_pulls_ = 0;
    next_sweep_ = kNever;
  }
  std::vector<int64_t> limits;
  const auto most = [&](uint32_t index) {
    limits.resize(outboxes_.size(), -1);
    return limits[index] >= 0 ? limits[index] : limits[index] = MostTuples(index);
  };
  const auto requests_of = [this](uint32_t index) -> const auto& {
    return outboxes_[index].requests;
  };
  const Credits::Terms terms{
      outboxes_.size(),
      context_.budget.Available(),
      std::clamp<int64_t>(context_.budget.share() / kLeastPieceFraction, 1, kLeastPiece),
      sweep_,
      WindowOf(context_.clock.Trace() + context_.timing.one_way, context_.timing.window),
      most,
      requests_of};
  const Nanos began = context_.clock.Awake();
  for (const Draft& draft : credits_.Divide(terms)) Send(draft, begins_sweep);
  if (!begins_sweep) return;
  sweep_due_ = context_.clock.Awake() + SweepGap();
  const Timing& timing = context_.timing;
  pulls_paid_off_ = began + std::min(sweep_pulls_ * timing.tick / kPullsPerTick, timing.round_trip);
}

void Puller::Send(const Draft& draft, bool begins_sweep) {
  Sent sent{.switch_index = draft.switch_index};
  protocol::Pull pull;
  sent.parts.reserve(draft.turns.size());
  pull.turns.reserve(draft.turns.size());
  absl::InlinedVector<const program::Ask*, 64> new_asks;
  for (const auto& [request, credit] : draft.turns) {
    if (request->ticket == 0) Prefetch(request->asks.front());
    sent.window = std::max(sent.window, request->round->window);
  }
  const Nanos answerable = context_.AnswerableAt(sent.window);
  for (const auto& [request, credit] : draft.turns) {
    const uint32_t asks = request->ask_count;
    sent.credit = std::max(sent.credit, credit + 1);
    sent.parts.push_back({request->Share(), asks, request->ticket == 0});
    pull.turns.push_back({asks, static_cast<uint32_t>(credit), request->spare, request->ticket,
                          request->round->may_cut});
    for (const program::Ask& ask :
         std::span(request->asks).first(request->ticket == 0 ? asks : 0)) {
      new_asks.push_back(&ask);
      context_.budget.NoteRequest(ask.Items(), 0);
    }
    request->state = kSent;
    request->pull = next_id_;
    request->last_credit = credit;
    request->last_sent = answerable;
    request->first_sent = std::min(request->first_sent, answerable);
    request->Recount();
  }
  pull.packed_asks = context_.keys->Pack(draft.switch_index, new_asks);
  std::vector<Recounts::Span> sampled = recounts_.LongSamplesOf(draft.switch_index);
  std::erase_if(sampled, [&](Recounts::Span span) {
    return std::ranges::count(new_asks, span.last, &program::Ask::window) == 0;
  });
  if (!sampled.empty()) pull.has_long_samples = std::move(sampled);
  if (begins_sweep) {
    sent.sweep = sweep_;
    ++sweep_pulls_;
  }
  Send(std::move(sent), std::move(pull));
}

bool Puller::NeedsProbe(uint32_t switch_index) const {
  const Links::Link& link = links_[switch_index];
  const Outbox& outbox = outboxes_[switch_index];
  return link.unanswered_since || link.doubted || time_.NeedsAnswers() ||
         std::ranges::any_of(outbox.requests, [](const auto& one) { return one->state == kSent; });
}

// A probe waits for the same seal as the asks before it, so it overtakes only ones that were lost.
// A slow switch may not have sealed the last closed window, so it is asked what it owes first.
// One for a switch in doubt names the last closed window, which an answer shows to be sealed.
// Any other names no window, and so is answered whatever this node's clock says.
void Puller::Probe(uint32_t switch_index) {
  Sent probe{.switch_index = switch_index};
  const Window closed = WindowOf(context_.clock.Trace(), context_.timing.window) - 1;
  const Links::Link& link = links_[switch_index];
  Window earliest = link.owed;
  DropClosed(outboxes_[switch_index].requests);
  for (const auto& request : outboxes_[switch_index].requests) {
    const Window window = request->round->window;
    if (probe.window == 0 || window <= closed) probe.window = std::max(probe.window, window);
    if (request->state == kSent) earliest = std::min(earliest, window);
  }
  probe.window = std::min(probe.window, std::max(earliest, closed - 1));
  if (probe.window == 0 && link.doubted && time_.Agreed()) probe.window = closed;
  Send(std::move(probe), {});
}

void Puller::Send(Sent sent, protocol::Pull pull) {
  sent.clock = time_.Now();
  sent.steady = time_.Steady();
  sent.awake = context_.clock.Awake();
  sent.answerable = context_.AnswerableAt(sent.window);
  const auto previews = [](const Sent::Part& part) { return part.request->round->previews; };
  links_.NoteSent(sent.switch_index, sent.window, sent.answerable,
                  sent.parts.empty()                          ? Links::Purpose::kProbe
                  : std::ranges::all_of(sent.parts, previews) ? Links::Purpose::kPreview
                                                              : Links::Purpose::kResult);
  context_.budget.Grant(sent.credit);
  // A pull that outlives its credit in a queue has to be followed by another, through the same
  // queue.
  if (links_.IsCongested(sent.switch_index) && slow_credit_ + sent.credit <= MostSlowCredit()) {
    sent.grace = context_.timing.slow_link_grace;
    slow_credit_ += sent.credit;
  }
  pull.id = next_id_;
  pull.window = sent.window;
  pull.sent = sent.clock;
  pull.expires = sent.clock + context_.timing.pull_life + sent.grace;
  pull.earliest = sent.clock - context_.timing.clock_tolerance;
  pull.time_agreed = time_.Agreed();
  if (context_.roster.level >= protocol::kWitnessLevel) pull.wants_excuse = true;
  if (recounts_.HasSample({sent.window, sent.window}, sent.switch_index)) pull.has_sample = true;
  pull.recounted = outboxes_[sent.switch_index].recounted = recounts_.Untold(sent.switch_index);
  pull.recounted_windows = sent.recounted_windows = recount_notices_.Untold(sent.switch_index);
  context_.budget.NoteRequest(1, pull.id % kPullsPerSizeSample == 0
                                     ? kPullsPerSizeSample * protocol::EncodeMessage(pull).size()
                                     : 0);
  context_.environment.Send({protocol::Role::kSwitch, sent.switch_index}, std::move(pull));
  sent.granted = sent.credit;
  sent_.emplace(next_id_++, std::move(sent));
}

void Puller::Release(Sent& sent) {
  if (sent.grace > 0) slow_credit_ -= sent.credit;
  context_.budget.Release(std::exchange(sent.credit, 0));
}

std::set<uint32_t> Puller::FindRecounts(Window since, std::optional<Recounts::Span> named) {
  std::set<uint32_t> found = recounts_.Since(since);
  for (const uint32_t index : found) {
    const bool is_news = named && recount_notices_.Add(index, *named);
    if ((is_news || recounts_.Untold(index) > outboxes_[index].recounted) &&
        context_.budget.Available() > 0)
      Probe(index);
  }
  return found;
}

void Puller::Tick() {
  ticked_ = true;
  const Nanos awake = context_.clock.Awake();
  const Nanos life = context_.timing.grant_life;
  for (auto pull = sent_.lower_bound(lapsed_before_);
       pull != sent_.end() && awake - pull->second.awake > life; ++pull) {
    const Nanos age = awake - pull->second.awake;
    if (age > life + pull->second.grace) {
      lapsed_.Add(pull->second.switch_index, pull->first, pull->second.credit);
      Release(pull->second);
    }
    if (slow_credit_ == 0 || age > life + context_.timing.slow_link_grace)
      lapsed_before_ = pull->first;
  }
  while (!sent_.empty() && awake - sent_.begin()->second.awake > kRememberedLives * life)
    forgotten_before_ = sent_.extract(sent_.begin()).key() + 1;
  lapsed_.Tick();
  links_.Tick();
}

// What a report that answers no pull of this process may have been granted by the one before it.
// Those grants came to a share at most.
int64_t Puller::EarlierCredit(int64_t tuples) {
  const Timing& timing = context_.timing;
  if (context_.clock.Awake() > timing.grant_life + timing.slow_link_grace) return 1;
  const int64_t credit =
      std::max<int64_t>(std::min(tuples, context_.budget.limit() - earlier_credit_used_), 1);
  earlier_credit_used_ += credit;
  return credit;
}

void Puller::Receive(uint32_t switch_index, protocol::Report report, size_t bytes) {
  int64_t tuples = 1;
  for (const program::Section& section : report.sections) tuples += section.Tuples();
  const auto found = sent_.find(report.id);
  const bool was_asked = found != sent_.end() && found->second.switch_index == switch_index;
  const Nanos lapsed_since = context_.clock.Awake() - context_.timing.grant_life;
  if (std::exchange(last_report_, context_.clock.Awake()) < lapsed_since &&
      links_.MostOweSince(lapsed_since)) {
    lapsed_.KeepBack();
  }
  const bool is_own = report.id >= first_id_ && report.id < next_id_;
  const int64_t covered = is_own ? lapsed_.Answer(switch_index, report.id, tuples) : 0;
  // What a faulty switch claims beyond its credit must not cost the others theirs.
  context_.budget.Receive(
      tuples, bytes, was_asked ? found->second.granted : std::max(covered, EarlierCredit(tuples)));
  if (report.lacks_keys) context_.keys->Forget(switch_index);
  if (!was_asked) {
    if (report.id >= first_id_ && report.id < forgotten_before_)
      links_.NoteLag(switch_index, kRememberedLives * context_.timing.grant_life);
    return;
  }
  Sent sent = std::move(sent_.extract(found).mapped());
  Release(sent);
  if (sent.sweep == sweep_ && !sent.parts.empty() && --sweep_pulls_ == 0) context_.wake();
  time_.Hear(switch_index, sent.steady, report);
  recount_notices_.NoteTold(switch_index, sent.recounted_windows);
  if (!context_.clock.Compare(sent.clock, report.clock)) {
    // The switch does answer, and it may be this node that is wrong.
    if (!time_.NotAhead()) links_.ForgiveSilence();
    return;
  }
  if (report.unsealed) return links_.NoteUnsealed(switch_index, sent.window);
  const Nanos lag = context_.clock.Awake() - sent.answerable - context_.timing.round_trip;
  links_.NoteLag(switch_index, lag);
  if (report.only_clock) return;
  if (report.sample)
    recounts_.AddSample({sent.window, sent.window}, switch_index, *std::move(report.sample));
  if (report.long_samples) {
    for (auto& [span, marks] : *report.long_samples) {
      if (span.last <= sent.window) recounts_.AddSample(span, switch_index, std::move(marks));
    }
  }
  recounts_.Hear(switch_index, report.recounted, WindowOf(sent.clock, context_.timing.window));
  // A switch that answers only probes that name no window is still of no use.
  Outbox& outbox = outboxes_[switch_index];
  const auto is_of_a_later_window = [](const auto& request) { return request->round->window > 0; };
  const bool names_window = sent.window > 0 || !sent.parts.empty();
  const bool settles = names_window || std::ranges::none_of(outbox.requests, is_of_a_later_window);
  // The probe has ended a silence, and others may too.
  if (settles && lag <= 0 && sent.parts.empty() &&
      links_[switch_index].unanswered_since.value_or(kNever) < sent.awake) {
    awaited_probes_.vain = silent_probes_.vain = {};
    probes_help_until_ = context_.clock.Awake() + context_.timing.answer_gap;
  }
  links_.NoteAnswer(switch_index, report, settles);
  const uint64_t id = report.id;
  Deliver(sent, std::move(report));
  DropClosed(outbox.requests);
  for (const auto& request : outbox.requests) {
    if (request->state == kWaiting) {
      credits_.LineUp(*request);
    } else if (const auto later = request->pull > id ? sent_.find(request->pull) : sent_.end();
               later != sent_.end()) {
      links_.NoteOwed(switch_index, later->second.window,
                      context_.AnswerableAt(later->second.window));
    } else if (request->pull < id && request->round->window <= sent.window &&
               (sent.parts.empty() ||
                sent.awake - request->last_sent > context_.timing.probe_interval)) {
      NoteLoss(outbox, *request);
      context_.keys->Forget(switch_index);
      SendAgain(*request);
      context_.wake();
    }
  }
}

// Without a ticket it begins anew, as the switch's next answer may differ from its last.
void Puller::SendAgain(SwitchRequest& request, uint64_t ticket) {
  if (ticket == 0) {
    for (const program::Section& piece : std::exchange(request.pieces, {}))
      request.expected += static_cast<double>(piece.Tuples());
  }
  request.ticket = ticket;
  request.state = kWaiting;
  request.pull = 0;
  request.Recount();
  credits_.LineUp(request);
}

void Puller::Deliver(const Sent& sent, protocol::Report report) {
  using enum protocol::Report::Progress;
  report.turns.resize(sent.parts.size(), kForgotten);
  std::vector<program::Section>& sections = report.sections;
  if (!std::ranges::is_sorted(sections, {}, &program::Section::ask))
    std::ranges::fill(report.turns, kForgotten);
  auto section = sections.begin();
  uint32_t end_ask = 0;
  uint64_t next_ticket = report.first_ticket;
  std::vector<SwitchRequest*> queued;
  for (const Sent::Part& part : sent.parts) Prefetch(*part.request);
  for (size_t turn = 0; turn < sent.parts.size(); ++turn) {
    const Sent::Part& part = sent.parts[turn];
    const uint32_t first_ask = std::exchange(end_ask, end_ask + part.asks);
    const auto first = section;
    while (section != sections.end() && section->ask < end_ask) ++section;
    const uint64_t ticket = report.turns[turn] == kQueued ? next_ticket++ : 0;
    const bool finished = report.turns[turn] == kFinished;
    SwitchRequest* request = part.request.get();
    // Of a pull that was taken for lost, only a whole answer is of use.
    if (request->state == kClosed || (request->pull != report.id && !(finished && part.begins)))
      continue;
    if (part.begins) request->pieces.clear();
    request->pieces.reserve(section - first);
    for (program::Section& piece : std::span(first, section)) {
      piece.ask -= first_ask;
      request->round->account->spent += piece.Tuples();
      request->expected = std::max(request->expected - static_cast<double>(piece.Tuples()), 1.0);
      protocol::AddPiece(request->pieces, std::move(piece));
    }
    if (finished) {
      request->round->on_answer(*request);
      continue;
    }
    request->first_sent = kNever;
    SendAgain(*request, ticket);
    if (ticket != 0) queued.push_back(request);
  }
  ShareOut(report.queued_tuples, queued);
  if (!queued.empty() && sent_.empty()) context_.wake();
}

}  // namespace needlepoint::stream
