#include "stream/puller.h"

#include <algorithm>
#include <cmath>

namespace needlepoint::stream {
namespace {

// A pull is remembered for this many lives, so that a late answer can still be used.
constexpr int kRememberedLives = 4;
// A report must fit in one message. The first does with ordinary packets, the second with any.
constexpr int64_t kMaxPullTuples = 30'000;
constexpr int64_t kSafePullTuples = 512;
// In a probe interval. When all switches are slow, probing them all would only slow them more.
constexpr int64_t kMostVainProbes = 32;

int64_t RoundUp(double tuples) { return static_cast<int64_t>(std::ceil(tuples)); }

void CutDown(Errand& errand, int64_t most) {
  if (errand.Cost() <= most) return;
  errand.asks.resize(std::min<int64_t>(std::ssize(errand.asks), most));
  for (pipeline::Ask& ask : errand.asks) {
    ask.limit = std::min<int64_t>(ask.limit, most / std::ssize(errand.asks) - 1);
  }
}

}  // namespace

int64_t Errand::Cost() const {
  int64_t cost = 0;
  for (const pipeline::Ask& ask : asks) cost += int64_t{ask.limit} + 1;
  return cost;
}

// A summary mostly comes.
double Errand::Booked() const {
  const auto sure = static_cast<double>(std::ranges::count(asks, true, &pipeline::Ask::summary));
  return std::lerp(sure, static_cast<double>(Cost()), fill);
}

// Ids start at random, so that answers to an earlier process are not mistaken for this one's.
Puller::Puller(const Context& context)
    : context_(context),
      links_(context.switches()),
      next_id_(context.environment.Random() / 4 + 1) {}

void Puller::Add(uint32_t switch_index, const std::shared_ptr<Errand>& errand) {
  CutDown(*errand, std::clamp<int64_t>(context_.budget.share() - 1, 1, kMaxPullTuples));
  links_[switch_index].errands.push_back(errand);
}

void Puller::Flush() {
  bool room = true;
  const uint32_t first = first_in_turn_;
  // Half of what nobody has booked saves a second pull where answers are larger than expected.
  const int64_t slack =
      std::max<int64_t>(context_.budget.Available() - Backlog(), 0) / 2 / std::ssize(links_);
  for (uint32_t turn = 0; turn < links_.size(); ++turn) {
    const uint32_t index = (first + turn) % links_.size();
    Link& link = links_[index];
    std::erase_if(link.errands, [](const auto& weak) {
      const auto errand = weak.lock();
      return !errand || errand->answered;
    });
    // A switch that found no room keeps its turn, or smaller pulls could pass it for ever.
    if (room && !link.silent && !SendErrands(index, slack)) {
      room = false;
      first_in_turn_ = index;
    }
  }
  SendProbes();
}

void Puller::SendProbes() {
  const Nanos awake = context_.clock.Awake();
  const Nanos interval = context_.cluster.unpaced ? kSecond : context_.timing.probe_interval;
  const uint32_t first = first_to_probe_;
  for (uint32_t turn = 0; turn < links_.size(); ++turn) {
    const uint32_t index = (first + turn) % links_.size();
    const Link& link = links_[index];
    if (link.last_sent && awake - *link.last_sent < interval) continue;
    // Whether one switch is down or this node is cut off shows only by asking the others.
    const bool untried = lapse_ && link.last_sent <= lapse_;
    if (!untried && !(NeedsProbe(link) && vain_probes_.At(awake) < kMostVainProbes)) continue;
    if (context_.budget.Available() <= 0) return;
    Probe(index);
    if (untried) continue;
    vain_probes_.Add(1, awake + interval);
    first_to_probe_ = index + 1;
  }
}

bool Puller::SendErrands(uint32_t switch_index, int64_t slack) {
  Sent sent{.switch_index = switch_index};
  std::vector<pipeline::Ask> asks;
  int64_t cost = 1;
  double booked = 1;
  const auto send = [&] {
    sent.grant = std::min({std::exchange(cost, 1), RoundUp(std::exchange(booked, 1)) + slack,
                           context_.budget.Available()});
    Send(std::exchange(sent, {.switch_index = switch_index}), std::exchange(asks, {}));
  };
  bool all = true;
  for (const auto& weak : links_[switch_index].errands) {
    const auto errand = weak.lock();
    if (errand->pull != 0) continue;
    const int64_t most = errand->first_sent ? kSafePullTuples : kMaxPullTuples;
    if (!sent.parts.empty() && cost + errand->Cost() > most) send();
    all = RoundUp(booked + errand->Booked()) <= context_.budget.Available();
    if (!all) break;
    cost += errand->Cost();
    booked += errand->Booked();
    sent.window = std::max(sent.window, errand->window);
    sent.parts.push_back({errand, static_cast<uint32_t>(errand->asks.size())});
    asks.insert(asks.end(), errand->asks.begin(), errand->asks.end());
    errand->pull = next_id_;
    if (!errand->first_sent) errand->first_sent = context_.clock.Awake();
  }
  if (!sent.parts.empty()) send();
  return all;
}

bool Puller::NeedsProbe(const Link& link) const {
  return link.unanswered_since || context_.clock.InDoubt() ||
         std::ranges::any_of(link.errands, [](const auto& e) { return e.lock()->pull != 0; });
}

// A probe waits for the same seal as the asks before it, so it overtakes only ones that were lost.
// Any other names no window, and so is answered whatever this node's clock says.
void Puller::Probe(uint32_t switch_index) {
  Sent probe{.switch_index = switch_index};
  for (const auto& weak : links_[switch_index].errands) {
    probe.window = std::max(probe.window, weak.lock()->window);
  }
  Send(std::move(probe), {});
}

void Puller::Send(Sent sent, std::vector<pipeline::Ask> asks) {
  sent.clock = context_.environment.Now();
  sent.awake = context_.clock.Awake();
  Link& link = links_[sent.switch_index];
  link.last_sent = sent.awake;
  if (!link.unanswered_since) link.unanswered_since = sent.awake;
  const Nanos life = context_.PullLife();
  context_.budget.Grant(sent.grant);
  context_.environment.Send({messages::Role::kSwitch, sent.switch_index},
                            messages::Pull{next_id_, sent.window, sent.clock, sent.clock + life,
                                           std::move(asks), sent.grant - 1});
  sent_.emplace(next_id_++, std::move(sent));
}

void Puller::Tick() {
  const Nanos awake = context_.clock.Awake();
  const Nanos life = context_.GrantLife();
  for (auto pull = sent_.begin(); pull != sent_.end() && awake - pull->second.awake > life;) {
    context_.budget.Release(std::exchange(pull->second.grant, 0));
    const bool forgotten = awake - pull->second.awake > kRememberedLives * life;
    pull = forgotten ? sent_.erase(pull) : std::next(pull);
  }
  if (context_.cluster.unpaced) return;
  for (Link& link : links_) {
    if (Overdue(link, awake)) lapse_ = std::max(lapse_, link.unanswered_since);
    link.silent =
        link.unanswered_since && awake - *link.unanswered_since > context_.timing.silent_after;
  }
}

void Puller::Receive(uint32_t switch_index, messages::Report report, size_t bytes) {
  int64_t tuples = 1;
  for (const pipeline::Section& section : report.sections) tuples += section.Tuples();
  context_.budget.Receive(tuples, bytes);

  const auto found = sent_.find(report.id);
  if (found == sent_.end() || found->second.switch_index != switch_index) return;
  const Sent sent = std::move(sent_.extract(found).mapped());
  context_.budget.Release(sent.grant);
  if (context_.budget.outstanding() == 0) context_.wake();
  if (!context_.clock.Compare({messages::Role::kSwitch, switch_index}, sent.clock, report.clock)) {
    return;
  }
  // A switch that answers only probes that name no window is still of no use.
  Link& link = links_[switch_index];
  if (sent.window > 0 || link.errands.empty()) {
    if (Overdue(link, context_.clock.Awake()) && !ReachesMostSwitches()) ForgiveSilence();
    // The probe has ended a silence, and others may too.
    if (sent.parts.empty() && link.unanswered_since.value_or(kNever) < sent.awake)
      vain_probes_ = {};
    link.unanswered_since.reset();
    link.silent = false;
  }
  const uint64_t id = report.id;
  Deliver(sent, std::move(report));
  for (const auto& weak : link.errands) {
    const auto errand = weak.lock();
    if (errand && errand->pull < id && errand->window <= sent.window && sent.parts.empty()) {
      // The answer may have been too large to send.
      if (errand->pull != 0 && ++errand->losses > 1)
        CutDown(*errand,
                std::max({errand->Cost() / 4, kSafePullTuples, 2 * std::ssize(errand->asks)}));
      errand->pull = 0;
      context_.wake();
    }
  }
}

void Puller::Deliver(const Sent& sent, messages::Report report) {
  std::vector<pipeline::Section>& sections = report.sections;
  std::ranges::stable_sort(sections, {}, &pipeline::Section::ask);
  int64_t asks_done = -int64_t{report.asks_left};
  for (const Sent::Part& part : sent.parts) asks_done += part.asks;
  auto section = sections.begin();
  uint32_t end_ask = 0;
  for (const Sent::Part& part : sent.parts) {
    const uint32_t first_ask = std::exchange(end_ask, end_ask + part.asks);
    std::vector<pipeline::Section> own;
    for (; section != sections.end() && section->ask < end_ask; ++section) {
      own.push_back(std::move(*section));
      own.back().ask -= first_ask;
    }
    const auto errand = part.errand.lock();
    if (!errand || errand->answered) continue;
    if (end_ask <= asks_done) {
      errand->answered = true;
      errand->on_answer(std::move(own));
    } else if (errand->pull == report.id) {
      // The one that did not fit is booked in full, so that the next pull gets further.
      errand->fill = first_ask <= asks_done ? 1 : std::min(2 * errand->fill, 1.0);
      errand->pull = 0;
      errand->first_sent.reset();
      context_.wake();
    }
  }
}

int64_t Puller::Backlog() const {
  int64_t tuples = 0;
  for (const Link& link : links_) {
    if (link.silent) continue;
    double booked = 0;
    for (const auto& weak : link.errands) {
      const auto errand = weak.lock();
      if (errand && !errand->answered && errand->pull == 0) booked += errand->Booked();
    }
    if (booked > 0) tuples += RoundUp(booked) + 1;
  }
  return tuples;
}

bool Puller::Overdue(const Link& link, Nanos awake) const {
  return link.unanswered_since && awake - *link.unanswered_since > context_.timing.straggler_wait;
}

// When most switches were silent and one comes back, the fault was probably this node's.
void Puller::ForgiveSilence() {
  for (Link& link : links_) {
    if (link.unanswered_since) link.unanswered_since = context_.clock.Awake();
    link.silent = false;
  }
}

bool Puller::ReachesMostSwitches() const {
  const Nanos awake = context_.clock.Awake();
  const auto overdue =
      std::ranges::count_if(links_, [&](const Link& link) { return Overdue(link, awake); });
  return 2 * overdue <= std::ssize(links_);
}

}  // namespace needlepoint::stream
