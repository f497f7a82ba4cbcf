// Runs a query that is cut into bands as one run for each: see SplitQuery::bands.
#pragma once

#include "fetch/query_run.h"

namespace needlepoint::fetch {

// Each slice lies in one band, so that a part reads only a few.
std::unique_ptr<QueryRun> RunByBand(const RunSetup& setup);

}  // namespace needlepoint::fetch
