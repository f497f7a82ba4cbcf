// Keeps packets that a snap length has cut short out of the tables that would read what is gone.
#pragma once

#include <vector>

#include "emulator/classifier.h"

namespace needlepoint::emulator {

// A table that is spared such a packet counts only lower bounds. The others stay complete.
class CutPackets {
 public:
  // Both must outlive it.
  CutPackets(const program::Program& program, const Origin& origin);

  // Takes the batch's doubtful packets out of each table's mask.
  void Withhold(const PacketBatch& batch, Classified& classified);

  // Sets the flag of each table that may have missed a packet since the last call.
  void TakePartial(std::vector<bool>& by_table);

 private:
  struct Reads {
    uint32_t cut_bits = 0;  // Of all the fields that the table reads.
    std::vector<Field> needed;
  };

  bool IsInDoubt(uint32_t table, const PacketBatch& batch, uint32_t i) const;

  const program::Program& program_;
  const Origin& origin_;
  std::vector<Reads> reads_;  // By table.
  std::vector<bool> partial_;
};

}  // namespace needlepoint::emulator
