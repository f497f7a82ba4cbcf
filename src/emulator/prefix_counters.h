// The live counters of a table's prefix row. Each worker has its own, as sums need no order.
#pragma once

#include "emulator/placement.h"
#include "emulator/prefix_row.h"
#include "emulator/slot_rows.h"

namespace needlepoint::emulator {

class PrefixCounters {
 public:
  PrefixCounters(const TableLayout& layout, size_t workers) : layout_(layout), counts_(workers) {}

  // Empties them.
  void Begin(const std::vector<Prefix>& zooms);

  // For each batch in which a packet matches a table that has a row, before any Add.
  void Open(int worker) { counts_[worker].resize(index_.counters()); }
  // It leaves out those of pinned keys, which most of a flood soon is. It overwrites `scratch`.
  void Add(const PlacedUpdates& updates, Updates& scratch, int worker);

  // With what the pins have counted. No worker may be running.
  PrefixCounts Read(const Refinement& refinement, const SlotRows& rows) const;

 private:
  void AddPins(const Refinement& refinement, const SlotRows& rows,
               std::vector<uint64_t>& counts) const;

  const TableLayout& layout_;
  PrefixIndex index_;
  std::vector<std::vector<uint64_t>> counts_;  // By worker; empty until it has a packet.
};

}  // namespace needlepoint::emulator
