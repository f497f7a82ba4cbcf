#include "stream/debt_book.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace needlepoint::stream {
namespace {

constexpr int kMaxWindowsListedAtOnce = 1'000;

}  // namespace

int Lookback(const planning::PlannedQuery& query) {
  int lookback = 0;
  for (const dataflow::Leaf& leaf : query.split.leaves) lookback = std::max(lookback, leaf.lag);
  return lookback;
}

DebtBook::DebtBook(const Context& context, store::Store& store)
    : context_(context),
      store_(store),
      plans_(store, context.environment, store::PlanParts::kWhole, [this] {
        Relist();
        context_.wake();
      }) {}

void DebtBook::Advance(Window closed) {
  const Nanos now = context_.clock.Trace();
  store_works_ = cursors_.revision > 0 && !last_failed_ &&
                 (running_since_.empty() || context_.clock.Awake() - *running_since_.begin() <
                                                context_.timing.store_patience);
  last_trouble_ = store_works_ ? std::min(last_trouble_, now) : now;
  if (!plans_.Ready()) return;
  if (cursors_.revision > 0) List(closed);
  PollIfDue(closed);
}

bool DebtBook::Stands(const Debt& debt) const {
  const auto cursor = cursors_.by_query.find(debt.query->name);
  return debt.window >= settled_ && plans_.Guard(debt.window).revision == debt.guard &&
         (cursor == cursors_.by_query.end() || cursor->second.last < debt.window);
}

void DebtBook::Relist() {
  for (auto& [name, account] : accounts_) account.debts.clear();
  next_ = settled_;
}

void DebtBook::List(Window closed) {
  const Timeline& timeline = context_.cluster.timeline;
  if (plans_.FirstFrom() == kNever) return;
  for (int listed = 0; listed < kMaxWindowsListedAtOnce; ++listed) {
    next_ = timeline.AtOrAfter(std::max(next_, plans_.FirstFrom()));
    if (next_ > closed) return;
    const auto full = [](const auto& entry) {
      return std::ssize(entry.second.debts) >= kMaxOpenWindows;
    };
    const auto plan = plans_.At(next_);
    if (!plan || std::ranges::any_of(accounts_, full)) return;
    const store::Revision guard = plans_.Guard(next_).revision;
    for (const planning::PlannedQuery& query : plan->queries) {
      longest_lookback_ = std::max(longest_lookback_, Lookback(query));
      if (next_ < query.first_window || next_ > query.last_window) continue;
      const Succession succession(query, context_.nodes());
      Debt debt{next_, plan, &query, guard, succession, succession.RankOf(context_.index)};
      if (Stands(debt)) accounts_[query.name].debts.push_back(std::move(debt));
    }
    ++next_;
    watched_.reset();
  }
  context_.wake();
}

const std::vector<const Account*>& DebtBook::Watched() const {
  if (watched_) return *watched_;
  const Timing& timing = context_.timing;
  const auto matters = [&](const Debt& debt) {
    return debt.rank <= kNearRank ||
           all_read_ - timing.Close(debt.window) >= FarPatience(timing, debt.rank);
  };
  watched_.emplace();
  for (const auto& [name, account] : accounts_) {
    if (account.last_was_ours || std::ranges::any_of(account.debts, matters)) {
      watched_->push_back(&account);
    }
  }
  return *watched_;
}

Window DebtBook::OldestOpen() const {
  Window oldest = next_;
  for (const auto& [name, account] : accounts_) {
    if (!account.debts.empty()) oldest = std::min(oldest, account.debts.front().window);
  }
  return oldest;
}

void DebtBook::Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done) {
  const auto running = running_since_.insert(context_.clock.Awake());
  store_.Run(std::move(txn),
             [this, running, done = std::move(done)](absl::StatusOr<store::TxnResult> result) {
               running_since_.erase(running);
               last_failed_ = !result.ok();
               if (last_failed_) {
                 Doubt();
                 read_not_before_ = context_.clock.Awake() + context_.timing.store_retry;
               }
               done(std::move(result));
               context_.wake();
             });
}

bool DebtBook::Merge(const store::TxnResult& reading) {
  const absl::StatusOr<store::Cursors> read = store::DecodeCursors(reading);
  if (!read.ok()) {
    spdlog::error("cannot read the cursors: {}", std::string(read.status().message()));
    return false;
  }
  if (read->revision < cursors_.revision) return true;
  cursors_.revision = read->revision;
  cursors_.floor = read->floor;
  cursors_.settled = read->settled;
  for (const auto& [query, cursor] : read->by_query) Move(query, cursor, false);
  // If one of these is still stored, a commit fails on it, and the doubt has all of them read.
  std::erase_if(cursors_.by_query, [&](const auto& entry) {
    return entry.second.last < read->floor && !read->by_query.contains(entry.first);
  });
  if (const Window settled = std::max(read->floor, read->settled); settled > settled_) {
    settled_ = settled;
    if (OldestOpen() < settled) Relist();
  }
  return true;
}

