// Which results the cluster still owes, from the plans and the cursors.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/plan_follower.h"
#include "store/result_log.h"
#include "stream/context.h"
#include "stream/succession.h"

namespace needlepoint::stream {

// A query's windows are computed at most this far beyond its oldest that still lacks a result.
inline constexpr int64_t kMaxOpenWindows = 100;
inline constexpr Window kWindowsUntilLate = 2;

// One result that is not known to be committed.
struct Pending {
  Window window = 0;
  std::shared_ptr<const plan::Plan> plan;
  const plan::PlannedQuery* query = nullptr;  // In `plan`.
  store::Revision guard = 0;                  // Identifies the plans up to `window`.
  Succession succession;
  uint32_t rank = 0;  // This node's, like the next.
  uint32_t turn = 0;

  // Where CPU time runs short, at a node or in the store, the lowest goes first.
  std::pair<bool, int64_t> Seniority() const { return {query->late, query->admission}; }
};

// A node beyond kNearRank leaves a result alone until it has seen it open for this long.
inline Nanos FarPatience(const Timing& timing, uint32_t turn) {
  return timing.store_patience + (turn - kNearRank) * timing.next_in_line;
}

struct QueryState {
  std::deque<Pending> open;   // In window order, with none left out.
  bool has_unlisted = false;  // More are owed than the last listing put in `open`.
  bool full = false;          // That was for lack of room there.
  // When its cursor was last read: the first of `open` was still open then.
  Nanos read_at = 0;
  store::Revision read_revision = 0;
  Nanos others_caught_up = 0;  // When another node was last seen to commit a late result.
  bool last_was_ours = false;  // This node committed the latest result.
};

// A node reads only the cursors of the queries for which it is among the first in line. In each
// window one node, in turn, reads them all and stores how far everything is committed: an audit.
class PendingResults {
 public:
  PendingResults(const Context& context, store::Store& store);

  void Start() { plans_.Start(); }

  // Adds the results of the windows up to `closed`, as far as plans are loaded, and reads cursors
  // when that is due.
  void Advance(Window closed);

  // Reads this node's cursors, and checks the plans, as soon as possible.
  void Doubt() { doubted_ = true; }

  // This node moves up in line past these.
  void PassOver(std::vector<uint32_t> failed);

  bool Listed(Window window) const { return next_ > window; }

  // The cursors that it reads in a window, and the marks of a second's readings.
  int64_t NearCount() const {
    return std::ssize(Watched()) + kSecond / context_.timing.poll_interval + 1;
  }

  // Whether an audit has let OldestNeeded rise since the last call.
  bool TakeRelease() { return std::exchange(released_, false); }

  const std::map<std::string, QueryState>& queries() const { return queries_; }
  // Those in which this node may have something to do: as a rule a few in a hundred. By the
  // seniority of their first open results.
  const std::vector<const QueryState*>& Watched() const;
  const store::Cursors& cursors() const { return cursors_; }
  store::PlanFollower& plans() { return plans_; }

  // Whether a result that was begun for this can still be committed.
  bool Stands(const Pending& pending) const;

  // Every result before this window is committed.
  Window settled() const { return settled_; }
  // No result that is owed, now or later, reads an earlier window.
  // How far queries look back is known only from plans that the store has confirmed.
  Window OldestNeeded() const { return confirmed_end_ - longest_lookback_; }

  // Runs a transaction, and judges the store's health by it.
  void Run(store::Txn txn, std::function<void(absl::StatusOr<store::TxnResult>)> done);
  bool StoreWorks() const { return store_works_; }
  std::string_view StoreProblem() const;  // Empty if there is none, or none yet.
  Nanos LastStoreTrouble() const { return last_trouble_; }

  // What this node knows of one query's cursor, for a commit to rest on.
  store::Cursors CursorOf(const std::string& query) const;

  // Takes in the answer to store::CursorReadsOf(names). Returns whether it told anything new.
  bool MergeNear(std::span<const std::string> names, const store::TxnResult& reading, bool whole);
  void NoteCommit(const std::string& query, const store::Cursor& cursor);

 private:
  void Relist();
  void List(Window closed);
  // Returns the first window that it left out for any query, or kNever.
  Window ListUnderOnePlan(Window first, Window last, Timeline::Stretch too_far);
  Window NextOf(const std::string& query) const;
  void HandOverLate(Window closed);
  void TakePlaceInLine(Pending& pending) const;
  Window OldestOpen() const;
  void Move(const std::string& query, const store::Cursor& cursor, bool ours);
  void ConfirmPlans(Window closed);
  void Settle(Window floor, Window settled);
  bool HasBacklog() const;
  bool AuditIsDue(Window closed) const;
  bool Stalled(size_t open) const;
  void AuditIfRoom(Window closed);
  void Audit(Window closed);
  void TakeAudit(const store::TxnResult& reading, Window closed, bool plans_hold, Nanos asked);
  void ReadNearIfDue(Window closed);
  void ReadNear(std::vector<std::string> names, Window closed);
  void Forget();

  const Context& context_;
  store::Store& store_;
  store::PlanFollower plans_;
  store::Cursors cursors_;
  std::map<std::string, QueryState> queries_;
  mutable std::optional<std::vector<const QueryState*>> watched_;  // Unset when out of date.
  std::vector<uint32_t> failed_;

  Window settled_ = 0;
  Window next_ = 0;                   // The first window whose results are not all listed.
  std::optional<Window> listed_for_;  // The `closed` of the last listing.
  int longest_lookback_ = 0;
  Window listed_end_ = 0;
  Window confirmed_end_ = 0;  // Earlier windows were listed under their final plans.

  bool doubted_ = false;
  int reads_ = 0;              // Under way.
  Nanos read_not_before_ = 0;  // In awake time.
  Nanos near_read_ = 0;
  Nanos audited_ = 0;
  int64_t audit_grant_ = 0;  // Tuples set aside for one that is due or under way.
  bool auditing_ = false;
  bool released_ = false;

  std::multiset<Nanos> running_since_;  // Transactions, in awake time.
  absl::Status last_outcome_;
  bool store_works_ = false;
  Nanos last_trouble_ = 0;
  Nanos cursors_read_ = 0;  // The last near reading that named any.
};

int Lookback(const plan::PlannedQuery& query);

}  // namespace needlepoint::stream
