// Dividing a query's keys among several runs, and putting their answers together again.
//
// A part is a run whose leader sees only some of its regions. Where each row of the answer stems
// from one row of the leader, the answer is the parts' rows side by side.
#pragma once

#include <vector>

#include "dataflow/query_run.h"

namespace needlepoint::dataflow {

// Whether each row of the leaf goes through the steps by itself, and keeps its keys.
bool IsDivisibleBy(const SplitQuery& query, uint32_t leaf);

// At most `parts` sets of about equal weight that share out a view's regions. Equal neighbours go
// to different parts, as an attack tends to hit neighbours.
std::vector<pipeline::Slices> DivideRegions(const std::vector<int64_t>& weights, size_t parts);

// Cuts the part down to `max_tuples`: pins go first, and then rows are merged into one.
void Abridge(PartOutcome& part, int64_t max_tuples);

// Whether the part's rows and switches are of this shape, as another node's need not be.
bool Fits(const PartOutcome& part, size_t columns, size_t switches);

// Adds a part's rows and missing switches to those of others.
void Append(const PartOutcome& part, PartOutcome& others);

// Adds what the parts want pinned, as far as the program's quotas go, and what they left in doubt.
void AddLessons(const std::vector<PartOutcome>& parts, const pipeline::Program& program,
                Outcome& outcome);

}  // namespace needlepoint::dataflow
