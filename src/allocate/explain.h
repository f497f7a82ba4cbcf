// Describes how a query runs, for a person.
#pragma once

#include <string>

#include "allocate/sizing.h"

namespace needlepoint::allocate {

std::string Describe(const Allocation& plan, const AllocatedQuery& query, const Network& network);

}  // namespace needlepoint::allocate
