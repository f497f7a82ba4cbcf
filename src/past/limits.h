// What a planner and a switch must agree on about questions to the recording.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace needlepoint::past {

inline constexpr Window kMostWindows = 1'000'000;  // Of one question.

inline constexpr char kNoWholeWindow[] =
    "the cluster has no whole window of the query in that time";

inline constexpr Nanos kAskPeriod = 500 * kMillisecond;
inline constexpr Nanos kAskLife = 2 * kSecond;  // After its last repeat, or after its answer.
inline constexpr Nanos kLongestSilence = 4 * kSecond;

inline constexpr size_t kMostVictims = 1'024;
inline constexpr Nanos kVictimsPeriod = 10 * kSecond;
// After an event. A switch that hears no more keeps its list as long, as the planners may be down.
inline constexpr Nanos kVictimsLife = 600 * kSecond;

static_assert(3 * kAskPeriod < kAskLife, "a lost repeat must not stop the work");

}  // namespace needlepoint::past
