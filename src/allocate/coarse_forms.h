// A coarse query reads its leading leaf against a higher quiet bound than its own. Switches then
// list far less, in far fewer cells, and its results name only the keys that pass that bound.
#pragma once

#include <string>
#include <vector>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

// Each step raises the bound fourfold. At the last, only a key with a large part of all the leaf's
// traffic passes.
inline constexpr uint8_t kCoarsest = 16;

// Sets the threshold of the query's leading leaf for its coarseness. Returns its taps as they are
// then read, with the loads that are left over that bound.
std::vector<Tap> SetQuietBound(AllocatedQuery& query, const Network& network);

// The sized query as it is, then its coarser forms, ever cheaper. Their steps are the same.
std::vector<AllocatedQuery> CoarserForms(AllocatedQuery query, const Network& network);

// Whether it has small tables, but is run with its own threshold as well as with its fallback's.
bool KeepsThreshold(const AllocatedQuery& query);
bounds::SplitQuery WithOwnThreshold(const AllocatedQuery& query);  // It has a leader.

// What a coarse query still catches, for a person.
std::string WhatItCatches(const AllocatedQuery& query);

}  // namespace needlepoint::allocate
