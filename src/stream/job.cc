#include "stream/job.h"

#include <spdlog/spdlog.h>
#include <algorithm>

#include "stream/run_setup.h"

namespace needlepoint::stream {
namespace {

// A run computes on another thread from the lesser of these on.
constexpr int64_t kHeavyTuples = 4'000;
constexpr int64_t kHeavyFraction = 8;  // Of the share.

constexpr int64_t kStepsToEnd = 3;  // One more round, the run's findings, and the result.

// Tuples a switch. A round is cut down to no less than the first, or the second if the share is
// small.
constexpr int64_t kWorthwhileGrant = 4;
constexpr int64_t kSmallestGrant = 2;

// A round's limits mostly leave room for answers that do not come, so they may exceed its grant: so
// many times, or the second if the run cannot finish. The switches keep to the grant.
constexpr int64_t kOverbooking = 16;
constexpr int64_t kNamingOverbooking = 4;

// Of what a run has spent, the most that its next round is expected to take.
constexpr int64_t kRoundGrowth = 4;

constexpr int64_t kMostGrowth = 2;         // Of what a run has shown that it needs.
constexpr int64_t kRunMarginFraction = 4;  // Of what a run is expected to take.

// A light run that has only to fetch what the switches have counted will be exact for its price.
// The prices of flooded runs are guesses that mostly prove far too low.
constexpr int64_t kWorthOfAKnownPrice = 8;

// A throttled query gets one round this often, however dear it seems, as it may have turned light.
constexpr uint64_t kWindowsBetweenLooks = 2;

int64_t WorthwhileGrant(const Context& context) {
  const int64_t switches = context.switches();
  return std::clamp(context.budget.share() / 4, kSmallestGrant * switches,
                    kWorthwhileGrant * switches);
}

// For the shortest run and its commit.
bool IsTooLate(const Context& context, Window window) {
  const Timing& timing = context.timing;
  return context.SinceClose(window + kWindowsUntilLate) + 3 * timing.round_trip > 0;
}

}  // namespace

Job::Job(const Context& context, Puller& puller, Pending pending, const protocol::Assign& terms,
         Worker::Setup worker)
    : context_(context),
      puller_(puller),
      pending_(std::move(pending)),
      expected_(terms.expected),
      priority_(terms.priority),
      price_(terms.price),
      steady_(terms.steady),
      names_(terms.names),
      worker_(context, pending_, std::move(worker)),
      questions_(pending_.plan->members.switches.size()),
      heard_(questions_.size()),
      began_(context.clock.Trace()),
      late_(IsTooLate(context, pending_.window)) {}

void Job::Share(std::shared_ptr<SharedReads> shared, LeadingView view) {
  shared_ = std::move(shared);
  member_ = shared_->Join(std::move(view));
  if (names_ && !steady_ && !CountsDistinct()) shared_->NoteFruit();
}

bool Job::AwaitsTurn() const {
  return shared_ && (shared_->MustWait(member_) || overheard_ < shared_->answers().size());
}

// They count as spent, so that the query's price is what it would take alone.
void Job::Overhear() {
  for (; overheard_ < shared_->answers().size(); ++overheard_) {
    const SharedReads::Answer& answer = shared_->answers()[overheard_];
    if (answer.member == member_) continue;
    for (const program::Section& section : answer.sections) spent_ += section.Tuples();
    worker_.Apply([this, &answer](fetch::QueryRun& run) {
      std::vector asks(1, answer.ask);
      asks[0].view = shared_->ViewOf(member_).view->id;
      run.Overhear(answer.switch_index, asks, answer.sections);
      priced_ = false;
    });
  }
}

// That time after the close, or later if the run began late.
Nanos Job::NoSoonerThan(Nanos after_close) const {
  const Timing& timing = context_.timing;
  if (late_) return began_ + timing.PinsDue();
  const Nanos close = timing.Close(pending_.window);
  return std::max(
      std::clamp(began_ + timing.least_run, close + after_close, close + timing.commit_deadline),
      began_ + 2 * timing.round_trip);
}

Nanos Job::Deadline() const {
  return NoSoonerThan(finishes_ ? context_.timing.ask_deadline : context_.timing.PinsDue());
}

bool Job::TooSlowToGoOn() const {
  const Nanos end = context_.clock.Trace() + kStepsToEnd * worker_.slowest_step();
  const Timing& timing = context_.timing;
  return !late_ &&
         end > std::max(Deadline(), timing.Close(pending_.window) + timing.commit_deadline);
}

void Job::MakeUpForPause() {
  if (std::exchange(made_up_, true)) return;
  // It would wait for tuples behind the query's next results, which wait for its commit.
  if (throttled() && IsTooLate(context_, pending_.window)) return;
  began_ = context_.clock.Trace();
  late_ = IsTooLate(context_, pending_.window);
}

bool Job::IsHeavy() const {
  return spent_ >= std::min(kHeavyTuples, context_.budget.share() / kHeavyFraction);
}

// A query that was throttled may have turned light, which its first answers show.
int64_t Job::Expected() const {
  if (steady_ || spent_when_priced_ == 0) return expected_;
  return std::min(expected_, spent_when_priced_ + kMostGrowth * shown_);
}

int64_t Job::Price() const {
  return price_ - expected_ +
         std::max({Expected(), spent_ + in_flight_, spent_when_priced_ + shown_});
}

int64_t Job::Shown() const { return std::max<int64_t>(shown_ - (spent_ - spent_when_priced_), 0); }

int64_t Job::Unmet() const {
  return WantsNothing() ? 0 : std::max({Expected() - spent_, Shown(), in_flight_, int64_t{1}});
}

// A fetch of what the switches have counted needs no margin.
int64_t Job::Need() const {
  if (WantsNothing() || demand_.held > 0 || priority_.all_or_nothing) return Unmet();
  return std::max(Expected() + Expected() / kRunMarginFraction - spent_, Unmet());
}

// Before any answer, only the query's history tells anything.
int64_t Job::Estimate(const fetch::Demand& demand) const {
  if (rounds_ == 0) return 0;
  // A scan's limits say less than the switches' own counts.
  if (demand.withheld > 0) return std::max(demand.withheld, demand.held);
  // A fetch is booked whole, with its headers, or each round would take only half of what is left.
  const int64_t sure =
      std::min(demand.round, demand.held > 0 ? demand.held + context_.switches() : 0);
  return sure + std::min(std::max(kRoundGrowth * spent_, context_.switches()),
                         (demand.round - sure + 1) / 2);
}

void Job::Advance() {
  if (shared_) Overhear();
  spent_ += account_->spent - std::exchange(accounted_, account_->spent);
  in_flight_ = static_cast<int64_t>(Survey().queued);
  if (worker_.busy()) return;
  if (awaited_ > 0) DropStragglers();
  if (awaited_ > 0 || priced_ || AwaitsTurn()) return;
  worker_.Compute(
      IsHeavy(), [](fetch::QueryRun& run) { return run.Outlook(); },
      [this](fetch::Demand demand) {
        demand_ = demand;
        shown_ = Estimate(demand);
        spent_when_priced_ = spent_;
        priced_ = true;
        parked_at_.reset();
      });
}

void Job::DropStragglers() {
  const Nanos awake = context_.clock.Awake();
  std::vector<uint32_t> stragglers;
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (!question.Open() || question.given_up) continue;
    if (puller_.Silent(index)) {
      GiveUp(index);
    } else if (IsStraggler(question, awake)) {
      stragglers.push_back(index);
    } else {
      return;
    }
  }
  // Going on without most switches would waste tuples, so that waits until time is short.
  const bool time_is_short = Deadline() - context_.clock.Trace() < context_.timing.least_run;
  const auto straggles = [&](uint32_t index) {
    return std::ranges::binary_search(stragglers, index);
  };
  if (!time_is_short && context_.roster.HoldsForMost(straggles)) return;
  for (const uint32_t index : stragglers) GiveUp(index);
}

