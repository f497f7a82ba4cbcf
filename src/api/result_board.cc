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

// None if the result is damaged.
std::optional<ResultBoard::Summary> Enter(const planner::SharedRecord& record, Nanos window_length,
                                          ResultBoard& board) {
  const absl::StatusOr<planner::ResultView> result = planner::ResultView::Parse(record->lines[0]);
  if (!result.ok()) return std::nullopt;
  if (record->window > board.window) {
    board.window = record->window;
    std::erase_if(board.queries, [&](const auto& query) {
      return query.second.recent.back().window < board.window - planner::kUsageHistoryWindows;
    });
  }
  const ResultBoard::Summary summary{record->window, result->exact(), result->rows().size(),
                                     record->committed - (record->window + 1) * window_length};
  ResultBoard::Query& query = board.queries[record->query];
  const auto place =
      std::ranges::lower_bound(query.recent, summary.window, {}, &ResultBoard::Summary::window);
  const bool newest = place == query.recent.end();
  if (newest || place->window != summary.window) query.recent.insert(place, summary);
  if (std::ssize(query.recent) > planner::kUsageHistoryWindows) query.recent.pop_front();
  if (!newest) return summary;

  query.latest = record;
  query.largest = LargestRows(*result);
  query.affected = result->json()["affected"].size();
  query.reasons.clear();
  for (const Json& entry : result->json()["affected"]) {
    query.reasons.insert(entry.value("reason", ""));
    for (const std::string name : entry.value("switches", Json::array())) {
      board.last_missed[name] = std::max(board.last_missed[name], record->window);
    }
  }
  return summary;
}

}  // namespace

void ResultBoard::Note(const planner::SharedRecord& record, Nanos window_length) {
  const std::optional<Summary> summary = Enter(record, window_length, *this);
  if (!summary) return;
  ++(summary->exact ? exact : degraded);
  late += summary->delay > kDeadlineWindows * window_length ? 1 : 0;
}

void ResultBoard::NoteEarlier(const planner::SharedRecord& record, Nanos window_length) {
  Enter(record, window_length, *this);
}

std::map<std::string, Window> ResultBoard::LatestWindows() const {
  std::map<std::string, Window> windows;
  for (const auto& [name, query] : queries) windows[name] = query.recent.back().window;
  return windows;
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
