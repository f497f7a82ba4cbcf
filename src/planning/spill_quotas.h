// Divides a switch's mirror budget among regions.
#pragma once

#include <vector>

#include "base/status.h"

namespace needlepoint::planning {

struct SpillClaim {
  int64_t need = 0;
  int64_t want = 0;
  bool all_or_nothing = false;  // Part of what it wants is of no use to it.
};

// Returns a quota for each claim: its need, then fair shares of the rest for the claims that can
// use any amount, then the smallest of the others in full. The quotas add up to at most `budget`,
// unless the needs alone exceed it.
std::vector<int64_t> DivideSpills(const std::vector<SpillClaim>& claims, int64_t budget);

}  // namespace needlepoint::planning
