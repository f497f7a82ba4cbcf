#include "plan/witnesses.h"

#include <algorithm>

namespace needlepoint::plan {

std::vector<uint32_t> WitnessesIn(const Members& members, const std::vector<Drain>& drains,
                                  Window window) {
  const std::vector<uint32_t> all = members.SwitchesIn(window);
  std::vector<uint32_t> undrained;
  std::ranges::set_difference(all, DrainedIn(drains, members, window),
                              std::back_inserter(undrained));
  return undrained.empty() ? all : undrained;
}

}  // namespace needlepoint::plan
