#include "reference/sieve.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/status.h"

namespace needlepoint::reference {
namespace {

constexpr size_t kBytesPerDistinctRow = 20;   // Two or three words, in a table that is half full.
constexpr size_t kFineCellsPerThreshold = 2;  // So that a cell seldom opens by chance.

}  // namespace

void Sieve::AlsoServe(const Thresholded& other) {
  NP_CHECK(key_filters().empty());
  Thresholded& own = state_.thresholded;
  own.threshold = std::min(own.threshold, other.threshold);
  for (const int64_t test : other.only_tests) {
    if (std::ranges::count(own.only_tests, test) == 0) own.only_tests.push_back(test);
  }
}

std::vector<query::Row> Sieve::SettledOver(int64_t threshold) const {
  std::vector<query::Row> rows;
  std::ranges::copy_if(state_.settled, std::back_inserter(rows), [&](const query::Row& row) {
    return std::get<int64_t>(row.back()) > threshold;
  });
  return rows;
}

void Sieve::EndRound() {
  if (round_ != nullptr) return std::exchange(round_, nullptr)->End();
  state_.key_filters.push_back(cells_.Over(state_.thresholded.threshold));
}

size_t Sieve::DistinctBytes() const {
  return kBytesPerDistinctRow * cells_.DistinctRows(key_filters());
}

bool Sieve::AreCellsCrowded() const {
  const KeyFilter half_full = cells_.Over(state_.thresholded.threshold / 2);
  return half_full.open_cells() > half_full.cells() / 2;
}

bool Sieve::StartRound(size_t bytes) {
  const Thresholded& thresholded = state_.thresholded;
  if (!thresholded.CountsDistinct() || PassNothing(key_filters()) || has_settled_) return false;
  if (key_filters().size() == 1 && AreCellsCrowded() && thresholded.threshold < kMaxFineThreshold) {
    const size_t wanted =
        kFineCellsPerThreshold * cells_.TotalWeight() / (thresholded.threshold + 1);
    const size_t most = std::max<size_t>(bytes / sizeof(uint32_t), 1);
    round_ = MakeFineRound(state_, std::min(std::bit_ceil(wanted), std::bit_floor(most)));
  } else if (!thresholded.only_tests.empty()) {
    has_settled_ = true;
    TrialShares shares(cells_.SampledRows(key_filters()), thresholded.only_tests);
    round_ = MakeSettlingRound(state_, std::move(shares), bytes);
  }
  return round_ != nullptr;
}

}  // namespace needlepoint::reference
