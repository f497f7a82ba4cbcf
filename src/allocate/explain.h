// Describes how a query runs, for a person.
#pragma once

#include <string>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

std::string Describe(const plan::Plan& plan, const plan::PlannedQuery& query,
                     const Network& network);

}  // namespace needlepoint::allocate
