// Runs that share their reads, as the parts of several queries on one stream node do.
#pragma once

#include "fetch/testing/local_run.h"
#include "property/random_traffic.h"

namespace needlepoint::property {

// Divides the query into up to `parts` parts, and assembles what `run` finds of each.
fetch::Outcome RunEachPart(const fetch::RunSetup& setup, size_t parts,
                           const std::function<fetch::Conclusion(const fetch::RunSetup&)>& run);

// Answers the query twice, in up to `parts` parts. The two runs of a part get random grants, and
// take in each other's answers about the leading view. Mostly they take turns, but sometimes both
// ask at once. Gives the result of one of them, and counts in `overheard` what it did not ask for.
fetch::Outcome RunShared(const fetch::RunSetup& setup, const fetch::SnapshotAt& snapshot_at,
                         int64_t budget, size_t parts, Dice& dice, int64_t& overheard);

}  // namespace needlepoint::property
