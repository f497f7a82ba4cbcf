// The routes that read past results and alert events.
#pragma once

#include "api/http.h"
#include "planner/planner_node.h"

namespace needlepoint::api {

// The window of an instant in RFC 3339, of an age such as "2h", or with that number.
absl::StatusOr<Window> ParseTime(const std::string& text, Nanos now, Nanos window_length);

// One page, as JSON. Each item is on a line of its own, so a client can pass it on unparsed.
void AnswerHistory(planner::PlannerNode& node, delivery::Feed& feed, const Call& call,
                   const Respond& respond);

// As delivery::LookUpResult, but it also looks in the archive.
void FindResult(planner::PlannerNode& node, const std::string& query, std::optional<Window> window,
                const control::Callback<std::string>& done);

}  // namespace needlepoint::api
