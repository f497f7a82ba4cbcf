#include "stream/runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "packet/timeline.h"
#include "stream/contained.h"

namespace needlepoint::stream {
namespace {

constexpr int kBacklogRunsPerQuery = 3;  // More would only starve each other.
// Of all queries. The node looks at each run in every step, and would seem dead to its peers.
constexpr int kMostLateRuns = 128;
// Results of windows that no switch holds can be made at any time, so few are made ahead.
constexpr int kBlanksAhead = 8;         // For each query.
constexpr int kMostBlanksAtOnce = 500;  // The node has other work too.

constexpr Window kShortWindows = 2;  // For so long after a shortage, the next is expected.

// No round takes the room to place so many parts, or this fraction of the share if that is less.
constexpr int64_t kPartsToPlace = 96;
constexpr int64_t kPlacingFraction = 8;

constexpr int64_t kSmallRound = 3;  // In tuples a switch.
// Of the share. It serves the first rounds of a window's light results, and more room comes free
// for their others. See journal/first-second.md.
constexpr int64_t kFirstSecondFraction = 4;
constexpr int64_t kLateFraction = 3;  // Of the share; see Supply::for_surge.

}  // namespace

Runner::Runner(const Context& context, RunFactory make_run, PendingResults& results, Puller& puller,
               Peers& peers, Committer& committer, FaultLog& log)
    : context_(context),
      make_run_(Contained(std::move(make_run))),
      results_(results),
      puller_(puller),
      committer_(committer),
      log_(log),
      standby_(context, results, peers),
      blank_results_(context, make_run_, results.plans(), puller.links()),
      partitions_(context, false),
      fallback_partitions_(context, true),
      placer_(context),
      queue_(context),
      keeper_(context, results),
      parts_(context, make_run_, results, puller, standby_, committer, queue_, keeper_) {}

void Runner::Begin(Window closed, bool able) {
  // A node that is cut off from everything can only make results that name every switch. If it came
  // back in time, they could beat its successors' results. So it makes none that is still on time.
  const bool isolated = !puller_.links().ReachesSwitches() && !results_.StoreWorks();
  const Timing& timing = context_.timing;
  const Window last_late = WindowOf(context_.clock.Trace() - timing.promised, timing.window) - 1;
  last_to_run_ = isolated ? last_late : closed;
  std::erase_if(slots_, [&](const auto& entry) {
    const Slot& slot = entry.second;
    return slot.ended || entry.first.window > last_to_run_ ||
           !results_.Stands(slot.coordinator->pending());
  });
  looming_.clear();
  blanks_ = 0;
  standby_.NoteOwnState(closed, able);
  late_runs_ = std::distance(slots_.begin(), slots_.lower_bound({closed - kWindowsUntilLate + 1}));
  for (const QueryState* state : results_.Watched()) BeginFor(*state, closed);
  for (const Pending& misled : keeper_.Advance(closed)) {
    for (const bool fallback : {true, false})
      slots_.erase({misled.window, misled.query->name, fallback});
    parts_.DropOwn(misled);
    committer_.Withdraw(misled);
    context_.wake();
  }
}

// The switches that this node cannot hear may hold the window, but only a peer could ask them.
bool Runner::IsDropped(const Pending& pending) {
  return context_.timing.IsLate(context_.SinceClose(pending.window)) &&
         blank_results_.IsDropped(*pending.plan, pending.window) &&
         (puller_.links().ReachesSwitches() ||
          standby_.HelpFor(pending) <= Standby::Help::kUnlikely);
}

void Runner::BeginFor(const QueryState& state, Window closed) {
  int backlog_runs = 0;
  const auto is_dropped = std::bind_front(&Runner::IsDropped, this);
  const auto may_be_held = [&](const Pending& one) { return standby_.MayBeHeld(state, one); };
  for (auto next = state.open.begin(); next != state.open.end();) {
    const Pending& pending = *next++;
    if (pending.window > last_to_run_) return;
    const bool dropped = is_dropped(pending);
    if (dropped && next - state.open.begin() > kBlanksAhead) {
      next = std::partition_point(next, state.open.end(), is_dropped);
      continue;
    }
    // A backlog is passed in strides, as this runs for every query at every step.
    if (const Window unheld = committer_.FirstUnheld(pending); unheld > pending.window) {
      next = std::ranges::lower_bound(next, state.open.end(), unheld, {}, &Pending::window);
      continue;
    }
    if (pending.rank > 0 && may_be_held(pending) &&
        (standby_.StandingOf(state, pending) == Standby::Standing::kNotYet ||
         !standby_.PredecessorsYield(state, pending))) {
      const auto end = std::partition_point(next, state.open.end(), may_be_held);
      next = std::find_if(next, end, [&](const Pending& one) { return one.rank != pending.rank; });
      continue;
    }
    const Standby::Standing standing = standby_.StandingOf(state, pending);
    if (standing == Standby::Standing::kNotYet) continue;
    if (slots_.contains({pending.window, pending.query->name, FallsBack(*pending.query)})) {
      ++backlog_runs;
      continue;
    }
    const bool late = pending.window <= closed - kWindowsUntilLate;
    // The query's later results would only wait for this one.
    if (late && !dropped && late_runs_ >= kMostLateRuns) backlog_runs = kBacklogRunsPerQuery;
    const bool has_turn = dropped ? blanks_ < kMostBlanksAtOnce
                                  : pending.window == closed || backlog_runs < kBacklogRunsPerQuery;
    const bool has_room = !committer_.Full() || &pending == &state.open.front();
    if (!has_turn || !has_room) continue;
    if (standing == Standby::Standing::kDue || standby_.PredecessorsYield(state, pending)) {
      backlog_runs += dropped ? 0 : 1;
      late_runs_ += late && !dropped ? 1 : 0;
      if (pending.rank > 0) log_.NoteTakeover(pending, standby_.CauseOfTakeover(pending));
      Inherit(state, pending);
      dropped ? CommitBlank(pending, closed) : Open(pending);
    } else if (pending.window == closed && standby_.Looms(pending)) {
      Inherit(state, pending);
      const int64_t price = partitions_.Price(*pending.query);
      const int64_t need = std::min(price + price / 2 + context_.switches(), PartSize(context_));
      looming_.push_back({.need = need,
                          .reserved = need,
                          .capacity = context_.budget.Capacity(context_.timing.least_run)});
      looming_.back().late = pending.query->late;
    }
  }
}

// The next window of the query that this node is running, or holds a result of.
Window Runner::FirstBegunAfter(const Pending& pending) const {
  const Window held = committer_.NextHeld(pending);
  const std::string& name = pending.query->name;
  for (auto slot = slots_.lower_bound({pending.window + 1}); slot != slots_.end();
       slot = slots_.lower_bound({slot->first.window + 1})) {
    const Window window = slot->first.window;
    if (slots_.contains({window, name, false}) || slots_.contains({window, name, true}))
      return std::min(held, window);
  }
  return held;
}

void Runner::CommitBlank(const Pending& pending, Window closed) {
  const Window last = std::min(closed - kWindowsUntilLate, FirstBegunAfter(pending) - 1);
  std::optional<Finished> blank = blank_results_.Make(pending, last);
  if (!blank) return;
  ++blanks_;
  committer_.timeline().NoteBlank(pending);
  Commit(*std::move(blank));
}

// Without this, a query that changes hands would lose its place among the node's others.
void Runner::Inherit(const QueryState& state, const Pending& pending) {
  const auto cursor = results_.cursors().by_query.find(pending.query->name);
  if (state.last_was_ours || cursor == results_.cursors().by_query.end()) return;
  const auto& [first, last, experience] = cursor->second;
  if (!experience || experience->version != pending.query->version) return;
  partitions_.Inherit(pending, last, *experience);
  priorities_.NoteRows(*pending.query, last, experience->has_rows);
}

void Runner::Open(const Pending& pending) {
  const plan::PlannedQuery& query = *pending.query;
  const bool recalls = query::UsesEarlier(query.split.steps);
  if (recalls && !keeper_.Recall(pending)) return;
  // Its parts would take other results' offers, grants and messages, and then get no tuples.
  const bool stays = query.late && short_in_ && pending.window <= *short_in_ + kShortWindows;
  for (const bool fallback : {true, false}) {
    const auto before = slots_.find({pending.window - 1, query.name, fallback});
    if (before != slots_.end()) before->second.coordinator->Remember();
    if (fallback
            ? !FallsBack(query)
            : FallsBack(query) && !priorities_.IsWorthTrying(pending, partitions_.Price(query))) {
      continue;
    }
    auto setup = SetUpRun(context_, results_.plans(), pending, fallback);
    if (!setup) return;
    if (recalls) setup->earlier = keeper_.Recall(pending);
    const Coordinator::Tools tools{make_run_, fallback ? fallback_partitions_ : partitions_,
                                   placer_,   puller_.links(),
                                   queue_,    directory_};
    slots_[{pending.window, query.name, fallback}] = {
        std::make_unique<Coordinator>(context_, tools, pending, *std::move(setup),
                                      priorities_.Of(query, fallback), stays || recalls)};
  }
}

void Runner::Receive(uint32_t node, protocol::PartReport report) {
  const auto found = directory_.find(report.id);
  if (found != directory_.end() && found->second->Receive(node, report)) context_.wake();
}

void Runner::Advance(Window closed, bool can_help) {
  if (slots_.empty() && parts_.Empty()) return;
  for (auto& [key, slot] : slots_) slot.coordinator->Advance();
  parts_.Advance(closed, can_help);
  for (auto& [key, slot] : slots_) {
    if (slot.ended) continue;
    slot.coordinator->Advance();
    slot.coordinator->FinishIfComplete(std::bind_front(&Runner::Conclude, this, key));
  }
  std::erase_if(slots_, [](const auto& entry) { return entry.second.ended; });
  Grant(closed);
  queue_.Advance();
}

// A run that had all the tuples that it wanted is the result. Otherwise the result has its rows and
// those of its fallback.
void Runner::Conclude(const SlotKey& key, Finished finished) {
  Slot& slot = slots_.at(key);
  if (slot.ended) return;
  priorities_.Note(finished, partitions_.Price(*finished.pending.query), key.fallback);
  const fetch::Usage& usage = finished.usage;
  const bool served = !key.fallback && !usage.throttled && (usage.exact || usage.rounds > 0);
  finished.usage.fell_back = FallsBack(*finished.pending.query) && !served;
  if (const auto twin = slots_.find({key.window, key.query, !key.fallback}); twin != slots_.end()) {
    std::optional<Finished>& other = twin->second.finished;
    if (!served && !other) {
      slot.finished = std::move(finished);
      return;
    }
    const int64_t tuples = finished.usage.tuples + (other ? other->usage.tuples : 0);
    if (!served) {
      if (key.fallback) std::swap(finished, *other);
      finished = MergeResults(std::move(finished), *std::move(other));
    }
    if (!served) finished.usage.tuples = tuples;
    twin->second.ended = true;
  }
  slot.ended = true;
  finished.result.reset();
  Commit(std::move(finished));
}

void Runner::Commit(Finished finished) {
  const Pending& pending = finished.pending;
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("{} in window {}, after {} ms: {}", pending.query->name, pending.window,
                  context_.SinceClose(pending.window) / kMillisecond, FormatUsage(finished.usage));
  }
  const plan::PlannedQuery& query = *pending.query;
  if (const Record record = partitions_.RecordOf(query); record != Record::kNone) {
    finished.experience = {query.version, partitions_.Price(query), static_cast<uint8_t>(record),
                           priorities_.Of(query, false).worth > 1};
  }
  finished.yields = finished.usage.throttled && standby_.IsContested(pending);
  parts_.notifier().NoteResult(finished);
  keeper_.Keep(finished);
  committer_.Add(std::move(finished));
  context_.wake();
}

