// The live counters of a table's prefix row. Each worker has its own, as sums need no order.
#pragma once

#include "emulator/prefix_row.h"
#include "emulator/updates.h"

namespace needlepoint::emulator {

class PrefixCounters {
 public:
  PrefixCounters(const TableLayout& layout, size_t workers) : layout_(layout), counts_(workers) {}

  // Empties them.
  void Begin(const std::vector<Prefix>& zooms);

  // For each batch in which a packet matches a table that has a row, before any Add.
  void Open(int worker) { counts_[worker].resize(index_.counters()); }
  void Add(const Updates& updates, int worker);

  // No worker may be running.
  PrefixCounts Read() const;

 private:
  const TableLayout& layout_;
  PrefixIndex index_;
  std::vector<std::vector<uint64_t>> counts_;  // By worker; empty until it has a packet.
};

}  // namespace needlepoint::emulator
