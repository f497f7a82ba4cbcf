// Which elements each pinned key has had in this window, in a table with Table::pin_bitmaps.
#pragma once

#include <bit>
#include <bitset>
#include <vector>

#include "emulator/layout.h"
#include "program/key.h"

namespace needlepoint::emulator {

class PinBitmaps {
 public:
  explicit PinBitmaps(const TableLayout& layout)
      : mask_(layout.table.pin_bitmaps ? program::BitmapMask(layout.table) : 0),
        by_slot_(mask_ != 0 ? layout.slots : 0) {}

  // False if the pin already had the element.
  bool Add(uint32_t slot, uint32_t element) {
    Bitmap& bitmap = by_slot_[slot];
    const uint32_t bit = (element & mask_) >> std::countr_zero(mask_);
    if (bitmap[bit]) return false;
    if (bitmap.none()) used_.push_back(slot);
    bitmap.set(bit);
    return true;
  }

  void Clear() {
    for (const uint32_t slot : used_) by_slot_[slot].reset();
    used_.clear();
  }

 private:
  using Bitmap = std::bitset<program::kMostBitmapBits>;

  const uint32_t mask_;
  std::vector<Bitmap> by_slot_;
  std::vector<uint32_t> used_;
};

}  // namespace needlepoint::emulator
