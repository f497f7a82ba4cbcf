// A `reduce` that only regroups a finer one can be counted from the packets, by its own keys.
#pragma once

#include <cstdint>
#include <vector>

#include "query/query.h"

namespace needlepoint::split {

enum class Merge : uint8_t {
  // Where every aggregate is a sum of sums or counts, a min of mins or a max of maxes. This only
  // takes keys away.
  kWhole,
  // Also where only some are. A count of the finer groups becomes a distinct count, and any other
  // aggregate still reads the finer groups. This adds tables, so it pays only if one of them leads.
  kPartly,
};

// Needs steps from SeparateAggregates.
std::vector<query::Step> MergeGroups(const std::vector<query::Step>& steps, Merge merge);

}  // namespace needlepoint::split
