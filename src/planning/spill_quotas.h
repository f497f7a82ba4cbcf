// Divides a switch's mirror budget among regions.
#pragma once

#include <vector>

#include "base/status.h"

namespace needlepoint::planning {

enum class SpillUse : uint8_t {
  kWholeOnly,  // They make a count exact, but only if none is lost.
  kStandby,    // They are fetched in an attack.
  kRoutine,    // They are fetched in most windows.
};

struct SpillClaim {
  int64_t need = 0;
  int64_t want = 0;
  SpillUse use = SpillUse::kStandby;
};

// Returns a quota for each claim: its need; then a first share for routine claims, and all that
// they want for the smallest whole-only claims; then fair shares of the rest, standby claims first.
// The quotas add up to at most `budget`, unless the needs alone exceed it.
std::vector<int64_t> DivideSpills(const std::vector<SpillClaim>& claims, int64_t budget);

}  // namespace needlepoint::planning
