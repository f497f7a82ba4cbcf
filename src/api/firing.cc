#include "api/firing.h"

namespace needlepoint::api {
namespace {

class LatestResult {
 public:
  explicit LatestResult(delivery::ResultView result) : result_(std::move(result)) {
    for (const Json& row : result_.rows()) rows_.emplace(result_.KeyOf(row).dump(), &row);
    for (const Json& row : result_.SuspectsOverThreshold())
      suspects_.emplace(result_.KeyOf(row).dump(), &row);
  }

  Json Of(const std::string& key, const delivery::Alert& alert) const {
    const Window window = result_.json().value("window", Window{0});
    const Json columns = Json::parse(key);
    if (columns.is_null() || window < alert.announced) return nullptr;
    const auto row = rows_.find(key);
    const bool found = row != rows_.end();
    const bool exact = !covered_.Contains(columns);
    const auto suspect = suspects_.find(key);
    const bool suspected = !found && !exact && suspect != suspects_.end();
    return {{"window", window},
            {"answer", found   ? "present"
                       : exact ? "absent"
                               : "unknown"},
            {"exact", exact},
            {"suspected", suspected},
            {"values",
             found || suspected ? result_.ValuesOf(*(found ? row : suspect)->second) : Json()}};
  }

 private:
  const delivery::ResultView result_;
  const delivery::CoveredKeys covered_{result_};
  std::map<std::string, const Json*> rows_;  // By key, like the next.
  std::map<std::string, const Json*> suspects_;
};

}  // namespace

Json FiringJson(const Config& config, const delivery::OpenAlerts& open,
                const std::map<std::string, delivery::SharedRecord>& latest) {
  Json list = Json::array();
  for (const auto& [query, alerts] : open) {
    std::optional<LatestResult> result;
    if (const auto record = latest.find(query); record != latest.end()) {
      auto parsed = delivery::ResultView::Parse(record->second->lines[0]);
      if (parsed.ok()) result.emplace(*std::move(parsed));
    }
    for (const auto& [key, alert] : alerts.by_key) {
      if (!alert.started) continue;
      Json& entry = list.emplace_back(DescribeAlert(config, query, alerts, key, alert));
      entry["values_window"] = alert.ValuesWindow();
      entry["latest"] = result ? result->Of(key, alert) : Json();
    }
  }
  return {{"alerts", std::move(list)}};
}

}  // namespace needlepoint::api
