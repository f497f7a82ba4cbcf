// One tail of a log in the store, shared by all of a process's readers.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "control/context.h"
#include "delivery/log.h"

namespace needlepoint::delivery {

// Holds the newest records in memory. A reader that falls behind them reads the store instead, so
// it holds up nobody.
class Feed {
 public:
  static constexpr size_t kMaxRecentBytes = 32 << 20;  // More while a surge lasts.
  static constexpr int kMaxReadsAtOnce = 2;            // Of readers that are behind.

  Feed(runtime::Environment& environment, store::Store& store, Log log)
      : environment_(environment), store_(store), log_(log) {}

  void Start();

  const Log& log() const { return log_; }

  // Sees each record as it arrives. Some are missed while the store is away.
  void Observe(std::function<void(const SharedRecord&)> observer) {
    observers_.push_back(std::move(observer));
  }

  // Is called whenever they begin to see records again.
  void OnTail(std::function<void()> hook) { on_tail_ = std::move(hook); }

  // How often observers have begun to see records again after missing some.
  int gaps() const { return std::max(tails_ - 1, 0); }

  // A window before which every record was committed by that revision.
  Window SettledAt(store::Revision revision) const;

  // Differs after a restore, which takes the revisions back. Known once a subscription is open.
  const std::string& epoch() const { return epoch_; }

  // For an operator: what a reader has lately been unable to read. Empty if nothing.
  void NoteUnreadable(const absl::Status& why);
  std::string Problem() const;

 private:
  friend class Subscription;

  // The floor, the log's settled mark and the epoch.
  std::vector<store::Operation> MarkReads() const;
  void TakeMarks(const store::TxnResult& read);
  void Tail();
  using Decoded = std::vector<absl::StatusOr<Record>>;
  bool IsSlowToDecode(std::span<const store::Entry> entries) const;
  // On another thread if that is slow, and otherwise at once.
  void Decode(std::vector<store::Entry> entries, std::function<void(Decoded)> done);
  void Take(store::Changes changes);
  void Add(store::Revision revision, absl::StatusOr<Record> decoded);
  void ReadMark();
  void Wake();
  void Read(store::Txn txn, control::Callback<store::TxnResult> done);

  runtime::Environment& environment_;
  store::Store& store_;
  const Log log_;
  std::vector<std::function<void(const SharedRecord&)>> observers_;
  std::function<void()> on_tail_;

  // All records committed in (start_, through_], by revision and then by key.
  std::deque<SharedRecord> recent_;
  size_t recent_bytes_ = 0;
  store::Revision start_ = 0;
  store::Revision through_ = 0;
  std::map<store::Revision, Window> settled_;  // The mark as it was read, by when it was put.
  std::string epoch_;
  Window floor_ = 0;                    // As last read, which was
  store::Revision read_ = 0;            // at this revision.
  std::optional<Nanos> read_at_;        // In steady time.
  store::Revision missed_through_ = 0;  // While the store was away. The tail has to catch up to it.

  std::vector<std::function<void()>> sleepers_;  // Woken by new records, and every beat.
  std::deque<std::pair<store::Txn, control::Callback<store::TxnResult>>> waiting_reads_;
  std::string unreadable_;
  Nanos unreadable_at_ = 0;  // In steady time.
  int reads_ = 0;
  int tails_ = 0;  // That were begun.
};

}  // namespace needlepoint::delivery
