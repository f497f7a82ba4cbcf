// Holds the rows that this node's queries keep for `earlier`.
//
// A window's rows are stored in the transaction that commits its result. A node that takes a query
// over reads them back, within its share of the tuples.
#pragma once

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

  // Reads on, and forgets what no result needs.
  void Advance(Window closed);

  // Of the results that wait.
  std::set<Window> Windows() const;

 private:
  struct Result {
    Pending pending;
    Nanos waits_until = 0;  // In awake time.
    std::set<Window> lacking;
    std::shared_ptr<const fetch::Earlier> earlier;
  };
  struct Version {
    Version(const plan::PlannedQuery& query, const Context& context);
    void Add(Window window, const fetch::KeptWindow* kept);

    fetch::KeptRows rows;
    int64_t windows_kept = 0;
    size_t most_rows = 0;     // Of one list of a window.
    int64_t most_tuples = 0;  // Of a window.
    Window idle_from = 0;
    std::map<Window, Result> results;
    std::set<Window> unread;
    // The rows of this node's own runs, with their plans, until a commit proves those the latest.
    std::map<Window, store::Revision> unproven;
    bool reading = false;
  };
  using Id = std::pair<std::string, int64_t>;

  Version& VersionOf(const Pending& pending);
  void CheckPlans(const std::string& query, Version& version) const;
  void Read(const Id& id, const std::shared_ptr<Version>& version);
  Window FirstUncommitted(const std::string& query) const;

  const Context& context_;
  PendingResults& results_;
  std::map<Id, std::shared_ptr<Version>> versions_;
  Window last_closed_ = 0;
};

}  // namespace needlepoint::stream
