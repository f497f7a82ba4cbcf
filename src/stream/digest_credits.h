// Keeps the digests that a node takes in within a twentieth of its share, in every second.
//
// Each switch has a standing credit, and together those are half of that part. What a switch has
// used is renewed only while all credits and the last second's digests fit in it.
#pragma once

#include <set>

#include "stream/context.h"

namespace needlepoint::stream {

class DigestCredits {
 public:
  explicit DigestCredits(const Context& context) : context_(context) {}

  // The tuples a second that the budget must keep free for them.
  int64_t Headroom() const { return context_.clock.Awake() < held_until_ ? Part() : 0; }
  // It keeps that for as long as a request stands that is sent now.
  void Hold();
  // The same, if the budget has the room and that comes to a credit for each switch.
  bool TryToHold();

  // Sets the request's times and credit.
  void Grant(uint32_t switch_index, protocol::WatchCounts& request);
  void Use(uint32_t switch_index, int64_t tuples, Nanos switch_clock);

  // A switch that has used much of its credit, if a Grant would renew that now.
  std::optional<uint32_t> NextToRenew();

 private:
  struct Account {
    int64_t left = 0;
    Nanos heard = 0;    // By the switch's clock, like the next.
    Nanos renewed = 0;  // What it had sent by then no longer counts.
  };

  int64_t Part() const;
  int64_t Credit() const;
  Nanos Life() const;
  bool CanRenew(const Account& account);

  const Context& context_;
  Nanos held_until_ = 0;  // In awake time.
  std::map<uint32_t, Account> accounts_;
  int64_t left_ = 0;  // In all of them.
  SlidingSum recent_;
  std::set<uint32_t> used_;
};

}  // namespace needlepoint::stream
