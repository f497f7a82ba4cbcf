// The part of a kReduce or kDistinct table's pipeline that reads and writes registers: its bitmaps,
// cache, key slots, cells and meters.
#pragma once

#include <memory>

#include "emulator/placement.h"
#include "emulator/table_state.h"

namespace needlepoint::emulator {

// Room for one batch. Each worker has its own.
struct CountingScratch {
  void MakeRoomFor(const TableLayout& layout);

  Updates aside;                  // Some of a list, for one step.
  Records records;                // Empty between calls.
  std::vector<uint32_t> leaving;  // Records on their way to a meter.
  Column indexes;
  std::array<uint32_t, 1 + program::kMaxKeyWords> discarded;  // A way that nothing reads.
};

// One worker at a time may use it.
class TableCounter {
 public:
  // Picks the code for the table's kind and widths. The state outlives it.
  static std::unique_ptr<TableCounter> For(TableState& state);
  virtual ~TableCounter() = default;

  // They take effect in their order. It overwrites them.
  virtual void Count(PlacedUpdates& updates, CountingScratch& scratch) = 0;
};

}  // namespace needlepoint::emulator
