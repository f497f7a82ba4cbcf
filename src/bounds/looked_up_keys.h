// What some of a step's columns say about those that were looked up in a table.
#pragma once

#include "bounds/relation.h"

namespace needlepoint::bounds {

// The relation has the columns of `steps[at]`, and its rows are exact in the `known` ones. Narrows
// each other looked-up column to the table's rows that agree with them.
void NarrowLookedUp(const std::vector<query::Step>& steps, uint32_t at, const ColumnSet& known,
                    Relation& relation);

}  // namespace needlepoint::bounds
