#include "property/alerted.h"

#include <fmt/format.h>

#include "delivery/unseen.h"

namespace needlepoint::property {

using delivery::Json;
using delivery::ResultView;

bool AlertJudge::IsListed(const std::string& key) const {
  const auto keyless = alerts_.by_key.find("null");
  if (keyless == alerts_.by_key.end() || !keyless->second.IsFiring()) return false;
  const delivery::ListedKeys& listed = keyless->second.listed;
  return std::ranges::any_of(std::array{listed.unseen, listed.shared_by}, [&](const auto& list) {
    return !list.empty() && delivery::CoversAll(Json::parse(list), Json::array({Json::parse(key)}));
  });
}

std::optional<std::string> AlertJudge::Take(const Trial& trial, const query::Result& result,
                                            const query::Result& rows) {
  Config config = trial.config;
  config.alert_end_hold = 0;  // So no alert of an earlier window stands in for one that is owed.
  const ResultView view = ResultView::Parse(FormatResult(result)).value();
  delivery::AdvanceAlerts(config, "q", result.window, view, alerts_,
                          {.last_doubts = std::exchange(last_doubts_, delivery::DoubtsOf(view))});
  const ResultView truth = ResultView::Parse(FormatResult(rows)).value();
  const std::set<std::string> before = std::exchange(last_keys_, {});
  for (const Json& row : truth.rows()) {
    const std::string& key = *last_keys_.insert(truth.KeyOf(row).dump()).first;
    const bool is_flooded =
        trial.flood && trial.flood->window == result.window &&
        row["net.dst"] == query::FormatValue(trial.flood->victim, Type::kAddress);
    if (!is_flooded && !before.contains(key)) continue;
    ++keys_judged_;
    const auto own = alerts_.by_key.find(key);
    if (own != alerts_.by_key.end() && own->second.IsFiring()) continue;
    // The part of a window that a restarted switch did count can rule a key out.
    if (view.Why(Json::parse(key))["answer"] == "absent") continue;
    if (is_flooded || !IsListed(key)) return fmt::format("no alert tells of {}", key);
  }
  return std::nullopt;
}

}  // namespace needlepoint::property
