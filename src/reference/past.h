// Which edits of a query keep the rows that its `earlier` reads: see "The past" in
// docs/reference/language.md. It shares no code with the planner's rule, which it checks.
#pragma once

#include <vector>

#include "reference/evaluator.h"

namespace needlepoint::reference {

// Sets `before` in each version that would keep the past of the one before it, if it followed at
// once. Their kEarlier steps then correspond in order. Each query's versions must be in order.
void LinkVersions(std::vector<Assignment>& assignments);

}  // namespace needlepoint::reference
