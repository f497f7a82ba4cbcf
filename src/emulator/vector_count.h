// Counts a vector of updates at a time, in the busiest kinds of table.
#pragma once

#include "emulator/slot_rows.h"

namespace needlepoint::emulator {

// Does just what SlotRows::CountEach would with all the updates, on any instruction set. The key
// has one word, and there is at most one sum besides the count.
void CountInVectors(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                    Records& records);

}  // namespace needlepoint::emulator
