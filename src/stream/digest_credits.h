// Keeps the digests that a node takes in within a twentieth of its share, in every second.
//
// Each switch has a standing credit, and together those are half of that part. What a switch has
// used is renewed only while all credits and the last second's digests fit in it, and the runs
// leave more free than their reservations can be.
#pragma once

#include <deque>
#include <map>

#include "stream/context.h"

namespace needlepoint::stream {

class DigestCredits {
 public:
  explicit DigestCredits(const Context& context) : context_(context) {}

  // The tuples that the budget must keep free for them.
  int64_t Headroom();
  void HoldForEarlierProcess();

  // False if that part is less than a tuple for each switch.
  bool AreAffordable() const { return Credit() > 0; }

  // Sets the request's times and credit.
  void Grant(uint32_t switch_index, protocol::WatchCounts& request);
  // Returns how many of the tuples were within a credit.
  int64_t Use(uint32_t switch_index, int64_t tuples, Nanos switch_clock);

  // A switch that lacks much of its credit, if a Grant would renew that now.
  std::optional<uint32_t> NextToRenew();

 private:
  struct Account {
    int64_t left = 0;
    Nanos heard = 0;    // By the switch's clock, like the next.
    Nanos renewed = 0;  // What it had sent by then no longer counts.
    Nanos until = 0;    // In awake time: no digest can come later.
    bool lacks = false;
  };

  void NoteLack(uint32_t switch_index, Account& account);
  int64_t Part() const;
  int64_t Credit() const;
  Nanos Life() const;
  bool CanRenew(const Account& account);

  const Context& context_;
  std::map<uint32_t, Account> accounts_;
  int64_t left_ = 0;  // In all of them.
  SlidingSum recent_;
  std::deque<uint32_t> lacking_;  // In turn. Some may have been renewed since.
  Nanos earlier_until_ = 0;       // In awake time, like the next.
  Nanos swept_ = 0;
};

}  // namespace needlepoint::stream
