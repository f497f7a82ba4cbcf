// What a planner and a switch must agree on about questions to the recording.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

#include "base/time.h"
#include "protocol/messages.h"

namespace needlepoint::past {

inline constexpr Window kMostWindows = 1'000'000;  // Of one question.

inline constexpr Nanos kAskPeriod = 500 * kMillisecond;
inline constexpr Nanos kAskLife = 2 * kSecond;  // After its last repeat, or after its answer.
inline constexpr Nanos kLongestSilence = 4 * kSecond;

inline constexpr size_t kMostVictims = 1'024;
inline constexpr Nanos kVictimsPeriod = 10 * kSecond;
inline constexpr Nanos kVictimsLife = 3 * kVictimsPeriod;

static_assert(3 * kAskPeriod < kAskLife, "a lost repeat must not stop the work");

inline bool IsIn(std::span<const protocol::WindowSpan> terms, Window window) {
  return std::ranges::any_of(
      terms, [&](const auto& term) { return term.first <= window && window <= term.last; });
}

}  // namespace needlepoint::past
