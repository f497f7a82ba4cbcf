// Where a query looks its threshold up by address, the lowest in the table would set the quiet
// bound of every key. So the prefixes are sorted into bands of like thresholds, and each band gets
// a leaf.
#pragma once

#include <optional>

#include "split/neighbours.h"
#include "split/row_bounds.h"

namespace needlepoint::split {

// Switches get at most `most_routes` prefixes. If pairing neighbours does not leave so few, they
// get those with the lowest thresholds, then those with the highest, and all other addresses share
// a band. None if that would gain nothing.
std::optional<Split> InBands(const Split& split, const RowBounds& rows, size_t most_routes,
                             const SampledIn& sampled_in);

}  // namespace needlepoint::split
