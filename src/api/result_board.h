// A summary of each query's recent results, for status pages and metrics.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "api/key_answers.h"
#include "api/protocol.h"
#include "delivery/feed.h"

namespace needlepoint::api {

struct ResultBoard {
  struct Summary {
    Window window = 0;
    bool exact = false;
    size_t rows = 0;
    Nanos delay = 0;  // From the window's close to the commit.
    uint64_t labels_hash = 0;
  };
  struct Value {
    Json key;
    std::string column;  // Empty for a row without values, which counts as 1.
    double number = 1;
  };
  // All that the board needs of one result.
  struct Digest {
    delivery::SharedRecord record;
    size_t rows = 0;
    size_t affected = 0;
    uint64_t labels_hash = 0;
    Nanos length = 0;  // Only with `every`.
    std::set<std::string> reasons;
    std::set<std::string> missing;  // Switches.
    std::vector<Summary> bundled;   // Its earlier windows, without their delays.
    std::vector<Value> largest;     // Of each column, the largest first.
    // Only of a result that raises alerts, and is too large to parse for each list of them.
    std::shared_ptr<const KeyAnswers> answers;
    int64_t one_in = 0;  // If it rests on samples.
  };
  struct Query {
    std::deque<Summary> recent;  // Never empty.
    Digest latest;
  };

  // Slow for a large result. None if the result is damaged.
  static std::optional<Digest> Read(const delivery::SharedRecord& record);

  void Note(Digest digest, Nanos window_length);

  // Fills in history from the store, in any order. The totals leave it out.
  Summary NoteEarlier(Digest digest, Nanos window_length);

  // With only the queries whose latest result the caller may see, the windows in which they had
  // those labels, and no totals.
  ResultBoard SeenBy(const control::Caller& caller) const;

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
