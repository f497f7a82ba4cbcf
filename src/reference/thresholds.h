// Finds the thresholds that make most of a query's groups irrelevant to its answer.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/query.h"

namespace needlepoint::reference {

// The N of `column > N`.
std::optional<int64_t> BoundOn(const std::string& column, const query::Expr& test);

// Whether the step's rows are packets that have only been filtered or delayed.
bool HoldsPackets(const query::Query& query, uint32_t index);

// Packets, an optional `distinct`, a `reduce`, and a filter that keeps the keys whose count or sum
// is over a number. A key's value is at most the weight of its packets together.
struct Thresholded {
  uint32_t reduce = 0;
  uint32_t grouping = 0;          // The step that takes the packets: the `distinct`, if any.
  std::vector<query::Item> keys;  // The reduce's, in terms of a packet.
  query::Expr weight;             // Of a packet. Never negative.
  int64_t threshold = 0;

  // If the value is a distinct count, and all that the query does with it is to test whether it is
  // over some numbers: those numbers, with `threshold`. Otherwise empty.
  std::vector<int64_t> only_tests;

  bool CountsDistinct() const { return grouping != reduce; }
};

// None unless step `index` is such a filter.
std::optional<Thresholded> FindThresholded(const query::Query& query, uint32_t index);

// For a join of a thresholded left side with a plain `reduce` of packets, on all of the left's
// keys: those keys in terms of the right side's packets. Otherwise empty.
std::vector<query::Item> KeysOnRight(const query::Query& query, const query::Step& join,
                                     const Thresholded& left);

}  // namespace needlepoint::reference
