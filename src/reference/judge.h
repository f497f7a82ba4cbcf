// Whether one result keeps its promise: exact, or degraded with the truth inside its bounds.
#pragma once

#include <optional>
#include <string>

#include "query/result.h"

namespace needlepoint::reference {

// Says what is wrong with `result`, if anything is. `truth` is the reference's for its window.
std::optional<std::string> FindFault(const query::Result& result, const query::Result& truth);

// The row's key columns.
query::Row KeyOf(const query::Row& row, const std::vector<query::Column>& columns);

// Whether any `affected` entry covers the row.
bool IsAffected(const query::Result& result, const query::Row& row);

}  // namespace needlepoint::reference
