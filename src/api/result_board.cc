#include "api/result_board.h"

#include <algorithm>

#include "api/limits.h"
#include "planner/result_view.h"
#include "planner/usage_board.h"

namespace needlepoint::api {
namespace {

// Ranks the rows in place: this runs on the planner's loop, and there may be 100,000.
std::vector<ResultBoard::Row> LargestRows(const planner::ResultView& result) {
  if (result.rows().empty()) return {};
  const Json values = result.ValuesOf(result.rows().front());
  std::vector<const Json*> rows;
  for (const Json& row : result.rows()) rows.push_back(&row);
  const size_t kept = std::min<size_t>(rows.size(), kMaxMetricRowsPerQuery);
  std::ranges::partial_sort(rows, rows.begin() + kept, [&](const Json* a, const Json* b) {
    if (values.empty()) return *a < *b;
    return a->value(values.begin().key(), Json()) > b->value(values.begin().key(), Json());
  });
  rows.resize(kept);
  std::vector<ResultBoard::Row> largest;
  for (const Json* row : rows) largest.push_back({result.KeyOf(*row), result.ValuesOf(*row)});
  return largest;
}

}  // namespace

void ResultBoard::Note(const planner::Record& record, Nanos window_length) {
  const absl::StatusOr<planner::ResultView> result = planner::ResultView::Parse(record.lines[0]);
  if (!result.ok()) return;
  if (record.window > window) {
    window = record.window;
    std::erase_if(queries, [this](const auto& query) {
      return query.second.recent.back().window < window - planner::kUsageHistoryWindows;
    });
  }
  const Nanos delay = record.committed - (record.window + 1) * window_length;
  ++(result->exact() ? exact : degraded);
  late += delay > kDeadlineWindows * window_length ? 1 : 0;

  Query& query = queries[record.query];
  query.recent.push_back({record.window, result->exact(), result->rows().size(), delay});
  if (std::ssize(query.recent) > planner::kUsageHistoryWindows) query.recent.pop_front();
  query.largest = LargestRows(*result);
  query.affected = result->json()["affected"].size();
  query.reasons.clear();
  for (const Json& entry : result->json()["affected"]) {
    query.reasons.insert(entry.value("reason", ""));
    for (const std::string name : entry.value("switches", Json::array())) {
      last_missed[name] = std::max(last_missed[name], record.window);
    }
  }
}

std::vector<std::string> ResultBoard::MissingSwitches() const {
  std::vector<std::string> names;
  for (const auto& [name, missed] : last_missed) {
    if (missed + 1 >= window) names.push_back(name);
  }
  return names;
}

Nanos ResultBoard::DelayQuantile(double share) const {
  std::vector<Nanos> delays;
  for (const auto& [name, query] : queries) {
    if (query.recent.back().window + 1 >= window) delays.push_back(query.recent.back().delay);
  }
  if (delays.empty()) return 0;
  std::ranges::sort(delays);
  return delays[std::lround(share * static_cast<double>(delays.size() - 1))];
}

}  // namespace needlepoint::api
