// Finds a test of a table's column for a text that no row has, such as one in another case.
#pragma once

#include <optional>
#include <string>

#include "query/query.h"

namespace needlepoint::split {

// `test` is any expression of the query.
std::optional<std::string> WarnOfMissingValue(const query::Query& query, const query::Expr& test);

}  // namespace needlepoint::split
