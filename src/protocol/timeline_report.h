// What nodes tell the planners about where a window's time went: see src/timeline. No result rests
// on it. Instants are counted from the window's close, on the sender's clock.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace needlepoint::protocol {

inline constexpr uint32_t kTimelineLevel = 3;

// How a switch ended a window.
struct SealTimes {
  Window window = 0;
  uint32_t switch_index = 0;  // Filled in by the planner that hears it.
  Nanos counted = 0;          // Its last packet.
  Nanos sealed = 0;
  int64_t packets = 0;
  bool skipped = false;  // Some of the window's packets were not counted.
  // These are durations.
  Nanos preparing = 0;  // The next window's tables.
  Nanos reading = 0;    // All its registers.
  Nanos cpu = 0;        // Of its process, since its last seal. 0 if that is not known.
};

// The switch whose answer a run waited for longest, after half of that round's had come.
struct LastAnswer {
  uint32_t switch_index = 0;
  Nanos behind = 0;
  bool came = false;
};

// A run that has ended, of a whole query or of a part.
struct RunTimes {
  Window window = 0;
  std::string query;
  uint32_t maker = 0;  // The node that makes the result.
  uint32_t node = 0;
  uint32_t rounds = 0;
  uint32_t questions = 0;
  Nanos asked = 0;                   // Its first round.
  std::vector<Nanos> first_answers;  // Half, nine in ten and all of that round's, if they came.
  std::vector<Nanos> waits;          // By timeline::Wait. They add up to when it ended.
  std::optional<LastAnswer> last;
};

struct CommitTimes {
  Window window = 0;
  std::string query;
  uint32_t owner = 0;  // The query's, by the plan.
  uint32_t node = 0;
  bool exact = false;
  Nanos computed = 0;
  Nanos in_turn = 0;  // The query's earlier results were computed too.
  Nanos committed = 0;
};

struct TimelineReport {
  std::vector<SealTimes> seals;
  std::vector<RunTimes> runs;
  std::vector<CommitTimes> commits;
  Nanos cpu = 0;  // Of a stream node's process, since its last report.
};

}  // namespace needlepoint::protocol
