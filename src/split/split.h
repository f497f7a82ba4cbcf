// Cuts a query into what switches count and what is left for the stream side.
#pragma once

#include <vector>

#include "bounds/split_query.h"
#include "packet/packet.h"
#include "split/source.h"

namespace needlepoint::split {

// How much of a query may run in the switches.
enum class Depth : uint8_t { kNothing, kFilters, kAggregates };

struct Split {
  bounds::SplitQuery query;     // Its leaves have no view, tap or threshold yet.
  std::vector<Source> sources;  // One for each leaf.
};

// The query has no rates: see query::ForWindow.
Split SplitAt(Depth depth, const query::Query& query, const Topology& topology);

// The columns that a step's own expressions and join or top columns name.
std::vector<std::string> ColumnsRead(const query::Step& step);

}  // namespace needlepoint::split
