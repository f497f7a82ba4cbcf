#include "api/result_board.h"

#include <algorithm>

#include "api/access_control.h"
#include "api/limits.h"
#include "base/hash.h"
#include "delivery/alerts.h"
#include "planner/usage_board.h"

namespace needlepoint::api {
namespace {

// Ranks the rows in place, as there may be 100,000. Ties go to the smaller row.
std::vector<ResultBoard::Value> LargestIn(const delivery::ResultView& result,
                                          const std::string& column) {
  std::vector<std::pair<double, const Json*>> rows;
  for (const Json& row : result.rows()) {
    const Json value = column.empty() ? Json(1) : row.value(column, Json());
    if (value.is_number()) rows.emplace_back(value.get<double>(), &row);
  }
  const size_t kept = std::min(rows.size(), kMaxMetricRowsPerColumn);
  std::ranges::partial_sort(rows, rows.begin() + kept, [](const auto& a, const auto& b) {
    return a.first != b.first ? a.first > b.first : *a.second < *b.second;
  });
  rows.resize(kept);
  std::vector<ResultBoard::Value> largest;
  for (const auto& [number, row] : rows) largest.push_back({result.KeyOf(*row), column, number});
  return largest;
}

// A result does not say which of its columns matters, so each is ranked by itself.
std::vector<ResultBoard::Value> LargestValues(const delivery::ResultView& result) {
  if (result.rows().empty()) return {};
  const Json values = result.ValuesOf(result.rows().front());
  if (values.empty()) return LargestIn(result, "");
  std::vector<ResultBoard::Value> largest;
  for (const auto& value : values.items())
    std::ranges::move(LargestIn(result, value.key()), std::back_inserter(largest));
  return largest;
}

uint64_t HashOfLabels(const delivery::ResultView& result) {
  return HashBytes(result.json().value("labels", Json()).dump());
}

}  // namespace

std::optional<ResultBoard::Digest> ResultBoard::Read(const delivery::SharedRecord& record) {
  const absl::StatusOr<delivery::ResultView> result = delivery::ResultView::Parse(record->lines[0]);
  if (!result.ok()) return std::nullopt;
  Digest digest{.record = record,
                .rows = result->rows().size(),
                .affected = result->json()["affected"].size(),
                .labels_hash = HashOfLabels(*result),
                .length = result->Length(),
                .missing = result->MissingSwitches(),
                .largest = LargestValues(*result)};
  for (const Json& entry : result->json()["affected"])
    digest.reasons.insert(entry.value("reason", ""));
  if (result->json().contains("sampled")) {
    digest.reasons.insert("sampled");
    const Json one_in = result->json()["sampled"].is_object()
                            ? result->json()["sampled"].value("one_in", Json())
                            : Json();
    if (one_in.is_number_unsigned())
      digest.one_in = std::min(one_in.get<int64_t>(), kSparsestSampling);
  }
  if (record->IsLarge() && delivery::RaisesAlerts(*result))
    digest.answers = KeyAnswers::ForAlerts(*result);
  Window window = record->FirstWindow();
  for (const std::string& line : record->repeats.lines) {
    const auto earlier = delivery::ResultView::Parse(line);
    if (!earlier.ok()) return std::nullopt;
    digest.bundled.push_back(
        {window++, earlier->exact(), earlier->rows().size(), 0, HashOfLabels(*earlier)});
  }
  return digest;
}

void ResultBoard::Note(Digest digest, Nanos window_length) {
  const int64_t repeats = digest.record->repeats.count;
  const int64_t period = digest.record->repeats.period;
  for (const Summary& earlier : digest.bundled) ++(earlier.exact ? exact : degraded);
  const int64_t alike = digest.bundled.empty() ? repeats + 1 : 1;
  const Summary summary = NoteEarlier(std::move(digest), window_length);
  (summary.exact ? exact : degraded) += alike;
  const Nanos slack = kDeadlineWindows * window_length - summary.delay;
  late +=
      std::max<int64_t>(0, slack < 0 ? repeats + 1 : repeats - slack / (period * window_length));
}

ResultBoard::Summary ResultBoard::NoteEarlier(Digest digest, Nanos window_length) {
  const delivery::Record& record = *digest.record;
  if (record.window > window) {
    window = record.window;
    std::erase_if(queries, [&](const auto& query) {
      const Window next =
          query.second.recent.back().window + query.second.latest.length / window_length;
      return next < window - planner::kUsageHistoryWindows;
    });
  }
  const Summary summary{record.window, digest.reasons.empty(), digest.rows,
                        record.committed - (record.window + 1) * window_length, digest.labels_hash};
  Query& query = queries[record.query];
  const bool newest = query.recent.empty() || query.recent.back().window < summary.window;
  for (auto back = std::min<int64_t>(record.repeats.count, planner::kUsageHistoryWindows);
       back >= 0; --back) {
    Summary one = back == 0 || digest.bundled.empty() ? summary : digest.bundled.end()[-back];
    one.window = summary.window - back * record.repeats.period;
    one.delay = summary.delay + (summary.window - one.window) * window_length;
    const auto place = std::ranges::lower_bound(query.recent, one.window, {}, &Summary::window);
    if (place == query.recent.end() || place->window != one.window) query.recent.insert(place, one);
    if (std::ssize(query.recent) > planner::kUsageHistoryWindows) query.recent.pop_front();
  }
  if (!newest) return summary;

  query.latest = std::move(digest);
  // A long window also lacks a switch that came back long ago, so a shorter one knows better.
  const auto is_shorter = [&](const auto& other) {
    return other.second.latest.length < query.latest.length;
  };
  if (query.latest.length > window_length && std::ranges::any_of(queries, is_shorter))
    return summary;
  for (const std::string& name : query.latest.missing)
    last_missed[name] = std::max(last_missed[name], record.window);
  return summary;
}

ResultBoard ResultBoard::SeenBy(const control::Caller& caller) const {
  ResultBoard seen{.last_missed = last_missed, .window = window};
  for (const auto& [name, query] : queries) {
    if (!SeesLine(caller, query.latest.record->lines[0])) continue;
    std::erase_if((seen.queries[name] = query).recent,
                  [&last = query.recent.back()](const Summary& one) {
                    return one.labels_hash != last.labels_hash;
                  });
  }
  return seen;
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
