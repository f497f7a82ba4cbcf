#pragma once

#include <vector>

#include "packet/prefix.h"

namespace needlepoint {

// The same addresses in as few prefixes as possible, sorted.
std::vector<Prefix> Merged(std::vector<Prefix> prefixes);

bool Holds(const std::vector<Prefix>& merged, const Prefix& prefix);

}  // namespace needlepoint
