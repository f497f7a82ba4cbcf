#include "stream/job.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

// A run is heavy from the lesser of these on.
constexpr int64_t kHeavyTuples = 4'000;
constexpr int64_t kHeavyFraction = 8;  // Of the share.

// Tuples a switch. A round is cut down to no less than the first, or the second if the share is
// small.
constexpr int64_t kWorthwhileGrant = 8;
constexpr int64_t kSmallestGrant = 2;

// A round of up to so many tuples a switch is thin: it mostly leaves room for answers that do not
// come. At most, it is so many times what is booked for it.
constexpr int64_t kThinGrant = 16;
constexpr int64_t kMostOverbooking = 32;

// A first round's price is a guess, with room for much that never comes.
constexpr int64_t kGuessMargin = 4;

struct Quote {
  std::vector<pipeline::Slices> parts;
  int64_t wanted = 0;
  bool needs_more = false;
  bool falls_short = false;
};

int64_t WorthwhileGrant(const Context& context) {
  const int64_t switches = context.switches();
  return std::clamp(context.budget.share() / 4, kSmallestGrant * switches,
                    kWorthwhileGrant * switches);
}

int64_t HeavyFrom(const Context& context) {
  return std::min(kHeavyTuples, context.budget.share() / kHeavyFraction);
}

int64_t ThinGrant(const Context& context) {
  return std::min(kThinGrant * context.switches(), context.budget.share() / 2);
}

}  // namespace

Job::Job(const Context& context, Contacts contacts, Debt debt, Terms terms,
         std::unique_ptr<dataflow::QueryRun> run)
    : context_(context),
      contacts_(contacts),
      debt_(std::move(debt)),
      terms_(terms),
      worker_(context, std::move(run)),
      questions_(context.switches()),
      heard_(context.switches()),
      deadline_(terms.part_deadline.value_or(DeadlineFromNow())),
      hopeless_(terms.was_throttled || debt_.query->coarse) {}

// The first target that leaves time for a fair run: prompt delivery, then the two-window promise.
// A run that was taken over at once gets as long as the owner had, so that it can be as exact.
Nanos Job::DeadlineFromNow() const {
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  const Nanos prompt = timing.Close(debt_.window) + timing.finish;
  const Nanos promised = timing.Close(debt_.window) + timing.latest_finish;
  if (debt_.rank == 0 && prompt - now >= timing.fair_run) return prompt;
  // What struck the owner may have struck a planner too.
  const Nanos safe = timing.Close(debt_.window) + timing.safe_finish;
  if (safe - now >= timing.fair_run) return std::clamp(now + timing.finish, prompt, safe);
  const Nanos early = timing.Close(debt_.window) + timing.early_finish;
  if (early - now >= timing.short_run) return early;
  const Nanos late = timing.Close(debt_.window) + timing.late_finish;
  if (late - now >= timing.fair_run) return std::min(late, now + timing.finish);
  if (promised - now >= timing.shortest_run) return std::min(promised, now + timing.fair_run);
  return now + timing.finish;
}

void Job::MakeUpForPause() {
  NoteFailure();
  if (!std::exchange(made_up_, true)) Extend(DeadlineFromNow());
}

Nanos Job::LastChance() const {
  const Timing& timing = context_.timing;
  if (Hope() == 0) return deadline_;
  const Nanos after_close = near_failure_ ? timing.safe_finish : timing.overtime;
  return std::max(deadline_, timing.Close(debt_.window) + after_close);
}

int64_t Job::Hope() const {
  if (hopeless_ || was_split_ || terms_.part_deadline) return 0;
  const int64_t most = std::max({context_.budget.share(), debt_.query->reservation, terms_.usual});
  return std::max<int64_t>(most + most / 2 - spent_, 0);
}

bool Job::ProvedGreedy() const {
  const bool lost_hope = Hope() == 0 && !terms_.was_throttled;
  return lost_hope || was_split_ || spent_ > context_.budget.share() / 2;
}

bool Job::IsHeavy() const { return spent_ >= HeavyFrom(context_); }

