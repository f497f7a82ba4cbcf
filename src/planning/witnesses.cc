#include "planning/witnesses.h"

#include <algorithm>

namespace needlepoint::planning {

std::vector<uint32_t> WitnessesIn(const Plan& plan, Window window) {
  const std::vector<uint32_t> members = plan.members.SwitchesIn(window);
  std::vector<uint32_t> undrained;
  std::ranges::set_difference(members, plan.DrainedIn(window), std::back_inserter(undrained));
  return undrained.empty() ? members : undrained;
}

}  // namespace needlepoint::planning
