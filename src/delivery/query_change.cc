#include "delivery/query_change.h"

#include <algorithm>

#include "delivery/groups.h"
#include "packet/field.h"
#include "packet/prefix.h"

#include "allocate/past.h"

namespace needlepoint::delivery {
namespace {

bool HoldsAddress(const Json& value) {
  return value.is_string() && ParsePrefix(value.get_ref<const std::string&>());
}

// The columns that hold addresses or are fields of packets. With no address, also the first.
std::string SubjectOf(const Json& key) {
  const bool has_address = std::any_of(key.begin(), key.end(), HoldsAddress);
  Json subject;
  for (const auto& [column, value] : key.items()) {
    if ((subject.empty() && !has_address) || HoldsAddress(value) || FindField(column))
      subject[column] = value;
  }
  return subject.dump();
}

}  // namespace

std::string_view ReasonToEndAll(const QueryAlerts& alerts, const ResultView& result,
                                const Circumstances& circumstances) {
  if (alerts.by_key.empty()) return "";
  const int64_t first = circumstances.first_version;
  if (alerts.version < first && first <= result.Version()) return "query_removed";
  if (!RaisesAlerts(result)) return "turned_off";
  const Json labels = result.Labels();
  const Json before = Json::parse(alerts.labels, nullptr, false);
  if (GroupingOf(labels) != GroupingOf(before)) return "regrouped";
  const auto differs = [&](const std::string& name) {
    return !before.is_object() || before.value(name, Json()) != labels.value(name, Json());
  };
  const bool changes_hands =
      differs(allocate::kCustomerLabel) || std::ranges::any_of(circumstances.token_labels, differs);
  return changes_hands ? "relabelled" : "";
}

void ReorderKeys(const std::string& query, const ResultView& result, QueryAlerts& alerts) {
  for (auto next = alerts.by_key.begin(); next != alerts.by_key.end();) {
    const auto entry = next++;
    const auto& [key, alert] = *entry;
    if (alert.absence != Absence::kQueryChanged) continue;
    const Json columns = Json::parse(key, nullptr, false);
    if (!columns.is_object()) continue;
    const Json reordered = result.KeyOf(columns);
    if (nlohmann::json(reordered) != nlohmann::json(columns)) continue;
    const auto [moved, is_new] = alerts.by_key.try_emplace(reordered.dump(), alert);
    if (!is_new) continue;
    moved->second.id = IdOf(query, key, alert);
    alerts.by_key.erase(entry);
  }
}

void Regrouping::AddNewKey(const std::string& key) {
  new_subjects_.insert(SubjectOf(Json::parse(key)));
}

bool Regrouping::HasSuccessor(const Json& key) const {
  return new_subjects_.contains(SubjectOf(key));
}

}  // namespace needlepoint::delivery
