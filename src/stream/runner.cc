#include "stream/runner.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int kBacklogRunsPerQuery = 3;  // More would only starve each other.
// Tuples a switch. A round is cut down to no less than the first, or the second if the share is
// small.
constexpr int64_t kWorthwhileGrant = 8;
constexpr int64_t kSmallestGrant = 2;
constexpr Window kHintLifeWindows = 10;
// With no hints, a run costs up to this many times its reservation.
constexpr int64_t kTakeoverReservations = 4;

}  // namespace

Runner::Runner(const Context& context, RunFactory make_run, Ledger& ledger, Puller& puller,
               Standby& standby, Committer& committer)
    : context_(context),
      make_run_(std::move(make_run)),
      ledger_(ledger),
      puller_(puller),
      standby_(standby),
      committer_(committer) {}

void Runner::Begin(Window closed, bool able) {
  std::erase_if(jobs_, [&](const auto& entry) {
    return entry.first.first > closed || !ledger_.Stands(entry.second.debt());
  });
  for (const auto& [name, account] : ledger_.accounts()) BeginFor(account, closed, able);
  std::erase_if(memories_, [&](const auto& entry) {
    return entry.second.window + kHintLifeWindows < ledger_.settled();
  });
}

void Runner::BeginFor(const Account& account, Window closed, bool able) {
  int backlog_runs = 0;
  for (const Debt& debt : account.debts) {
    if (debt.window > closed) return;
    if (committer_.Holds(debt)) continue;
    const bool running = jobs_.contains({debt.window, debt.query->name});
    const bool has_turn = debt.window == closed || backlog_runs < kBacklogRunsPerQuery;
    const bool has_room = !committer_.Full() || &debt == &account.debts.front();
    const bool begin = !running && has_turn && has_room && standby_.ShouldRun(account, debt, able);
    if (begin) BeginJob(debt);
    backlog_runs += running || begin ? 1 : 0;
  }
}

void Runner::BeginJob(const Debt& debt) {
  const Config& config = context_.cluster.config;
  dataflow::RunSetup setup{.topology = &context_.cluster.topology,
                           .strategy = config.strategy,
                           .levers = config.levers,
                           .window = debt.window,
                           .coarse = debt.query->coarse};
  for (int lag = 0; lag <= Lookback(*debt.query); ++lag) {
    std::optional<dataflow::Layout> layout = LayoutIn(debt.window - lag, debt);
    if (!layout) return;
    setup.layouts.push_back(*std::move(layout));
  }
  if (!debt.plan->drained.empty()) setup.drained.resize(context_.switches());
  for (const uint32_t index : debt.plan->drained) {
    if (index < context_.switches()) setup.drained[index] = true;
  }
  const auto memory = memories_.find(debt.query->name);
  if (memory != memories_.end() && memory->second.version == debt.query->version) {
    setup.hints = memory->second.hints;
  }
  jobs_.try_emplace({debt.window, debt.query->name}, context_, puller_, debt,
                    make_run_(std::move(setup)));
}

// None while the window's plan is being loaded.
std::optional<dataflow::Layout> Runner::LayoutIn(Window window, const Debt& debt) {
  dataflow::Layout own = {{debt.plan, &debt.plan->program}, {debt.plan, &debt.query->split}};
  if (!context_.cluster.timeline.Contains(window)) return dataflow::Layout{nullptr, own.query};
  // Without the layout of that window, switches say which views they do not know.
  if (window >= debt.plan->from || window < ledger_.plans().FirstFrom()) return own;
  const auto plan = ledger_.plans().At(window);
  if (!plan) return std::nullopt;
  for (const planning::PlannedQuery& query : plan->queries) {
    if (query.name == debt.query->name && query.version == debt.query->version) {
      return dataflow::Layout{{plan, &plan->program}, {plan, &query.split}};
    }
  }
  return own;
}

void Runner::Advance(Window closed) {
  int64_t reserved = 0;
  int64_t on_the_pool = 0;
  for (const auto& [key, job] : jobs_) {
    reserved += Unspent(job, closed);
    on_the_pool += Unspent(job, closed) == 0 ? 1 : 0;
  }
  const auto allowance = [&](const Job& job) {
    const Nanos left = job.deadline() - context_.clock.Trace() - context_.timing.round_trip;
    const int64_t capacity = context_.budget.Capacity(left);
    const int64_t own = Unspent(job, closed);
    const int64_t pool = std::max<int64_t>(capacity - reserved, 0);
    const int64_t fair = own + pool / (on_the_pool + (own > 0 ? 1 : 0));
    // What reservations hold now is mostly left unused, so any run may count on its first round.
    return std::min(capacity, job.spent() > 0 ? fair : std::max(fair, context_.budget.share()));
  };

  std::vector<Job*> ready;
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    Job& job = entry->second;
    const bool between_rounds = job.BetweenRounds();
    const bool wants = between_rounds && job.Wanted(allowance(job)) > 0;
    if (IsOver(job, between_rounds && !wants)) {
      End(job);
      entry = jobs_.erase(entry);
      continue;
    }
    if (wants) ready.push_back(&job);
    ++entry;
  }
  if (!ready.empty()) Grant(std::move(ready), closed);
}

