// A window's timeline, from the API's JSON, for a person.
#pragma once

#include <string>

#include "api/protocol.h"

namespace needlepoint::cli {

std::string TimelineText(const api::Json& detail);

// For a list of windows.
std::string TimelineLine(const api::Json& summary);

}  // namespace needlepoint::cli
