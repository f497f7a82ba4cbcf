// Which slot counts a key in one window: the table's pins, zoomed prefixes and skips.
#pragma once

#include <algorithm>
#include <vector>

#include "base/hash.h"
#include "emulator/host_loans.h"
#include "emulator/layout.h"
#include "emulator/skip_list.h"

namespace needlepoint::emulator {

inline constexpr uint32_t kNoSlot = ~0U;

// The half of a key's hash that does not pick its cell. It finds the key's pin, and its top bits
// are the key's fingerprint, which is never 0.
inline constexpr uint32_t kLowestTag = 1U << (32 - program::kFingerprintBits);
constexpr uint32_t TagOf(uint64_t key_hash) {
  return std::max<uint32_t>(key_hash >> 32, kLowestTag);
}

// Immutable. The layout outlives it.
class Refinement {
 public:
  struct Pin {
    uint32_t region = 0;
    Words key;
  };

  // Takes pins and zooms in order, while there is room. A prefix must come after its wider levels.
  Refinement(const TableLayout& layout, std::span<const Pin> pins, std::span<const Prefix> zooms,
             SkipList skips, std::vector<Loan> loans);

  Refinement(const Refinement&) = delete;
  Refinement& operator=(const Refinement&) = delete;

  const std::vector<RegionLayout>& regions() const { return regions_; }
  const SkipList& skips() const { return skips_; }
  const std::vector<Loan>& loans() const { return loans_; }
  const std::vector<Prefix>& row_zooms() const { return row_zooms_; }  // Of its prefix row.
  uint32_t slots() const { return regions_.back().EndSlot(); }
  bool Zooms() const { return !blocks_.empty(); }

  // Each pinned key's tag sets two bits of one word: its lowest five bits number one, the next five
  // the other, and the rest the word. Its size is a power of 2.
  Words pin_filter() const { return filter_; }
  static constexpr int kFilterWordShift = 10;

  // A key's search starts at the bucket to which its tag spreads. An empty one's slot is kNoSlot.
  Words pin_entries() const { return entries_; }
  uint32_t pin_buckets() const { return buckets_; }
  static constexpr size_t kEntryHeader = 2;  // The slot and the region come before the key.

  // The slot of a pinned key, or kNoSlot.
  template <size_t kExtent>
  uint32_t PinOf(uint32_t region, std::span<const uint32_t, kExtent> key, uint32_t tag) const {
    return entries_[Probe(region, key, tag)];
  }

  void PrefetchPin(uint32_t tag, size_t key_words) const {
    __builtin_prefetch(&entries_[Spread(tag, buckets_) * (kEntryHeader + key_words)]);
  }

  // Empty if the slot is a cell.
  Words KeyOfPin(uint32_t slot) const;

  struct Cell {
    uint32_t slot = 0;
    uint8_t zoom_length = 0;
  };
  Cell CellOf(uint32_t region, Words key, uint64_t key_hash) const;
  Cell ZoomedCellOf(Words key) const { return Descend(&key[zoom_word_], 128); }

  int64_t Bytes() const;

 private:
  // Where the key's entry is, or would go.
  template <size_t kExtent>
  size_t Probe(uint32_t region, std::span<const uint32_t, kExtent> key, uint32_t tag) const {
    for (uint32_t bucket = Spread(tag, buckets_);; ++bucket) {
      const size_t at = bucket * (kEntryHeader + key.size());
      uint32_t differs = entries_[at + 1] ^ region;
      for (size_t w = 0; w < key.size(); ++w) differs |= entries_[at + kEntryHeader + w] ^ key[w];
      if (differs == 0 || entries_[at] == kNoSlot) return at;
    }
  }

  std::vector<program::Key> KeysOnLoan() const;
  void AddPins(std::span<const Pin> own);
  void Zoom(const Prefix& prefix);

  // Follows zoomed prefixes down to at most `length` bits.
  Cell Descend(const uint32_t* address, int length) const;

  const TableLayout& layout_;
  std::vector<RegionLayout> regions_;
  SkipList skips_;
  std::vector<Loan> loans_;
  std::vector<Prefix> row_zooms_;
  uint32_t buckets_ = 0;
  std::vector<uint32_t> filter_;
  std::vector<uint32_t> entries_;  // Linear probing, with a tail in place of wrapping round.

  std::vector<uint32_t> pin_slots_;        // In order.
  std::vector<const uint32_t*> pin_keys_;  // Likewise, in `entries_`.

  uint32_t zoom_word_ = 0;
  uint32_t cells_taken_ = 0;
  std::vector<uint32_t> blocks_;  // By cell: the first cell of the block under it, or 0.
};

}  // namespace needlepoint::emulator
