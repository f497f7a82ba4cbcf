// Filters and maps straight from `packets`, in terms of fields.
#pragma once

#include <optional>
#include <vector>

#include "planning/expressions.h"

namespace needlepoint::planning {

struct Chain {
  std::vector<query::Expr> conjuncts;
  Bindings columns;  // Empty before the first map, while the columns are the fields.
  int lag = 0;

  // These add what a step demands of a packet, and return their argument in terms of fields.
  std::vector<query::Item> Use(std::vector<query::Item> items);
  std::vector<query::Aggregate> Use(std::vector<query::Aggregate> aggregates);

  void Map(const std::vector<query::Item>& items);
};

// For each step, its chain if its rows are still packets.
std::vector<std::optional<Chain>> ChainsOf(const std::vector<query::Step>& steps);

}  // namespace needlepoint::planning
