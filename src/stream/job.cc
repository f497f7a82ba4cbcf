#include "stream/job.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <cmath>

#include "stream/run_setup.h"

namespace needlepoint::stream {
namespace {

// A run computes on another thread from the lesser of these on.
constexpr int64_t kHeavyTuples = 4'000;
constexpr int64_t kHeavyFraction = 8;  // Of the share.

constexpr int64_t kStepsToEnd = 3;  // One more round, the run's findings, and the result.

// A round's limits mostly leave room for answers that do not come, so they may exceed its grant: so
// many times, or the second if the run cannot finish. The switches keep to the grant.
constexpr int64_t kOverbooking = 16;
constexpr int64_t kNamingOverbooking = 4;

template <typename T>
bool IsSubset(std::vector<T> some, std::vector<T> all) {
  std::ranges::sort(some);
  std::ranges::sort(all);
  return std::ranges::includes(all, some);
}

// Small enough to take no allocation of its own.
template <auto kTake>
struct Answer {
  void operator()(fetch::QueryRun& run) const {
    (run.*kTake)(request->switch_index, std::exchange(request->asks, {}),
                 std::exchange(request->pieces, {}));
  }

  std::shared_ptr<SwitchRequest> request;
};

// Focus takes a message to every switch, and makes each build its tables again.
void DropRepeats(const std::vector<program::Focus>& sent, std::vector<program::Focus>& focus) {
  std::erase_if(focus, [&](const program::Focus& one) {
    const auto earlier = std::ranges::find(sent, one.tap, &program::Focus::tap);
    return earlier != sent.end() && one.skips == earlier->skips &&
           IsSubset(one.pins, earlier->pins) && IsSubset(one.zooms, earlier->zooms);
  });
}

// A new process can begin a run just before its result is promised. It takes the time to get its
// share, and to hear the switches or find them at fault. Else it would say nothing and name none.
Nanos GraceAfterRestart(const Context& context, Nanos since_close) {
  const Timing& timing = context.timing;
  if (since_close < timing.deadline || context.clock.Age() >= since_close) return 0;
  const Nanos without_share = std::max<Nanos>(timing.grant_life - context.clock.Awake(), 0);
  return without_share + timing.patience + timing.round_trip;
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
      rows_(terms.rows),
      has_one_slice_(worker.run->SliceCount() == 1),
      worker_(context, pending_, std::move(worker)),
      questions_(context, puller.links(), pending_.plan->members.switches.size()),
      began_(SinceClose()),
      least_grace_(GraceAfterRestart(context, began_)) {}

void Job::Share(std::shared_ptr<SharedReads> shared, LeadingView view) {
  shared_ = std::move(shared);
  member_ = shared_->Join(std::move(view));
  if (rows_ > 0 && !steady_ && !shared_->ViewOf(member_).IsDistinct()) shared_->NoteFruit();
}

bool Job::AwaitsTurn() const {
  if (!shared_) return false;
  return overheard_ < shared_->answers().size() || (!demand_.follows && shared_->MustWait(member_));
}

// They count as spent, so that the query's price is what it would take alone.
void Job::Overhear() {
  for (; overheard_ < shared_->answers().size(); ++overheard_) {
    const SharedReads::Answer& answer = shared_->answers()[overheard_];
    if (answer.member == member_) continue;
    for (const program::Section& section : answer.sections) spent_ += section.Tuples();
    const uint64_t view = shared_->ViewOf(member_).view->id;
    worker_.Tell([owner = shared_, &answer, view](fetch::QueryRun& run) {
      std::vector asks(1, answer.ask);
      asks[0].view = view;
      run.Overhear(answer.switch_index, asks, answer.sections);
    });
    priced_ = false;
  }
}

Nanos Job::NamingEnd() const {
  const Timing& timing = context_.timing;
  if (BeganLate()) return Deadline();
  return std::max(timing.naming_end, began_ + Grace() / 2);
}

// One within its reservation may yet get room, or be overtaken by a successor that has more. One
// that lacks a switch's first answer bounds nothing yet, and then needs a round to catch up. Any
// other would only take tuples from the next window's first second.
Nanos Job::PlannedEnd() const {
  if (finishes_ || spent_ + Unmet() <= priority_.reserved || WantsNothing() ||
      questions_.ExpectsFirstAnswers())
    return Deadline();
  return NamingEnd() + (questions_.went_on() && !BeganLate() ? context_.timing.round_trip : 0);
}

bool Job::TooSlowToGoOn() const {
  return !BeganLate() && SinceClose() + kStepsToEnd * worker_.slowest_step() >
                             Deadline() + context_.timing.round_trip;
}

void Job::MakeUpForPause() {
  if (std::exchange(made_up_, true)) return;
  // It would wait for tuples behind the query's next results, which wait for its commit.
  if (throttled() && context_.timing.IsLate(SinceClose())) return;
  began_ = SinceClose();
}

bool Job::IsHeavy() const {
  return spent_ >= std::min(kHeavyTuples, context_.budget.share() / kHeavyFraction);
}

void Job::Advance() {
  if (shared_) Overhear();
  spent_ += account_->spent - std::exchange(accounted_, account_->spent);
  in_flight_ = static_cast<int64_t>(questions_.Survey().queued);
  if (worker_.busy()) return;
  if (questions_.awaited() > 0) DropStragglers();
  if (questions_.awaited() > 0 || priced_ || AwaitsTurn()) return;
  NoteRecounts();
  worker_.Compute(
      IsHeavy(), [](fetch::QueryRun& run) { return run.Outlook(); },
      [this](fetch::Demand demand) {
        demand_ = demand;
        shown_ = Estimate(demand);
        spent_when_priced_ = spent_;
        held_back_ = CatchingUp();
        priced_ = worker_.untold() == 0;
        parked_at_.reset();
      });
}

void Job::NoteRecounts() {
  const bounds::SplitQuery& query = pending_.query->split;
  const Window oldest = pending_.window - bounds::Lookback(query) * query.period.windows;
  std::optional<protocol::WindowSpan> named;
  if (pending_.plan->members.level >= protocol::kVerdictLevel)
    named = {query.period.FirstOf(pending_.window), pending_.window};
  for (const uint32_t index : puller_.FindRecounts(query.period.FirstOf(oldest), named)) {
    if (index < questions_.size())
      worker_.Tell([index](fetch::QueryRun& run) { run.NoteRecounts(index); });
  }
}

void Job::DropStragglers() {
  const bool time_is_short = PlannedEnd() - SinceClose() < context_.timing.least_run;
  for (const uint32_t index : questions_.DropStragglers(time_is_short)) {
    worker_.Tell([index](fetch::QueryRun& run) { run.GiveUp(index); });
    priced_ = false;
  }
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
  return questions_.awaited() == 0 && !worker_.busy() && priced_ && !parked_at_ && !AwaitsTurn() &&
         puller_.BetweenRounds() && context_.SinceClose(pending_.window) >= start;
}

bool Job::throttled() const {
  const Timing& timing = context_.timing;
  return !finishes_ || account_->waited ||
         (lacked_at_ && SinceClose() - *lacked_at_ < timing.window - timing.least_run);
}

void Job::Serve(const Ration& ration, bool claimed_a_round) {
  const bool is_short = claimed_a_round && ration.grant < Booking();
  if (std::exchange(account_->waited, false) || is_short || !finishes_) lacked_at_ = SinceClose();
  // It has had all the tuples that it can use in good time, so only catching up could lack any.
  if (WantsNothing() && SinceClose() < context_.timing.naming_end) lacked_at_.reset();
  finishes_ = ration.finishes || WantsNothing();
  if (parked_at_ &&
      (finishes_ || ration.allowance > *parked_at_ + *parked_at_ / kRunMarginFraction)) {
    parked_at_.reset();
    context_.wake();
  }
  if (ration.grant == 0 || AwaitsTurn()) return;
  const int64_t expected = TakesWholeAnswers() ? std::max(Booking(), ration.grant) : ration.grant;
  const int64_t limit = LimitFor(expected);
  // A run that cannot finish plans for what it has.
  const int64_t budget =
      finishes_ ? fetch::kAmpleBudget : std::max(ration.allowance * Sharers(), ration.grant);
  being_built_ = ration.grant;
  spdlog::trace(
      "{} in window {} on node {}, after {} ms: spent {}, needs {}, {}, is granted {}; price {}, "
      "reserved {}, free {}",
      pending_.query->name, pending_.window, context_.index,
      context_.SinceClose(pending_.window) / kMillisecond, spent_, Need(),
      finishes_ ? "can finish" : "cannot finish", ration.grant, Price(), priority_.reserved,
      context_.budget.Available());
  if (shared_ && shared_->MustWait(member_)) return AskFollowers(budget, limit, expected);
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
                    least_useful_ = questions_.awaited() > 0 ? 0 : 2 * limit;
                    if (questions_.awaited() > 0 || (built && limit < demand_.round)) return;
                    // Asking has bought nothing, so this is as far as the run gets with its
                    // allowance.
                    finishes_ ? void(demand_.round = 0) : void(parked_at_ = ration.allowance);
                    context_.wake();
                  });
}

// Only the leading view is shared, so questions about the others need no turn.
void Job::AskFollowers(int64_t budget, int64_t limit, int64_t expected) {
  const auto build = [=](fetch::QueryRun& run) {
    const int64_t wanted = run.Wanted(budget);
    return wanted > 0 ? run.NextOfFollowers(std::min(wanted, limit)) : fetch::Round{};
  };
  worker_.Compute(IsHeavy(), build, [=, this](fetch::Round round) {
    being_built_ = 0;
    Ask(std::move(round), expected);
    demand_.follows = questions_.awaited() > 0;
  });
}

void Job::Ask(fetch::Round built, int64_t expected) {
  timer_.BeginRound(SinceClose());
  const bool is_short = expected < Booking();
  const double fill =
      static_cast<double>(expected) / static_cast<double>(std::max(built.granted, expected));
  built.asks.resize(std::min(built.asks.size(), questions_.size()));
  const auto round = std::make_shared<Round>(pending_.window, std::move(built.asks));
  round->may_cut = !TakesWholeAnswers();
  round->follows_up = context_.SinceClose(pending_.window) > 0;
  const int64_t spare = round->may_cut ? 0 : PartSize(context_) / context_.switches();
  for (SwitchRequest& request : round->requests) {
    request.expected = fill * static_cast<double>(request.Cost());
    // Credits are whole tuples. Rounded up, they would leave nothing for the last switches.
    if (is_short && request.expected > 1) request.expected = std::floor(request.expected);
    // A run that has grown far beyond its history must find that out soon.
    if (rounds_ == 0 && !round->may_cut)
      request.CutDown(std::lround(request.AtLeastALook(2 * request.expected)));
    request.spare = spare;
    timer_.Asked(request.switch_index);
  }
  questions_.Open(round, std::bind_front(&Job::Absorb, this));
  puller_.Add(*round);
  if (shared_) shared_->NoteRound(*round);
  if (questions_.awaited() > 0) ++rounds_;
}

void Job::Absorb(SwitchRequest& request) {
  timer_.Heard(SinceClose(), request.switch_index);
  if (shared_) {
    // Its own answer may rest on those before it.
    Overhear();
    shared_->Record(member_, request.switch_index, request.asks, request.pieces);
  }
  // A round that is being built may ask this switch anew, and must not take this for its answer.
  if (being_built_ > 0) {
    worker_.Tell(Answer<&fetch::QueryRun::Overhear>{request.Share()});
  } else {
    worker_.Tell(Answer<&fetch::QueryRun::Absorb>{request.Share()});
  }
  priced_ = false;
  if (questions_.awaited() == 0) context_.wake();
}

bool Job::CheckCutOff() {
  // A run that has had no room to ask would not notice by itself.
  const Links& links = puller_.links();
  const bool wants = !WantsNothing() || !questions_.open().empty();
  const bool cut_off = wants && !links.ReachesSwitches();
  const bool lacks_most =
      cut_off || (wants && links.MostOweSince(context_.clock.Awake() - links.Patience()));
  if (std::exchange(lacked_most_, lacks_most) && !lacks_most) began_ = SinceClose();
  return cut_off;
}

void Job::PinEarly(std::function<void(std::vector<program::Focus>)> done) {
  const Timing& timing = context_.timing;
  if (early_focus_ || SinceClose() < timing.focus_times[0] - timing.round_trip / 2 || BeganLate() ||
      questions_.Survey().stragglers == 0 || questions_.awaited() > 0 || worker_.busy()) {
    return;
  }
  worker_.Compute(
      IsHeavy(), [](fetch::QueryRun& run) { return run.Focus(); },
      [this, done = std::move(done)](std::vector<program::Focus> focus) {
        early_focus_ = focus;
        done(std::move(focus));
      });
}

void Job::Finish(std::span<const uint32_t> unheard, std::function<void(fetch::Conclusion)> done) {
  NoteEnding();
  bool is_cut_short = !WantsNothing();
  // Between rounds it may have waited for another part that lacks tuples.
  const bool lacked = throttled() || (is_cut_short && shared_ && !questions_.went_on() &&
                                      questions_.awaited() == 0);
  for (const SwitchRequest* request : questions_.open()) {
    const uint32_t index = request->switch_index;
    if (std::ranges::binary_search(unheard, index)) continue;
    worker_.Tell([index](fetch::QueryRun& run) { run.Withdraw(index); });
    is_cut_short = true;
  }
  std::optional<query::Reason> stopped;
  if (is_cut_short) stopped = lacked ? query::Reason::kThrottled : query::Reason::kDeadline;
  // A run that is finished takes no more answers.
  questions_.DropAll();
  NoteRecounts();
  worker_.Compute(
      IsHeavy(), [stopped](fetch::QueryRun& run) { return run.Finish(stopped); },
      [this, done = std::move(done)](fetch::Conclusion conclusion) {
        if (early_focus_) DropRepeats(*early_focus_, conclusion.findings.focus);
        done(std::move(conclusion));
      });
}

void Job::Abandon() {
  questions_.DropAll();
  worker_.Abandon();
}

}  // namespace needlepoint::stream
