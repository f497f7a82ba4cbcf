// How many of a key's rows a lower bound on its distinct count has to try. Any share gives a true
// bound. Too small a one only leaves the key to be counted exactly.
#pragma once

#include <span>
#include <vector>

#include "reference/key_cells.h"

namespace needlepoint::reference {

class TrialShares {
 public:
  // Each key gets enough to pass the highest of the tests that its sampled rows put within reach.
  TrialShares(const KeyCells::SampleSizes& sampled, std::span<const int64_t> tests);

  bool Tries(uint64_t key_hash, uint64_t row_hash) const {
    return (row_hash >> kTakenHashBits) % kWhole < shares_[key_hash % kCells];
  }

  // An estimate of the distinct rows that will be tried.
  size_t rows() const { return rows_; }

 private:
  static constexpr size_t kCells = 1 << 16;
  static constexpr uint8_t kWhole = 128;
  static constexpr int kTakenHashBits = 16;  // The lowest choose the sample.

  static uint8_t ShareFor(size_t sampled, std::span<const int64_t> tests);

  std::vector<uint8_t> shares_;  // Of kWhole. Keys in one cell all get the largest.
  size_t rows_ = 0;
};

}  // namespace needlepoint::reference
