// Which counts get slots, and how many. They are added last, out of what a program leaves free.
#pragma once

#include <functional>
#include <optional>

#include "allocate/sharing.h"

namespace needlepoint::allocate {

// Whether its cells are likely to bound it well enough, as they do a volume that is joined to a
// count.
bool IsOnlyBounded(const Tap& tap);

// What a count is likely to spill at its busiest switch, if it has slots.
int64_t SpillsWithSlots(const Tap& tap);

// Whether a switch could hold all that a count spills. If not, none of its spills is worth having.
bool CanBeWhole(const Tap& tap, const Network& network);

// The part of the registers that spare room should leave free for these tables' slots.
double SlotShare(const std::vector<SharedTable>& shared, const program::Program& program,
                 const Network& network);

// Gives a program its spill quotas and its seats, and checks it.
using Finisher = std::function<absl::Status(program::Program&)>;

// The finished program with as many of the slots that its tables want as fit. Those that are
// guaranteed in `plan`, which still has its last program, come first, and then the oldest queries'.
program::Program LendSlots(const std::vector<SharedTable>& shared, const Allocation& plan,
                           const Network& network, const Finisher& finish,
                           program::Program program);

// Also drops Program::zoom. It needs new seats afterwards.
program::Program WithoutSlots(program::Program program);

// Of the slots that a table wants. What lies between the two is the oldest queries' room to grow.
inline constexpr double kSlotsLeftByNewcomers = 0.5;
inline constexpr double kSlotsLeftByGrowth = 0.2;

// A count that usually has rows, or counts much of the traffic, is seldom exact with few slots. So
// the first few such tables have a guarantee.
struct SlotsToLeave {
  double part = kSlotsLeftByNewcomers;  // Or all that a table has, if that is less.
  bool of_every_table = false;          // And not only of those.
};

// `program`, which is of `shared`, with those slots of `before`. None if that has none. It needs
// new seats afterwards.
std::optional<program::Program> WithKeptSlots(const Allocation& before, SlotsToLeave leave,
                                              const std::vector<SharedTable>& shared,
                                              const Network& network,
                                              const program::Program& program);

}  // namespace needlepoint::allocate
