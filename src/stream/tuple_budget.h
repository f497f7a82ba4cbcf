// Keeps a node's intake within its share of the budget, in every one-second span.
#pragma once

#include <deque>
#include <optional>

#include "messages/messages.h"
#include "stream/node_clock.h"

namespace needlepoint::stream {

// Amounts that each count for a while.
class SlidingSum {
 public:
  // `until` should not descend; an amount counts no shorter than those before it.
  void Add(int64_t amount, Nanos until);
  int64_t At(Nanos now);                 // Forgets what has ended by then.
  int64_t Outlasting(Nanos time) const;  // What still counts then.
  std::optional<Nanos> NextEnd() const;

 private:
  struct Part {
    int64_t amount = 0;
    Nanos until = 0;
  };
  std::deque<Part> parts_;
  int64_t sum_ = 0;
};

// Whatever is granted may arrive at once, so the last second's intake and the outstanding grants
// together stay within the share.
class TupleBudget {
 public:
  // `headroom` is kept free for the next second's messages that nobody granted.
  TupleBudget(NodeClock& clock, const Timing& timing, int64_t share, int64_t headroom);

  int64_t share() const { return share_; }  // Less the headroom.
  Nanos span() const { return span_; }
  int64_t outstanding() const { return outstanding_; }
  int64_t Available();

  // The most that can arrive within `duration`, if the outstanding grants go unused.
  int64_t Capacity(Nanos duration);

  // When more becomes available by itself, in metered time.
  std::optional<Nanos> NextRelease() const { return recent_.NextEnd(); }

  void Grant(int64_t tuples) { outstanding_ += tuples; }
  void Release(int64_t tuples) { outstanding_ -= tuples; }
  void Receive(int64_t tuples, size_t bytes);

  // The intake since the last call.
  messages::UsageReport TakeUsage();

 private:
  void AwaitRoom(int64_t tuples);

  NodeClock& clock_;
  const int64_t limit_;  // The share, with the headroom.
  const int64_t share_;
  const Nanos span_;
  int64_t outstanding_ = 0;
  SlidingSum recent_;

  SlidingSum last_second_;
  messages::UsageReport usage_;
};

}  // namespace needlepoint::stream
