// The live registers of Program::zoom. A lent host counter is emulated as one of its table's pins,
// so these are the prefix rows and the claimed blocks.
#pragma once

#include <deque>

#include "emulator/kernel.h"
#include "emulator/net_claims.h"
#include "emulator/prefix_row.h"

namespace needlepoint::emulator {

class ZoomState {
 public:
  ZoomState(const ProgramLayout& layout, size_t workers);

  void Begin(const std::deque<TableState>& tables, Window window);

  // `updates` is scratch space.
  void Process(const PacketBatch& batch, const Classified& classified, Updates& updates,
               int worker);

  // Gives the tables what has been counted so far. No worker may be running.
  void Flush(std::deque<TableState>& tables) const;

 private:
  struct Row {
    PrefixIndex index;
    std::vector<std::vector<uint64_t>> counts;  // By worker; empty until it has a packet.
  };

  void CountPrefixes(uint32_t table, const Updates& updates, int worker);

  const ProgramLayout& layout_;
  std::vector<uint32_t> tables_;  // The claimers, and then the others that have a row.
  std::vector<Row> rows_;         // By table.
  NetClaims claims_;
};

}  // namespace needlepoint::emulator
