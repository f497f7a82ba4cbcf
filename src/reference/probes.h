// Questions about a query that scoring needs answered.
#pragma once

#include <optional>
#include <vector>

#include "packet/packet.h"
#include "query/query.h"

namespace needlepoint::reference {

// False only if the query filters out every packet to these prefixes by its destination.
bool MaySee(const query::Query& query, const std::vector<Prefix>& destinations);

// For each query, whether any of the packets passes its filters and reaches another kind of step.
std::vector<bool> AreReached(const std::vector<const query::Query*>& queries,
                             const std::vector<Packet>& packets);

// The query's first `aggregate > N`.
struct Threshold {
  int64_t value = 0;
  std::optional<size_t> column;  // Of the output, if it has that aggregate.
  int64_t highest = 0;           // The largest N of the tests that a row's aggregate has passed.
};
std::optional<Threshold> FindThreshold(const query::Query& query);

// A query whose one value is the fewest tuples that can answer `query`: one for each true row and
// switch that saw a packet of it. None if no step groups packets by all of the output's keys.
std::optional<query::Query> FloorQuery(const query::Query& query);

}  // namespace needlepoint::reference