bool Job::IsHungry() const {
  const int64_t assured = std::max(terms_.usual, debt_.query->reservation);
  return !delegation_ && (terms_.was_hungry || (spent_ > assured && IsHeavy()));
}

void Job::Advance() {
  if (worker_.busy()) return;
  if (delegation_) {
    delegation_->Advance(std::bind_front(&Job::Adopt, this));
    Extend(delegation_->deadline());
    if (delegation_->Over()) delegation_.reset();
  }
  if (awaited_ > 0) DropStragglers();
}

void Job::DropStragglers() {
  const Nanos awake = context_.clock.Awake();
  std::vector<uint32_t> stragglers;
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (!question.Open() || question.given_up) continue;
    if (contacts_.puller.Silent(index)) {
      GiveUp(index);
    } else if (IsStraggler(question, awake)) {
      stragglers.push_back(index);
    } else {
      return;
    }
  }
  // Going on without most switches would waste tuples, so that waits until time is short.
  const bool time_is_short = deadline_ - context_.clock.Trace() < context_.timing.fair_run;
  if (2 * stragglers.size() > questions_.size() && !time_is_short) return;
  for (const uint32_t index : stragglers) GiveUp(index);
}

void Job::GiveUp(uint32_t switch_index) {
  questions_[switch_index].given_up = true;
  --awaited_;
  worker_.Apply([switch_index](dataflow::QueryRun& run) { run.GiveUp(switch_index); });
  wanted_.reset();
}

int64_t Job::InFlight() const {
  double tuples = 0;
  for (size_t index = 0; awaited_ > 0 && index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (question.Open() && !question.given_up) tuples += question.errand->Booked();
  }
  return static_cast<int64_t>(tuples);
}

// What the node's budget has to set aside for a round.
int64_t Job::Booking(int64_t wanted) const {
  if (wanted > ThinGrant(context_) || terms_.part_deadline) return wanted;
  return std::min(wanted, std::max({wanted / kMostOverbooking + 1, terms_.expected, spent_}));
}

Claim Job::ClaimAt(Window closed) const {
  if (delegation_) return delegation_->ClaimAfter(spent_);
  Claim claim{.spent = spent_, .for_peer = terms_.part_deadline.has_value()};
  // A reservation is for each window in its turn, and for a takeover or overtime just after it. A
  // backlog lives off the pool.
  const bool in_turn = debt_.window + (debt_.rank > 0 || Hope() > 0 ? 1 : 0) >= closed;
  claim.hopeless = Hope() == 0 || !in_turn;
  claim.overdue = debt_.window < closed;
  if (!claim.for_peer && in_turn) {
    claim.reserved = debt_.query->reservation;
    claim.usual = terms_.usual;
    if (near_failure_) FavourLightRuns(LightRun(context_.budget.share()), claim);
  }
  claim.parked = parked_at_.has_value();
  claim.in_flight = InFlight() + being_built_;
  claim.wants_more_soon = awaited_ > 0 || worker_.busy();
  if (claim.wants_more_soon) return claim;
  claim.wanted = Booking(wanted_.value_or(0));
  claim.least = std::min(claim.wanted, std::max(WorthwhileGrant(context_), least_useful_));
  // Going in turns would cost such a node a report from every switch for each turn.
  claim.slight = terms_.sparing && !claim.for_peer && spent_ + claim.wanted <= HeavyFrom(context_);
  return claim;
}

