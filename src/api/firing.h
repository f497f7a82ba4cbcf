// The alerts now firing, each with what its query's latest result says of its key.
#pragma once

#include "api/protocol.h"
#include "planner/alerter.h"

namespace needlepoint::api {

// `latest` has the latest results by query, where they are known. Slow for many alerts.
Json FiringJson(const Config& config, const planner::OpenAlerts& open,
                const std::map<std::string, planner::SharedRecord>& latest);

}  // namespace needlepoint::api
