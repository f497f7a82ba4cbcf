// Finds a pinned key's slot with two lookups and no branch, by a perfect hash.
//
// A key's hash and region pick a bucket. Each bucket has a displacement, which was chosen so that
// its keys get entries of their own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "emulator/layout.h"

namespace needlepoint::emulator {

inline constexpr uint32_t kNoSlot = ~0U;

// The half of a key's hash that does not pick its cell. Its top bits are the key's fingerprint,
// which is never 0.
inline constexpr uint32_t kLowestTag = 1U << (32 - program::kFingerprintBits);
constexpr uint32_t TagOf(uint64_t key_hash) {
  return std::max<uint32_t>(key_hash >> 32, kLowestTag);
}

class PinIndex {
 public:
  struct Pin {
    uint32_t region = 0;
    Words key;
    uint64_t hash = 0;
    uint32_t slot = 0;
  };

  PinIndex() = default;
  PinIndex(std::span<const Pin> pins, size_t key_words);  // No two have one region and key.

  // The slot of the key, or kNoSlot. `layout` is that of the region.
  uint32_t Find(uint32_t region, const RegionLayout& layout, Words key, uint64_t hash) const;

  int64_t Bytes() const;

  // What follows is for PlaceUpdates, which does the same in vectors.
  static constexpr uint32_t kScramble = 0x9e3779b1;
  uint32_t size() const { return size_; }  // In entries. It is 0 if there is no pin.
  int bucket_shift() const { return bucket_shift_; }
  std::span<const uint16_t> displacements() const { return displacements_; }
  // Each is a slot and then a key. A block can be read at any of their words.
  const uint32_t* entries() const { return entries_.data(); }
  // Whether some pins have no entry, so that only Find finds them.
  bool overflows() const { return !overflow_.empty(); }

 private:
  static uint32_t Salted(uint32_t region, uint64_t hash) {
    return TagOf(hash) + region * kScramble;
  }
  uint32_t BucketOf(uint32_t region, uint64_t hash) const {
    return Salted(region, hash) >> bucket_shift_;
  }
  static uint32_t Mixed(uint32_t region, uint64_t hash) {
    return static_cast<uint32_t>(hash) ^ Salted(region, hash);
  }
  uint32_t EntryOf(uint32_t mixed, uint32_t displacement) const {
    return Spread((mixed ^ displacement) * kScramble, size_);
  }

  // A displacement under which a bucket's pins all get free entries, which it marks as taken.
  std::optional<uint16_t> Seat(Words mixed, std::vector<uint8_t>& taken) const;

  size_t entry_words_ = 0;
  uint32_t size_ = 0;
  int bucket_shift_ = 31;
  std::vector<uint16_t> displacements_;
  std::vector<uint32_t> entries_;
  absl::flat_hash_map<std::pair<uint32_t, program::Key>, uint32_t> overflow_;
};

}  // namespace needlepoint::emulator
