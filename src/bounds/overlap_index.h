// Finds the rows that may agree with a given one, though neither need be a point.
#pragma once

#include <array>
#include <vector>

#include "bounds/relation.h"

namespace needlepoint::bounds {

// Each cell is taken as a range of 64-bit numbers. Rows are sorted by those, and form a tree in
// which a node has the ranges that cover its rows. The tree is built only after many searches.
class OverlapIndex {
 public:
  // `rows` lie in one array, in its order, and must outlive the index.
  OverlapIndex(std::vector<const Row*> rows, ColumnSet columns)
      : rows_(std::move(rows)), columns_(std::move(columns)) {}

  // Appends them in the array's order. Returns the work that it took: see work.h.
  int64_t Find(const Row& row, const ColumnSet& columns, std::vector<const Row*>& found);

 private:
  struct Range {
    uint64_t low = ~uint64_t{0};  // Empty.
    uint64_t high = 0;
  };
  static constexpr size_t kIndexedColumns = 3;
  using Box = std::array<Range, kIndexedColumns>;

  static Range RangeOf(const Bound& cell);
  Box BoxOf(const Row& row, const ColumnSet& columns) const;
  void Build();

  std::vector<const Row*> rows_;
  const ColumnSet columns_;
  size_t searches_ = 0;
  ColumnSet indexed_;  // Places in `columns_`.
  // Node n has children 2n and 2n + 1. Those of the second half each have a block of rows.
  std::vector<Box> tree_;
};

}  // namespace needlepoint::bounds
