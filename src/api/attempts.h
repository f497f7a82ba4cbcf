// What a client makes of one attempt at one planner.
#pragma once

#include "net/http_client.h"

namespace needlepoint::api {

// A planner that did not answer in time gives kDeadlineExceeded, and one that failed kUnavailable.
absl::StatusOr<std::string> BodyOf(absl::StatusOr<net::HttpResponse> response);

bool WorthRetrying(const absl::Status& status);

// Blocks for a moment after the last planner.
size_t NextPlanner(size_t planner, size_t planners);

absl::Status NoPlanner(const absl::Status& last);

}  // namespace needlepoint::api
