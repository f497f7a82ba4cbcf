#include "delivery/steady_rows.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <charconv>

#include "query/alert_grouping.h"

namespace needlepoint::delivery {
namespace {

constexpr size_t kFewestAlertsToSplit = 8;
constexpr std::string_view kRowsMember = R"("rows":[)";  // Any text has its quotes escaped.

// The place of the first comma or brace from `at` on that is in no string, or else the end.
size_t EndOfCell(std::string_view text, size_t at) {
  for (bool quoted = false; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '\\') ++at;
    if (c == '"') quoted = !quoted;
    if (!quoted && (c == ',' || c == '}' || c == '{')) return at;
  }
  return text.size();
}

// Moves `at` from the first row to the bracket after the last. False unless they are flat objects.
bool CutRows(std::string_view line, size_t& at, std::vector<std::string_view>& rows) {
  while (line.substr(at).starts_with('{')) {
    size_t end = at;
    do end = EndOfCell(line, end + 1);
    while (end < line.size() && line[end] == ',');
    if (end + 1 >= line.size() || line[end] != '}') return false;
    rows.push_back(line.substr(at, end + 1 - at));
    at = end + (line[end + 1] == ',' ? 2 : 1);
  }
  return line.substr(at).starts_with(']');
}

// Reads an object of whole numbers, one member after another.
struct NumberCells {
  bool Next() {
    const size_t colon = rest.find(':');
    if (colon == std::string_view::npos) return false;
    name = rest.substr(0, colon + 1);
    const auto read = std::from_chars(rest.data() + name.size(), rest.data() + rest.size(), value);
    const auto length = static_cast<size_t>(read.ptr - rest.data());
    const bool is_plain = length == name.size() + fmt::format_int(value).size();  // Not as "007".
    rest.remove_prefix(length);
    return read.ec == std::errc() && is_plain && (rest.starts_with(',') || rest == "}");
  }

  std::string_view rest;
  std::string_view name;  // With the punctuation on both sides.
  int64_t value = 0;
};

// None if the values have other columns than the alert's, or any may have doubled.
std::optional<std::string> PeakIfSteady(const Alert& alert, std::string_view values) {
  NumberCells now{values};
  NumberCells told{alert.values};
  NumberCells peak{alert.course.peak};
  std::string text;
  while (now.rest != "}" && now.rest != "{}") {
    if (!now.Next() || !told.Next() || !peak.Next() || now.name != told.name ||
        now.name != peak.name ||
        (now.value > told.value &&
         static_cast<double>(now.value) >= 2 * static_cast<double>(told.value)))
      return std::nullopt;
    const fmt::format_int digits(std::max(now.value, peak.value));
    text.append(now.name).append(digits.data(), digits.size());
  }
  return text.append(now.rest);
}

// Whether a row with much the same values is no news.
bool IsAtRest(const Config& config, Window window, const Alert& alert) {
  return alert.phase == Phase::kCertain && alert.unseen_since == kNever &&
         alert.absence == Absence::kCleared && !alert.has_new_labels &&
         alert.of_phase.text.empty() && alert.announced < window &&
         (window - alert.announced + 1) * config.window_length <= kAlertReminderInterval;
}

// Whether nothing but its own row bears on an alert whose key is a row.
bool LeavesRowsAlone(const Json& heading, const QueryAlerts& alerts) {
  if (!heading.is_object()) return false;
  const Json keys = heading.value("keys", Json());
  const Json labels = heading.value("labels", Json::object());
  return keys.is_array() && !keys.empty() && std::ranges::count(keys, Json("switch")) == 0 &&
         heading.value("version", Json()) == alerts.version && !heading.contains("seconds") &&
         labels.dump() == alerts.labels && !labels.contains(query::kGroupingLabel) &&
         !labels.contains(query::kAlertsLabel);
}

// False if two rows have one alert's key. `others` gets the text of the rows that are not steady.
bool SortRows(const Config& config, Window window, std::span<const std::string_view> rows,
              size_t key_columns, QueryAlerts& alerts, std::vector<SteadyRow>& steady,
              std::string& others) {
  size_t course_bytes = 0;
  for (const auto& [key, alert] : alerts.by_key) course_bytes += alert.course.Bytes();
  absl::flat_hash_set<const Alert*> seen(alerts.by_key.size());
  std::string key;
  for (const std::string_view row : rows) {
    size_t end = 0;
    for (size_t i = 0; i < key_columns && end + 1 < row.size(); ++i) end = EndOfCell(row, end + 1);
    const auto open = alerts.by_key.find(key.assign(row.substr(0, end)) += '}');
    if (open != alerts.by_key.end() && !seen.insert(&open->second).second) return false;
    if (open != alerts.by_key.end() && !others.empty() && course_bytes < kMaxAlertBytesPerQuery &&
        IsAtRest(config, window, open->second)) {
      std::string values = "{";
      values += row.substr(row[end] == ',' ? end + 1 : end);
      if (std::optional<std::string> peak = PeakIfSteady(open->second, values)) {
        course_bytes += values.size() + peak->size() - open->second.course.Bytes();
        steady.push_back({&open->first, &open->second, std::move(values), *std::move(peak)});
        continue;
      }
    }
    others.append(others.empty() ? "" : ",").append(row);
  }
  return true;
}

std::optional<SplitResult> TrySplit(const Config& config, Window window, const std::string& line,
                                    QueryAlerts& alerts) {
  const size_t member = line.find(kRowsMember);
  if (member == std::string::npos) return std::nullopt;
  const size_t first = member + kRowsMember.size();
  size_t end = first;
  std::vector<std::string_view> rows;
  if (!CutRows(line, end, rows)) return std::nullopt;
  Json json = Json::parse(line.substr(0, first) + line.substr(end), nullptr, false);
  std::vector<SteadyRow> steady;
  std::string others;
  if (!LeavesRowsAlone(json, alerts) ||
      !SortRows(config, window, rows, json["keys"].size(), alerts, steady, others))
    return std::nullopt;
  json["rows"] = Json::parse('[' + others + ']', nullptr, false);
  absl::StatusOr<ResultView> rest = ResultView::Of(std::move(json));
  if (!rest.ok()) return std::nullopt;
  return SplitResult{*std::move(rest), std::move(steady)};
}

}  // namespace

absl::StatusOr<SplitResult> SplitSteadyRows(const Config& config, Window window,
                                            const std::string& line, QueryAlerts& alerts,
                                            const Circumstances& circumstances) {
  if (alerts.by_key.size() >= kFewestAlertsToSplit && alerts.own_window == 0 &&
      circumstances.skipped == 0) {
    if (auto split = TrySplit(config, window, line, alerts)) return *std::move(split);
  }
  NP_ASSIGN_OR_RETURN(ResultView whole, ResultView::Parse(line));
  return SplitResult{std::move(whole)};
}

}  // namespace needlepoint::delivery
