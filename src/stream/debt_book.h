// Which results the cluster still owes, from the plans and the cursors.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/plan_follower.h"
#include "store/result_log.h"
#include "stream/context.h"
#include "stream/succession.h"

namespace needlepoint::stream {

// Windows are computed at most this far beyond the oldest one that still lacks a result.
inline constexpr int64_t kMaxOpenWindows = 100;

// One result that is not known to be committed.
struct Debt {
  Window window = 0;
  std::shared_ptr<const planning::Plan> plan;
  const planning::PlannedQuery* query = nullptr;  // In `plan`.
  store::Revision guard = 0;                      // Identifies the plans up to `window`.
  Succession succession;
  uint32_t rank = 0;  // This node's.
};

// A node beyond kNearRank leaves a debt alone until it has seen it open for this long.
inline Nanos FarPatience(const Timing& timing, uint32_t rank) {
  return timing.overdue + (rank - kNearRank) * timing.next_in_line;
}

struct Account {
  std::deque<Debt> debts;      // In window order, with none left out.
  Nanos others_moved = 0;      // When another node was last seen to move the cursor.
  bool last_was_ours = false;  // This node committed the latest result.
};

class DebtBook {
 public:
  DebtBook(const Context& context, store::Store& store);

  void Start() { plans_.Start(); }

  // Adds the debts of the windows up to `closed`, as far as plans are loaded, and reads cursors
  // when that is due.
  void Advance(Window closed);

  // Reads all cursors, and checks the plans, as soon as possible.
  void Doubt() { doubted_ = true; }

  // Takes a conductor's word that the plans are current.
  void Confirm(Window window) { verified_ = std::max(verified_, window); }

  // Whether the plans up to `window` were found current since the last Doubt.
  bool Verified(Window window) const { return !doubted_ && verified_ >= window; }
  bool Listed(Window window) const { return next_ > window; }

  const std::map<std::string, Account>& accounts() const { return accounts_; }
  // Those in which this node may have something to do: as a rule a few in a hundred. In order.
  const std::vector<const Account*>& Watched() const;
  const store::Cursors& cursors() const { return cursors_; }
  store::PlanFollower& plans() { return plans_; }

  // Whether a result that was begun for this debt can still be committed.
  bool Stands(const Debt& debt) const;

  // The debt was still open at this time.
  Nanos LastSeenOpen(const Debt& debt) const {
    return debt.rank <= kNearRank ? std::max(near_read_, all_read_) : all_read_;
  }

  // Every result before this window is committed.
  Window settled() const { return settled_; }
  // No result that is owed, now or later, reads an earlier window.
  Window OldestNeeded() const { return settled_ - longest_lookback_; }

  // Runs a transaction, and judges the store's health by it.
  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done);
  bool StoreWorks() const { return store_works_; }
  Nanos LastStoreTrouble() const { return last_trouble_; }

  // Takes in a reading of all the cursors that have moved; returns whether it was readable.
  bool Merge(const store::TxnResult& reading);
  void NoteCommit(const std::string& query, const store::Cursor& cursor);

 private:
  void Relist();
  void List(Window closed);
  Window OldestOpen() const;
  void Move(const std::string& query, const store::Cursor& cursor, bool ours);
  void PollIfDue(Window closed);
  void ReadAll(Window closed);
  void ReadNear(const std::vector<std::string>& queries);

  const Context& context_;
  store::Store& store_;
  store::PlanFollower plans_;
  store::Cursors cursors_;
  std::map<std::string, Account> accounts_;
  mutable std::optional<std::vector<const Account*>> watched_;  // Unset when out of date.

  Window settled_ = 0;
  Window next_ = 0;       // The first window whose debts are not listed.
  Window verified_ = -1;  // The plans up to here were current when last checked.
  int longest_lookback_ = 0;

  bool doubted_ = true;
  bool reading_ = false;
  Nanos read_not_before_ = 0;  // In awake time.
  Nanos near_read_ = 0;
  Nanos all_read_ = 0;

  std::multiset<Nanos> running_since_;  // Transactions, in awake time.
  bool last_failed_ = false;
  bool store_works_ = false;
  Nanos last_trouble_ = 0;
};

int Lookback(const planning::PlannedQuery& query);

}  // namespace needlepoint::stream
