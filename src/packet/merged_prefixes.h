#pragma once

#include <vector>

#include "packet/prefix.h"

namespace needlepoint {

// The same addresses in as few prefixes as possible, sorted.
std::vector<Prefix> Merged(std::vector<Prefix> prefixes);

}  // namespace needlepoint
