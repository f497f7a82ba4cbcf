// What the outside world saw of one run.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "allocate/planner.h"
#include "store/notice_log.h"

namespace needlepoint::sim {

// How often each rare thing happened, by name.
using Counters = std::map<std::string, int64_t>;

struct History {
  struct Acknowledged {
    std::optional<query::Query> query;
    allocate::Verdict verdict;
    Nanos time = 0;
  };
  struct Commit {
    store::StoredResult result;
    Nanos time = 0;  // True, not on the committer's clock.
    uint32_t node = 0;
  };
  struct Event {
    std::string line;
    Nanos time = 0;  // Of its commit.
  };
  struct Plan {
    Window from = 0;
    Nanos time = 0;  // Of its publication.
    int64_t revision = 0;
    // Of the whole queries, by name and version. Empty if no planner was seen to hold the plan.
    std::map<std::pair<std::string, int64_t>, int64_t> reservations;
  };
  struct Intake {
    Nanos time = 0;
    int64_t tuples = 0;
  };
  struct Recalled {
    std::map<std::string, std::vector<std::string>> results;  // By query.
    std::vector<std::string> events;
  };

  uint32_t level = 1;                                 // Of the protocol, at the start.
  std::vector<Acknowledged> changes;                  // Each name's in order.
  std::multimap<std::string, Window> switch_changes;  // The first window in or out of the cluster.
  int unanswered_requests = 0;
  std::vector<Commit> commits;
  std::vector<store::Notice> notices;
  std::vector<Event> events;
  std::vector<store::StoredResult> watched;                  // What a client of `watch` got.
  std::vector<std::vector<Intake>> intake;                   // By stream node.
  std::map<std::pair<std::string, Window>, int64_t> tuples;  // As runs reported them.

  // Only in mixed seeds.
  std::map<Window, std::set<std::string>> drained;  // From each window on, as acknowledged.
  std::map<std::pair<std::string, Window>, Nanos> arrivals;  // At the first of any readers.
  std::vector<Recalled> recalled;  // The history that each planner gave in the end.

  std::vector<Plan> plans;
  std::vector<Nanos> stream_crashes;
  Counters counters;
};

}  // namespace needlepoint::sim
