// The alerts now firing, each with what its query's latest result says of its key.
#pragma once

#include "api/protocol.h"
#include "delivery/alerter.h"

namespace needlepoint::api {

// `latest` has the latest results by query, where they are known. Slow for many alerts.
Json FiringJson(const Config& config, const delivery::OpenAlerts& open,
                const std::map<std::string, delivery::SharedRecord>& latest);

}  // namespace needlepoint::api
