// Settings that limit each other, and may come from different files.
#pragma once

#include <string>

#include "traffic/settings.h"

namespace needlepoint::traffic {

// Says what to change; empty if nothing is wrong.
std::string FindConflict(const Settings& settings);

}  // namespace needlepoint::traffic
