#include "stream/committer.h"

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int kMaxTxnsInFlight = 4;
constexpr size_t kMaxHeldBytes = 256'000'000;
constexpr size_t kOverheadBytes = 1'000;  // Of a result's keys, conditions and cursor.
static_assert(store::kMaxResultBytes + 2 * kOverheadBytes < store::kMaxTxnBytes);
constexpr size_t kSpareOperations = 4;  // For a cursor, its conditions, the guard and the mark.
constexpr Window kSettledMarkStride = 4;
constexpr Window kFocusLag = 2;

}  // namespace

void Committer::Add(Finished finished) {
  // A replay has no successors to fence off, and its conductor does not wait for every commit.
  if (context_.cluster.unpaced) NoteNews(finished);
  held_bytes_ += finished.line.bytes.size();
  Queue& queue = held_[finished.debt.query->name];
  const Window window = finished.debt.window;
  queue.results.emplace(window, Held{std::move(finished)});
}

bool Committer::Holds(const Debt& debt) const {
  const auto queue = held_.find(debt.query->name);
  return queue != held_.end() && queue->second.results.contains(debt.window);
}

bool Committer::Full() const { return held_bytes_ > kMaxHeldBytes; }

size_t Committer::WindowsHeld() const {
  size_t most = 0;
  for (const auto& [query, queue] : held_) most = std::max(most, queue.results.size());
  return most;
}

void Committer::Flush() {
  DropSpent();
  while (in_flight_ < kMaxTxnsInFlight && context_.clock.Awake() >= retry_at_) {
    Batch batch;
    for (auto& [query, queue] : held_) {
      if (!queue.in_flight) AddTurn(query, queue, batch);
    }
    if (batch.moves.empty()) return;
    Send(std::move(batch));
  }
}

void Committer::DropSpent() {
  const auto& cursors = book_.cursors().by_query;
  for (auto& [query, queue] : held_) {
    if (queue.in_flight) continue;
    for (auto entry = queue.results.begin(); entry != queue.results.end();) {
      Held& held = entry->second;
      if (book_.Stands(held.finished.debt)) {
        ++entry;
        continue;
      }
      const auto cursor = cursors.find(query);
      const bool committed =
          held.maybe_committed && cursor != cursors.end() && cursor->second.last >= entry->first;
      if (committed && !context_.cluster.unpaced) NoteNews(held.finished);
      held_bytes_ -= held.finished.line.bytes.size();
      entry = queue.results.erase(entry);
    }
  }
  std::erase_if(held_, [](const auto& entry) { return entry.second.results.empty(); });
}

void Committer::AddTurn(const std::string& query, Queue& queue, Batch& batch) {
  const auto account = book_.accounts().find(query);
  if (account == book_.accounts().end()) return;
  std::vector<store::NewResult> turn;
  for (const Debt& debt : account->second.debts) {
    const auto held = queue.results.find(debt.window);
    if (held == queue.results.end()) break;
    const store::PackedLine& line = held->second.finished.line;
    const size_t bytes = batch.bytes + line.bytes.size() + kOverheadBytes;
    const size_t operations =
        std::max(batch.txn.conditions.size(), batch.txn.then.size() + turn.size());
    if (bytes + kOverheadBytes > store::kMaxTxnBytes ||
        operations + kSpareOperations > store::kMaxTxnOperations) {
      break;
    }
    batch.bytes = bytes;
    turn.push_back({debt.window, &line});
  }
  if (turn.empty()) return;
  queue.in_flight = true;
  batch.latest = std::max(batch.latest, turn.back().window);
  batch.moves[query] =
      store::AddCommit(batch.txn, book_.cursors(), query, turn, context_.environment.Now());
}

void Committer::Send(Batch batch) {
  // Every result in the batch still stands, so one guard covers the plans of all.
  batch.txn.conditions.push_back(book_.plans().Guard(batch.latest));
  if (book_.settled() >= book_.cursors().settled + kSettledMarkStride) {
    batch.txn.then.push_back(store::kSettled.Put(book_.settled()));
  }
  batch.txn.otherwise = store::CursorReads(book_.cursors().revision);
  ++in_flight_;
  book_.Run(std::move(batch.txn), [this, moves = std::move(batch.moves)](const auto& result) {
    --in_flight_;
    Conclude(moves, result);
  });
}

void Committer::Conclude(const std::map<std::string, store::Cursor>& moves,
                         const absl::StatusOr<store::TxnResult>& result) {
  const bool committed = result.ok() && result->succeeded;
  if (result.ok() && !committed) book_.Merge(*result);
  bool lost_a_race = false;
  for (const auto& [query, cursor] : moves) {
    Queue& queue = held_.at(query);
    queue.in_flight = false;
    if (committed) book_.NoteCommit(query, cursor);
    for (auto& [window, held] : queue.results) {
      if (window > cursor.last) break;
      held.maybe_committed |= committed || !result.ok() || result->repeated;
      lost_a_race |= !book_.Stands(held.finished.debt);
    }
  }
  if (committed || lost_a_race) return;
  if (result.ok()) book_.Doubt();
  retry_at_ = context_.clock.Awake() + context_.timing.store_retry;
}

void Committer::NoteNews(Finished& finished) {
  const Debt& debt = finished.debt;
  News& news = news_.try_emplace(debt.window, News{context_.clock.Awake()}).first->second;
  std::ranges::move(finished.focus, std::back_inserter(news.focus));
  news.entries.push_back({debt.query->name, debt.query->version, std::move(finished.usage),
                          context_.clock.Trace() - context_.timing.Close(debt.window)});
}

void Committer::Announce(const std::set<Window>& busy) {
  for (auto news = news_.begin(); news != news_.end();) {
    const Window window = news->first;
    const bool paced = !context_.cluster.unpaced;
    const auto holds = [&](const auto& queue) { return queue.second.results.contains(window); };
    const bool more_coming = busy.contains(window) || (paced && std::ranges::any_of(held_, holds));
    const bool waited_long =
        paced && context_.clock.Awake() - news->second.since >= context_.timing.announce_delay;
    if (more_coming && !waited_long) {
      ++news;
    } else {
      Publish(window, std::move(news->second));
      news = news_.erase(news);
    }
  }
}

void Committer::Publish(Window window, News news) {
  net::Environment& environment = context_.environment;
  const messages::Committed committed{window + kFocusLag, std::move(news.focus),
                                      book_.OldestNeeded()};
  for (uint32_t index = 0; index < context_.switches(); ++index) {
    environment.Send({messages::Role::kSwitch, index}, committed);
  }
  // Unpaced, the node's totals go to the conductor with Done.
  messages::UsageReport report;
  if (!context_.cluster.unpaced) report = context_.budget.TakeUsage();
  report.window = window;
  report.entries = std::move(news.entries);
  for (uint32_t index = 0; index < context_.cluster.config.planner_nodes; ++index) {
    environment.Send({messages::Role::kPlanner, index}, report);
  }
  if (context_.cluster.unpaced) {
    std::ranges::move(report.entries, std::back_inserter(entries_));
  } else {
    environment.Send({messages::Role::kConductor, 0}, std::move(report));
  }
}

}  // namespace needlepoint::stream
