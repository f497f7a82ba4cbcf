#include "delivery/alerts.h"

#include <cmath>

#include "base/period.h"
#include "base/time_format.h"
#include "base/wire.h"
#include "delivery/groups.h"
#include "store/store.h"

namespace needlepoint::delivery {
namespace {

constexpr const char* kOverflowKey = "null";
constexpr const char* kSwitchLabel = "alerts";
// Values get longer after their alert has begun. Past this, an alert keeps those that it has.
constexpr size_t kMaxGrownBytes = 2 * kMaxAlertBytesPerQuery;
constexpr size_t kMaxCourseBytes = 2 * kMaxAlertBytesPerQuery;
constexpr size_t kMaxLargestBytes = 100'000;  // Of groups' rows, in one window's events.
// Keys can hold anything. Values are digits and repeated names, which are stored in under half.
static_assert(2 * kMaxAlertBytesPerQuery + kMaxGrownBytes + kMaxCourseBytes + kMaxLargestBytes <
                  store::kMaxTxnBytes,
              "One transaction holds a query's alerts and their events");

bool Doubled(const std::string& before, const Json& now) {
  const Json old = Json::parse(before, nullptr, false);
  for (const auto& [column, value] : now.items()) {
    if (!value.is_number() || !old.contains(column)) continue;
    const double was = old[column].is_number() ? old[column].get<double>() : 0;
    if (was >= 0 && value > was && value >= 2 * was) return true;
  }
  return false;
}

// It has the columns of `now`, as a new version of the query may have others.
std::string PeakOf(const std::string& before, Json now) {
  const Json old = before.empty() ? Json() : Json::parse(before, nullptr, false);
  for (auto& [column, value] : now.items()) {
    if (old.contains(column) && old[column] > value) value = old[column];
  }
  return now.dump();
}

bool InDoubt(const ResultView& result, const CoveredKeys& covered, const std::string& key) {
  if (key == kOverflowKey || result.exact()) return !result.exact();
  // A key from an earlier version, with other columns, can be in none of this one's rows.
  const Json columns = Json::parse(key);
  return result.KeyOf(columns) == columns && covered.Contains(columns);
}

// What one result says of a key that is in its rows, or suspected.
struct Sighting {
  Json values;
  bool suspected = false;
};

// What some alerts take of their query's limits.
struct Load {
  size_t count = 0;
  size_t bytes = 0;

  void Add(const std::string& key, const std::string& values) {
    ++count;
    bytes += key.size() + values.size();
  }
  bool Fits() const { return count <= kMaxAlertsPerQuery && bytes <= kMaxAlertBytesPerQuery; }
};

// One query's step over one window.
class Step {
 public:
  Step(const Config& config, const std::string& query, Window window, QueryAlerts& alerts)
      : config_(config), query_(query), window_(window), alerts_(alerts) {
    for (auto& [key, owed] : std::exchange(alerts_.owed_ends, {}))
      Emit("end", key, owed.first, owed.second);
  }

  void Take(const Groups& groups) {
    groups_ = &groups;
    Take(groups.result);
    groups_ = nullptr;
  }

  void Take(const ResultView& result) {
    if (result.rows().empty() && result.SuspectsOverThreshold().empty() && alerts_.by_key.empty())
      return;
    const CoveredKeys covered(result);
    std::map<std::string, Sighting> present = Present(result, covered);
    alerts_.outages.Note(result, window_);
    const std::set<std::string> lingering = AlertsAmongSuspects(result);
    DropIf([&](const std::string& key, Alert& alert) {
      if (present.contains(key)) return false;
      // Doubt does not keep up a suspected alert.
      if (alert.suspected || !InDoubt(result, covered, key)) return Miss(key, alert);
      alert.absent_since = kNever;
      alert.course.peak_exact = false;
      if (!lingering.contains(key)) return Doubt(key, alert, result.SuspectsAreComplete());
      alert.unseen_since = alert.quiet_since = kNever;
      return false;
    });
    if (MakeRoomFor(present)) present = Present(result, covered);
    for (const auto& [key, alert] : alerts_.by_key) {
      bytes_ += key.size() + alert.values.size();
      course_bytes_ += alert.course.Bytes();
    }
    for (const auto& [key, sighting] : present) See(key, sighting, !InDoubt(result, covered, key));
  }

  // The windows from `first` up to this one had no packets, and so no results.
  void TakeSilence(Window first) {
    DropIf([&](const std::string& key, Alert& alert) {
      alert.absent_since = std::min(alert.absent_since, first);
      return Miss(key, alert);
    });
  }

