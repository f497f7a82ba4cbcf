// The prefixes of a table's routes, in order.
#pragma once

#include <memory>
#include <vector>

#include "program/program.h"

namespace needlepoint::program {

// A prefix with two routes is there twice. A planner checks hundreds of layouts that have the same
// routes, so the last few long lists are remembered. Thread-safe.
std::shared_ptr<const std::vector<Prefix>> SortedRoutes(const Table& table);

}  // namespace needlepoint::program
