// Finds one stored result, or says why there is none.
#pragma once

#include <optional>
#include <string>

#include "control/context.h"

namespace needlepoint::delivery {

// Gives the JSON line; with no window, the latest. kOutOfRange if it is past the retention.
void LookUpResult(store::Store& store, const std::string& query, std::optional<Window> window,
                  control::Callback<std::string> done);

}  // namespace needlepoint::delivery
