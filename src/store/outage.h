// Spreads out the retries of many nodes, which would otherwise keep etcd from electing a leader.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace needlepoint::store {

// One client's view. An outage is a spell of failures that outlasts an election, or the time before
// the store's first answer. A cluster that is too small to swamp a member never has one.
class Outage {
 public:
  static constexpr int64_t kHarmlessNodes = 64;
  static constexpr Nanos kSpreadPerNode = 5 * kMillisecond;  // 400 tries a second in all.

  Outage(int64_t nodes, Nanos longest_election)
      : nodes_(nodes), longest_election_(longest_election) {}

  void NoteAnswer() { begins_ = kNever; }

  // Returns how much longer than usual to wait before the next try.
  Nanos NoteFailure(Nanos now, uint64_t random) {
    if (begins_ == kNever) begins_ = now + longest_election_;
    return IsOn(now) ? static_cast<Nanos>(random % (nodes_ * kSpreadPerNode)) : 0;
  }

  bool IsOn(Nanos now) const { return nodes_ > kHarmlessNodes && now >= begins_; }

 private:
  const int64_t nodes_;
  const Nanos longest_election_;
  Nanos begins_ = 0;
};

}  // namespace needlepoint::store