  void EndAll(std::string_view reason) {
    for (auto& [key, alert] : alerts_.by_key) {
      if (alert.started) Emit("end", key, alert, reason);
    }
    alerts_.by_key.clear();
  }

  std::vector<std::string> events;

 private:
  void DropIf(const std::function<bool(const std::string& key, Alert&)>& over) {
    for (auto entry = alerts_.by_key.begin(); entry != alerts_.by_key.end();) {
      entry = over(entry->first, entry->second) ? alerts_.by_key.erase(entry) : std::next(entry);
    }
  }

  // Even a suspect that could raise no alert keeps one open.
  std::set<std::string> AlertsAmongSuspects(const ResultView& result) const {
    std::set<std::string> keys;
    for (const Json& row : result.Suspects()) {
      std::string key = result.KeyOf(row).dump();
      if (alerts_.by_key.contains(key)) keys.insert(std::move(key));
    }
    return keys;
  }

  // Rows come before suspects. Of each, the keys that have an alert keep it, and new ones get what
  // room is left. The alerts of other keys do not count, as they can give way.
  std::map<std::string, Sighting> Present(const ResultView& result,
                                          const CoveredKeys& covered) const {
    Load load;
    std::map<std::string, Sighting> present;
    const auto take = [&](const Json& rows, bool suspected) {
      std::vector<std::pair<std::string, const Json*>> fresh;
      for (const Json& row : rows) {
        const Json columns = result.KeyOf(row);
        std::string key = columns.dump();
        if (present.contains(key) || (suspected && !covered.Contains(columns))) continue;
        if (const auto kept = alerts_.by_key.find(key); kept != alerts_.by_key.end()) {
          load.Add(key, kept->second.values);
          present.emplace(std::move(key), Sighting{result.ValuesOf(row), suspected});
        } else {
          fresh.emplace_back(std::move(key), &row);
        }
      }
      int64_t left_out = 0;
      for (auto& [key, row] : fresh) {
        if (present.contains(key)) continue;
        Json values = load.Fits() ? result.ValuesOf(*row) : Json();
        load.Add(key, values.dump());
        if (load.Fits()) {
          present.emplace(std::move(key), Sighting{std::move(values), suspected});
        } else {
          ++left_out;
        }
      }
      if (left_out > 0)
        present.emplace(kOverflowKey, Sighting{{{"rows_without_alert", left_out}}, suspected});
    };
    take(result.rows(), false);
    if (config_.suspected_alerts) take(result.SuspectsOverThreshold(), true);
    return present;
  }

  // Ends alerts until the new keys fit: first those that have gone longest without being a row or
  // suspected. True if that reached keys that are still suspected.
  bool MakeRoomFor(const std::map<std::string, Sighting>& present) {
    Load load;
    for (const auto& [key, sighting] : present) {
      if (key != kOverflowKey && !alerts_.by_key.contains(key))
        load.Add(key, sighting.values.dump());
    }
    if (load.count == 0) return false;
    std::vector<std::tuple<Window, Window, std::string>> others;
    for (const auto& [key, alert] : alerts_.by_key) {
      if (key == kOverflowKey) continue;
      const auto seen = present.find(key);
      if (seen != present.end() && !seen->second.suspected) {
        load.Add(key, alert.values);
      } else {
        others.emplace_back(seen == present.end() ? alert.unseen_since : kNever, alert.announced,
                            key);
      }
    }
    std::ranges::sort(others, std::greater());
    bool took_suspects = false;
    for (const auto& [unseen_since, announced, key] : others) {
      Alert& alert = alerts_.by_key.at(key);
      load.Add(key, alert.values);
      if (load.Fits()) continue;
      took_suspects |= present.contains(key);
      if (alert.started) Emit("end", key, alert, "displaced");
      alerts_.by_key.erase(key);
    }
    return took_suspects;
  }

