#include "planner/usage_board.h"

namespace needlepoint::planner {

void UsageBoard::Note(uint32_t index, const protocol::UsageReport& report) {
  Node& node = nodes[index];
  node.window = std::max(node.window, report.window);
  node.peak_tuples_per_second = report.peak_tuples_per_second;
  node.tuples_total += report.tuples;
  node.tuples[report.window] += report.tuples;
  node.tuples.erase(node.tuples.begin(),
                    node.tuples.upper_bound(node.window - kUsageHistoryWindows));
  for (const protocol::UsageReport::Entry& entry : report.entries) {
    Query& query = queries[entry.query];
    if (report.window >= query.window) query = {report.window, entry};
  }
}

void UsageBoard::Trim(Window current) {
  std::erase_if(queries, [current](const auto& query) {
    return query.second.window < current - kUsageHistoryWindows;
  });
}

}  // namespace needlepoint::planner
