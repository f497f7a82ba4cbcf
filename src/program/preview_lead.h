#pragma once

#include "base/time.h"

namespace needlepoint::program {

// A switch takes its preview so long before a window's close.
constexpr Nanos PreviewLead(Nanos window_length) { return window_length / 10 * 3; }

}  // namespace needlepoint::program
