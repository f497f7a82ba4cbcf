// Turns a relation within bounds into a result's rows and affected entries.
#pragma once

#include <functional>

#include "dataflow/relation.h"
#include "query/result.h"

namespace needlepoint::dataflow {

// Fills in columns, rows and affected. The result is exact only if every row is.
query::Result Render(const Relation& answer,
                     const std::function<query::Reason(const Row&)>& reason_of, size_t max_rows);

}  // namespace needlepoint::dataflow
