#include "stream/pending_results.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "packet/timeline.h"

namespace needlepoint::stream {
namespace {

constexpr int kMostPlansListed = 100;  // They all stay in memory.
// Queries that are far behind stay so close to the slowest, as no result is deleted until that has
// passed it.
constexpr Window kMostLead = 1'000;
// With so many results of a query open, the audits have stopped, and every node makes its own.
constexpr size_t kOpenWithoutAudits = 6;
constexpr Window kWindowsToRecover = 10;  // From trouble with the store, at least.
constexpr Window kWindowsBetweenBacklogReads = 2;
constexpr size_t kMarks = 2;  // The floor and the settled mark, which go with every reading.
constexpr size_t kOtherReads = kMarks + 1;  // And the look for a newer plan.

}  // namespace

int Lookback(const plan::PlannedQuery& query) { return bounds::Lookback(query.split); }

PendingResults::PendingResults(const Context& context, store::Store& store)
    : context_(context),
      store_(store),
      plans_(store, context.environment, store::PlanParts::kWhole, [this] {
        Relist();
        context_.wake();
      }) {}

void PendingResults::Advance(Window closed) {
  const Nanos now = context_.clock.Trace();
  store_works_ = cursors_.revision > 0 && last_outcome_.ok() && StoreProblem().empty();
  last_trouble_ = store_works_ ? std::min(last_trouble_, now) : now;
  if (!plans_.Ready()) return;
  if (cursors_.revision > 0) List(closed);
  if (context_.clock.Awake() < read_not_before_) return;
  AuditIfRoom(closed);
  if (cursors_.revision > 0 && reads_ == 0) ReadNearIfDue(closed);
}

std::string_view PendingResults::StoreProblem() const {
  if (!last_outcome_.ok()) return {last_outcome_.message().data(), last_outcome_.message().size()};
  const bool hangs = !running_since_.empty() && context_.clock.Awake() - *running_since_.begin() >=
                                                    context_.timing.store_patience;
  return hangs ? "a call has not returned in time" : "";
}

bool PendingResults::Stands(const Pending& pending) const {
  const auto cursor = cursors_.by_query.find(pending.query->name);
  return pending.window >= settled_ && plans_.RevisionAt(pending.window) == pending.guard &&
         (cursor == cursors_.by_query.end() || cursor->second.last < pending.window);
}

void PendingResults::Relist() {
  for (auto& [name, state] : queries_) state.open.clear();
  next_ = settled_;
  listed_end_ = confirmed_end_;
  listed_for_.reset();
}

void PendingResults::List(Window closed) {
  if (plans_.FirstFrom() == kNever) return;
  const auto runs_low = [](const auto& entry) {
    return entry.second.full && std::ssize(entry.second.open) <= kMaxOpenWindows / 2;
  };
  if (std::exchange(listed_for_, closed) == closed &&
      (next_ > closed || std::ranges::none_of(queries_, runs_low))) {
    return;
  }
  for (auto& [name, state] : queries_) state.has_unlisted = state.full = false;
  const Timeline& timeline = context_.cluster.timeline;
  Window first = next_ = timeline.AtOrAfter(std::max(next_, plans_.FirstFrom()));
  const Timeline::Stretch too_far{std::min(OldestOpen(), closed) + kMostLead,
                                  closed - kMaxOpenWindows};
  Window unlisted = kNever;
  for (int plans = 0; first <= closed && plans < kMostPlansListed && plans_.At(first); ++plans) {
    const Window last = std::min(closed, plans_.NextFrom(first) - 1);
    unlisted = std::min(unlisted, ListUnderOnePlan(first, last, too_far));
    listed_end_ = std::max(listed_end_, last + 1);
    first = timeline.AtOrAfter(last + 1);
  }
  next_ = std::min(first, unlisted);
  HandOverLate(closed);
  watched_.reset();
}

Window PendingResults::ListUnderOnePlan(Window first, Window last, Timeline::Stretch too_far) {
  const Timeline& timeline = context_.cluster.timeline;
  const auto plan = plans_.At(first);
  const store::Revision guard = plans_.Guard(first).revision;
  std::map<Window, Succession::Nodes> members;
  Window unlisted = kNever;
  for (const plan::PlannedQuery& query : plan->queries) {
    longest_lookback_ = std::max(longest_lookback_, Lookback(query));
    const Window end = std::min(last, query.last_window);
    const Period period = query.split.period;
    Window window =
        period.NextIn(timeline, std::max({first, query.first_window, NextOf(query.name)}));
    for (; window <= end; window = period.NextIn(timeline, window + 1)) {
      Succession::Nodes& nodes = members[window];
      if (!nodes) nodes = std::make_shared<std::vector<uint32_t>>(plan->members.StreamsIn(window));
      if (nodes->empty()) continue;
      QueryState& state = queries_[query.name];
      state.full = std::ssize(state.open) >= kMaxOpenWindows;
      state.has_unlisted |= state.full || (window >= too_far.first && window <= too_far.last);
      if (state.has_unlisted) {
        unlisted = std::min(unlisted, window);
        break;
      }
      state.open.push_back({window, plan, &query, guard, Succession(query, nodes, plan->members)});
      TakePlaceInLine(state.open.back());
    }
  }
  return unlisted;
}

// The first window of the query that is neither listed nor committed.
Window PendingResults::NextOf(const std::string& query) const {
  const auto state = queries_.find(query);
  if (state != queries_.end() && !state->second.open.empty()) {
    return state->second.open.back().window + 1;
  }
  const auto cursor = cursors_.by_query.find(query);
  return cursor == cursors_.by_query.end() ? settled_ : cursor->second.last + 1;
}

// The members of a window may all be gone for good, so a late result passes to later members.
void PendingResults::HandOverLate(Window closed) {
  const Window late = closed - kWindowsUntilLate;
  const auto plan = plans_.LatestLoaded(closed);
  if (!plan) return;
  const auto nodes = std::make_shared<const std::vector<uint32_t>>(plan->members.StreamsIn(late));
  if (nodes->empty()) return;
  for (auto& [name, state] : queries_) {
    for (Pending& pending : state.open) {
      if (pending.window > late) break;
      pending.succession = Succession(*pending.query, nodes, plan->members);
      TakePlaceInLine(pending);
    }
  }
}

void PendingResults::TakePlaceInLine(Pending& pending) const {
  pending.rank = pending.succession.RankOf(context_.index);
  pending.turn = pending.succession.TurnOf(pending.rank, failed_);
}

void PendingResults::PassOver(std::vector<uint32_t> failed) {
  if (failed == failed_) return;
  failed_ = std::move(failed);
  for (auto& [name, state] : queries_) {
    for (Pending& pending : state.open) TakePlaceInLine(pending);
  }
  watched_.reset();
}

const std::vector<const QueryState*>& PendingResults::Watched() const {
  if (watched_) return *watched_;
  const Timing& timing = context_.timing;
  const auto matters = [&](const Pending& pending) {
    return pending.turn <= kNearRank ||
           (pending.turn != kNoRank &&
            audited_ - timing.Close(pending.window) >= FarPatience(timing, pending.turn));
  };
  watched_.emplace();
  for (const auto& [name, state] : queries_) {
    if (state.last_was_ours || std::ranges::any_of(state.open, matters)) {
      watched_->push_back(&state);
    }
  }
  std::ranges::stable_sort(*watched_, {}, [](const QueryState* state) {
    return state->open.empty() ? std::nullopt : std::optional(state->open.front().Seniority());
  });
  return *watched_;
}

Window PendingResults::OldestOpen() const {
  Window oldest = next_;
  for (const auto& [name, state] : queries_) {
    if (!state.open.empty()) oldest = std::min(oldest, state.open.front().window);
  }
  return oldest;
}

void PendingResults::Run(store::Txn txn,
                         std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  const auto running = running_since_.insert(context_.clock.Awake());
  store_.Run(std::move(txn),
             [this, running, done = std::move(done)](absl::StatusOr<store::TxnResult> result) {
               running_since_.erase(running);
               last_outcome_ = result.status();
               if (!result.ok()) {
                 Doubt();
                 read_not_before_ = context_.clock.Awake() + context_.timing.store_retry;
               }
               done(std::move(result));
               context_.wake();
             });
}

store::Cursors PendingResults::CursorOf(const std::string& query) const {
  store::Cursors own{.revision = std::max(cursors_.revision, queries_.at(query).read_revision)};
  if (const auto cursor = cursors_.by_query.find(query); cursor != cursors_.by_query.end()) {
    own.by_query.insert(*cursor);
  }
  return own;
}

void PendingResults::Settle(Window floor, Window settled) {
  cursors_.floor = floor;
  if (std::max(floor, settled) <= settled_) return;
  settled_ = std::max(floor, settled);
  for (auto& [name, state] : queries_) {
    while (!state.open.empty() && state.open.front().window < settled_) state.open.pop_front();
  }
  next_ = std::max(next_, settled_);
  Forget();
}

// The store has no plan up to `closed` that this node lacks, and a settled window can get none.
void PendingResults::ConfirmPlans(Window closed) {
  confirmed_end_ = std::max(confirmed_end_, std::min({listed_end_, closed + 1, settled_}));
}

void PendingResults::Forget() {
  plans_.ForgetBefore(OldestNeeded());
  std::erase_if(queries_, [&](const auto& entry) {
    const auto cursor = cursors_.by_query.find(entry.first);
    return entry.second.open.empty() &&
           (cursor == cursors_.by_query.end() || cursor->second.last + 1 < settled_);
  });
  // If one of these is still stored, a commit fails on it, and reads it.
  std::erase_if(cursors_.by_query, [&](const auto& entry) {
    return entry.second.last < cursors_.floor && !queries_.contains(entry.first);
  });
  watched_.reset();
}

bool PendingResults::MergeNear(std::span<const std::string> names, const store::TxnResult& reading,
                               bool whole) {
  const absl::StatusOr<store::Cursors> read = store::DecodeCursors(reading);
  if (!read.ok()) {
    spdlog::error("cannot read the cursors: {}", std::string(read.status().message()));
    read_not_before_ = context_.clock.Awake() + kSecond;
    return false;
  }
  context_.budget.Receive(std::ssize(read->by_query) + 1, 0);
  bool news = false;
  for (const std::string& name : names) {
    const auto state = queries_.find(name);
    if (state == queries_.end() || read->revision < state->second.read_revision) continue;
    state->second.read_revision = read->revision;
    const auto known = cursors_.by_query.find(name);
    if (const auto found = read->by_query.find(name); found != read->by_query.end()) {
      news |= known == cursors_.by_query.end() || known->second != found->second;
      Move(name, found->second, false);
    } else if (whole && known != cursors_.by_query.end() && known->second.last < read->floor) {
      cursors_.by_query.erase(known);
      news = true;
    }
  }
  news |= read->floor != cursors_.floor;
  Settle(read->floor, read->settled);
  return news;
}

void PendingResults::NoteCommit(const std::string& query, const store::Cursor& cursor) {
  Move(query, cursor, true);
}

void PendingResults::Move(const std::string& query, const store::Cursor& cursor, bool ours) {
  const auto [known, added] = cursors_.by_query.try_emplace(query, cursor);
  const bool moved = added || known->second.last < cursor.last;
  if (known->second.last <= cursor.last) known->second = cursor;
  const auto found = queries_.find(query);
  // A reading can show this node's own commit before the commit's reply does.
  if (found == queries_.end() || (!moved && !ours)) return;
  QueryState& state = found->second;
  while (!state.open.empty() && state.open.front().window <= cursor.last) {
    state.open.pop_front();
  }
  if (ours && !state.last_was_ours) watched_.reset();
  state.last_was_ours = ours;
  // The commit may be as old as the last reading.
  const Timing& timing = context_.timing;
  const bool was_late = timing.IsLate(context_.SinceClose(cursor.last) - timing.poll_interval);
  state.others_caught_up = !ours && was_late ? context_.clock.Trace() : 0;
}

bool PendingResults::AuditIsDue(Window closed) const {
  if (cursors_.revision == 0) return true;
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  const std::vector<uint32_t>& nodes = context_.roster.nodes;
  const int64_t place = std::ranges::lower_bound(nodes, context_.index) - nodes.begin();
  // Half a window after each close. Where all make their own, they do so one after another.
  const Nanos turn = timing.window / 2 + timing.window / 4 * place / std::max(context_.nodes(), 1L);
  const Window window = WindowOf(now - turn, timing.window);
  // A backlog looks like audits that have stopped, but one node at a time is enough for it.
  if (HasBacklog()) {
    const int64_t poll = now / timing.poll_interval;
    return poll % std::max(context_.nodes(), 1L) == place &&
           poll != audited_ / timing.poll_interval;
  }
  if (next_ <= closed && now - audited_ > timing.poll_interval && Stalled(kMaxOpenWindows))
    return true;
  if (window == WindowOf(audited_ - turn, timing.window)) return false;
  return (!nodes.empty() && window % context_.nodes() == place) || Stalled(kOpenWithoutAudits);
}

// Results have piled up for the store, which then needs its time to take them in.
bool PendingResults::HasBacklog() const {
  const Window to_recover = std::clamp(next_ - settled_, kWindowsToRecover, kMaxOpenWindows);
  return context_.clock.Trace() - last_trouble_ < to_recover * context_.timing.window &&
         Stalled(kOpenWithoutAudits);
}

bool PendingResults::Stalled(size_t open) const {
  return next_ - settled_ >= static_cast<Window>(open) &&
         std::ranges::any_of(queries_,
                             [&](const auto& entry) { return entry.second.open.size() >= open; });
}

// Its room is set aside first, so that runs leave it.
void PendingResults::AuditIfRoom(Window closed) {
  if (auditing_ || (audit_grant_ == 0 && !AuditIsDue(closed))) return;
  if (audit_grant_ == 0) {
    const auto plan = plans_.LatestLoaded(closed);
    const int64_t cursors = std::max(std::ssize(queries_), plan ? std::ssize(plan->queries) : 0);
    audit_grant_ = std::min(cursors + 1, context_.budget.share() / 2 + 1);
    context_.budget.Grant(audit_grant_);
  }
  if (context_.budget.Available() >= 0) Audit(closed);
}

void PendingResults::Audit(Window closed) {
  auditing_ = true;
  const std::vector<store::Operation> reads = store::CursorReads(cursors_.revision);
  const store::Txn txn = {{plans_.Guard(closed)}, reads, reads};
  Run(txn, [this, closed, asked = context_.clock.Trace(),
            guard = txn.conditions[0].revision](absl::StatusOr<store::TxnResult> result) {
    auditing_ = false;
    context_.budget.Release(std::exchange(audit_grant_, 0));
    if (!result.ok()) return;
    if (!result->succeeded) plans_.Refresh();
    TakeAudit(*result, closed, result->succeeded && plans_.Guard(closed).revision == guard, asked);
  });
}

void PendingResults::TakeAudit(const store::TxnResult& reading, Window closed, bool plans_hold,
                               Nanos asked) {
  const absl::StatusOr<store::Cursors> read = store::DecodeCursors(reading);
  if (!read.ok()) {
    spdlog::error("cannot read the cursors: {}", std::string(read.status().message()));
    read_not_before_ = context_.clock.Awake() + kSecond;
    return;
  }
  context_.budget.Receive(std::ssize(read->by_query) + 1, 0);
  cursors_.revision = read->revision;
  audited_ = asked;
  for (const auto& [query, cursor] : read->by_query) Move(query, cursor, false);
  Settle(read->floor, read->settled);
  List(closed);
  for (auto& [name, state] : queries_) state.read_at = asked;
  watched_.reset();
  if (!plans_hold) return;
  // A plan can still be published for any window after the latest result.
  Window latest = -1;
  for (const auto& [query, cursor] : cursors_.by_query) latest = std::max(latest, cursor.last);
  Settle(read->floor, std::min({OldestOpen(), closed + 1, latest + 1}));
  ConfirmPlans(closed);
  if (settled_ <= read->settled) return;
  released_ = true;
  Run({.then = {store::kSettled.Put(settled_)}}, [](const auto&) {});
}

void PendingResults::ReadNearIfDue(Window closed) {
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  std::vector<std::string> names;
  bool due = std::exchange(doubted_, false);
  for (const QueryState* state : Watched()) {
    const auto near = std::ranges::find_if(
        state->open, [](const Pending& pending) { return pending.turn <= kNearRank; });
    if (near == state->open.end()) continue;
    names.push_back(near->query->name);
    // A new owner needs the old one's last commit for its own first.
    const bool inherits = near->rank == 0 && near != state->open.begin();
    const Nanos overdue =
        timing.Close(near->window) + (inherits ? -context_.PullLead() : timing.store_patience);
    // After a clock step, the last reading may seem to lie ahead.
    const Nanos seen = state->read_at > now ? 0 : state->read_at;
    due |= now >= (seen < overdue ? overdue : seen + timing.poll_interval);
  }
  if (HasBacklog()) {
    // Every cursor is overdue then, so only the marks are polled often.
    if (std::abs(now - near_read_) < timing.poll_interval) return;
    due = true;
    if (std::abs(now - cursors_read_) < kWindowsBetweenBacklogReads * timing.window) names.clear();
  }
  // The marks and the plans are checked once a window in any case.
  if (!due && std::abs(now - near_read_) < timing.window + timing.store_patience) return;
  near_read_ = now;
  if (!names.empty()) cursors_read_ = now;
  size_t first = 0;
  do {
    const size_t end = std::min(first + store::kMaxTxnOperations - kOtherReads, names.size());
    ReadNear({names.data() + first, names.data() + end}, closed);
    first = end;
  } while (first < names.size());
}

void PendingResults::ReadNear(std::vector<std::string> names, Window closed) {
  ++reads_;
  std::vector<store::Operation> reads = store::CursorReadsOf(names);
  for (size_t i = 0; i < names.size(); ++i) {
    reads[kMarks + i].modified_after = queries_.at(names[i]).read_revision;
  }
  // As a condition, it would need every read in both branches, which doubles etcd's parsing.
  const store::Condition guard = plans_.Guard(closed);
  reads.push_back(
      {.range = guard.range, .limit = 1, .keys_only = true, .modified_after = guard.revision});
  Run({.then = std::move(reads)},
      [this, closed, guard = guard.revision, names = std::move(names),
       asked = context_.clock.Trace()](absl::StatusOr<store::TxnResult> result) {
        --reads_;
        if (!result.ok()) return;
        if (!result->entries.back().empty()) plans_.Refresh();
        for (const std::string& name : names) {
          if (const auto state = queries_.find(name); state != queries_.end()) {
            state->second.read_at = asked;
          }
        }
        MergeNear(names, *result, false);
        if (result->entries.back().empty() && plans_.Guard(closed).revision == guard)
          ConfirmPlans(closed);
      });
}

}  // namespace needlepoint::stream
