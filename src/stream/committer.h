// Commits finished results in window order, and then tells switches and planners.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "stream/cpu_meter.h"
#include "stream/fault_log.h"
#include "stream/finished.h"
#include "stream/timeline_recorder.h"

namespace needlepoint::stream {

// Results that become ready during a transaction share the next, as the store's work goes by
// transactions. That one leaves sooner only if the first is held up.
class Committer {
 public:
  Committer(const Context& context, PendingResults& results, FaultLog& log)
      : context_(context), results_(results), log_(log) {}

  void Add(Finished finished);
  void Withdraw(const Pending& pending);  // Its result, if that is held, is to be made again.
  Window FirstUnheld(const Pending& pending) const;  // Of the query's windows from this one on.
  Window NextHeld(const Pending& pending) const;     // Of the query's later windows, or kNever.
  // Whether to compute only the results that can be committed next.
  bool Full() const;

  // Drops the results that can no longer be committed, and sends those whose turn it is.
  void Flush();

  // What a part of that window wants pinned. Pins never change an answer, so they need no commit.
  void AddFocus(Window window, std::vector<program::Focus> focus);

  // Sends focus and usage for the windows that are not in `busy`, or that have waited long.
  void Announce(const std::set<Window>& busy);

  // The focus takes effect in that window, if it arrives in time.
  void TellSwitches(Window from, const std::vector<program::Focus>& focus);

  // Reports the tuples taken in, whether or not the node has committed anything.
  void ReportUsage(Window window, std::vector<protocol::UsageReport::Entry> entries = {});
  Nanos last_report() const { return last_report_; }  // In awake time.

  bool Idle() const { return held_.empty() && news_.empty(); }
  TimelineRecorder& timeline() { return timeline_; }

 private:
  struct Held {
    Finished finished;
    bool maybe_committed = false;  // By a transaction whose outcome is unknown.
  };
  struct Queue {
    std::map<Window, Held> results;
    bool in_flight = false;
  };
  using Queues = std::map<std::string, Queue>;
  struct Batch {
    store::Txn txn;
    size_t bytes = 0;
    Window latest = 0;
    std::map<std::string, store::Cursor> moves;
  };
  struct News {
    Nanos since = 0;  // In awake time.
    std::vector<program::Focus> focus;
    std::vector<protocol::UsageReport::Entry> entries;
  };

  std::vector<Queues::value_type*> InTurn();
  bool Stands(const Finished& finished) const;
  void DropSpent();
  Window OldestStored() const;
  void ReadSwept();
  Batch Gather(Window end);  // Of the results before that window.
  std::vector<store::NewResult> TurnOf(const QueryState& state, const Queue& queue,
                                       Window end) const;
  bool AddTurn(const std::string& query, Queue& queue, Window end, Batch& batch);
  void Send(Batch batch);
  void Conclude(const std::map<std::string, store::Cursor>& moves,
                const absl::StatusOr<store::TxnResult>& result);
  News& NewsOf(Window window);
  void NoteNews(Finished& finished);

  const Context& context_;
  PendingResults& results_;
  FaultLog& log_;
  TimelineRecorder timeline_{context_};
  CpuMeter cpu_{context_};
  Queues held_;
  size_t held_bytes_ = 0;
  int in_flight_ = 0;
  size_t operations_in_flight_ = 0;
  Nanos retry_at_ = 0;     // In awake time.
  Nanos overtake_at_ = 0;  // Likewise.
  bool crowded_ = false;   // The store has refused results for lack of room.
  Window swept_ = 0;
  bool reading_swept_ = false;
  std::map<Window, News> news_;
  Nanos last_report_ = 0;
  Nanos announced_ = 0;  // When Announce last ran.
};

}  // namespace needlepoint::stream
