// Counts a vector of updates at a time, in the busiest kinds of table.
#pragma once

#include <algorithm>

#include "emulator/slot_rows.h"

namespace needlepoint::emulator {

// Words of the key, and measures: an address of each version, alone or with a port.
inline constexpr auto kVectorWidths =
    std::to_array<std::pair<uint32_t, uint32_t>>({{1, 1}, {1, 2}, {2, 2}, {4, 1}, {4, 2}, {5, 2}});

// Whether the table has one of those widths, and its second measure, if any, is a sum.
inline bool CountsInVectors(const TableLayout& layout) {
  return std::ranges::count(kVectorWidths, std::pair(layout.key_words, layout.measures)) > 0 &&
         (layout.measures == 1 || layout.table.measures[1].fold == query::Fold::kSum);
}

// Does just what SlotRows::CountEach would with all the updates, on any instruction set.
void CountInVectors(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                    Records& records);

}  // namespace needlepoint::emulator
