// An alert as its events describe it, and back.

#include <charconv>
#include <cmath>

#include "base/time_format.h"
#include "base/wire.h"
#include "control/packed_record.h"
#include "delivery/alerts.h"

namespace needlepoint::delivery {
namespace {

// The members that say what the values are counts of, if that is not the usual.
std::string ScopeMembers(const QueryAlerts& alerts) {
  std::string members;
  if (alerts.own_window > 0)
    members = fmt::format(R"(,"seconds":{})", ToSeconds(alerts.own_window));
  Json drained;
  for (const auto& [name, since] : alerts.drained_since) {
    if (drained.size() == kMaxDrainedInEvent) break;
    drained.push_back(name);
  }
  return drained.empty() ? members : members + R"(,"drained":)" + drained.dump();
}

}  // namespace

std::string PackAlerts(QueryAlerts& alerts) {
  constexpr std::string_view kHeading = R"({"by_key":{)";  // The members are sorted.
  auto by_key = std::exchange(alerts.by_key, {});
  const std::string rest = store::FormatRecord(alerts);
  alerts.by_key = std::move(by_key);
  NP_CHECK(rest.starts_with(kHeading));
  std::string text(kHeading);
  for (const auto& [key, alert] : alerts.by_key) AppendStored(text, key, alert);
  if (text.back() == ',') text.pop_back();
  return control::PackText(text.append(rest, kHeading.size()));
}

std::string IdOf(const std::string& query, const std::string& key, const Alert& alert) {
  return alert.id.empty() ? fmt::format("{:016x}", wire::Fingerprint(query, key, alert.since))
                          : alert.id;
}

// Keys, values and labels are JSON text already, and a surge has thousands of events.
std::string DescribeAlert(const Config& config, const std::string& query, const QueryAlerts& alerts,
                          const std::string& key, const Alert& alert) {
  const Window last = alert.course.window > 0 ? alert.course.window : alert.since;
  const Nanos began = std::min(alert.began, alert.since * config.window_length);
  const Nanos duration = std::max((last + 1) * config.window_length - began, config.window_length);
  return fmt::format(
      R"("id":"{}","query":{},"version":{},"labels":{},"key":{},"values":{},)"
      R"("exact":{},"certainty":"{}","since_window":{},"since":"{}",)"
      R"("last_window":{},"duration_seconds":{},"peak":{},"peak_exact":{}{}{}{}{})",
      IdOf(query, key, alert), Json(query).dump(), alerts.version, alerts.labels, key, alert.values,
      alert.exact, alert.IsSuspected() ? "suspected" : "certain", alert.since, FormatInstant(began),
      last, static_cast<double>(duration) / kSecond,
      alert.course.peak.empty() ? "null" : alert.course.peak,
      alert.course.peak_exact && alert.phase != Phase::kEarly, ScopeMembers(alerts),
      alert.listed.unseen.empty() ? "" : R"(,"unseen":)" + alert.listed.unseen,
      alert.listed.shared_by.empty() ? "" : R"(,"shared_by":)" + alert.listed.shared_by,
      alert.listed.prefixes.empty() ? "" : R"(,"prefixes":)" + alert.listed.prefixes);
}

std::optional<Window> WindowOfEnd(std::string_view event) {
  constexpr std::string_view kHeading = R"({"event":"end","window":)";
  if (!event.starts_with(kHeading)) return std::nullopt;
  Window window = 0;
  std::from_chars(event.data() + kHeading.size(), event.data() + event.size(), window);
  return window;
}

// Only numbers and fixed words come before it.
std::string_view AlertIdIn(std::string_view event) {
  constexpr std::string_view kMember = R"("id":")";
  const size_t at = event.find(kMember);
  if (at == std::string_view::npos) return event;
  event.remove_prefix(at + kMember.size());
  return event.substr(0, event.find('"'));
}

void ReopenAlert(const std::string& event, Window before, QueryAlerts& alerts,
                 const LongLabels& long_labels) {
  const Json end = Json::parse(event, nullptr, false);
  if (!end.is_object() || end.value("event", "") != "end") return;
  const std::string reason = end.value("reason", "");
  const bool has_later_version = !alerts.by_key.empty() && end.value("version", 0) < alerts.version;
  Absence absence = reason == "switch_drained" ? Absence::kSwitchDrained : Absence::kCleared;
  if (has_later_version || reason == "query_changed") absence = Absence::kQueryChanged;
  const bool suspected = end.value("certainty", "") == "suspected";
  const Alert alert{.phase = suspected ? Phase::kSuspected : Phase::kCertain,
                    .since = end.value("since_window", kNever),
                    .values = end.value("values", Json::object()).dump(),
                    .exact = end.value("exact", false),
                    .course = {.window = std::min(end.value("last_window", Window{0}), before - 1),
                               .peak = end.value("peak", Json()).dump()},
                    .began = ParseInstant(end.value("since", "")).value_or(kNever),
                    .absence = absence,
                    .id = end.value("id", ""),
                    .listed = {.prefixes = end.contains("prefixes") ? end["prefixes"].dump() : ""}};
  if (alert.since >= before) return;
  const std::string labels = long_labels.Restore(end.value("labels", Json::object()).dump());
  const std::string key = end.value("key", Json()).dump();
  const auto owe_end = [&] { alerts.owed_ends.try_emplace(key, alert, reason); };
  if (alerts.by_key.empty()) {
    alerts.version = end.value("version", 0);
    alerts.own_window = std::llround(end.value("seconds", 0.0) * kSecond);
    alerts.labels = labels;
  } else if (labels != alerts.labels) {
    alerts.owed_labels = labels;
    return owe_end();
  }
  const Alert& open = alerts.by_key.emplace(key, alert).first->second;
  if (!open.IsFiring() || open.since != alert.since) owe_end();
}

}  // namespace needlepoint::delivery
