// The ways in which one query could run, each priced from training.
#pragma once

#include <vector>

#include "allocate/sizing.h"
#include "allocate/training.h"

namespace needlepoint::allocate {

// The strategy's first choice. Its version, windows and owner are left to the caller.
AllocatedQuery BestCandidate(const query::Query& query, const Training& training,
                             const Network& network);

// Every way that the strategy allows, best first, starting with `best`. They keep its version and
// windows.
std::vector<AllocatedQuery> AllCandidates(const query::Query& query, const AllocatedQuery& best,
                                          const Training& training, const Network& network);

// Gives a running query the split and the sources of a form that has as many taps.
// The query keeps its room and its measured loads. Its taps keep their ids, which own the pins,
// unless another version of it has them too, or could be given them.
void CountAs(AllocatedQuery form, bool alone, AllocatedQuery& running);

// Gives a view its first pins or zooms.
void Seed(program::View& view, const AllocatedQuery& query, const Tap& tap, size_t max_pins,
          const Training& training, const Network& network);

// Whether the match tests `switch` or `site`.
bool TestsOrigin(const split::Source& source);

// Equal for queries that compute the same, whatever their labels.
uint64_t MeaningOf(const query::Query& query, Nanos window_length);
// The same, if they round alike. It is the meaning that protocol level 1's release stored.
uint64_t HashOfSteps(const query::Query& query);
// Whether that release planned `old`, and rounded its rates sooner than `fresh` does.
bool RoundsOtherwise(const AllocatedQuery& old, const AllocatedQuery& fresh);

}  // namespace needlepoint::allocate