void Job::GiveUp(uint32_t switch_index) {
  questions_[switch_index].given_up = true;
  account_->changed = true;
  --awaited_;
  worker_.Apply([switch_index](fetch::QueryRun& run) { run.GiveUp(switch_index); });
  priced_ = false;
}

// The node asks for these several times in each step, and most steps change no request.
const Job::Outstanding& Job::Survey() const {
  if (!std::exchange(account_->changed, false)) return outstanding_;
  outstanding_ = {};
  for (size_t index = 0; index < questions_.size(); ++index) {
    const auto& [request, given_up] = questions_[index];
    if (!request) continue;
    outstanding_.first_answers |= !heard_[index] && (request->first_sent || given_up);
    outstanding_.sent += request->first_sent ? 1 : 0;
    outstanding_.given_up |= given_up;
    if (given_up) continue;
    outstanding_.since = std::min(outstanding_.since, request->first_sent.value_or(kNever));
    outstanding_.tuples += request->expected;
    if (request->ticket != 0) outstanding_.queued += request->expected;
    if (request->Waits()) outstanding_.unsent += request->expected;
  }
  return outstanding_;
}

int64_t Job::Unsent() const {
  return being_built_ + std::clamp<int64_t>(granted_until_ - account_->spent, 0,
                                            static_cast<int64_t>(Survey().unsent));
}

