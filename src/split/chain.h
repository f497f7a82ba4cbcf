// Filters, maps and lookups straight from `packets`, in terms of fields.
#pragma once

#include <optional>
#include <vector>

#include "split/expressions.h"

namespace needlepoint::split {

// Each map can double an expression, so inlining has to stop somewhere.
inline constexpr size_t kMaxInlinedNodes = 128;

struct Chain {
  std::vector<query::Expr> conjuncts;
  Bindings columns;  // Those that are not fields: empty before the first map or lookup.
  int lag = 0;
  bool looked_up = false;  // Since the last map, so its columns may be absent.

  // These add what a step demands of a packet, and return their argument in terms of fields.
  std::vector<query::Item> Use(std::vector<query::Item> items);
  std::vector<query::Aggregate> Use(std::vector<query::Aggregate> aggregates);

  void Map(const std::vector<query::Item>& items);
};

// The step's chain if its rows are still packets, given those of the steps before it.
std::optional<Chain> NextChain(const query::Step& step,
                               const std::vector<std::optional<Chain>>& earlier);

}  // namespace needlepoint::split
