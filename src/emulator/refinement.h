// Which slot counts a key in one window: the table's pins, zoomed prefixes and skips.
#pragma once

#include <algorithm>
#include <vector>

#include "base/hash.h"
#include "emulator/host_loans.h"
#include "emulator/layout.h"
#include "emulator/pin_index.h"
#include "emulator/skip_list.h"

namespace needlepoint::emulator {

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

  const PinIndex& pin_index() const { return pin_index_; }

  // The slot of a pinned key, or kNoSlot.
  uint32_t PinOf(uint32_t region, Words key, uint64_t key_hash) const {
    return pin_index_.Find(region, regions_[region], key, key_hash);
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
  std::vector<uint32_t> KeysOnLoan() const;  // End to end.
  void AddPins(std::span<const Pin> own);
  void Zoom(const Prefix& prefix);

  // Follows zoomed prefixes down to at most `length` bits.
  Cell Descend(const uint32_t* address, int length) const;

  const TableLayout& layout_;
  std::vector<RegionLayout> regions_;
  SkipList skips_;
  std::vector<Loan> loans_;
  std::vector<Prefix> row_zooms_;
  PinIndex pin_index_;
  std::vector<uint32_t> pin_slots_;  // In order.
  std::vector<uint32_t> pin_keys_;   // Likewise.

  uint32_t zoom_word_ = 0;
  uint32_t cells_taken_ = 0;
  std::vector<uint32_t> blocks_;  // By cell: the first cell of the block under it, or 0.
};

}  // namespace needlepoint::emulator
