// Builds the switch program for a plan's queries.
#pragma once

#include "planning/sizing.h"
#include "planning/training.h"

namespace needlepoint::planning {

// At a cut of 0 taps get what they want, and at this one only the registers that they need.
inline constexpr uint8_t kDeepestCut = 16;
// A running query keeps what it has, less one step of cut, which makes room for newcomers. What it
// has beyond this cut is only lent to it, unless it is of the first plan.
inline constexpr uint8_t kShallowestKeptCut = 8;

// Sets the plan's program and its leaves' views, at the least cut that fits, from the plan's own
// on. Views have no first pins yet. On failure names the limit, and leaves the plan as it was.
absl::Status LayOut(Plan& plan, const Training& training, const Network& network);

// Whether the switches can hold the queries at that cut.
absl::Status CheckRoom(const std::vector<PlannedQuery>& queries, uint8_t cut,
                       const Training& training, const Network& network);

// The same, and that enough of the pipeline stays free for running queries to be laid out anew.
absl::Status CheckLeftoverRoom(const std::vector<PlannedQuery>& queries, uint8_t cut,
                               const Training& training, const Network& network);

// The first plan's queries were sized together, so they give up only room that is plainly idle.
void KeepMore(Plan& first);
// Undoes that, so that the next layout can cut them as far as any others.
void KeepLess(std::vector<PlannedQuery>& queries);

// Register bits that programs can really use, as arrays never fill every stage.
int64_t UsableRegisterBits(const SwitchLimits& limits);

}  // namespace needlepoint::planning
