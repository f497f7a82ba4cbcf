// Runs a query that is cut into bands as one run for each: see SplitQuery::bands.
#pragma once

#include "fetch/query_run.h"

namespace needlepoint::fetch {

// A part reads only the few bands that its slices have: see BandSlices.
std::unique_ptr<QueryRun> RunByBand(const RunSetup& setup);

}  // namespace needlepoint::fetch
