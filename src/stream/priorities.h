// How each result stands in the contest for tuples.
#pragma once

#include <map>
#include <string>

#include "stream/finished.h"

namespace needlepoint::stream {

// Whether the query has a coarser run, for the windows in which its own gets too few tuples.
bool FallsBack(const plan::PlannedQuery& query);

class Priorities {
 public:
  // Of the query's own run or of its fallback.
  protocol::Priority Of(const plan::PlannedQuery& query, bool fallback) const;

  // Whether a run of that price is worth placing beside its fallback. One that is far dearer than
  // any that was lately served is not, unless all were.
  bool IsWorthTrying(const Pending& pending, int64_t price) const;

  void Note(const Finished& finished, int64_t price, bool fallback);
  // Of a result that another node made.
  void NoteRows(const plan::PlannedQuery& query, Window window, bool has_rows);

 private:
  struct Latest {
    Window window = 0;
    bool has_rows = false;
  };
  struct Contest {
    int64_t dearest_served = 0;  // A price, for its worth.
    bool all_served = true;
  };

  int64_t WorthOf(const plan::PlannedQuery& query) const;

  std::map<std::string, Latest> latest_;
  std::map<Window, Contest> contests_;
};

}  // namespace needlepoint::stream
