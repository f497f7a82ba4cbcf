// A window's analysis as the API, the command and `--timeline` give it: see docs/openapi.json.
#pragma once

#include <nlohmann/json.hpp>

#include "timeline/analysis.h"

namespace needlepoint::timeline {

// For a list of windows.
nlohmann::ordered_json SummaryJson(const Analysis& analysis, Nanos window_length);

nlohmann::ordered_json DetailJson(const Analysis& analysis, Nanos window_length, bool is_final);

// By their names in JSON and in the metrics.
std::array<std::pair<std::string_view, const Phase*>, 5> PhasesOf(const Analysis& analysis);

}  // namespace needlepoint::timeline
