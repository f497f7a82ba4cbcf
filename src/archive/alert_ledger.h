// Ends the alerts that a restore has made the store forget, as their receivers still hold them
// open.
//
// Each planner keeps a copy of the open alerts beside its archive. In a new epoch, it gives each
// alert of that copy that is not open any more to the alerter, as an `end` that is owed. The copy
// of a planner that was down is old, so it first drops those whose `end` is in the history.
//
// Before that, it marks the restored alerts that had ended since the backup, so that they do not
// fire again. Their ends are in the history, or with the copy if they were too new for the archive.
#pragma once

#include "archive/history.h"
#include "archive/new_alerts.h"
#include "archive/recent_ends.h"
#include "delivery/alerter.h"

namespace needlepoint::archive {

class AlertLedger {
 public:
  AlertLedger(const control::Context& context, std::shared_ptr<Disk> disk, Archive& archive,
              delivery::Feed& events)
      : context_(context), disk_(std::move(disk)), archive_(archive), events_(events) {}

  void Start();  // Does nothing without a disk.
  void NoteEvents(const delivery::Record& events);
  const RecentEnds& ends() const { return ends_; }

  // Until then the store's open alerts may have ended long ago. It takes at most some seconds.
  bool HasLookedForRestore() const { return !disk_ || marked_ || overdue_; }

 private:
  void Beat();
  void Look();
  void Save(const store::TxnResult& read);
  void MarkEnded(const store::TxnResult& read);
  void SearchLoadedEnds(const store::TxnResult& read);
  void SearchEnds(const HistoryCursor& from, std::set<std::string> ids);
  void LookAgain();
  void DropIfEnded(const std::string& event);
  void SearchHistory(const HistoryCursor& from);
  void EndOrphans(const store::TxnResult& read);

  const control::Context& context_;
  const std::shared_ptr<Disk> disk_;
  Archive& archive_;
  delivery::Feed& events_;
  NewAlerts new_alerts_{context_, disk_};
  std::string epoch_;             // Of the copy that was on the disk at the start,
  delivery::OpenAlerts orphans_;  // and its alerts, until they are known to need no `end`.
  store::Revision revision_ = 0;  // At which that copy was made.
  RecentEnds ends_;
  std::vector<RecentEnds::Batch> loaded_ends_;      // Until they have been searched.
  std::map<std::string, std::string> undone_ends_;  // By id.
  std::optional<HistoryCursor> next_ends_;
  bool read_ends_ = false;
  bool marked_ = false;
  bool overdue_ = false;
  int64_t beats_ = 0;
  int64_t beats_caught_up_ = 0;
  bool stale_ = true;  // The copy on the disk may lack a change.
  bool searched_ = false;
  bool busy_ = true;
  bool rested_ = true;
};

}  // namespace needlepoint::archive
