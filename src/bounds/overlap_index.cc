#include "bounds/overlap_index.h"

#include <algorithm>
#include <bit>

namespace needlepoint::bounds {
namespace {

constexpr size_t kRowsPerBlock = 4;
constexpr size_t kSearchesBeforeBuilding = 32;
constexpr size_t kFewestRowsToIndex = 32;

}  // namespace

// Cells that may be equal have ranges that overlap.
OverlapIndex::Range OverlapIndex::RangeOf(const Bound& cell) {
  constexpr uint64_t kAll = ~uint64_t{0};
  constexpr uint64_t kSign = uint64_t{1} << 63;
  if (cell.IsNumber()) {
    return {static_cast<uint64_t>(cell.low()) ^ kSign, static_cast<uint64_t>(cell.high()) ^ kSign};
  }
  if (const std::optional<Prefix> prefix = cell.enclosing()) {
    return {prefix->high, prefix->high | (prefix->length < 64 ? kAll >> prefix->length : 0)};
  }
  if (!cell.IsSingle()) return {0, kAll};
  const uint64_t hash = cell.Hash(0);
  return {hash, hash};
}

OverlapIndex::Box OverlapIndex::BoxOf(const Row& row, const ColumnSet& columns) const {
  Box box;
  box.fill({0, 0});
  for (size_t i = 0; i < indexed_.size(); ++i) box[i] = RangeOf(row.cells[columns[indexed_[i]]]);
  return box;
}

void OverlapIndex::Build() {
  // Single values part the rows cleanly, so their columns are sorted by first.
  indexed_ = FirstColumns(columns_.size());
  std::ranges::stable_partition(indexed_, [&](uint32_t place) {
    return std::ranges::all_of(
        rows_, [&](const Row* row) { return row->cells[columns_[place]].IsSingle(); });
  });
  if (indexed_.size() > kIndexedColumns)
    indexed_.erase(indexed_.begin() + kIndexedColumns - 1, indexed_.end() - 1);

  std::vector<std::pair<Box, const Row*>> sorted;
  sorted.reserve(rows_.size());
  for (const Row* row : rows_) sorted.emplace_back(BoxOf(*row, columns_), row);
  std::ranges::stable_sort(sorted, [](const auto& a, const auto& b) {
    return std::ranges::lexicographical_compare(a.first, b.first, {}, &Range::low, &Range::low);
  });

  const size_t blocks = std::bit_ceil(rows_.size() / kRowsPerBlock + 1);
  tree_.resize(2 * blocks);
  const auto cover = [&](size_t node, const Box& box) {
    for (size_t i = 0; i < kIndexedColumns; ++i) {
      Range& range = tree_[node][i];
      range = {std::min(range.low, box[i].low), std::max(range.high, box[i].high)};
    }
  };
  for (size_t i = 0; i < sorted.size(); ++i) {
    rows_[i] = sorted[i].second;
    cover(blocks + i / kRowsPerBlock, sorted[i].first);
  }
  for (size_t node = tree_.size() - 1; node > 1; --node) cover(node / 2, tree_[node]);
}

int64_t OverlapIndex::Find(const Row& row, const ColumnSet& columns,
                           std::vector<const Row*>& found) {
  size_t work = 0;
  const auto compare = [&](size_t first, size_t count) {
    for (size_t i = first; i < std::min(first + count, rows_.size()); ++i) {
      work += columns.size();
      if (MayAgree(row, columns, *rows_[i], columns_)) found.push_back(rows_[i]);
    }
  };
  if (++searches_ == kSearchesBeforeBuilding && rows_.size() >= kFewestRowsToIndex) Build();
  if (tree_.empty()) {
    compare(0, rows_.size());
    return static_cast<int64_t>(work);
  }

  const auto earlier = std::ssize(found);
  const Box box = BoxOf(row, columns);
  const auto overlap = [](const Range& a, const Range& b) {
    return std::max(a.low, b.low) <= std::min(a.high, b.high);
  };
  const size_t blocks = tree_.size() / 2;
  for (absl::InlinedVector<size_t, 64> nodes = {1}; !nodes.empty(); ++work) {
    const size_t node = nodes.back();
    nodes.pop_back();
    if (!std::ranges::equal(box, tree_[node], overlap)) continue;
    if (node >= blocks) {
      compare((node - blocks) * kRowsPerBlock, kRowsPerBlock);
    } else {
      nodes.insert(nodes.end(), {2 * node + 1, 2 * node});
    }
  }
  std::sort(found.begin() + earlier, found.end());
  return static_cast<int64_t>(work);
}

}  // namespace needlepoint::bounds
