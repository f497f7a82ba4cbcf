// Describes how a query runs, for a person.
#pragma once

#include <string>

#include "planning/sizing.h"

namespace needlepoint::planning {

std::string Describe(const Plan& plan, const PlannedQuery& query, const Network& network);

}  // namespace needlepoint::planning
