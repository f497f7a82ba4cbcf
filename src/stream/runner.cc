#include "stream/runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "stream/rationer.h"

namespace needlepoint::stream {
namespace {

constexpr int kBacklogRunsPerQuery = 3;  // More would only starve each other.
// Of the share: the most that is kept for one run that has not begun, and for all of them.
constexpr int64_t kUpcomingRunFraction = 8;
constexpr int64_t kUpcomingFraction = 2;

}  // namespace

Runner::Runner(const Context& context, RunFactory make_run, DebtBook& book, Contacts contacts,
               Committer& committer)
    : context_(context),
      book_(book),
      puller_(contacts.puller),
      committer_(committer),
      standby_(context, book, contacts.peers),
      maker_(context, std::move(make_run), book, contacts),
      parts_(context, book, maker_) {}

void Runner::Begin(Window closed, bool able) {
  closed_ = closed;
  std::erase_if(slots_, [&](const auto& entry) {
    const Slot& slot = entry.second;
    return slot.ended || entry.first.first > closed || !book_.Stands(slot.job->debt());
  });
  looming_.clear();
  for (const Account* account : book_.Watched()) BeginFor(*account, closed, able);
  parts_.Begin(closed);
  if (IsNearFailure()) std::ranges::for_each(OwnJobs(), &Job::NoteFailure);
}

// A takeover's tuples are still in the way in the next window, and so are a restart's.
bool Runner::IsNearFailure() {
  const auto taken_over = [](const Job* job) { return job->debt().rank > 0; };
  const Nanos awake = context_.clock.Awake();
  if (std::ranges::any_of(OwnJobs(), taken_over)) last_failure_ = awake;
  return !context_.cluster.unpaced && awake - last_failure_ < 2 * context_.timing.window;
}

void Runner::BeginFor(const Account& account, Window closed, bool able) {
  int backlog_runs = 0;
  for (const Debt& debt : account.debts) {
    if (debt.window > closed) return;
    const Standby::Standing standing = standby_.StandingOf(account, debt);
    if (standing == Standby::Standing::kNotYet || committer_.Holds(debt)) continue;
    if (slots_.contains({debt.window, debt.query->name})) {
      ++backlog_runs;
      continue;
    }
    const bool has_turn = debt.window == closed || backlog_runs < kBacklogRunsPerQuery;
    const bool has_room = !committer_.Full() || &debt == &account.debts.front();
    if (!has_turn || !has_room) continue;
    if (standing == Standby::Standing::kDue || standby_.PredecessorsYield(debt, able)) {
      ++backlog_runs;
      if (auto job = maker_.Make(debt)) slots_[{debt.window, debt.query->name}] = {std::move(job)};
    } else if (debt.window == closed && standby_.Looms(debt)) {
      looming_.push_back({.reserved = debt.query->reservation,
                          .usual = maker_.Usual(*debt.query),
                          .wants_more_soon = true});
    }
  }
}

std::vector<Job*> Runner::OwnJobs() const {
  std::vector<Job*> jobs;
  for (const auto& [key, slot] : slots_) {
    if (!slot.ended) jobs.push_back(slot.job.get());
  }
  return jobs;
}

std::vector<Job*> Runner::AllJobs() const {
  std::vector<Job*> jobs = OwnJobs();
  parts_.List(jobs);
  return jobs;
}

void Runner::Advance(Window closed) {
  if (slots_.empty() && parts_.Empty()) return;
  for (Job* job : AllJobs()) job->Advance();
  Rationer(context_, AllJobs(), looming_, closed).Price();
  for (auto& [key, slot] : slots_) {
    if (!slot.ended && !slot.job->Occupied() && IsOver(*slot.job)) End(slot);
  }
  std::erase_if(slots_, [](const auto& entry) { return entry.second.ended; });
  if (AnyHungry()) parts_.DeclineFresh();
  parts_.Conclude();
  Rationer(context_, AllJobs(), looming_, closed).Grant(puller_.Backlog(), Upcoming(closed));
}

bool Runner::IsOver(Job& job) {
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  const Nanos close = timing.Close(job.debt().window);
  if (job.CheckCutOff()) {
    // The fault may be this node's, and then a successor can do better.
    const Standby::Help help = standby_.HelpFor(job.debt());
    const bool no_help = help == Standby::Help::kNone;
    const Nanos last_resort =
        help == Standby::Help::kAtHand ? timing.very_last_resort : timing.last_resort;
    if (!no_help && now >= job.deadline()) {
      job.Extend(std::min(now + timing.ping_interval, close + last_resort));
    }
    const bool in_vain = no_help && job.WantsNothing() && !job.ExpectsAnswers();
    return now >= job.deadline() || (in_vain && now >= close + timing.finish);
  }
  // A round that has just gone out either comes back soon or shows that this node is cut off.
  if (job.AwaitsMostSwitches() && now < close + timing.last_resort) return false;
  // A live switch is not blamed for a lost packet, or for an ask that is waiting for the budget.
  // Nor is a run cut short for a late start.
  if (now + timing.shortest_run > job.deadline() && !context_.cluster.unpaced &&
      (job.ExpectsFirstAnswers() || job.LacksOnlyTime())) {
    job.Extend(std::min(now + timing.shortest_run, close + timing.late_finish));
  }
  // The same in a replay, whose clock may also skip while answers are on their way.
  if (context_.cluster.unpaced &&
      (job.AwaitsAnswers() || (job.ExpectsFirstAnswers() && now < close + timing.late_finish))) {
    return false;
  }
  if (now >= job.LastChance()) return true;
  return job.WantsNothing() && !job.ExpectsAnswers() &&
         (context_.clock.Witnessed(close) || now >= close + timing.straggler_wait);
}

void Runner::End(Slot& slot) {
  slot.job->Finish([this, &slot](Finished finished) {
    slot.ended = true;
    const Debt& debt = finished.debt;
    if (spdlog::should_log(spdlog::level::debug)) {
      spdlog::debug("{} in window {}, after {} ms: {}", debt.query->name, debt.window,
                    (context_.clock.Trace() - context_.timing.Close(debt.window)) / kMillisecond,
                    FormatUsage(finished.usage));
    }
    maker_.Remember(*slot.job, finished);
    committer_.Add(std::move(finished));
    context_.wake();
  });
}

// What arrives now stays in the way for a second, and more windows may close in that time.
int64_t Runner::Upcoming(Window closed) {
  const Timing& timing = context_.timing;
  const Nanos reach = context_.clock.Trace() + context_.budget.span() - timing.Close(closed);
  if (reach < timing.window) return 0;
  const auto plan = book_.plans().LatestLoaded(closed);
  if (!plan) return 0;
  const int64_t share = context_.budget.share();
  int64_t tuples = 0;
  for (const planning::PlannedQuery& query : plan->queries) {
    if (query.owner != context_.index && !maker_.RanSince(query, closed)) continue;
    tuples +=
        std::min(std::max(query.reservation, maker_.Usual(query)), share / kUpcomingRunFraction);
  }
  // Kept waiting for longer, those runs would miss one of their three seconds of the share.
  const bool long_wait = reach - timing.window > timing.short_run;
  return std::min(tuples * (reach / timing.window), long_wait ? share : share / kUpcomingFraction);
}

bool Runner::AnyHungry() const { return std::ranges::any_of(OwnJobs(), &Job::IsHungry); }

std::optional<int64_t> Runner::Load() const {
  if (AnyHungry()) return std::nullopt;
  TupleBudget& budget = context_.budget;
  const int64_t last_second = budget.share() - budget.outstanding() - budget.Available();
  return last_second + Rationer(context_, OwnJobs(), looming_, closed_).Assured() +
         parts_.Unfinished() * budget.share();
}

void Runner::Describe(uint32_t peer, messages::Pong& pong) const {
  parts_.Describe(peer, pong);
  pong.throttled = maker_.ThrottledSince(closed_ - 1);
}

void Runner::MakeUpForPause() {
  for (Job* job : OwnJobs()) job->MakeUpForPause();
}

void Runner::AbandonAll() {
  slots_.clear();
  parts_.AbandonAll();
}

std::set<Window> Runner::Windows() const {
  std::set<Window> windows;
  for (const Job* job : OwnJobs()) windows.insert(job->debt().window);
  return windows;
}

std::optional<Nanos> Runner::NextEvent() const {
  Nanos next = kNever;
  for (const Job* job : AllJobs()) {
    const std::optional<Nanos> event = job->NextEvent();
    if (!event) return std::nullopt;
    next = std::min(next, *event);
  }
  return next == kNever ? std::nullopt : std::optional(next);
}

}  // namespace needlepoint::stream
