// A query's own windows, in terms of the cluster's.
#pragma once

#include "base/status.h"
#include "query/query.h"

namespace needlepoint::query {

// Whether the query's durations make sense in a cluster with windows of that length.
absl::Status CheckWindows(const Query& query, Nanos window_length);

Period PeriodOf(const Query& query, Nanos window_length);

// How many of the cluster's windows before its own a result depends on.
int64_t WindowsReached(const Query& query, Nanos window_length);

// The window of the first result, if switches count for the query from window `from` on.
Window FirstResult(const Query& query, Window from, Nanos window_length);

}  // namespace needlepoint::query
