// Tests on the fields of a whole batch at once, with the widest vectors that the CPU has.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "packet/packet.h"
#include "program/program.h"

namespace needlepoint::emulator {

// A bit for each packet of a batch.
struct alignas(64) PacketMask {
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

  [[gnu::always_inline]] PacketMask operator&(PacketMask other) const {
    for (uint32_t w = 0; w < kWords; ++w) other.words[w] &= words[w];
    return other;
  }
  [[gnu::always_inline]] PacketMask operator|(PacketMask other) const {
    for (uint32_t w = 0; w < kWords; ++w) other.words[w] |= words[w];
    return other;
  }
  [[gnu::always_inline]] PacketMask Without(PacketMask other) const {
    for (uint32_t w = 0; w < kWords; ++w) other.words[w] = words[w] & ~other.words[w];
    return other;
  }

  bool Any() const {
    uint64_t any = 0;
#pragma GCC unroll 8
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

// Passes if a packet's word, under `mask`, lies in one of the ranges, which ascend and are
// disjoint.
struct WordTest {
  uint8_t word = kPresentWord;
  uint32_t mask = 0;
  std::vector<program::Test::Range> ranges;
  auto operator<=>(const WordTest&) const = default;
};

// Fills the columns, and a mask for each test. What lies past the batch's size means nothing.
void ScanBatch(const PacketBatch& batch, std::span<const WordTest> tests, Columns& columns,
               PacketMask* passed);

// Holds if the packet passes both tests, the first being for a field's presence; or if negated,
// otherwise.
struct Literal {
  uint32_t present = 0;
  uint32_t test = 0;
  bool negated = false;
};

// Holds if all of `required` do, and all of some rule.
struct Formula {
  std::vector<Literal> required;
  std::vector<std::vector<Literal>> rules;
};

// Sets a mask for each formula: the packets of `among` for which it holds.
void Evaluate(std::span<const Formula> formulas, const PacketMask* passed, const PacketMask& among,
              PacketMask* held);

// The earliest and the latest of a batch's times. Needs a packet.
std::pair<Nanos, Nanos> TimeSpan(const PacketBatch& batch);

// Lists the mask's bits, and returns how many there are.
uint32_t Select(const PacketMask& mask, Column& selection);

// The first `size` words that are at least `least`.
PacketMask AtLeast(const Column& words, uint32_t size, uint32_t least);

// Looks up each packet's address in the root of a trie; see AddressClasses. Lists the packets that
// reach a node, and returns how many they are.
inline constexpr uint32_t kTrieNode = 1U << 31;
inline constexpr uint32_t kTrieRootBits = 16;
uint32_t EnterTrie(const uint32_t* trie, const Column& addresses, const Column& presence,
                   uint32_t size, Column& reached, Column& at_nodes);

}  // namespace needlepoint::emulator