  void See(const std::string& key, const Sighting& sighting, bool exact) {
    const auto [entry, added] = alerts_.by_key.try_emplace(
        key, Alert{.since = window_, .course = {.peak_exact = true}, .began = Start()});
    Alert& alert = entry->second;
    alert.course.window = window_;
    alert.course.peak_exact &= exact;
    const bool is_back = alert.unseen_since <= window_ - hold_;
    alert.absent_since = alert.unseen_since = alert.quiet_since = kNever;
    // An alert that has been announced as certain stays so, and takes its values only from rows.
    if (alert.started && !alert.suspected && sighting.suspected) {
      if (is_back) SuspectAgain(key, alert, sighting);
      return;
    }
    const bool confirmed =
        std::exchange(alert.suspected, sighting.suspected) && !sighting.suspected;
    if (confirmed) course_bytes_ -= std::exchange(alert.course.peak, {}).size();
    Follow(alert.course, sighting.values, exact);
    const bool is_news = std::exchange(alert.awaits_row, false) || confirmed || is_back;
    const bool due = alert.started ? is_news || Doubled(alert.values, sighting.values) ||
                                         Span(alert.announced) > kAlertReminderInterval
                                   : Span(alert.since) >= config_.alert_start_hold;
    if (!due && !added) return;
    std::string text = sighting.values.dump();
    const size_t bytes = bytes_ + (added ? key.size() : 0) + text.size() - alert.values.size();
    if (added || bytes <= kMaxGrownBytes) {
      bytes_ = bytes;
      alert.values = std::move(text);
      alert.exact = exact;
    } else if (alert.started && !is_news) {
      return;
    }
    if (due) Emit(std::exchange(alert.started, true) ? "update" : "start", key, alert);
  }

  void Follow(Course& course, const Json& values, bool exact) {
    course_bytes_ -= course.Bytes();
    course.values = values.dump();
    course.exact = exact;
    course.peak = PeakOf(course.peak, values);
    if (course_bytes_ + course.Bytes() > kMaxCourseBytes) course = {.window = window_};
    course_bytes_ += course.Bytes();
  }

  // The member `largest` of a group's event, if there is room for it.
  std::string LargestOf(const std::string& key) {
    if (groups_ == nullptr || !groups_->largest.contains(key)) return "";
    Json rows = Json::array();
    for (const Json* row : groups_->largest.at(key)) rows.push_back(*row);
    const std::string member = R"(,"largest":)" + rows.dump();
    largest_bytes_ += member.size();
    return largest_bytes_ <= kMaxLargestBytes ? member : "";
  }

  // Only this event is suspected, so a receiver that drops those still gets the alert's `end`.
  void SuspectAgain(const std::string& key, Alert& alert, const Sighting& sighting) {
    alert.awaits_row = true;
    Alert suspect{.since = alert.since,
                  .values = sighting.values.dump(),
                  .suspected = true,
                  .course = alert.course,
                  .began = alert.began};
    const size_t bytes = bytes_ + suspect.values.size() - alert.values.size();
    if (bytes <= kMaxGrownBytes) {
      bytes_ = std::max(bytes_, bytes);
    } else {
      suspect.values = "{}";
    }
    Emit("update", key, suspect);
  }

  // For a certain alert whose key is in doubt, and no suspect. True if it is over: the switches
  // that report lack the key, and none of the others went missing while it disappeared.
  bool Doubt(const std::string& key, Alert& alert, bool others_lack_it) {
    alert.unseen_since = std::min(alert.unseen_since, window_);
    if (!others_lack_it || !config_.suspected_alerts) {
      alert.quiet_since = kNever;
      return false;
    }
    alert.quiet_since = std::min(alert.quiet_since, window_);
    const Window held = alert.quiet_since + hold_ - 1;
    if (window_ < held || alerts_.outages.BeganIn(alert.unseen_since, held)) return false;
    if (alert.started) Emit("end", key, alert, "no_longer_seen");
    return true;
  }

  // For a window that counts as absence. True if the alert is over.
  bool Miss(const std::string& key, Alert& alert) {
    alert.unseen_since = std::min(alert.unseen_since, window_);
    alert.quiet_since = std::min(alert.quiet_since, window_);
    if (!alert.started) return true;
    alert.absent_since = std::min(alert.absent_since, window_);
    if (Span(alert.absent_since) < config_.alert_end_hold) return false;
    Emit("end", key, alert, alert.suspected ? "no_longer_suspected" : "cleared");
    return true;
  }

  // Of the query's own window.
  Nanos Start() const {
    const Nanos length = config_.window_length;
    return Period::Of(alerts_.own_window, length).FirstOf(window_) * length;
  }

  // From the start of `first` to the close of this window.
  Nanos Span(Window first) const {
    return (window_ - first) * config_.window_length +
           std::max(alerts_.own_window, config_.window_length);
  }

  void Emit(std::string_view type, const std::string& key, Alert& alert,
            std::string_view reason = {}) {
    alert.announced = window_;
    if (type == "end") alert.TakeLastValues();
    std::string& event = events.emplace_back(
        fmt::format(R"({{"event":"{}","window":{},"start":"{}",{})", type, window_,
                    FormatInstant(Start()), DescribeAlert(config_, query_, alerts_, key, alert)));
    event += reason.empty() ? LargestOf(key) + '}' : fmt::format(R"(,"reason":"{}"}})", reason);
  }

