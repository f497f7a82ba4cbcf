// Tells the queries whose rows need traffic from those whose rows can come from its absence.
#pragma once

#include "bounds/split_query.h"
#include "program/program.h"
#include "query/result.h"

namespace needlepoint::bounds {

// Whether the query has no rows while each of its counts and sums is 0 or 1. Only those are meant
// that more packets cannot lower. So each row that it has on some of the switches stems from one
// that has passed a threshold, whatever the other switches saw. `program` has the leaves' views.
bool HasThreshold(const SplitQuery& query, const program::Program& program);

// Those of the query's rows for whose keys the same holds. A table can give some keys a threshold,
// and others none.
std::vector<query::Row> RowsWithThreshold(const SplitQuery& query, const program::Program& program,
                                          std::vector<query::Row> rows);

// Whether no row comes from a lack of packets in the present window: either more of them take no
// row away, or each row has passed a threshold on them.
bool RowsNeedPackets(const SplitQuery& query, const program::Program& program);

// Whether a row can come from a lack of packets in the windows that `previous` or `earlier` reads.
bool LowerPastCanMakeRows(const SplitQuery& query, const program::Program& program);

}  // namespace needlepoint::bounds
