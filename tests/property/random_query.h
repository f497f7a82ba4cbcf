// Random queries, as text, over the whole language.
#pragma once

#include <string>
#include <vector>

#include "base/dice.h"

namespace needlepoint::property {

// Named q0, q1 and so on. Each compiles alone. Some differ only in scope and thresholds, so that
// the planner can share their tables.
std::vector<std::string> RandomQueries(int64_t count, Dice& dice);

}  // namespace needlepoint::property