  const Config& config_;
  const std::string& query_;
  const Window window_;
  // The end hold, in windows.
  const Window hold_ = std::max<Nanos>(config_.alert_end_hold - 1, 0) / config_.window_length + 1;
  QueryAlerts& alerts_;
  const Groups* groups_ = nullptr;  // While they are taken.
  size_t bytes_ = 0;                // Of its keys and values.
  size_t course_bytes_ = 0;
  size_t largest_bytes_ = 0;
};

}  // namespace

void Alert::TakeLastValues() {
  if (course.values.empty()) return;
  values = course.values;
  exact = course.exact;
}

// Keys, values and labels are JSON text already, and a surge has thousands of events.
std::string DescribeAlert(const Config& config, const std::string& query, const QueryAlerts& alerts,
                          const std::string& key, const Alert& alert) {
  const Window last = alert.course.window > 0 ? alert.course.window : alert.since;
  const Nanos began = std::min(alert.began, alert.since * config.window_length);
  const Nanos duration = (std::max(last, alert.since) + 1) * config.window_length - began;
  return fmt::format(
      R"("id":"{:016x}","query":{},"version":{},"labels":{},"key":{},"values":{},)"
      R"("exact":{},"certainty":"{}","since_window":{},"since":"{}",)"
      R"("last_window":{},"duration_seconds":{},"peak":{},"peak_exact":{})",
      wire::Fingerprint(query, key, alert.since), Json(query).dump(), alerts.version, alerts.labels,
      key, alert.values, alert.exact, alert.suspected ? "suspected" : "certain", alert.since,
      FormatInstant(began), last, static_cast<double>(duration) / kSecond,
      alert.course.peak.empty() ? "null" : alert.course.peak, alert.course.peak_exact);
}

bool RaisesAlerts(const ResultView& result) {
  return result.json().value("labels", Json::object()).value(kSwitchLabel, "") != "off";
}

std::vector<std::string> AdvanceAlerts(const Config& config, const std::string& query,
                                       Window window, const ResultView& result, QueryAlerts& alerts,
                                       int64_t skipped) {
  Step step(config, query, window, alerts);
  const Json labels = result.json().value("labels", Json::object());
  if (!alerts.by_key.empty() &&
      GroupingOf(labels) != GroupingOf(Json::parse(alerts.labels, nullptr, false))) {
    step.EndAll("regrouped");
  }
  alerts.version = result.json().value("version", 0);
  alerts.labels = labels.dump();
  if (std::exchange(alerts.own_window, result.Length()) != result.Length())
    alerts.period_since = window;
  if (!RaisesAlerts(result)) {
    step.EndAll("turned_off");
  } else {
    if (skipped > 0) step.TakeSilence(window - skipped);
    const std::optional<Groups> groups = GroupRows(result);
    groups ? step.Take(*groups) : step.Take(result);
  }
  if (alerts.by_key.empty()) alerts = {};
  return std::move(step.events);
}

void ReopenAlert(const std::string& event, Window before, QueryAlerts& alerts) {
  const Json end = Json::parse(event, nullptr, false);
  if (!end.is_object() || end.value("event", "") != "end") return;
  const Alert alert{.since = end.value("since_window", kNever),
                    .started = true,
                    .values = end.value("values", Json::object()).dump(),
                    .exact = end.value("exact", false),
                    .suspected = end.value("certainty", "") == "suspected",
                    .course = {.window = std::min(end.value("last_window", Window{0}), before - 1),
                               .peak = end.value("peak", Json()).dump()},
                    .began = ParseInstant(end.value("since", "")).value_or(kNever)};
  if (alert.since >= before) return;
  if (alerts.by_key.empty()) {
    alerts.version = end.value("version", 0);
    alerts.labels = end.value("labels", Json::object()).dump();
  }
  const auto& [key, open] = *alerts.by_key.emplace(end.value("key", Json()).dump(), alert).first;
  if (!open.started || open.since != alert.since)
    alerts.owed_ends.try_emplace(key, alert, end.value("reason", ""));
}

std::vector<std::string> EndAlerts(const Config& config, const std::string& query, Window window,
                                   std::string_view reason, QueryAlerts& alerts) {
  Step step(config, query, window, alerts);
  step.EndAll(reason);
  alerts = {};
  return std::move(step.events);
}

}  // namespace needlepoint::delivery
