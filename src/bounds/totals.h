// What a column can add up to over all rows.
//
// A row for unknown keys has both the most copies and the largest values that a window allows. Its
// sum could seem to wrap around, and would then have no lower bound. But those keys share one
// window's packets, so together they stay under the same ceiling as each alone.
#pragma once

#include "bounds/split_query.h"

namespace needlepoint::bounds {

// Gives the leaves their totals, if the query has a step that can use them.
void LimitTotals(const SplitQuery& query, std::vector<Relation>& leaves);

// Those of the last of these steps, which read the query's leaves.
Totals TotalsOf(const std::vector<query::Step>& steps, const SplitQuery& query);

// Those of the step's output. `second` is its last input.
Totals TotalsAfter(const query::Step& step, const Relation& first, const Relation& second);

}  // namespace needlepoint::bounds
