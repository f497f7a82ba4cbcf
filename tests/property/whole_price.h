// What the naive plan would take: every record of a query's tables, read once.
#pragma once

#include "fetch/testing/local_run.h"

namespace needlepoint::property {

// The most tuples that a run should take: a fifth more than that, and a few headers a switch.
int64_t FairPrice(const fetch::RunSetup& setup, const fetch::SnapshotAt& snapshot_at);

}  // namespace needlepoint::property
