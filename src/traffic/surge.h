// The surge: one flood with thousands of victims.
#pragma once

#include <vector>

#include "traffic/planned_attack.h"

namespace needlepoint::traffic {

// Empty if the scenario has none.
std::vector<PlannedAttack> PlanSurge(const Network& network);

}  // namespace needlepoint::traffic
