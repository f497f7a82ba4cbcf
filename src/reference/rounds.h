// The later rounds of a Sieve. Estimates decide how much a round rules out, but never whether it is
// right.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "reference/key_filter.h"
#include "reference/thresholds.h"
#include "reference/trial_shares.h"

namespace needlepoint::reference {

inline constexpr int64_t kMaxFineThreshold = 1 << 30;  // Leaves room above it in a 32-bit cell.

// What the rounds so far have found.
struct SieveState {
  const query::Query& query;
  Thresholded thresholded;  // With the lowest threshold, and all the tests, of those it serves.
  std::vector<KeyFilter> key_filters;
  std::vector<query::Row> settled;

  const query::Step& grouping() const { return query.steps[thresholded.grouping]; }
};

class Round : public Table {
 public:
  // Adds what it found to the state.
  virtual void End() = 0;
};

// Counts the remaining packets in as many cells as a flood of keys needs, and opens those that are
// over the threshold.
std::unique_ptr<Round> MakeFineRound(SieveState& state, size_t cells);

// Bounds each remaining key's distinct count from both sides: by its packets, and by those of them
// that were tried and were first sights in a filter of at most `bytes`. A key is
// settled if no test of the queries lies between its bounds.
std::unique_ptr<Round> MakeSettlingRound(SieveState& state, TrialShares shares, size_t bytes);

}  // namespace needlepoint::reference
