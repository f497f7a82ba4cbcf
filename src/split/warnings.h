// Finds what is valid in a query, but most likely not what its author meant.
#pragma once

#include <string>
#include <vector>

#include "query/query.h"

namespace needlepoint::split {

// Each is a sentence or two, with a fix.
std::vector<std::string> WarningsFor(const query::Query& written);

}  // namespace needlepoint::split
