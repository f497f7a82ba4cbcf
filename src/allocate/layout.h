// Builds the switch program for a plan's queries.
#pragma once

#include "allocate/margin.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

// At a cut of 0 taps get what they want, and at this one only the registers that they need.
inline constexpr uint8_t kDeepestCut = 16;
// A running query keeps the room that it has. The first plan's queries were sized together, and
// keep all of it. What a later one has beyond this cut is only lent, or the first few would take
// all.
inline constexpr uint8_t kShallowestKeptCut = 8;

// Sets the plan's program and its leaves' views, at the least cut that fits, from the plan's own
// on. Only the deepest need not leave the margin. Views have no first pins yet. On failure names
// the limit, and leaves the plan as it was.
absl::Status LayOut(Allocation& plan, const Training& training, const Network& network,
                    Margin margin = {});

// Whether the switches can hold the queries at that cut.
absl::Status CheckRoom(const std::vector<AllocatedQuery>& queries, uint8_t cut,
                       const Training& training, const Network& network, Margin margin = {});

// The same, and that enough of the pipeline stays free for running queries to be laid out anew.
absl::Status CheckLeftoverRoom(const std::vector<AllocatedQuery>& queries, uint8_t cut,
                               const Training& training, const Network& network, Margin margin);

// Lets a revised query keep the same share of its new wants as it had of its old ones, however
// deep a cut later queries have brought.
void KeepShare(AllocatedQuery& revised);
// Lets the next layout cut the query one step more, if it keeps more than a later one would.
// Returns whether it did.
bool KeepLess(AllocatedQuery& query);

}  // namespace needlepoint::allocate
