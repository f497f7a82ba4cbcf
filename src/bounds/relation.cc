#include "bounds/relation.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <numeric>

#include "base/require.h"

namespace needlepoint::bounds {

uint64_t HashPoint(const Row& row, const ColumnSet& columns) {
  uint64_t hash = absl::HashOf(columns.size());
  for (const uint32_t column : columns) hash = row.cells[column].Hash(hash);
  return hash;
}

bool Row::IsExact() const {
  return fewest == most && most != kUncounted && std::ranges::all_of(cells, &Bound::IsExact);
}

uint32_t Relation::IndexOf(const std::string& name) const {
  const auto found = std::ranges::find(columns, name, &query::Column::name);
  NP_REQUIRE(found != columns.end());
  return found - columns.begin();
}

bool Relation::IsKeyedWithin(const ColumnSet& set) const {
  return key && std::ranges::all_of(*key, [&](uint32_t column) {
           return std::ranges::find(set, column) != set.end();
         });
}

bool MayAgree(const Row& a, const ColumnSet& in_a, const Row& b, const ColumnSet& in_b) {
  for (size_t i = 0; i < in_a.size(); ++i) {
    if (!a.cells[in_a[i]].MayEqual(b.cells[in_b[i]])) return false;
  }
  return true;
}

Row Hull(std::span<const Row* const> rows) {
  Row hull = *rows.front();
  for (const Row* row : rows.subspan(1)) {
    for (size_t i = 0; i < hull.cells.size(); ++i) hull.cells[i].Widen(row->cells[i]);
    hull.fewest = AddCounts(hull.fewest, row->fewest);
    hull.most = AddCounts(hull.most, row->most);
    hull.AddDoubts(row->doubts);
  }
  return hull;
}

void MergeExcess(std::vector<Row>& rows, size_t most) {
  if (rows.size() <= most) return;
  std::stable_partition(rows.begin(), rows.end(), [](const Row& row) { return row.fewest > 0; });
  std::vector<const Row*> excess;
  for (const Row& row : std::span(rows).subspan(most - 1)) excess.push_back(&row);
  Row hull = Hull(excess);
  hull.doubts = {hull.doubts.begin(), hull.doubts.begin() + (hull.doubts.empty() ? 0 : 1)};
  rows.resize(most - 1);
  rows.push_back(std::move(hull));
}

Row AnyRow(const std::vector<query::Column>& columns) {
  Row row{.fewest = 0, .most = kUncounted};
  for (const query::Column& column : columns)
    row.cells.push_back(Bound::Any(column.type).OrAbsent());
  return row;
}

ColumnSet FirstColumns(size_t count) {
  ColumnSet set(count);
  std::iota(set.begin(), set.end(), 0);
  return set;
}

int64_t AddCounts(int64_t a, int64_t b) {
  int64_t sum = 0;
  return __builtin_add_overflow(a, b, &sum) ? kUncounted : sum;
}

int64_t MultiplyCounts(int64_t a, int64_t b) {
  int64_t product = 0;
  return __builtin_mul_overflow(a, b, &product) ? kUncounted : product;
}

}  // namespace needlepoint::bounds
