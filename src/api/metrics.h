// The cluster's health and its latest results, in Prometheus's text format.
#pragma once

#include <string>

#include "api/alert_reader.h"
#include "api/health.h"
#include "api/result_board.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

inline constexpr char kMetricsType[] = "text/plain; version=0.0.4; charset=utf-8";

// Of a planner that has never reached the store.
std::string FormatEarlyMetrics(const Health& health);

// `snapshot` and `alerts` are null if the store could not give them.
std::string FormatMetrics(const planner::PlannerNode& node, const ResultBoard& results,
                          const Health& health, const control::Snapshot* snapshot,
                          const AlertCounts* alerts, const control::Caller& caller);

}  // namespace needlepoint::api
