// Builds the switch program for a plan's queries.
#pragma once

#include "planning/sizing.h"
#include "planning/training.h"

namespace needlepoint::planning {

// At a cut of 0 taps get what they want, and at this one only the registers that they need.
inline constexpr uint8_t kDeepestCut = 16;

// Sets the plan's program and its leaves' views, at the least cut that fits, from the plan's own
// on. Views have no first pins yet. On failure names the limit, and leaves the plan as it was.
absl::Status LayOut(Plan& plan, const Training& training, const Network& network);

// Whether the switches can hold the queries at that cut.
absl::Status CheckRoom(const std::vector<PlannedQuery>& queries, uint8_t cut,
                       const Training& training, const Network& network);

// Register bits that programs can really use, as arrays never fill every stage.
int64_t UsableRegisterBits(const SwitchLimits& limits);

}  // namespace needlepoint::planning
