// Adds queries to a plan and removes them, leaving those that run their guarantees.
#pragma once

#include <span>

#include "allocate/chooser.h"
#include "allocate/planner.h"

namespace needlepoint::allocate {

// False for a removal, and for a standing query that the plan already has.
bool AddsQuery(const Change& change, const Allocation& plan, Nanos window_length);

void RemoveQueries(std::span<const Change> changes, Decision& decision);

// Adds queries of different names under the next admission number, appends their verdicts and
// drafts, and lays the plan out.
void AddQueries(std::span<const Change> changes, const Training& training, const Network& network,
                Decision& decision);

// The first result from `first` on whose window begins where a window of the earlier versions ends.
// A handover anywhere else would leave some time out of all results, or put it in two.
Window AfterHandover(Window first, Period period, const std::string& name,
                     const std::vector<AllocatedQuery>& queries);

}  // namespace needlepoint::allocate
