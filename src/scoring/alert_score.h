// Scores the alerts that a run's results raise, by the planners' own rules.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "config/config.h"
#include "reference/check.h"

namespace needlepoint::scoring {

// From a window's close to a result's delivery, by query and window.
using DeliverySeconds = std::map<std::pair<std::string, Window>, double>;

struct AlertInputs {
  const Config& config;
  const reference::OwedResults& run;
  const std::vector<reference::Injection>& attacks;
  // The run that sets when a victim's alert is due. Without one, the true results set that.
  const reference::OwedResults* baseline = nullptr;
  DeliverySeconds deliveries;
};

// The keys of those rows of the result, as alert events give them.
std::set<std::string> KeyTexts(const query::Result& of, std::vector<query::Row> rows);

// Sets the `alerts` of a report that reference::Score has made, and adds to its `misses`.
void ScoreAlerts(const AlertInputs& inputs, reference::Report& report);

}  // namespace needlepoint::scoring
