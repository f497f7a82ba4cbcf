// Counts a vector of updates at a time, in the busiest kinds of table.
#pragma once

#include "emulator/slot_rows.h"

namespace needlepoint::emulator {

// Words of the key, and measures: an address of each version, alone or with a port.
inline constexpr auto kVectorWidths =
    std::to_array<std::pair<uint32_t, uint32_t>>({{1, 1}, {1, 2}, {2, 2}, {4, 1}, {4, 2}, {5, 2}});

// Does just what SlotRows::CountEach would with all the updates, on any instruction set. The table
// has one of those widths, and a second measure is a sum.
void CountInVectors(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                    Records& records);

}  // namespace needlepoint::emulator