// The next window's light results claim their first second before they begin. What arrives stays in
// the way for a second, so from then on their room is held, as far as it will not come free.
Claim Runner::ClaimOfNextWindow(Window closed) const {
  const Timing& timing = context_.timing;
  const TupleBudget& budget = context_.budget;
  const Nanos since_close = context_.SinceClose(closed);
  const Nanos until_asked = timing.window - context_.PullLead() - since_close;
  const int64_t closes =
      std::max<Nanos>(since_close + kSecond + timing.round_trip, 0) / timing.window;
  const int64_t light = std::max(parts_.LoadIn(closed).light, parts_.LoadIn(closed - 1).light);
  const int64_t need =
      std::min(std::max<int64_t>(closes, 1) * light, budget.share() / kFirstSecondFraction);
  return {.need = need,
          .usual = need,
          .capacity = CapacityForRuns(context_, until_asked),
          .price = 0,
          .in_flight = closes > 0 ? budget.FreedBetween(0, until_asked) : budget.share()};
}

void Runner::Grant(Window closed) {
  const std::vector<Job*> jobs = parts_.Jobs();
  const int64_t share = context_.budget.share();
  std::vector<Claim> claims;
  for (const Job* job : jobs)
    claims.push_back(job->MakeClaim(parts_.LongTuplesAround(job->pending().window)));
  std::vector<size_t> firsts;
  for (const auto& [key, slot] : slots_) {
    firsts.push_back(claims.size());
    std::ranges::copy(slot.coordinator->MakeClaims(), std::back_inserter(claims));
  }
  claims.insert(claims.end(), looming_.begin(), looming_.end());
  claims.push_back(ClaimOfNextWindow(closed));
  // Each switch's report is a tuple, whatever it holds.
  const int64_t reports = jobs.empty() ? 0 : context_.switches();
  const int64_t placing =
      std::min(share / kPlacingFraction,
               kLeastPartGrant * std::min(kPartsToPlace, 2 * (context_.nodes() - 1)));
  const Nanos reach = kSecond + context_.PullLead();
  // In shorter windows, late runs would have little else.
  const int64_t for_surge = context_.timing.window > 2 * reach ? share - share / kLateFraction : 0;
  const Nanos since_close = context_.SinceClose(closed);
  const bool closing = since_close < 0 || since_close + reach >= context_.timing.window;
  std::vector<Ration> rations =
      Schedule(claims, {context_.budget.Available() - reports, placing, PartSize(context_),
                        kSmallRound * reports, for_surge, closing});
  for (size_t i = 0; i < claims.size(); ++i) {
    const Claim& claim = claims[i];
    if (!claim.late && claim.spent > context_.switches() && !rations[i].finishes)
      short_in_ = closed;
  }

  std::vector<size_t> order(jobs.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return rations[i].rank; });
  // A round that would never fit at once goes out switch by switch, in its turn.
  const auto first = std::ranges::find_if(order, [&](size_t i) { return claims[i].round > 0; });
  if (first != order.end() && claims[*first].least + reports > share / 2 &&
      std::ranges::none_of(claims, &Claim::waiting) &&
      std::ranges::all_of(rations, [](const Ration& ration) { return ration.grant == 0; })) {
    rations[*first].grant = claims[*first].least;
  }
  int64_t being_built = 0;  // The puller does not know of that yet.
  std::map<const SharedReads*, const Account*> first_sharers;
  for (const size_t i : order) {
    jobs[i]->Serve(rations[i], claims[i].round > 0);
    Account& account = jobs[i]->account();
    account.rank = rations[i].rank;
    account.leave_free = rations[i].leave_free + being_built;
    account.leave_from_surprises = rations[i].leave_from_surprises;
    being_built += jobs[i]->being_built();
    if (jobs[i]->shared() == nullptr) continue;
    // Those with nothing else to ask wait for the one whose turn it is.
    const Account*& first_sharer = first_sharers[jobs[i]->shared()];
    if (first_sharer == nullptr && !jobs[i]->demand().follows) first_sharer = &account;
    if (first_sharer == nullptr) continue;
    const Account& best = *first_sharer;
    account.rank = best.rank;
    account.leave_free = std::min(account.leave_free, best.leave_free);
  }
  auto place = firsts.begin();
  for (auto& [key, slot] : slots_) slot.coordinator->Serve(std::span(rations).subspan(*place++));
}

void Runner::AbandonAll() {
  slots_.clear();
  parts_.AbandonAll();
}

std::set<Window> Runner::Windows() const {
  std::set<Window> windows = keeper_.Windows();
  for (const auto& [key, slot] : slots_) windows.insert(key.window);
  for (const Job* job : parts_.Jobs()) windows.insert(job->pending().window);
  return windows;
}

bool Runner::InvolvesPeers() const {
  return parts_.HoldsPeersParts() || std::ranges::any_of(slots_, [](const auto& entry) {
           return entry.second.coordinator->InvolvesPeers();
         });
}

}  // namespace needlepoint::stream
