// How operands are packed into keys, and keys hashed into cells.
#pragma once

#include <span>
#include <vector>

#include "base/hash.h"
#include "packet/packet.h"
#include "program/program.h"

namespace needlepoint::program {

// A number takes one word and an address one or four; one of either version takes five, the first
// being 1 for IPv6.
constexpr uint32_t WordsOf(const Operand& operand) {
  const FieldInfo& info = Info(operand.field);
  if (info.type != Type::kAddress) return 1;
  return info.present == kHasIp ? 5 : info.width / 32;
}

uint32_t WordsOf(std::span<const Operand> operands);

using KeyValues = absl::InlinedVector<Value, 2>;

// These need a key of WordsOf(operands) words.
KeyValues UnpackKey(std::span<const Operand> operands, std::span<const uint32_t> key,
                    const Topology& topology);
Prefix AddressIn(std::span<const Operand> operands, std::span<const uint32_t> key, size_t operand);

// The key of a packet that has all the fields.
Key PackKey(std::span<const Operand> operands, const PacketBatch& batch, uint32_t i);

// The key whose operand i has the value of operand sources[i] of `key`, cut to fit. None if it
// cannot hold that value.
std::optional<Key> ConvertKey(std::span<const Operand> from, const Key& key,
                              std::span<const Operand> to, std::span<const uint32_t> sources);

// The low half picks the cell; the high half is free for other uses.
inline uint64_t HashKey(std::span<const uint32_t> key, uint64_t secret) {
  return HashWords(key, secret);
}
inline uint32_t CellOf(uint64_t key_hash, const Region& region) {
  return Spread(static_cast<uint32_t>(key_hash), region.cells);
}

// A cell of an anonymous table. Its name stands for a key in an entry's Reading, in cell cutoffs,
// in exceptions and in the fetch of a cell. It is two words longer than the table's keys.
struct CellName {
  uint32_t position = 0;  // Of its region, in the view's.
  uint32_t cell = 0;      // As CellOf gives it.
};
Key MakeCellName(const Table& table, CellName name);
std::optional<CellName> ParseCellName(const Table& table, const Key& key);

// A kDistinct pair's hash is the same on every switch.
// Its top bits decide the sample, so a thinner sample lies within a thicker one.
constexpr uint64_t SampleSeed(uint64_t secret, Window window) { return Mix(secret, window); }
inline uint64_t HashPair(Key key, const Key& element, uint64_t sample_seed) {
  key.insert(key.end(), element.begin(), element.end());
  return HashWords(key, sample_seed);
}
constexpr bool IsSampled(uint64_t pair_hash, uint32_t sample_shift) {
  return (pair_hash >> 1 >> (63 - sample_shift)) == 0;
}

// The bits of a table's element that its key does not fix, such as a host's within its /24. It is 0
// unless they lie in one word, and can index a bitmap.
inline constexpr uint32_t kMostBitmapBits = 256;
uint32_t BitmapMask(const Table& table);

// Which key operand holds the table's route field, if it holds enough of it to tell the region.
std::optional<uint32_t> RoutedKey(const Table& table);

// Those that lie in no other, in order.
std::vector<Prefix> Outermost(std::vector<Prefix> prefixes);
// What the prefix has in common with such a list.
std::vector<Prefix> Overlap(const Prefix& prefix, std::span<const Prefix> outermost);

// Finds the longest route that contains an address. For use off the packet path.
class Router {
 public:
  explicit Router(std::vector<Route> routes);
  uint32_t RegionOf(const Prefix& address) const;

 private:
  std::vector<Route> routes_;      // Sorted.
  std::vector<uint32_t> parents_;  // The next wider route of each, or kNoRegion.
};

}  // namespace needlepoint::program
