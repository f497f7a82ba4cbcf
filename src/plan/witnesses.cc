#include "plan/witnesses.h"

#include <algorithm>

namespace needlepoint::plan {

std::vector<uint32_t> WitnessesIn(const Members& members, const std::vector<Drain>& drains,
                                  Window window) {
  std::vector<uint32_t> undrained;
  std::ranges::set_difference(members.SwitchesIn(window), DrainedIn(drains, members, window),
                              std::back_inserter(undrained));
  return undrained;
}

}  // namespace needlepoint::plan
