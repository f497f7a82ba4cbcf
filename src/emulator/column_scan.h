// Tests on the fields of a whole batch at once, with the widest vectors that the CPU has.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "packet/packet.h"
#include "program/program.h"

namespace needlepoint::emulator {

// A bit for each packet of a batch. GCC 12 may not align the room for a function's result that is
// discarded or assigned, so give it a variable of its own first.
struct alignas(64) [[nodiscard]] PacketMask {
  static constexpr uint32_t kWords = PacketBatch::kCapacity / 64;

  static PacketMask First(uint32_t count) {
    PacketMask mask;
    for (uint32_t w = 0; w * 64 < count; ++w) {
      mask.words[w] = count - w * 64 >= 64 ? ~0ULL : (1ULL << count % 64) - 1;
    }
    return mask;
  }

  bool Has(uint32_t i) const { return (words[i / 64] >> i % 64 & 1) != 0; }
  void Flip(uint32_t i, bool flips = true) { words[i / 64] ^= uint64_t{flips} << i % 64; }

  [[gnu::always_inline]] PacketMask operator&(const PacketMask& other) const {
    return Combine(other, std::bit_and());
  }
  [[gnu::always_inline]] PacketMask operator|(const PacketMask& other) const {
    return Combine(other, std::bit_or());
  }
  [[gnu::always_inline]] PacketMask Without(const PacketMask& other) const {
    return Combine(other, [](uint64_t own, uint64_t others) { return own & ~others; });
  }
  [[gnu::always_inline]] PacketMask Combine(const PacketMask& other, auto combine) const {
    PacketMask mask;
    for (uint32_t w = 0; w < kWords; ++w) mask.words[w] = combine(words[w], other.words[w]);
    return mask;
  }

  [[gnu::always_inline]] bool Any() const {
    uint64_t any = 0;
    for (const uint64_t word : words) any |= word;
    return any != 0;
  }

  // Inlined, it uses the instructions that its caller may.
  [[gnu::always_inline]] uint32_t Count() const {
    uint32_t count = 0;
#pragma GCC unroll 8
    for (const uint64_t word : words) count += std::popcount(word);
    return count;
  }

  std::array<uint64_t, kWords> words{};
};

// A word for each packet of a batch, with room for a last vector to overrun.
inline constexpr size_t kColumnWords = PacketBatch::kCapacity + 16;
struct alignas(64) Column : std::array<uint32_t, kColumnWords> {};
static_assert(sizeof(Column) == kColumnWords * sizeof(uint32_t));

// A batch, word by word. It has only the first word of each address.
using Columns = std::array<Column, kPacketWords>;
constexpr bool HasColumn(uint32_t word) { return word >= kPortsWord || word % kDstWord == 0; }

// Passes if a lane, under `mask`, lies in one of the ranges, which ascend and are disjoint.
struct LaneTest {
  uint32_t index = 0;  // Of its PacketMask.
  uint32_t mask = 0;
  std::vector<program::Test::Range> ranges;
};

// Tests on one byte or half of a word run on lanes of that size, of which a vector has more.
struct WordPart {
  uint8_t word = 0;
  uint8_t shift = 0;
  uint8_t bits = 0;
  std::vector<LaneTest> tests;
};

// Fills the columns, and a mask for each test. What lies past the batch's size means nothing.
void ScanBatch(const PacketBatch& batch, std::span<const WordPart> parts, Columns& columns,
               PacketMask* passed);

// These three take the size of the batch. A step leaves anything in the bits past it.

// Sets a mask to (a & b) ^ flips. All four are indexes.
struct MaskStep {
  uint32_t a = 0;
  uint32_t b = 0;
  uint32_t flips = 0;
  uint32_t result = 0;
};
void RunSteps(std::span<const MaskStep> steps, uint32_t size, PacketMask* masks);

PacketMask Union(std::span<const uint32_t> indexes, uint32_t size, const PacketMask* masks);

// Sets a result for each pair. Lists those that are not empty, and returns how many they are.
using MaskPair = std::pair<uint32_t, uint32_t>;
uint32_t Intersect(std::span<const MaskPair> pairs, uint32_t size, const PacketMask* masks,
                   PacketMask* results, uint32_t* not_empty);

// The earliest and the latest of a batch's times. Needs a packet.
std::pair<Nanos, Nanos> TimeSpan(const PacketBatch& batch);

// Lists the mask's bits, and returns how many there are.
uint32_t Select(const PacketMask& mask, Column& selection);

// The first `size` words that are at least `least`.
PacketMask AtLeast(const Column& words, uint32_t size, uint32_t least);

}  // namespace needlepoint::emulator