void Job::Price(int64_t allowance, int64_t capacity) {
  const bool more_now =
      parked_at_ && (allowance >= capacity || allowance > *parked_at_ + *parked_at_ / 4);
  if (awaited_ > 0 || Occupied() || (wanted_ && !more_now)) return;
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  const bool may_split = !was_split_ && !terms_.part_deadline && spent_ > 0 &&
                         deadline_ - now >= timing.fair_run &&
                         now < timing.Close(debt_.window) + timing.takeover_finish;
  const size_t helpers = may_split ? std::min(context_.nodes() - 1, kMaxParts) : 0;
  // A grant is a limit that answers seldom reach, so any allowance is good for a round.
  const int64_t thin = Booking(ThinGrant(context_)) <= allowance ? ThinGrant(context_) : 0;
  const int64_t fair = std::min(capacity, std::max({allowance, thin, WorthwhileGrant(context_)}));
  const int64_t hope = Hope() * (spent_ == 0 && !terms_.was_hungry ? kGuessMargin : 1);
  const int64_t budget = allowance == 0 ? 0 : std::max(fair, hope);
  const auto work = [=](dataflow::QueryRun& run) {
    Quote quote;
    if (helpers > 1) quote.parts = run.Split(budget, helpers);
    if (!quote.parts.empty()) return quote;
    quote.wanted = run.Wanted(budget);
    quote.falls_short = budget > 0 && run.FallsShort();
    quote.needs_more = quote.wanted == 0 && budget < capacity && run.Wanted(capacity) > 0;
    return quote;
  };
  worker_.Compute(IsHeavy(), work, [this, allowance](Quote quote) {
    if (quote.falls_short && Hope() > 0) {
      hopeless_ = true;
      wanted_.reset();
      return context_.wake();
    }
    falls_short_ = quote.falls_short;
    throttled_ |= falls_short_;
    parked_at_ = quote.needs_more ? std::optional(allowance) : std::nullopt;
    wanted_ = quote.wanted;
    if (quote.needs_more || !quote.parts.empty()) {
      throttled_ = true;
      context_.wake();
    }
    if (quote.parts.empty()) return;
    was_split_ = true;
    wanted_.reset();
    delegation_.emplace(context_, contacts_.peers, contacts_.crew, debt_, std::move(quote.parts),
                        allowance, deadline_);
  });
}

void Job::BeginRound(int64_t booked) {
  if (delegation_) return delegation_->Collect(booked);
  const int64_t wanted = wanted_.value_or(0);
  const int64_t grant = booked < Booking(wanted) ? booked : wanted;
  throttled_ |= grant < wanted;
  if (grant == 0) return;
  wanted_.reset();
  context_.wake();
  being_built_ = booked;
  const double fill = static_cast<double>(booked) / static_cast<double>(grant);
  worker_.Compute(
      IsHeavy(), [grant](dataflow::QueryRun& run) { return run.Next(grant); },
      [=, this](dataflow::Round round) { Ask(std::move(round), grant, wanted, fill); });
}

void Job::Ask(dataflow::Round round, int64_t grant, int64_t wanted, double fill) {
  being_built_ = 0;
  for (uint32_t index = 0; index < std::min(round.asks.size(), questions_.size()); ++index) {
    if (round.asks[index].empty()) continue;
    ++awaited_;
    auto errand =
        std::make_shared<Errand>(Errand{.asks = std::move(round.asks[index]),
                                        .window = debt_.window,
                                        .on_answer = std::bind_front(&Job::Absorb, this, index),
                                        .fill = fill});
    contacts_.puller.Add(index, errand);
    questions_[index] = {std::move(errand)};
  }
  const bool asked = awaited_ > 0;
  least_useful_ = asked ? 0 : 2 * grant;
  if (!asked && grant >= wanted) wanted_ = 0;
}

void Job::Absorb(uint32_t switch_index, std::vector<pipeline::Section> sections) {
  for (const pipeline::Section& section : sections) spent_ += section.Tuples();
  heard_[switch_index] = true;
  if (!questions_[switch_index].given_up) --awaited_;
  worker_.Apply([this, switch_index, errand = questions_[switch_index].errand,
                 sections = std::move(sections)](dataflow::QueryRun& run) {
    run.Absorb(switch_index, errand->asks, sections);
    wanted_.reset();
  });
  if (awaited_ == 0) context_.wake();
}

// A peer that could not reach a switch must not have the result blame it.
bool Job::Adopt(pipeline::Slices slices, messages::Part part) {
  const auto heard_here = [&](uint32_t index) { return index >= heard_.size() || heard_[index]; };
  if (!part.outcome || std::ranges::any_of(part.unheard, heard_here)) return false;
  spent_ += part.Tuples();
  worker_.Apply([&](dataflow::QueryRun& run) { run.Adopt(slices, *std::move(part.outcome)); });
  wanted_.reset();
  return true;
}

