// Which windows a replay has.
#pragma once

#include <functional>
#include <set>

#include "base/period.h"
#include "packet/source.h"

namespace needlepoint {

// A replay skips a longer stretch of windows without a packet.
inline constexpr int64_t kMaxEmptyWindows = 1'000;

constexpr Window WindowOf(Nanos time, Nanos window_length) {
  return time / window_length - (time % window_length < 0 ? 1 : 0);
}

// The timeline of a replay that has packets in these windows.
Timeline ReplayTimeline(const std::set<Window>& occupied);

// With each stretch lengthened to the end of the periods that it ends in.
Timeline ToEndsOf(const std::vector<Period>& periods, const Timeline& timeline);

// Logs a notice for each stretch of windows that the timeline skips.
void LogSkippedWindows(const Timeline& timeline);

// kNever if the timeline has no end.
int64_t CountWindows(const Timeline& timeline);

// Passes each batch of the source's packets in windows `first` to `last` to `visit`.
absl::Status ReadWindows(PacketSource& source, Timeline::Stretch windows, Nanos window_length,
                         const std::function<void(const PacketBatch&)>& visit);

// Visits the source's next packets, up to that time.
absl::Status ReadUntil(PacketSource& source, Nanos until,
                       const std::function<void(const PacketBatch&)>& visit);

}  // namespace needlepoint
