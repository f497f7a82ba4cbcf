// Deletes the recordings that no switch continues, as after a removal or a rename.
//
// A running switch holds a lock on its recording's folder. A recording goes once one process has
// found it without a lock for long enough, so neither a wrong clock nor a host's downtime ages it.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "runtime/environment.h"

namespace needlepoint::past {

inline constexpr Nanos kSweepPeriod = 300 * kSecond;
inline constexpr Nanos kUnexpectedLife = 3'600 * kSecond;
inline constexpr Nanos kExpectedLife = 24 * kUnexpectedLife;

struct Sweeping {
  std::filesystem::path folder;              // It holds the recordings of one cluster.
  std::filesystem::path own;                 // The one that this process continues, or empty.
  std::set<std::filesystem::path> expected;  // Those whose switches are likely to come back.
  // A timer in real time. Processes may disagree on the speed of the cluster's.
  std::function<void(Nanos, std::function<void()>)> after;
};

// It goes on for as long as the environment runs.
void StartSweeping(Sweeping sweeping, runtime::Environment& environment);

}  // namespace needlepoint::past