void DebtBook::NoteCommit(const std::string& query, const store::Cursor& cursor) {
  Move(query, cursor, true);
}

void DebtBook::Move(const std::string& query, const store::Cursor& cursor, bool ours) {
  const auto [known, added] = cursors_.by_query.try_emplace(query, cursor);
  const bool moved = added || known->second.last < cursor.last;
  if (moved) known->second = cursor;
  const auto found = accounts_.find(query);
  // A reading can show this node's own commit before the commit's reply does.
  if (found == accounts_.end() || (!moved && !ours)) return;
  Account& account = found->second;
  while (!account.debts.empty() && account.debts.front().window <= cursor.last) {
    account.debts.pop_front();
  }
  if (ours && !account.last_was_ours) watched_.reset();
  account.last_was_ours = ours;
  account.others_moved = ours ? 0 : context_.clock.Trace();
}

void DebtBook::PollIfDue(Window closed) {
  const Timing& timing = context_.timing;
  const Nanos now = context_.clock.Trace();
  if (reading_ || context_.clock.Awake() < read_not_before_) return;
  if (doubted_) return ReadAll(closed);
  if (context_.cluster.unpaced) {
    // Listing has stopped short, to wait for other nodes.
    if (next_ > closed) return;
    read_not_before_ = context_.clock.Awake() + timing.tick;
    return ReadAll(closed);
  }
  // Once a window, and nodes take turns. A backlog is followed more closely.
  const Nanos turn = timing.overdue + timing.window / 2 * context_.index / context_.nodes();
  const bool behind = next_ <= closed && now - all_read_ > timing.poll_interval;
  if (behind || (now - turn) / timing.window != (all_read_ - turn) / timing.window) {
    return ReadAll(closed);
  }

  std::vector<const planning::PlannedQuery*> near;
  bool due = false;
  for (const Account* account : Watched()) {
    const auto debt = std::ranges::find_if(account->debts,
                                           [](const Debt& debt) { return debt.rank <= kNearRank; });
    if (debt == account->debts.end()) continue;
    near.push_back(debt->query);
    const Nanos overdue = timing.Close(debt->window) + timing.overdue;
    const Nanos seen = LastSeenOpen(*debt);
    due |= now >= (seen < overdue ? overdue : seen + timing.poll_interval);
  }
  if (!due) return;
  if (near.size() > store::kMaxTxnOperations) return ReadAll(closed);
  std::vector<std::string> names(near.size());
  std::ranges::transform(near, names.begin(), &planning::PlannedQuery::name);
  ReadNear(names);
}

void DebtBook::ReadAll(Window closed) {
  reading_ = true;
  verified_ = -1;
  const std::vector<store::Operation> reads =
      store::CursorReads(std::exchange(doubted_, false) ? 0 : cursors_.revision);
  const store::Txn txn = {{plans_.Guard(closed)}, reads, reads};
  Run(txn, [this, closed, asked = context_.clock.Trace(),
            guard = txn.conditions[0].revision](absl::StatusOr<store::TxnResult> result) {
    reading_ = false;
    if (!result.ok()) return;
    const bool readable = Merge(*result);
    if (!readable || !result->succeeded) {
      plans_.Refresh();
      Doubt();
      read_not_before_ = context_.clock.Awake() + (readable ? context_.timing.tick : kSecond);
      return;
    }
    all_read_ = asked;
    near_read_ = std::min(near_read_, asked);
    Confirm(closed);
    List(closed);
    // A plan can still be published for any window after the latest result.
    Window latest = -1;
    for (const auto& [query, cursor] : cursors_.by_query) latest = std::max(latest, cursor.last);
    if (plans_.Guard(closed).revision == guard) {
      settled_ = std::max(settled_, std::min({OldestOpen(), closed + 1, latest + 1}));
    }
    plans_.ForgetBefore(OldestNeeded());
    std::erase_if(accounts_, [&](const auto& entry) {
      const auto cursor = cursors_.by_query.find(entry.first);
      return entry.second.debts.empty() &&
             (cursor == cursors_.by_query.end() || cursor->second.last + 1 < settled_);
    });
    watched_.reset();
  });
}

void DebtBook::ReadNear(const std::vector<std::string>& queries) {
  reading_ = true;
  store::Txn txn;
  for (const std::string& query : queries) txn.then.push_back(store::CursorRead(query));
  Run(std::move(txn),
      [this, queries, asked = context_.clock.Trace()](absl::StatusOr<store::TxnResult> result) {
        reading_ = false;
        if (!result.ok()) return;
        near_read_ = asked;
        for (size_t i = 0; i < queries.size(); ++i) {
          for (const store::Entry& entry : result->entries.at(i)) {
            const absl::StatusOr<store::Cursor> cursor = store::DecodeCursor(entry);
            cursor.ok() ? Move(queries[i], *cursor, false) : Doubt();
          }
        }
      });
}

}  // namespace needlepoint::stream
