// `packets > A or bytes > B` has no threshold that one counter could keep switches quiet under. A
// sum in which each packet counts as at least B / A bytes has: up to B, it rules out both.
#pragma once

#include <optional>

#include "split/split.h"

namespace needlepoint::split {

// The split with such a sum added to a table, if the query is empty while that table's count and
// one of its sums both stay low.
std::optional<Split> WithOneCounterForBoth(const Split& split);

}  // namespace needlepoint::split
