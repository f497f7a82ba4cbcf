// Reads a table's regions and operands from its packets.
//
// Most tables have a few packets in a batch, so as little as possible is done for each batch. The
// operands are cut to size and hashed later, when the updates fill vectors.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "emulator/updates.h"

namespace needlepoint::emulator {

// Immutable. The layout outlives it.
struct UpdateReader {
  explicit UpdateReader(const TableLayout& layout);

  // Appends unfinished updates for the mask's packets that have a region. It asks for a list that
  // has room for so many more, unless there are none. The seed is that of the samples.
  using RoomFor = absl::FunctionRef<Updates&(uint32_t count)>;
  void Read(const PacketBatch& batch, const PacketMask& mask, Classified& classified, uint64_t seed,
            RoomFor room_for) const;

  // For kDistinct it keeps only sampled pairs, and puts the low half of their hash in SetColumn.
  void Finish(uint64_t seed, Updates& updates) const;

  // An unfinished update has a route or a class in place of its region, and whole words of its
  // packet. Where an operand depends on the version of IP, it has kPresentWord in place of its
  // slot.
  struct PickedWord {
    uint8_t word = 0;
    uint8_t column = 0;
  };
  struct PickedBlock {
    uint8_t first_word = 0;
    std::array<uint8_t, 4> columns{};  // The tag's column takes the words that are not needed.
  };

  const TableLayout& layout;
  std::optional<size_t> side;  // That it routes on.
  std::vector<PickedWord> words;
  std::vector<PickedBlock> blocks;  // The same again.
  std::vector<uint8_t> column_of_source;
  bool in_columns = true;  // The batch's columns have all those words.

  // Then most packets can be dropped by their hash, before they are routed.
  bool samples_first = false;
  uint32_t least_shift = program::kMaxSampleShift;
  uint32_t least_broad_shift = program::kMaxSampleShift;  // Outside Classified::narrow.
};

}  // namespace needlepoint::emulator
