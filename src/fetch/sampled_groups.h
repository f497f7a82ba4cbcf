// A step that adds a leaf's keys up into groups, as a count by a looked-up column does.
//
// Any number of keys may have had no sample, so their bounds have no finite sum. But a group's sum of
// estimates is an estimate like a key's. So such a step runs on the estimates, and is widened once.
#pragma once

#include <optional>

#include "fetch/keyed_reader.h"

namespace needlepoint::fetch {

// Where the reader's leaf is read only by such a step, this puts the step's bounded rows in
// `leaves`, and turns it into their leaf. `steps` are the query's, and are copied at the first change.
void AddUpSampledGroups(const bounds::SplitQuery& query, uint32_t leaf, KeyedReader& reader,
                        Assume assume, std::optional<std::vector<query::Step>>& steps,
                        std::vector<bounds::Relation>& leaves, bounds::Work& work);

}  // namespace needlepoint::fetch
