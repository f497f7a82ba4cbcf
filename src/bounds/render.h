// Turns a relation within bounds into a result's rows and affected entries.
#pragma once

#include <functional>

#include "bounds/relation.h"
#include "query/result.h"

namespace needlepoint::bounds {

// Rows share their texts and a result's do not, so a small relation can make a vast result.
inline constexpr size_t kMaxRenderedTextBytes = 64'000'000;
inline constexpr size_t kMaxRenderedCells = 2'000'000;

// Fills in columns, rows and affected. The result is exact only if every row is. It has fewer than
// `max_rows` if they would hold more than either limit. With more than `few_entries`, a key that
// is no certain row has no entry of its own if wider ones bound it.
query::Result Render(const Relation& answer,
                     const std::function<query::Reason(const Row&)>& reason_of, size_t max_rows,
                     size_t few_entries = kMaxRenderedCells);

}  // namespace needlepoint::bounds
