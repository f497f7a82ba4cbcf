// Accounts for the answers that TCP holds through a cut, and delivers after their credit has
// lapsed.
#pragma once

#include <map>

#include "stream/context.h"

namespace needlepoint::stream {

// Keeping such credit back for good would let a dead switch take from the budget. So it is free,
// except just after this node was cut off. See journal/bugs/over-budget-after-a-cut.md.
class LapsedCredit {
 public:
  explicit LapsedCredit(const Context& context) : context_(context) {}

  // Of a pull that is not answered.
  void Add(uint32_t switch_index, uint64_t pull, int64_t credit);

  // A cut has ended, so each link may deliver what it has held. The credit is kept back for a
  // grant's life, or until its switch answers a later pull.
  void KeepBack();

  // Gives the part of a report's tuples that lapsed credit covers.
  int64_t Answer(uint32_t switch_index, uint64_t pull, int64_t tuples);

  void Tick();

 private:
  struct Owed {
    int64_t credit = 0;
    uint64_t last_pull = 0;
  };

  void UpdateBudget();

  const Context& context_;
  std::map<uint32_t, Owed> by_switch_;
  std::optional<Nanos> kept_until_;  // In awake time.
  int64_t kept_ = 0;
};

}  // namespace needlepoint::stream
