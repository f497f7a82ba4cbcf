// The alerts now firing, each with what its query's latest result says of its key.
#pragma once

#include "api/http.h"
#include "api/result_board.h"
#include "delivery/alerter.h"

namespace needlepoint::api {

// `latest` has the latest results by query, where they are known. Slow for many alerts.
// Each repeats its query's labels, so a long list is held compressed, and sent in pieces.
Reply FiringReply(const Config& config, const delivery::OpenAlerts& open,
                  const std::map<std::string, ResultBoard::Digest>& latest);

}  // namespace needlepoint::api
