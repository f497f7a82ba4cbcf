// Most rows of a long attack can only move their alerts' courses. They are read from the result's
// text, which takes a tenth of the time of parsing and judging them like the others.
#pragma once

#include "delivery/alerts.h"

namespace needlepoint::delivery {

struct SplitResult {
  ResultView rest;  // It has a row if the result has any.
  std::vector<SteadyRow> steady;
};

// The steady rows point into `alerts`, and are for their next AdvanceAlerts.
absl::StatusOr<SplitResult> SplitSteadyRows(const Config& config, Window window,
                                            const std::string& line, QueryAlerts& alerts,
                                            const Circumstances& circumstances);

}  // namespace needlepoint::delivery
