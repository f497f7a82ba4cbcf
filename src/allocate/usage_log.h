// The last few windows' usage of each running query.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>

#include "allocate/allocation.h"
#include "fetch/query_run.h"

namespace needlepoint::allocate {

struct Observation {
  Window window = 0;
  fetch::Usage usage;
};

struct History {
  std::deque<Observation> recent;  // Oldest first.
  int64_t exact_streak = 0;        // Windows.
};

// Thread-safe.
class UsageLog {
 public:
  // Ignores a window that is not newer than the query's last, and one that fell back.
  void Add(const std::string& name, int64_t version, Window window, const fetch::Usage& usage);

  // One for each of the plan's queries. Forgets all others.
  std::vector<History> Of(const Allocation& plan);

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, int64_t>, History> histories_;
};

}  // namespace needlepoint::allocate
