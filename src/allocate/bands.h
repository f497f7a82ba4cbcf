// A query that is cut into bands is sized and priced as one query for each: see SplitQuery::bands.
#pragma once

#include "allocate/allocation.h"

namespace needlepoint::allocate {

inline bool HasBands(const AllocatedQuery& query) { return !query.split.bands.empty(); }

// With the query's coarseness, but none of what is known or promised of its tuples.
inline AllocatedQuery BandOf(const AllocatedQuery& query, uint32_t band) {
  return {.split = bounds::BandOf(query.split, band),
          .coarse = query.coarse,
          .coarseness = query.coarseness,
          .taps = {query.taps[band]}};
}

// Keeps what `change` does to each band's tap and leaf.
void ChangeEachBand(AllocatedQuery& query, const auto& change) {
  for (uint32_t i = 0; i < query.split.bands.size(); ++i) {
    AllocatedQuery band = BandOf(query, i);
    change(band);
    query.split.leaves[i] = std::move(band.split.leaves[0]);
    query.taps[i] = std::move(band.taps[0]);
  }
}

}  // namespace needlepoint::allocate