// What the node's budget has to set aside for the next round.
int64_t Job::Booking() const {
  return std::min(
      demand_.round,
      std::max({Need() + (priority_.all_or_nothing ? Expected() / kRunMarginFraction : 0),
                context_.switches() / 8 + 1, least_useful_}));
}

bool Job::CountsDistinct() const {
  const LeadingView& led = shared_->ViewOf(member_);
  return led.program->tables[led.view->table].kind == program::TableKind::kDistinct;
}

// A round's limits may exceed its grant, but not for what the switches are known to hold. That
// would be cut off, and a sample that is cut off is taken for one that has failed.
int64_t Job::LimitFor(int64_t grant) const {
  const int64_t most = finishes_ ? std::max(kOverbooking * grant, context_.budget.share())
                                 : kNamingOverbooking * grant;
  return std::min(most,
                  demand_.held > grant ? demand_.round * grant / demand_.held : demand_.round);
}

bool Job::IsReady() const {
  // Only their first answers show that a surge has hit the other queries.
  const Nanos start = pending_.query->late ? 2 * context_.timing.round_trip : -context_.PullLead();
  return awaited_ == 0 && !worker_.busy() && priced_ && !parked_at_ && !AwaitsTurn() &&
         puller_.BetweenRounds() && context_.SinceClose(pending_.window) >= start;
}

// A run is planned to end within a window. Only near that end may it count on the time up to the
// deadline. It passes the time for its pins only if it then fits beside the next window's runs.
void Job::SetCapacities(Claim& claim, int64_t next_load) const {
  const Timing& timing = context_.timing;
  const auto capacity_by = [&](Nanos after_close) {
    return context_.budget.Capacity(NoSoonerThan(after_close) - context_.clock.Trace() -
                                    timing.round_trip);
  };
  const Nanos late_start = std::max<Nanos>(began_ - timing.Close(pending_.window), 0);
  claim.naming_capacity = capacity_by(timing.PinsDue());
  claim.capacity = capacity_by(std::min(late_start + timing.window, timing.ask_deadline));
  if (context_.SinceClose(pending_.window) <= timing.window - timing.least_run) return;
  if (priority_.all_or_nothing && !IsOnItsWay()) return;
  const int64_t needed_next = context_.SinceClose(pending_.window) > timing.PinsDue()
                                  ? 0
                                  : std::min(next_load, context_.budget.share() / 2);
  claim.capacity = std::max(claim.capacity, capacity_by(timing.ask_deadline) - needed_next);
}

Claim Job::MakeClaim(int64_t next_load) const {
  const bool grown = HasGrown(context_, expected_, spent_ + Shown());
  const uint64_t lot = HashBytes(pending_.query->name) + pending_.window;
  Claim claim{.need = (Unmet() + Sharers() - 1) / Sharers(),
              .spent = spent_ / Sharers(),
              .price = Price() / Sharers(),
              .part = static_cast<double>(std::max<int64_t>(expected_, 1)) /
                      static_cast<double>(std::max({price_, expected_, int64_t{1}})),
              .worth = grown ? plan::kWorthWithRows : std::max<int64_t>(priority_.worth, 1),
              .is_extra = priority_.all_or_nothing || late_,
              .late = pending_.query->late,
              .looks = rounds_ == 0 && !steady_ && !late_ && lot % kWindowsBetweenLooks == 0,
              .turn = static_cast<uint32_t>(Sharers() > 1 ? rounds_ : Mix(lot)),
              .in_flight = static_cast<int64_t>(Survey().tuples) + being_built_};
  const bool price_is_known = demand_.held > 0 && demand_.least == 0;
  if (price_is_known && IsLight(context_, priority_, Price())) claim.worth *= kWorthOfAKnownPrice;
  SetCapacities(claim, next_load);
  if (!priority_.all_or_nothing && !Futile())
    claim.yield = grown || Names() ? Yield::kRows : Yield::kLittle;
  if (!claim.is_extra) {
    // A need is partly a guess.
    const int64_t reserved = priority_.reserved + priority_.reserved / kRunMarginFraction;
    claim.reserved = std::max<int64_t>(reserved - spent_, 0);
    if (steady_) claim.usual = expected_ + expected_ / 2 + context_.switches() - spent_;
  }
  // The next window's runs do not displace it.
  if (IsOnItsWay() && !late_ &&
      context_.SinceClose(pending_.window) > context_.timing.PinsDue() - context_.timing.round_trip)
    claim.usual = claim.need;
  if (!IsReady()) return claim;
  claim.round = Booking();
  claim.least =
      std::min(claim.round, std::max({WorthwhileGrant(context_), least_useful_, demand_.least}));
  return claim;
}

