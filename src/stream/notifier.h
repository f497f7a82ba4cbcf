// Stores notices of the rows that runs have proved, while their results still wait.
#pragma once

#include <deque>

#include "store/notice_log.h"
#include "stream/alerted_keys.h"
#include "stream/job.h"
#include "stream/keeper.h"

namespace needlepoint::stream {

bool MayAlertEarly(const Context& context, const Pending& pending);

// A packet that has entered at a switch which is yet to answer may be counted at one that has. It
// still counts once, unless it matters where.
bool DependsOnPlace(const fetch::RunSetup& setup);

// A run that every switch answers promptly ends before it is looked at, and so costs nothing. The
// node that runs a part stores that part's notices: see store/notice_log.h.
class Notifier {
 public:
  // What is remembered of one run.
  struct Looks {
    int count = 0;
    int64_t spent = -1;  // By the run, at the last.
    int64_t proved = 0;  // Rows.
    Nanos last = 0;      // After the close.
  };

  Notifier(const Context& context, PendingResults& results, Puller& puller, Keeper& keeper)
      : context_(context), results_(results), puller_(puller), keeper_(keeper) {}

  // Call in each step, for a run that goes on. `looks` lives as long as the job.
  void Watch(Job& job, bool fallback, Looks& looks);

  // Its rows are certain. Those whose keys seem to have no alert get a notice.
  void Add(const Pending& pending, query::Result proved);

  // Its rows would be the answer if the window had no more packets.
  void AddSuspects(const Pending& pending, query::Result likely);

  void NoteResult(const Finished& finished) { alerted_.Note(finished.pending, finished.keys); }

  // Sends the notices that wait, unless others are on their way.
  void Flush();

 private:
  struct Waiting {
    Pending pending;
    store::Operation put;
  };

  void Store(const Pending& pending, query::Result notice);
  bool IsWorthALook(const Job& job, const Looks& looks) const;

  const Context& context_;
  PendingResults& results_;
  Puller& puller_;
  Keeper& keeper_;
  AlertedKeys alerted_{context_.cluster.config};
  std::deque<Waiting> waiting_;
  bool sending_ = false;
};

}  // namespace needlepoint::stream
