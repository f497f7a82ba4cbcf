// Keeps a node's intake within its share of the budget, in every one-second span.
#pragma once

#include <deque>

#include "protocol/messages.h"
#include "stream/node_clock.h"

namespace needlepoint::stream {

// Amounts that each count for a while.
class SlidingSum {
 public:
  // `until` should not descend; an amount counts no shorter than those before it.
  void Add(int64_t amount, Nanos until);
  int64_t At(Nanos now);                 // Forgets what has ended by then.
  int64_t Outlasting(Nanos time) const;  // What still counts then.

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
  TupleBudget(NodeClock& clock, const Timing& timing, int64_t limit);

  void SetLimit(int64_t limit) { limit_ = limit; }  // From the next SetHeadroom on.

  // Keeps so much free, up to a quarter, for the next second's messages that nobody granted.
  // What is for digests comes on top.
  void SetHeadroom(int64_t tuples, int64_t for_digests = 0);

  int64_t limit() const { return limit_; }  // The node's whole share.
  int64_t share() const { return share_; }  // Less the headroom.
  int64_t Available();

  // The most that can arrive within `duration`, if the outstanding grants go unused.
  int64_t Capacity(Nanos duration);

  // The room that comes free between these times from now.
  int64_t FreedBetween(Nanos from, Nanos until) const;

  void Grant(int64_t tuples) { outstanding_ += tuples; }
  void Release(int64_t tuples) { outstanding_ -= tuples; }
  // Of a grant that was not answered: it is free once no answer can come any more.
  void LetLapse(int64_t tuples);
  // All are counted as used, but only `granted` of them hold back further credit.
  void Receive(int64_t tuples, size_t bytes, int64_t granted = INT64_MAX);

  void ReceiveDigests(int64_t tuples, size_t bytes, int64_t granted);

  // Counts a message to a switch, for the statistics.
  void NoteRequest(int64_t items, size_t bytes);

  // The intake since the last call.
  protocol::UsageReport TakeUsage();

 private:
  NodeClock& clock_;
  const Timing& timing_;
  int64_t limit_;
  int64_t share_;
  int64_t outstanding_ = 0;
  SlidingSum recent_;
  SlidingSum lapsing_;

  SlidingSum last_second_;
  protocol::UsageReport usage_;
};

}  // namespace needlepoint::stream
