// A switch may count towards one of a query's leaves and not another, as when it has restarted and
// lacks the previous window. The leaves then cannot be compared: all its traffic would look new.
// What it has sent cannot be taken out of the sums again, so a second run leaves it out.
//
// A key may need that switch's packets to pass its threshold. So a row of the first run is a
// suspect too, if it holds even where the key had its present share at that switch all along.
#pragma once

#include <memory>

#include "fetch/separate_runs.h"

namespace needlepoint::fetch {

// Runs the query, and if it has a threshold, again without any such switches. The second run gives
// the findings' `seen` rows, and so the result's suspects. It has no say in rows or bounds. It is
// served before the first, unless that can name suspects for fewer tuples.
//
// A switch that counts another's packets again is run separately in the second pass, whatever the
// query. That pass then gives the rows and bounds too.
std::unique_ptr<QueryRun> WithSecondPass(RunSetup setup, RunFactory create);

}  // namespace needlepoint::fetch
