// Tests on the numeric fields of a whole batch at once, with the widest vectors that the CPU has.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "packet/packet.h"
#include "pipeline/program.h"

namespace needlepoint::pipeline {

// A bit for each packet of a batch.
struct alignas(64) PacketMask {
  static constexpr uint32_t kWords = PacketBatch::kCapacity / 64;
  std::array<uint64_t, kWords> words{};

  bool Any() const {
    uint64_t any = 0;
    for (const uint64_t word : words) any |= word;
    return any != 0;
  }
};

// Passes if a packet's word, under `mask`, lies in one of the ranges, which ascend and are
// disjoint.
struct WordTest {
  uint8_t word = kPresentWord;  // From kPortsWord on.
  uint32_t mask = 0;
  std::vector<Test::Range> ranges;
  auto operator<=>(const WordTest&) const = default;
};

// The words of a batch that hold numbers, one after the other.
struct alignas(64) Columns {
  static constexpr uint32_t kCount = kPacketWords - kPortsWord;
  std::array<std::array<uint32_t, PacketBatch::kCapacity>, kCount> words;
};

// Sets a mask for each test. Bits past the batch's size mean nothing.
void ScanBatch(const PacketBatch& batch, std::span<const WordTest> tests, Columns& scratch,
               PacketMask* passed);

// The indexes of some of a batch's packets, with room for a last vector store to overrun.
using Selection = std::array<uint32_t, PacketBatch::kCapacity + 64>;

// Lists the mask's bits, and returns how many there are.
uint32_t Select(const PacketMask& mask, Selection& selection);

}  // namespace needlepoint::pipeline
