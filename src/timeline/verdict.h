// A window's analysis in words.
#pragma once

#include <string>

#include "timeline/analysis.h"

namespace needlepoint::timeline {

// The analysis is not trimmed.
std::string VerdictOf(const Analysis& analysis);

}  // namespace needlepoint::timeline
