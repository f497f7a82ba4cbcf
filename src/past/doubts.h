// What is in doubt about a record. It is stored with the record, and changed as the cluster learns
// more: see judge.h.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace needlepoint::past {

// Files hold these bits.
using Doubts = uint8_t;
inline constexpr Doubts kUndated = 1;     // Nobody has confirmed the clock that gave it its window.
inline constexpr Doubts kMisdated = 2;    // That clock was wrong.
inline constexpr Doubts kRecounted = 4;   // It has packets that were counted twice.
inline constexpr Doubts kUnchecked = 8;   // No counters have confirmed a router's samples.
inline constexpr Doubts kFellShort = 16;  // The counters had more packets than those samples show.

// Such a record may have too many packets, so it does not even give lower bounds.
inline constexpr Doubts kUnusable = kUndated | kMisdated | kRecounted;

// Changes the doubts of some windows' records.
struct Verdict {
  Doubts AppliedTo(Doubts doubts, Window window, uint64_t its_stint) const {
    const bool applies = first <= window && window <= last && (!stint || stint == its_stint);
    return applies ? (doubts | raises) & ~lifts : doubts;
  }

  Window first = 0;
  Window last = kNever;
  std::optional<uint64_t> stint;  // Without one, it is about the records of all. See RecordHead.
  Doubts raises = 0;
  Doubts lifts = 0;
};

}  // namespace needlepoint::past