bool Runner::IsOver(Job& job, bool wants_nothing) {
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
    const bool hopeless = no_help && wants_nothing && !job.ExpectsAnswers();
    return now >= job.deadline() || (hopeless && now >= close + timing.finish);
  }
  // A round that has just gone out either comes back soon or shows that this node is cut off.
  if (job.AwaitsMostSwitches() && now < close + timing.last_resort) return false;
  // A run that was taken over may have found the last second's share already spent.
  if (!wants_nothing && IsTakenOver(job) &&
      job.spent() < kTakeoverReservations * job.debt().query->reservation) {
    job.Extend(std::min(now + timing.round_trip, close + timing.takeover_finish));
  }
  if (now >= job.deadline()) return true;
  return wants_nothing && !job.ExpectsAnswers() &&
         (context_.clock.Witnessed(close) || now >= close + timing.straggler_wait);
}

void Runner::End(Job& job) {
  const Debt& debt = job.debt();
  std::shared_ptr<const dataflow::Hints> hints;
  committer_.Add(job.Finish(hints));
  Memory& memory = memories_[debt.query->name];
  if (debt.window >= memory.window) memory = {debt.query->version, debt.window, std::move(hints)};
}

// A reservation is for each window in its turn, and for a takeover just after it. A backlog lives
// off the pool.
int64_t Runner::Unspent(const Job& job, Window closed) const {
  if (job.debt().window + (IsTakenOver(job) ? 1 : 0) < closed) return 0;
  return std::max<int64_t>(job.debt().query->reservation - job.spent(), 0);
}

// What arrives now stays in the way for a second, and more windows may close in that time.
int64_t Runner::UpcomingReservations(Window closed) {
  const Timing& timing = context_.timing;
  const Nanos reach = context_.clock.Trace() + context_.budget.span() - timing.Close(closed);
  const auto plan = ledger_.plans().LatestLoaded(closed);
  if (reach < timing.window || !plan) return 0;
  int64_t reserved = 0;
  for (const planning::PlannedQuery& query : plan->queries) {
    if (query.owner == context_.index) reserved += query.reservation;
  }
  return std::min(reserved * (reach / timing.window), context_.budget.share() / 2);
}

void Runner::Grant(std::vector<Job*> ready, Window closed) {
  std::ranges::stable_sort(ready, {}, [&](const Job* job) {
    return std::tuple(Unspent(*job, closed) == 0, job->debt().window, job->spent());
  });
  const int64_t switches = context_.switches();
  const int64_t share = context_.budget.share();
  const int64_t backlog = puller_.Backlog();
  Supply supply{.available = context_.budget.Available() - backlog - switches,
                .reserved_elsewhere = UpcomingReservations(closed)};
  for (const auto& [key, job] : jobs_) {
    if (std::ranges::find(ready, &job) != ready.end()) continue;
    const int64_t unspent = Unspent(job, closed);
    supply.reserved_elsewhere += std::max<int64_t>(unspent - job.InFlight(), 0);
    supply.rivals_elsewhere += unspent == 0 && job.InFlight() > 0 ? 1 : 0;
  }
  const int64_t worthwhile =
      std::clamp(share / 4, kSmallestGrant * switches, kWorthwhileGrant * switches);
  std::vector<Claim> claims;
  for (Job* job : ready) {
    const int64_t wanted = job->Wanted(0);
    claims.push_back({wanted, std::min(wanted, std::max(worthwhile, job->least_useful())),
                      Unspent(*job, closed)});
  }
  std::vector<int64_t> grants = ShareOut(claims, supply);
  // A round that would never fit in the pool at once goes out switch by switch, in its turn.
  const bool stuck = std::ranges::count(grants, 0) == std::ssize(grants);
  if (stuck && backlog == 0 && claims[0].least + switches > share / 2) grants[0] = claims[0].least;
  for (size_t i = 0; i < ready.size(); ++i) ready[i]->BeginRound(grants[i]);
}

void Runner::MakeUpForPause() {
  for (auto& [key, job] : jobs_) job.MakeUpForPause();
}

std::set<Window> Runner::Windows() const {
  std::set<Window> windows;
  for (const auto& [key, job] : jobs_) windows.insert(key.first);
  return windows;
}

std::optional<Nanos> Runner::NextDeadline() const {
  std::optional<Nanos> next;
  for (const auto& [key, job] : jobs_) next = std::min(next.value_or(kNever), job.deadline());
  return next;
}

}  // namespace needlepoint::stream
