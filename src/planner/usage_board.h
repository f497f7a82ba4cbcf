// What stream nodes last reported, for people to look at.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/messages.h"

namespace needlepoint::planner {

inline constexpr Window kUsageHistoryWindows = 100;

struct UsageBoard {
  struct Node {
    Window window = 0;
    int64_t peak_tuples_per_second = 0;
    int64_t tuples_total = 0;
    std::map<Window, int64_t> tuples;  // Recent windows.
  };
  struct Query {
    Window window = 0;
    protocol::UsageReport::Entry entry;
  };

  void Note(uint32_t index, const protocol::UsageReport& report);

  // Forgets the queries that have not been reported on for a long time.
  void Trim(Window current);

  std::map<uint32_t, Node> nodes;
  std::map<std::string, Query> queries;
};

}  // namespace needlepoint::planner
