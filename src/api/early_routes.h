// What a planner answers while it cannot start for want of the store.
#pragma once

#include "api/access_control.h"
#include "api/health.h"

namespace needlepoint::api {

// The page, no windows, and of the status and the metrics only the health. All else is unavailable.
Reply AnswerEarly(Call& call, AccessControl& access_control, uint32_t planner,
                  const std::vector<NodeHealth>& nodes);

}  // namespace needlepoint::api
