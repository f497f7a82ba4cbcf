// A batch's packets as columns of words, for tests that take many packets at a time.
#pragma once

#include <array>
#include <utility>
#include <vector>

#include "reference/cells.h"

namespace needlepoint::reference {

using WordColumn = std::array<uint32_t, kChunkRows>;

// The rows in which `word & bits` is from `low` to `high`.
Mask InRange(const WordColumn& words, uint32_t bits, uint32_t low, uint32_t high);

class WordColumns {
 public:
  // The batch must last until the next call.
  void Reset(const PacketBatch& batch) {
    batch_ = &batch;
    loaded_ = {};
    having_.clear();
  }

  // That word of each packet. Past the batch's size, the words mean nothing.
  const WordColumn& operator[](uint8_t word);

  // The packets that have any of these bits of presence.
  Mask Having(uint32_t present);

 private:
  const PacketBatch* batch_ = nullptr;
  std::array<bool, kPacketWords> loaded_ = {};
  std::vector<std::pair<uint32_t, Mask>> having_;
  alignas(64) std::array<WordColumn, kPacketWords> columns_ = {};
};

}  // namespace needlepoint::reference
