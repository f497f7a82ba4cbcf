// What a stream node can take in. The planner reserves by this, and the nodes schedule by it.
#pragma once

#include <algorithm>
#include <cstdint>

namespace needlepoint::plan {

// How many of these tuples of a node's share, which is for a second, are left for the runs. Each
// switch's report is a tuple too, whatever it holds.
inline int64_t LessReports(int64_t tuples, int64_t share, int64_t switches) {
  constexpr int64_t kSweepsPerSecond = 4;
  const double part =
      static_cast<double>(kSweepsPerSecond * switches) / static_cast<double>(share + 1);
  return tuples - static_cast<int64_t>(std::min(part, 0.25) * static_cast<double>(tuples));
}

// Of those, the part that a node surely takes in. Round trips and the one-second spans may leave
// the rest out of reach.
inline constexpr double kSureIntake = 0.7;
inline int64_t SureIntake(double tuples, int64_t share, int64_t switches) {
  return LessReports(static_cast<int64_t>(kSureIntake * tuples), share, switches);
}

}  // namespace needlepoint::plan
