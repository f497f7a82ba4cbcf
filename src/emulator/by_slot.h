// Groups rows by the slot that each belongs to, in linear time.
#pragma once

#include <numeric>
#include <span>
#include <vector>

namespace needlepoint::emulator {

class BySlot {
 public:
  BySlot() = default;

  // `slot_of` takes a row's number, and gives less than `slots`.
  BySlot(uint32_t rows, uint32_t slots, const auto& slot_of) : first_(slots + 1), rows_(rows) {
    for (uint32_t row = 0; row < rows; ++row) ++first_[slot_of(row)];
    std::partial_sum(first_.begin(), first_.end(), first_.begin());
    for (uint32_t row = rows; row-- > 0;) rows_[--first_[slot_of(row)]] = row;
  }

  // Slot after slot, and at first in the order of their numbers.
  std::span<uint32_t> RowsIn(uint32_t first, uint32_t end) {
    return std::span(rows_).subspan(first_[first], first_[end] - first_[first]);
  }

 private:
  std::vector<uint32_t> first_;
  std::vector<uint32_t> rows_;
};

}  // namespace needlepoint::emulator