// A run whose price is unknown, or that may have to settle for naming keys, does better to take
// what its credit covers and choose again.
bool Job::TakesWholeAnswers() const {
  if (HasGrown(context_, expected_, spent_ + Shown())) return false;
  const bool priced = rounds_ > 0 || expected_ > 0;
  return finishes_ && priced && (steady_ || !Names() || spent_ + Unmet() <= priority_.reserved);
}

void Job::Serve(const Ration& ration, bool claimed_a_round) {
  finishes_ = ration.finishes;
  throttled_ |= !finishes_;
  if (!finishes_ && granted_until_ == kNever) granted_until_ = 0;
  if (parked_at_ &&
      (finishes_ || ration.allowance > *parked_at_ + *parked_at_ / kRunMarginFraction)) {
    parked_at_.reset();
    context_.wake();
  }
  if (ration.grant == 0) {
    throttled_ |= claimed_a_round;
    return;
  }
  if (AwaitsTurn()) return;
  const bool whole = ration.grant >= Booking();
  throttled_ |= !whole;
  const int64_t expected = TakesWholeAnswers() ? std::max(Booking(), ration.grant) : ration.grant;
  const int64_t limit = LimitFor(expected);
  // A run that cannot finish plans for what it has.
  const int64_t budget =
      finishes_ ? fetch::kAmpleBudget : std::max(ration.allowance * Sharers(), ration.grant);
  being_built_ = ration.grant;
  granted_until_ = steady_ && TakesWholeAnswers() ? kNever : account_->spent + ration.grant;
  spdlog::trace(
      "{} in window {} on node {}, after {} ms: spent {}, needs {}, {}, is granted {}; price {}, "
      "reserved {}, free {}",
      pending_.query->name, pending_.window, context_.index,
      context_.SinceClose(pending_.window) / kMillisecond, spent_, Need(),
      finishes_ ? "can finish" : "cannot finish", ration.grant, Price(), priority_.reserved,
      context_.budget.Available());
  const auto build = [=](fetch::QueryRun& run) {
    const int64_t wanted = run.Wanted(budget);
    return wanted > 0 ? std::optional(run.Next(std::min(wanted, limit))) : std::nullopt;
  };
  worker_.Compute(IsHeavy(), build,
                  [=, this, turn = shared_ ? shared_->BeginTurn(member_) : nullptr](
                      std::optional<fetch::Round> round) {
                    being_built_ = 0;
                    const bool built = round.has_value();
                    if (built) Ask(*std::move(round), expected);
                    least_useful_ = awaited_ > 0 ? 0 : 2 * limit;
                    if (awaited_ > 0 || (built && limit < demand_.round)) return;
                    // Asking has bought nothing, so this is as far as the run gets with its
                    // allowance.
                    finishes_ ? void(demand_.round = 0) : void(parked_at_ = ration.allowance);
                    context_.wake();
                  });
}

void Job::Ask(fetch::Round round, int64_t expected) {
  const double fill =
      static_cast<double>(expected) / static_cast<double>(std::max(round.granted, expected));
  for (uint32_t index = 0; index < std::min(round.asks.size(), questions_.size()); ++index) {
    if (round.asks[index].empty()) continue;
    ++awaited_;
    auto request = std::make_shared<SwitchRequest>(
        SwitchRequest{.asks = std::move(round.asks[index]),
                      .window = pending_.window,
                      .on_answer = std::bind_front(&Job::Absorb, this, index),
                      .account = account_});
    request->expected = fill * static_cast<double>(request->Cost());
    request->may_cut = !TakesWholeAnswers();
    const int64_t spare = PartSize(context_) / context_.switches();
    // A run that has grown far beyond its history must find that out soon.
    if (rounds_ == 0 && !request->may_cut)
      request->CutDown(std::lround(request->AtLeastALook(2 * request->expected)) + spare);
    if (!request->may_cut) request->spare = spare;
    puller_.Add(index, request);
    if (shared_) shared_->NoteRequest(request);
    questions_[index] = {std::move(request)};
  }
  account_->changed = true;
  if (awaited_ > 0) ++rounds_;
}

