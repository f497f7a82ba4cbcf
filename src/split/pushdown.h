// Recognises the aggregates that a switch's table can compute.
#pragma once

#include <optional>
#include <vector>

#include "program/program.h"
#include "query/query.h"

namespace needlepoint::split {

inline constexpr program::Measure kCountMeasure = {.fold = query::Fold::kCount, .bits = 32};

// Its expressions read LeafColumns(shape).
struct Pushdown {
  program::Table shape;  // Without its match.
  std::vector<query::Expr> tests;
  std::vector<query::Item> keys;
  std::vector<query::Aggregate> values;
  // Several of the table's keys may make one of `keys`, and `values` must then be folded. Otherwise
  // each is its argument.
  bool regroups = false;
};

// Each needs expressions whose columns are fields. `tests` are conditions that a packet must meet,
// and that are left for the stream side.
std::optional<Pushdown> PushReduce(const std::vector<query::Item>& keys,
                                   const std::vector<query::Aggregate>& aggregates,
                                   const std::vector<query::Expr>& tests);

// For `distinct columns | reduce aggregates by keys`.
std::optional<Pushdown> PushDistinctCount(const std::vector<query::Item>& columns,
                                          const std::vector<query::Item>& keys,
                                          const std::vector<query::Aggregate>& aggregates,
                                          const std::vector<query::Expr>& tests);

std::vector<query::Column> LeafColumns(const program::Table& shape, bool bag);

}  // namespace needlepoint::split
