// Commits finished results in window order, and then tells switches and planners.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "stream/finished.h"

namespace needlepoint::stream {

// Results that are ready together share a transaction, but none waits for company.
class Committer {
 public:
  Committer(const Context& context, DebtBook& book) : context_(context), book_(book) {}

  void Add(Finished finished);
  bool Holds(const Debt& debt) const;
  // Whether to compute only the results that can be committed next.
  bool Full() const;
  size_t WindowsHeld() const;  // For any one query.

  // Drops the results that can no longer be committed, and sends those whose turn it is.
  void Flush();

  // Sends focus and usage for the windows that are not in `busy`, or that have waited long.
  void Announce(const std::set<Window>& busy);

  bool Idle() const { return held_.empty() && news_.empty(); }

  // Unpaced: the entries announced since the last call.
  std::vector<messages::UsageReport::Entry> TakeEntries() { return std::exchange(entries_, {}); }

 private:
  struct Held {
    Finished finished;
    bool maybe_committed = false;  // By a transaction whose outcome is unknown.
  };
  struct Queue {
    std::map<Window, Held> results;
    bool in_flight = false;
  };
  struct Batch {
    store::Txn txn;
    size_t bytes = 0;
    Window latest = 0;
    std::map<std::string, store::Cursor> moves;
  };
  struct News {
    Nanos since = 0;  // In awake time.
    std::vector<pipeline::Focus> focus;
    std::vector<messages::UsageReport::Entry> entries;
  };

  void DropSpent();
  void AddTurn(const std::string& query, Queue& queue, Batch& batch);
  void Send(Batch batch);
  void Conclude(const std::map<std::string, store::Cursor>& moves,
                const absl::StatusOr<store::TxnResult>& result);
  void NoteNews(Finished& finished);
  void Publish(Window window, News news);

  const Context& context_;
  DebtBook& book_;
  std::map<std::string, Queue> held_;
  size_t held_bytes_ = 0;
  int in_flight_ = 0;
  Nanos retry_at_ = 0;  // In awake time.
  std::map<Window, News> news_;
  std::vector<messages::UsageReport::Entry> entries_;
};

}  // namespace needlepoint::stream
