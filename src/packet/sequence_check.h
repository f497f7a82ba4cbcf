// Finds the frames that a tunnel has lost, from the sequence numbers of the others. The order in
// which those came does not matter, as several threads may have read them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/time.h"

namespace needlepoint {

inline constexpr size_t kMostTunnelSessions = 4'096;

// Those of one window.
struct SequenceNumbers {
  struct Run {
    uint32_t first = 0;
    uint32_t count = 0;
  };

  void Add(uint64_t session, Run run);
  void Add(const SequenceNumbers& other);

  absl::flat_hash_map<uint64_t, std::vector<Run>> sessions;
  bool overflowed = false;  // There were more than kMostTunnelSessions.
};

class SequenceCheck {
 public:
  struct Loss {
    uint64_t frames = 0;
    bool is_uncounted = false;  // Numbers went back or came twice, or there are too many sessions.
    Window since = kNever;      // The first window in which any may have been lost.
  };

  // Takes the windows in order. A frame that is among the `coming` ones was only overtaken.
  Loss Check(Window window, const SequenceNumbers& numbers, const SequenceNumbers& coming = {});

 private:
  using Runs = std::vector<SequenceNumbers::Run>;

  // Numbers wrap around, so these count from a session's `next`.
  struct Span {
    int64_t begin = 0;
    int64_t end = 0;
  };

  struct Session {
    Span SpanOf(SequenceNumbers::Run run) const;
    bool IsInAHole(Span span) const;
    Loss Advance(Window window, const Runs& runs);

    uint32_t next = 0;
    Window last_heard = 0;
    std::vector<Span> holes;  // Of the last window that had frames, in order.
  };

  absl::flat_hash_map<uint64_t, Session> sessions_;
};

}  // namespace needlepoint
