// How the agent reads a table's slots together with its cells.
//
// A cell's totals include all that its keys have in slots. A key's slots and its seat are added up
// before anything is compared with a cutoff, as it can hold several. A key that then stands out in
// its cell gets an entry of its own, and the others are left in the cell's rest, as spills are.
#pragma once

#include <vector>

#include "emulator/key_slots.h"

namespace needlepoint::emulator {

// In the order of their cells and pins. A cell's first entry is its incumbent's.
struct EntryRows {
  // Whether it is a later one.
  bool Repeats(size_t entry) const { return entry > 0 && slots[entry] == slots[entry - 1]; }

  std::vector<uint32_t> slots;
  // By entry, then measure: what is counted, and the cell's rest. A counter stops at its ceiling.
  std::vector<uint64_t> totals;
  std::vector<uint64_t> counted;  // Under its key's name, likewise, unless the table is anonymous.
  std::vector<uint32_t> keys;
};

// `rows` has at most one entry for each cell, and the slots of other cells are left out. Appends
// the keys that get no entry to `spills`.
void AddSlotEntries(const TableLayout& layout, const KeySlots& slots, EntryRows& rows,
                    std::vector<uint32_t>& spills);

}  // namespace needlepoint::emulator
