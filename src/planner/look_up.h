// Finds one stored result, or says why there is none.
#pragma once

#include <optional>
#include <string>

#include "planner/context.h"

namespace needlepoint::planner {

// Gives the JSON line; with no window, the latest. kOutOfRange if it is past the retention.
void LookUpResult(store::Store& store, const std::string& query, std::optional<Window> window,
                  Callback<std::string> done);

}  // namespace needlepoint::planner
