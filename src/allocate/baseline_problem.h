// A baseline's choice among its methods, as a problem for the solver.
#pragma once

#include "allocate/chooser.h"
#include "allocate/solver.h"

namespace needlepoint::allocate {

// Offers the solver's picks for empty switches to `accept`, with less capacity each time, until it
// takes them or a few rounds have passed.
void SolveBaseline(const std::vector<Candidates>& queries, const Network& network,
                   const std::function<bool(const Picks&)>& accept);

}  // namespace needlepoint::allocate
