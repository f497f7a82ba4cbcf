// A summary of each query's recent results, for status pages and metrics.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "api/protocol.h"
#include "planner/feed.h"

namespace needlepoint::api {

struct ResultBoard {
  struct Summary {
    Window window = 0;
    bool exact = false;
    size_t rows = 0;
    Nanos delay = 0;  // From the window's close to the commit.
  };
  struct Row {
    Json key;
    Json values;
  };
  struct Query {
    std::deque<Summary> recent;  // Never empty.
    // The rest is of the latest result.
    planner::SharedRecord latest;
    size_t affected = 0;
    std::set<std::string> reasons;
    std::vector<Row> largest;  // By their first value.
  };

  void Note(const planner::SharedRecord& record, Nanos window_length);

  // Fills in history from the store, in any order. The totals leave it out.
  void NoteEarlier(const planner::SharedRecord& record, Nanos window_length);

  std::map<std::string, Window> LatestWindows() const;

  // The switches that results of the last two windows lack.
  std::vector<std::string> MissingSwitches() const;

  // Over the latest result of each query; `share` is from 0 to 1.
  Nanos DelayQuantile(double share) const;

  std::map<std::string, Query> queries;
  std::map<std::string, Window> last_missed;  // By switch.
  Window window = 0;                          // The latest with a result.
  // Since this planner started.
  int64_t exact = 0;
  int64_t degraded = 0;
  int64_t late = 0;
};

}  // namespace needlepoint::api