bool Job::Expects(uint32_t switch_index) const {
  return questions_[switch_index].Open() && !contacts_.puller.Silent(switch_index);
}

bool Job::ExpectsAnswers() const {
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    if (Expects(index)) return true;
  }
  return false;
}

bool Job::ExpectsFirstAnswers() const {
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    if (!heard_[index] && Expects(index)) return true;
  }
  return false;
}

bool Job::AwaitsAnswers() const {
  return std::ranges::any_of(questions_, [](const Question& question) {
    return question.Open() && question.errand->pull != 0;
  });
}

bool Job::AwaitsMostSwitches() const {
  const auto asked = std::ranges::count_if(questions_, [](const Question& question) {
    return question.Open() && question.errand->first_sent;
  });
  return 2 * asked > std::ssize(questions_);
}

bool Job::CheckCutOff() {
  const bool was_cut_off = std::exchange(cut_off_, LacksMostSwitches());
  const Timing& timing = context_.timing;
  if (was_cut_off && !cut_off_) {
    Extend(std::min(DeadlineFromNow(), timing.Close(debt_.window) + timing.latest_finish));
  }
  return cut_off_;
}

bool Job::IsStraggler(const Question& question, Nanos awake) const {
  const std::optional<Nanos>& sent = question.errand->first_sent;
  return !context_.cluster.unpaced && sent && awake - *sent >= context_.timing.straggler_wait;
}

bool Job::LacksMostSwitches() const {
  const Nanos awake = context_.clock.Awake();
  const auto lacking = std::ranges::count_if(questions_, [&](const Question& question) {
    return question.Open() && (question.given_up || IsStraggler(question, awake));
  });
  if (lacking == 0) return false;
  return !contacts_.puller.ReachesMostSwitches() ||
         2 * static_cast<size_t>(lacking) + debt_.plan->drained.size() > questions_.size();
}

std::optional<Nanos> Job::NextEvent() const {
  if (worker_.busy()) return std::nullopt;
  if (delegation_) return delegation_->NextEvent();
  // Past its end, it is still there only if a question needs the budget to be asked again.
  const Nanos now = context_.clock.Trace();
  return LastChance() > now ? LastChance() : now + context_.budget.span();
}

bool Job::LacksOnlyTime() const {
  return WantsNothing() ? !falls_short_ && ExpectsAnswers() : !throttled_;
}

std::optional<query::Reason> Job::WhyStopped() const {
  if (WantsNothing()) return std::nullopt;
  const bool unsent = std::ranges::any_of(questions_, [](const Question& question) {
    return question.Open() && !question.given_up && !question.errand->first_sent;
  });
  const bool out_of_time = awaited_ > 0 && !unsent && !throttled_ && !terms_.part_deadline;
  return out_of_time ? query::Reason::kDeadline : query::Reason::kThrottled;
}

// A run that is finished takes no more answers.
std::optional<query::Reason> Job::Stop() {
  const std::optional<query::Reason> stopped = WhyStopped();
  for (Question& question : questions_) question.errand.reset();
  return stopped;
}

void Job::Finish(std::function<void(Finished)> done) {
  worker_.Compute(
      IsHeavy(),
      [debt = debt_, length = context_.timing.window, stopped = Stop()](dataflow::QueryRun& run) {
        return FinishRun(run, debt, length, stopped);
      },
      [this, done = std::move(done)](Finished finished) {
        finished.usage.tuples = spent_;
        done(std::move(finished));
      });
}

void Job::FinishPart(int64_t max_tuples, std::function<void(messages::Part)> done) {
  messages::Part part;
  if (std::ranges::count(heard_, true) == 0) return done(std::move(part));
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (question.Open() && (!heard_[index] || question.given_up)) part.unheard.push_back(index);
  }
  worker_.Compute(
      IsHeavy(),
      [part = std::move(part), max_tuples, stopped = Stop()](dataflow::QueryRun& run) {
        return messages::Part{.outcome = run.FinishPart(stopped, max_tuples),
                              .unheard = part.unheard};
      },
      std::move(done));
}

}  // namespace needlepoint::stream
