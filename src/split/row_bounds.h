// The quiet bound of each row of a table, in a query that looks its threshold up.
#pragma once

#include <optional>
#include <vector>

#include "split/split.h"

namespace needlepoint::split {

// The keys that match such a row never give one.
inline constexpr int64_t kNeverPasses = bounds::kHighest;

struct RowBounds {
  query::TableRef table;  // Keyed by address.
  uint32_t key = 0;       // Of the leaf, like the next.
  uint8_t measure = 0;
  // By row: a key that matches it gives no row unless it is over this. -1 if it may do so anyway.
  std::vector<int64_t> bounds;
  int64_t unmatched = kNeverPasses;  // The same for a key that matches none.
};

// Only for a query of one leaf, whose steps treat each row by itself.
std::optional<RowBounds> FindRowBounds(const Split& split);

}  // namespace needlepoint::split
