// How the regions of a view are cut into slices.
#pragma once

#include <bit>
#include <vector>

#include "program/readout.h"

namespace needlepoint::program {

// One region's slices. Each is a run of its cells, with the pinned keys that hash to them.
class RegionSlices {
 public:
  RegionSlices(size_t first, size_t count, uint32_t cells)
      : first_(first), count_(count), cells_(cells) {}

  size_t count() const { return count_; }
  Slices All() const {
    return std::rotl(kAllSlices >> (kSlices - count_), static_cast<int>(first_));
  }
  Slices Nth(size_t n) const { return SliceOf(first_ + n); }
  // The first of them from the nth on that is in the set; count() or more if there is none.
  size_t NextIn(Slices set, size_t n) const {
    return n + std::countr_zero(std::rotr(set, static_cast<int>(first_ + n)));
  }
  Slices OfCell(uint32_t cell) const { return Nth(uint64_t{cell} * count_ / cells_); }
  uint32_t FirstCell(size_t n) const { return (n * cells_ + count_ - 1) / count_; }

 private:
  size_t first_;
  size_t count_;
  uint64_t cells_;
};

// By the regions' positions in the view. Each slice takes a little of many regions, so that it has
// about its share of an attack wherever that falls.
std::vector<RegionSlices> CutIntoSlices(const Table& table, const View& view);

}  // namespace needlepoint::program