void Job::Absorb(uint32_t switch_index, std::vector<program::Section> sections) {
  heard_[switch_index] = true;
  if (shared_) {
    // Its own answer may rest on those before it.
    Overhear();
    shared_->Record(member_, switch_index, questions_[switch_index].request->asks, sections);
  }
  if (!questions_[switch_index].given_up) --awaited_;
  account_->changed = true;
  worker_.Apply([this, switch_index, request = std::move(questions_[switch_index].request),
                 sections = std::move(sections)](fetch::QueryRun& run) {
    run.Absorb(switch_index, request->asks, sections);
    priced_ = false;
  });
  if (awaited_ == 0) context_.wake();
}

bool Job::Expects(uint32_t switch_index) const {
  return questions_[switch_index].Open() && !puller_.Silent(switch_index);
}

bool Job::ExpectsAnswers() const {
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    if (Expects(index)) return true;
  }
  return false;
}

// However late the run asked or ends, a switch is to blame only if it has stopped answering.
bool Job::IsExcused(uint32_t switch_index) const {
  return questions_[switch_index].Open() && (excused_ || !puller_.Overdue(switch_index));
}

bool Job::ExpectsFirstAnswers() const {
  if (!Survey().first_answers) return false;
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (!heard_[index] && Expects(index) && (question.request->first_sent || question.given_up))
      return true;
  }
  return false;
}

// `previous` and old windows also ask switches that are now removed or drained, and may be off.
bool Job::HoldsForMost(absl::FunctionRef<bool(const Question&)> test) const {
  return context_.roster.HoldsForMost(
      [&](uint32_t index) { return index < questions_.size() && test(questions_[index]); });
}

bool Job::AwaitsMostSwitches() const {
  if (2 * Survey().sent <= context_.roster.witnesses.size()) return false;
  return HoldsForMost(
      [](const Question& question) { return question.Open() && question.request->first_sent; });
}

bool Job::CheckCutOff() {
  const bool was_cut_off = std::exchange(cut_off_, LacksMostSwitches());
  if (was_cut_off && !cut_off_) began_ = context_.clock.Trace();
  return cut_off_;
}

bool Job::IsStraggler(const Question& question, Nanos awake) const {
  const std::optional<Nanos>& sent = question.request->first_sent;
  return sent && awake - *sent >= puller_.Patience(question.request->switch_index);
}

bool Job::LacksMostSwitches() const {
  const Nanos awake = context_.clock.Awake();
  const auto lacks = [&](const Question& question) {
    return question.Open() && (question.given_up || IsStraggler(question, awake));
  };
  if (puller_.ReachesSwitches()) {
    return (Survey().given_up || Survey().since <= awake - context_.timing.straggler_wait) &&
           HoldsForMost(lacks);
  }
  // However lately this run has asked, it would blame a switch that owes another run an answer.
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (lacks(question) || (question.Open() && puller_.Overdue(index))) return true;
  }
  return false;
}

bool Job::LacksOnlyTime() const { return WantsNothing() ? ExpectsAnswers() : !throttled(); }

std::vector<uint32_t> Job::Unheard() const {
  std::vector<uint32_t> unheard;
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    const Question& question = questions_[index];
    if (question.Open() && !IsExcused(index) && (!heard_[index] || question.given_up))
      unheard.push_back(index);
  }
  return unheard;
}

std::optional<query::Reason> Job::WhyStopped() const {
  if (WantsNothing()) return std::nullopt;
  const bool out_of_time = awaited_ > 0 && !throttled();
  return out_of_time ? query::Reason::kDeadline : query::Reason::kThrottled;
}

void Job::Finish(std::function<void(fetch::Conclusion)> done) {
  std::optional<query::Reason> stopped = WhyStopped();
  const bool waited = throttled();
  for (uint32_t index = 0; index < questions_.size(); ++index) {
    if (!IsExcused(index)) continue;
    worker_.Apply([index](fetch::QueryRun& run) { run.Withdraw(index); });
    const bool out_of_time = !waited && questions_[index].request->first_sent;
    if (stopped != query::Reason::kThrottled) {
      stopped = out_of_time ? query::Reason::kDeadline : query::Reason::kThrottled;
    }
  }
  // A run that is finished takes no more answers.
  DropRequests();
  worker_.Compute(
      IsHeavy(), [stopped](fetch::QueryRun& run) { return run.Finish(stopped); }, std::move(done));
}

void Job::DropRequests() {
  for (Question& question : questions_) question.request.reset();
  account_->changed = true;
}

void Job::Abandon() {
  DropRequests();
  worker_.Abandon();
}

}  // namespace needlepoint::stream
