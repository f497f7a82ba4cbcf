#include "stream/committer.h"

#include <algorithm>

#include "protocol/codec.h"
#include "stream/keeper.h"

namespace needlepoint::stream {
namespace {

constexpr int kMaxTxnsInFlight = 4;
// With more, the nodes' backlogs would queue in the store for so long that their calls time out.
constexpr size_t kMostOperationsInFlight = store::kMaxTxnOperations / 2;
constexpr size_t kMaxHeldBytes = 256'000'000;
constexpr size_t kOverheadBytes = 1'000;  // Of a put's key, and of its condition.
constexpr size_t kSpareOperations = 4;    // For a cursor, its conditions, and the guard.
// No query of a backlog runs far ahead of the others, as only windows that are whole can be
// deleted.
constexpr size_t kBytesPerTurn = 32'000;
static_assert(store::kMaxResultBytes + kMaxKeptBytes + 2 * kBytesPerTurn +
                  store::kMaxTxnOperations * kOverheadBytes <
              store::kMaxTxnBytes);
// A crowded store still takes the results of so many of its oldest windows, for the same reason.
constexpr Window kWindowsThatMakeRoom = 16;
constexpr Window kFocusLag = 2;

std::vector<std::string> NamesOf(const std::map<std::string, store::Cursor>& moves) {
  std::vector<std::string> names;
  for (const auto& [query, cursor] : moves) names.push_back(query);
  return names;
}

}  // namespace

void Committer::Add(Finished finished) {
  timeline_.NoteComputed(finished.pending);
  held_bytes_ += finished.Bytes();
  Queue& queue = held_[finished.pending.query->name];
  const Window window = finished.pending.window;
  queue.results.emplace(window, Held{std::move(finished)});
}

Window Committer::FirstUnheld(const Pending& pending) const {
  Window window = pending.window;
  const auto queue = held_.find(pending.query->name);
  if (queue == held_.end()) return window;
  const std::map<Window, Held>& results = queue->second.results;
  if (results.empty()) return window;
  const Window first = results.begin()->first;
  const Window end = results.rbegin()->second.finished.Last() + 1;
  if (end - first == std::ssize(results)) return window < first ? window : std::max(window, end);
  auto held = results.upper_bound(window);
  if (held != results.begin()) --held;
  for (; held != results.end() && held->first <= window; ++held) {
    window = std::max(window, held->second.finished.Last() + 1);
  }
  return window;
}

Window Committer::NextHeld(const Pending& pending) const {
  const auto queue = held_.find(pending.query->name);
  if (queue == held_.end()) return kNever;
  const auto later = queue->second.results.upper_bound(pending.window);
  return later == queue->second.results.end() ? kNever : later->first;
}

void Committer::Withdraw(const Pending& pending) {
  const auto queue = held_.find(pending.query->name);
  if (queue == held_.end()) return;
  const auto held = queue->second.results.extract(pending.window);
  if (held) held_bytes_ -= held.mapped().finished.Bytes();
  if (queue->second.results.empty() && !queue->second.in_flight) held_.erase(queue);
}

bool Committer::Full() const { return held_bytes_ > kMaxHeldBytes; }

void Committer::Flush() {
  DropSpent();
  while (in_flight_ < kMaxTxnsInFlight && operations_in_flight_ <= kMostOperationsInFlight &&
         context_.clock.Awake() >= std::max(retry_at_, in_flight_ > 0 ? overtake_at_ : 0)) {
    Batch batch =
        crowded_ ? Gather(std::max(OldestStored(), swept_) + kWindowsThatMakeRoom) : Batch{};
    batch.txn.makes_room = !batch.moves.empty();
    if (batch.moves.empty()) batch = Gather(kNever);
    if (batch.moves.empty()) return;
    Send(std::move(batch));
  }
}

Window Committer::OldestStored() const {
  const store::Cursors& cursors = results_.cursors();
  Window oldest = results_.settled();
  for (const auto& [query, cursor] : cursors.by_query) oldest = std::min(oldest, cursor.first);
  return context_.cluster.timeline.AtOrAfter(std::max(oldest, cursors.floor));
}

// Plans too can crowd the store, and they are deleted only once their windows have all results.
void Committer::ReadSwept() {
  if (std::exchange(reading_swept_, true)) return;
  results_.Run({.then = {store::kSwept.Read()}}, [this](const auto& read) {
    reading_swept_ = false;
    if (read.ok()) swept_ = store::WindowMark::Decode(read->entries.at(0)).value_or(0);
  });
}

Committer::Batch Committer::Gather(Window end) {
  Batch batch;
  for (auto* entry : InTurn()) {
    if (!AddTurn(entry->first, entry->second, end, batch)) break;
  }
  return batch;
}

// The oldest queries go first. Among equals, results that are still on time do, and then the
// oldest.
std::vector<Committer::Queues::value_type*> Committer::InTurn() {
  std::vector<Queues::value_type*> queues;
  for (auto& entry : held_) {
    if (!entry.second.in_flight) queues.push_back(&entry);
  }
  std::ranges::stable_sort(queues, {}, [this](const Queues::value_type* entry) {
    const auto& [window, held] = *entry->second.results.begin();
    return std::tuple(held.finished.pending.Seniority(),
                      context_.SinceClose(window + kWindowsUntilLate) > 0, window);
  });
  return queues;
}

bool Committer::Stands(const Finished& finished) const {
  return results_.Stands(finished.pending) &&
         results_.plans().RevisionAt(finished.Last()) == finished.pending.guard;
}

// Commits spend a query's oldest results, and a new plan its latest.
void Committer::DropSpent() {
  const auto& cursors = results_.cursors().by_query;
  for (auto& [query, queue] : held_) {
    while (!queue.in_flight && !queue.results.empty()) {
      auto entry = queue.results.begin();
      if (Stands(entry->second.finished)) entry = std::prev(queue.results.end());
      Held& held = entry->second;
      if (Stands(held.finished)) break;
      const auto cursor = cursors.find(query);
      const bool committed =
          held.maybe_committed && cursor != cursors.end() && cursor->second.last >= entry->first;
      if (committed) NoteNews(held.finished);
      held_bytes_ -= held.finished.Bytes();
      queue.results.erase(entry);
    }
  }
  std::erase_if(held_, [](const auto& entry) {
    return entry.second.results.empty() && !entry.second.in_flight;
  });
}

// As many of its next results as one transaction can hold.
std::vector<store::NewResult> Committer::TurnOf(const QueryState& state, const Queue& queue,
                                                Window end) const {
  std::vector<store::NewResult> turn;
  size_t bytes = 0;
  size_t operations = kSpareOperations;
  for (const Pending& pending : state.open) {
    if (!turn.empty() && pending.window <= turn.back().window) continue;
    const auto held = queue.results.find(pending.window);
    if (held == queue.results.end() || pending.window >= end || bytes >= kBytesPerTurn) break;
    const Finished& finished = held->second.finished;
    if (!Stands(finished) || operations > store::kMaxTxnOperations) break;
    if (finished.yields && context_.SinceClose(pending.window) < context_.timing.deadline) break;
    bytes += finished.Bytes();
    turn.push_back(
        {finished.Last(), &finished.line, finished.repeats, finished.experience, finished.puts});
    operations += turn.back().Operations();
  }
  return turn;
}

// False if the batch has no room for it.
bool Committer::AddTurn(const std::string& query, Queue& queue, Window end, Batch& batch) {
  const auto state = results_.queries().find(query);
  if (state == results_.queries().end()) return true;
  const std::vector<store::NewResult> turn = TurnOf(state->second, queue, end);
  if (turn.empty()) return true;
  store::Txn own;
  const store::Cursor moved =
      store::AddCommit(own, results_.CursorOf(query), query, turn, context_.environment.Now());
  size_t bytes = batch.bytes;
  for (const store::Operation& put : own.then) bytes += put.value.size() + kOverheadBytes;
  store::Txn& txn = batch.txn;
  // A query has no more conditions than puts, and the guard is one more.
  if (bytes > store::kMaxTxnBytes || txn.then.size() + own.then.size() >= store::kMaxTxnOperations)
    return false;
  std::ranges::move(own.conditions, std::back_inserter(txn.conditions));
  std::ranges::move(own.then, std::back_inserter(txn.then));
  batch.bytes = bytes;
  queue.in_flight = true;
  batch.latest = std::max(batch.latest, turn.back().window);
  batch.moves[query] = moved;
  return true;
}

void Committer::Send(Batch batch) {
  // Every result in the batch still stands, so one guard covers the plans of all.
  batch.txn.conditions.push_back(results_.plans().Guard(batch.latest));
  batch.txn.otherwise = store::CursorReadsOf(NamesOf(batch.moves));
  ++in_flight_;
  overtake_at_ = context_.clock.Awake() + context_.timing.store_retry;
  const size_t operations = batch.txn.then.size();
  operations_in_flight_ += operations;
  const bool needs_room = !batch.txn.makes_room;
  results_.Run(std::move(batch.txn),
               [this, operations, needs_room, moves = std::move(batch.moves)](const auto& result) {
                 if (needs_room) crowded_ = absl::IsResourceExhausted(result.status());
                 if (needs_room && crowded_) ReadSwept();
                 --in_flight_;
                 operations_in_flight_ -= operations;
                 Conclude(moves, result);
               });
}

void Committer::Conclude(const std::map<std::string, store::Cursor>& moves,
                         const absl::StatusOr<store::TxnResult>& result) {
  const bool committed = result.ok() && result->succeeded;
  bool lost_a_race = result.ok() && !committed && results_.MergeNear(NamesOf(moves), *result, true);
  for (const auto& [query, cursor] : moves) {
    Queue& queue = held_.at(query);
    queue.in_flight = false;
    if (committed) results_.NoteCommit(query, cursor);
    for (auto& [window, held] : queue.results) {
      if (window > cursor.last) break;
      // After a call that failed, the commit is as likely to be a successor's.
      if (committed) log_.NoteCommitted(held.finished);
      held.maybe_committed |= committed || !result.ok() || result->repeated;
      lost_a_race |= !results_.Stands(held.finished.pending);
    }
  }
  if (committed || lost_a_race) return;
  if (result.ok()) results_.plans().Refresh();
  retry_at_ = context_.clock.Awake() + context_.timing.store_retry;
}

Committer::News& Committer::NewsOf(Window window) {
  return news_.try_emplace(window, News{context_.clock.Awake()}).first->second;
}

void Committer::AddFocus(Window window, std::vector<program::Focus> focus) {
  if (!focus.empty()) std::ranges::move(focus, std::back_inserter(NewsOf(window).focus));
}

void Committer::NoteNews(Finished& finished) {
  const Pending& pending = finished.pending;
  timeline_.NoteCommitted(pending, finished.exact);
  News& news = NewsOf(pending.window);
  news.entries.push_back({pending.query->name, pending.query->version, std::move(finished.usage),
                          context_.clock.Trace() - context_.timing.Close(pending.window)});
}

void Committer::Announce(const std::set<Window>& busy) {
  const Timing& timing = context_.timing;
  for (auto news = news_.begin(); news != news_.end();) {
    const Window window = news->first;
    const auto holds = [&](const auto& queue) { return queue.second.results.contains(window); };
    const bool more_coming = busy.contains(window) || std::ranges::any_of(held_, holds);
    News& held = news->second;
    // Focus takes a message to every switch, so it waits for more as long as it can.
    const bool focus_due = std::ranges::any_of(timing.focus_times, [&](Nanos time) {
      return announced_ < timing.Close(window) + time && context_.SinceClose(window) >= time;
    });
    if (!held.focus.empty() && (focus_due || !more_coming)) {
      TellSwitches(window + kFocusLag, std::exchange(held.focus, {}));
    }
    const bool usage_due = context_.clock.Awake() - held.since >= timing.store_patience;
    if (!more_coming || (usage_due && !held.entries.empty())) {
      ReportUsage(window, std::exchange(held.entries, {}));
      held.since = context_.clock.Awake();
    }
    news = more_coming ? std::next(news) : news_.erase(news);
  }
  announced_ = context_.environment.Now();
  if (results_.TakeRelease()) TellSwitches(results_.settled(), {});
}

void Committer::TellSwitches(Window from, const std::vector<program::Focus>& focus) {
  protocol::Committed committed{.focus_from = from, .oldest_needed = results_.OldestNeeded()};
  int64_t items = 1;
  for (const program::Focus& one : focus) items += one.Items();
  const size_t bare_bytes = protocol::EncodeMessage(committed).size();
  context_.keys->Pack(context_.roster.switches, focus, [&](uint32_t index, std::string packed) {
    committed.packed_focus = std::move(packed);
    context_.budget.NoteRequest(items, bare_bytes + committed.packed_focus.size());
    context_.environment.Send({protocol::Role::kSwitch, index}, committed);
  });
}

void Committer::ReportUsage(Window window, std::vector<protocol::UsageReport::Entry> entries) {
  last_report_ = context_.clock.Awake();
  protocol::UsageReport report = context_.budget.TakeUsage();
  report.window = window;
  report.entries = std::move(entries);
  report.timeline = timeline_.Take();
  const auto plan = results_.plans().LatestLoaded(window);
  if (plan && plan->members.level >= protocol::kCpuLevel) report.cpu = cpu_.Take();
  for (uint32_t index = 0; index < context_.cluster.config.planner_nodes; ++index) {
    context_.environment.Send({protocol::Role::kPlanner, index}, report);
  }
  context_.environment.Send({protocol::Role::kConductor, 0}, std::move(report));
}

}  // namespace needlepoint::stream
