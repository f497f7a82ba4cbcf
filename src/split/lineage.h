// Follows a leaf's measure through the steps that are left for the stream side.
#pragma once

#include <optional>

#include "bounds/split_query.h"

namespace needlepoint::split {

struct MeasureUse {
  bool exact = false;  // Something computed from it is output, grouped, joined or ranked on.
  std::optional<int64_t> lowest_literal;  // The lowest positive number that it is compared with.
  std::optional<int64_t> top;             // It is ranked on, for so many rows.
};

// Not for mirrors and bags, which have no measure columns.
MeasureUse TraceMeasure(const bounds::SplitQuery& query, uint32_t leaf, uint8_t measure);

// How a key of leaf `leader` names the one key of leaf `follower` that joins can pair it with.
std::optional<bounds::Following> TraceKeys(const bounds::SplitQuery& query, uint32_t leader,
                                           uint32_t follower);

}  // namespace needlepoint::split
