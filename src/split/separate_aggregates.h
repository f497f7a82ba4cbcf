// A table counts only the packets that have all its fields, while each aggregate of a `reduce`
// skips only those that lack its own. So aggregates that count different packets get a table each.
#pragma once

#include <vector>

#include "packet/packet.h"
#include "query/query.h"

namespace needlepoint::split {

// Afterwards, every aggregate of a `reduce` of packets has a value for each packet that it takes.
std::vector<query::Step> SeparateAggregates(const std::vector<query::Step>& steps,
                                            const Topology& topology);

}  // namespace needlepoint::split
