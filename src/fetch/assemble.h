// Makes a query's result out of what its runs found.
#pragma once

#include <span>
#include <vector>

#include "fetch/query_run.h"

namespace needlepoint::fetch {

// `parts` is one whole run, or parts of one. A slice that no part covers is unknown, and a part
// whose slices are already covered is left out. The result has at most `max_rows` rows and as many
// affected entries; past that it is degraded.
Outcome Assemble(const RunSetup& setup, std::span<const Findings> parts, size_t max_rows);

// What the parts of a query whose owner applies `top` have shown of its last row.
struct LastPlace {
  int64_t rank = 0;     // The best guess.
  bool missed = false;  // Too few rows were over the floor: parts must look again, lower down.
};
// None for any other query.
std::optional<LastPlace> FindLastPlace(const RunSetup& setup, std::span<const Findings> parts);

// Cuts the findings down to `max_tuples`, or three: pins go first, then rows are merged into one.
// `switches` is how many the run's topology has.
void Abridge(Findings& part, int64_t max_tuples, uint32_t switches);

// Whether the findings have the shape that a run of this setup gives, as another node's need not.
bool Fits(const Findings& part, const RunSetup& setup);

// Stands in for the findings of a run that had no time to end.
Findings NothingFound(RunSetup setup);

}  // namespace needlepoint::fetch
