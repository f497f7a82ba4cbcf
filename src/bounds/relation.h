// A bag of rows that is known only within bounds.
//
// A relation is sound if the true rows can be dealt out to its rows so that each true row fits the
// bounds of the row that it went to, and each row gets between `fewest` and `most` of them. Every
// operator keeps that, which is the whole proof that results are never silently wrong.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bounds/bound.h"
#include "query/query.h"

namespace needlepoint::bounds {

// The caller's numbers for the things that it could find out more about.
using Doubts = absl::InlinedVector<uint64_t, 2>;
inline constexpr uint64_t kMaxDoubt = kHighest;

using Cells = absl::InlinedVector<Bound, 3>;

// Counts of rows stop here. As a row's `most` it means that there is no upper bound.
inline constexpr int64_t kUncounted = kHighest;

struct Row {
  Cells cells;
  int64_t fewest = 1;
  int64_t most = 1;  // 0 records that a key is certainly not there.
  Doubts doubts;     // Those that went into this row.

  bool IsExact() const;
  void AddDoubts(const Doubts& more) { doubts.insert(doubts.end(), more.begin(), more.end()); }
};

using ColumnSet = std::vector<uint32_t>;

// By column: none of its true values is negative, and together they come to at most this.
using Totals = std::map<std::string, int64_t>;

struct Relation {
  std::vector<query::Column> columns;
  std::vector<Row> rows;
  // If set, no two true rows agree in these columns, and a row that is a point in them is the only
  // one that stands for that key. So "any other key" need not list its exceptions.
  std::optional<ColumnSet> key;
  // These two are of an answer. Some rows lack doubts that others have: see doubt_bundles.h.
  bool omits_doubts = false;
  bool too_costly = false;  // It took too much work, so its one row stands for anything.
  Totals totals;            // Of those columns for which one is known: see totals.h.

  uint32_t IndexOf(const std::string& name) const;
  bool IsKeyedWithin(const ColumnSet& set) const;
};

inline bool IsPoint(const Row& row, const ColumnSet& columns) {
  return std::ranges::all_of(columns, [&](uint32_t column) { return row.cells[column].IsPoint(); });
}

// The same for rows that are one point in their columns. It differs from process to process, so
// traffic cannot aim at it.
uint64_t HashPoint(const Row& row, const ColumnSet& columns);

bool MayAgree(const Row& a, const ColumnSet& in_a, const Row& b, const ColumnSet& in_b);

// One row that stands for all that the rows stand for.
Row Hull(std::span<const Row* const> rows);

// Leaves `most` rows, the last of them the hull of the rest. Certain rows are kept first.
void MergeExcess(std::vector<Row>& rows, size_t most);

// A row that stands for any rows at all.
Row AnyRow(const std::vector<query::Column>& columns);

ColumnSet FirstColumns(size_t count);

// For row counts, which stop at kUncounted.
int64_t AddCounts(int64_t a, int64_t b);
int64_t MultiplyCounts(int64_t a, int64_t b);

}  // namespace needlepoint::bounds
