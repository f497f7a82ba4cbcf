// Which counts get slots, and how many. They are added last, out of what a program leaves free, so
// they never cost a query its admission.
#pragma once

#include <functional>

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

// Whether `program`, which is of `shared`, leaves room for the slots that are guaranteed in
// `before`, and for its host rows. A count that usually has rows is seldom exact with none, so the
// first few such tables keep a tenth of what they want.
absl::Status CheckKeptSlots(const Allocation& before, const std::vector<SharedTable>& shared,
                            const Network& network, const program::Program& program);

// The same for every table that has slots. A new table must leave them all that they have.
absl::Status CheckAllSlots(const Allocation& before, const std::vector<SharedTable>& shared,
                           const Network& network, const program::Program& program);

}  // namespace needlepoint::allocate
