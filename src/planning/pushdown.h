// Recognises the aggregates that a switch's table can compute.
#pragma once

#include <optional>
#include <vector>

#include "pipeline/program.h"
#include "query/query.h"

namespace needlepoint::planning {

inline constexpr pipeline::Measure kCountMeasure = {.fold = query::Fold::kCount, .bits = 32};

struct Pushdown {
  pipeline::Table shape;           // Without its match.
  std::vector<query::Item> items;  // The step's columns, from those of LeafColumns(shape).
};

// Each needs expressions whose columns are fields.
std::optional<Pushdown> PushReduce(const std::vector<query::Item>& keys,
                                   const std::vector<query::Aggregate>& aggregates);

// For `distinct columns | reduce aggregates by keys`.
std::optional<Pushdown> PushDistinctCount(const std::vector<query::Item>& columns,
                                          const std::vector<query::Item>& keys,
                                          const std::vector<query::Aggregate>& aggregates);

std::vector<query::Column> LeafColumns(const pipeline::Table& shape, bool bag);

}  // namespace needlepoint::planning
