// Holds the rows that this node's queries keep for `earlier`.
//
// A window's rows are stored in the transaction that commits its result. A node that takes a query
// over fetches a few windows at a time, and takes their rows in as its share of the tuples allows.
#pragma once

#include <deque>

#include "fetch/kept_rows.h"
#include "stream/finished.h"
#include "stream/kept_share.h"

namespace needlepoint::stream {

class Keeper {
 public:
  Keeper(const Context& context, PendingResults& results) : context_(context), results_(results) {}

  // What `earlier` gives the result. Null while more of its windows are worth waiting for.
  std::shared_ptr<const fetch::Earlier> Recall(const Pending& pending);

  // Takes the rows out of the result, and gives it their put.
  void Keep(Finished& finished);

  // Reads on, and forgets what no result needs. Returns the results that are to begin again, as
  // their past was in doubt and came from a run that has lost the commit.
  std::vector<Pending> Advance(Window closed);

  // Of the results that wait.
  std::set<Window> Windows() const;

 private:
  struct Result {
    Pending pending;
    Nanos waits_until = 0;  // In awake time.
    std::set<Window> lacking;
    std::shared_ptr<const fetch::Earlier> earlier;
  };
  // A window's record that has come from the store, and is not yet among the rows.
  struct Fetched {
    Window window = 0;
    std::vector<store::Entry> stored;
    std::optional<fetch::KeptWindow> kept;
    std::optional<int64_t> unpaid;  // Tuples, once it is unpacked.
    std::vector<uint32_t> drained;
  };
  struct Version {
    Version(const plan::PlannedQuery& query, const Context& context);
    void Add(Window window, const fetch::KeptWindow* kept, std::vector<uint32_t> drained);
    void FindLacking(Result& result);

    fetch::KeptRows rows;
    int64_t windows_kept = 0;
    size_t most_rows = 0;  // Of one list of a window.
    bool late = false;
    Window idle_from = 0;
    std::map<Window, Result> results;
    std::set<Window> unread;
    // The rows of this node's own runs, with their plans, until their windows are committed.
    std::map<Window, store::Revision> unproven;
    bool reading = false;
    std::deque<Fetched> fetched;
  };
  using Id = std::pair<std::string, int64_t>;

  Version& VersionOf(const Pending& pending);
  void CheckOwnRows(const std::string& query, Version& version);
  void Read(const Id& id, const std::shared_ptr<Version>& version);
  void TakeIn(int64_t number, Version& version);
  int64_t Allowance(const Version& version);
  Window FirstUncommitted(const std::string& query) const;

  const Context& context_;
  PendingResults& results_;
  std::map<Id, std::shared_ptr<Version>> versions_;
  std::vector<Pending> misled_;
  Window last_closed_ = 0;
  SlidingSum taken_in_;  // In the last second.
};

}  // namespace needlepoint::stream
