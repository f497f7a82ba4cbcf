// Counts a vector of updates at a time, in the busiest kinds of table. It does to a slot just what
// CountingKernel's loop would.
#pragma once

#include "emulator/table_state.h"
#include "emulator/updates.h"

namespace needlepoint::emulator {

// For a key of one word, with a count and at most one sum. Leaves in `updates` those that must be
// counted one by one: any that may spill, and any whose slot has just come up before. Which they
// are does not depend on the vectors' width, though a CPU with no vectors leaves all.
void CountInVectors(const TableLayout& layout, Updates& updates, Registers& registers);

}  // namespace needlepoint::emulator
