// Sets of keys that err only by holding too many, and the operator that applies them.
#pragma once

#include <bit>
#include <memory>
#include <span>
#include <vector>

#include "base/hash.h"
#include "reference/operators.h"

namespace needlepoint::reference {

using Hashes = const uint64_t*;  // By row number.

// One wide multiplication, as every packet pays for it. A poor hash could only open more cells.
inline int64_t HashAddress(uint64_t high, uint64_t low) {
  const __uint128_t product =
      __uint128_t{high + std::rotl(low * kMixMultiplier, 32)} * kMixMultiplier;
  return static_cast<int64_t>(product ^ product >> 64);
}

// A scope may offer an address column's hashes ready made, under this name.
inline std::string HashColumnName(std::string_view column) {
  return "hash of " + std::string(column);
}

// Hashes one or more values of each row. Equal values hash alike, whichever expressions give them.
// A row that lacks a value gets any hash.
class RowHasher {
 public:
  RowHasher(const std::vector<query::Item>& items, const Scope& input);

  // Valid until the next call.
  Hashes Hash(const Selection& rows);

 private:
  ExpressionList value_hashes_;
  std::array<uint64_t, kChunkRows> combined_;
};

// Keys are hashed into cells, and a key passes if its cell is open.
class KeyFilter {
 public:
  // All closed. `cells` is a power of two.
  explicit KeyFilter(size_t cells) : cells_(cells), open_((cells + kWordBits - 1) / kWordBits) {}

  size_t cells() const { return cells_; }
  size_t open_cells() const { return open_cells_; }

  size_t CellOf(uint64_t key_hash) const { return key_hash & (cells_ - 1); }
  bool Passes(uint64_t key_hash) const {
    return (open_[CellOf(key_hash) / kWordBits] >> (CellOf(key_hash) % kWordBits) & 1) != 0;
  }
  void Open(uint64_t key_hash) {
    open_cells_ += Passes(key_hash) ? 0 : 1;
    open_[CellOf(key_hash) / kWordBits] |= uint64_t{1} << (CellOf(key_hash) % kWordBits);
  }

 private:
  static constexpr size_t kWordBits = 64;

  size_t cells_;
  std::vector<uint64_t> open_;
  size_t open_cells_ = 0;
};

bool PassesAll(std::span<const KeyFilter> key_filters, uint64_t key_hash);

// Keeps the rows whose keys pass every key filter.
void KeepPassing(std::span<const KeyFilter> key_filters, Hashes keys, Selection& rows);

// Whether no key can pass them all, because one has no open cell.
bool PassNothing(std::span<const KeyFilter> key_filters);

// The key filters and `input` must outlive the operator.
std::unique_ptr<Operator> MakeGate(const std::vector<query::Item>& keys,
                                   std::span<const KeyFilter> key_filters, const Scope& input);

}  // namespace needlepoint::reference
