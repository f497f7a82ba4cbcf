// Runs that go on without late switches, as those of a stream node do.
#pragma once

#include "fetch/testing/local_run.h"
#include "property/random_traffic.h"

namespace needlepoint::property {

// Answers the query in up to `parts` parts. Some answers come rounds late, or only when the others
// have nothing more to say, but all come in the end. It counts those in `late`. With `shared`, a
// second run goes along, and the two take in each other's answers about the leading view.
fetch::Outcome RunWithLateAnswers(const fetch::RunSetup& setup,
                                  const fetch::SnapshotAt& snapshot_at, int64_t budget,
                                  size_t parts, bool shared, Dice& dice, int64_t& late);

}  // namespace needlepoint::property
