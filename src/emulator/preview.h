// An early reading of the open window. It names keys that have become heavy, in time to pin them
// for the next window. It proves nothing, so no result rests on it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "emulator/by_slot.h"
#include "emulator/refinement.h"
#include "emulator/slot_entries.h"
#include "program/readout.h"

namespace needlepoint::emulator {

// An entry with fewer packets tells too little about the rest of the window.
inline constexpr uint64_t kFewestPreviewedPackets = 8;
// A flood drains a table's meters at once, so the latest spills are those that show it.
inline constexpr size_t kPreviewedSpills = 32'768;

// What one table's pins counted in a window.
struct PinnedPackets {
  std::shared_ptr<const Refinement> refinement;
  std::vector<std::pair<uint32_t, uint64_t>> by_slot;  // In order. Those that a packet reached.
};

// The cells and pins of one table that have enough packets, in the order of their slots.
struct TablePreview {
  struct Contents {
    EntryRows rows;
    std::vector<uint32_t> spills;  // The latest; see SpillWords.
    std::vector<uint64_t> pairs;   // By region, if it has skip entries; see TableState::Pairs.
  };
  struct FrequentKey {
    program::Key key;
    double share = 0;  // Of its cell's spills, less the incumbent's.
  };
  std::shared_ptr<const Refinement> refinement;
  Contents contents;
  // These are made when a look first needs them.
  std::optional<BySlot> spills;
  absl::flat_hash_map<uint32_t, std::vector<FrequentKey>> frequent;  // By cell.
};

// The packets in each view's cells in the last window. If it can skip elements, those count too.
using PairsByTap = absl::flat_hash_map<uint64_t, uint64_t>;

// What a preview compares with, to tell a leap.
struct LastWindow {
  // By table, and null for an anonymous one. Empty in a program's first window.
  std::vector<std::shared_ptr<const PinnedPackets>> pins;
  PairsByTap pairs;
};

class Preview {
 public:
  Preview(std::shared_ptr<const ProgramLayout> layout, std::vector<TablePreview> tables,
          LastWindow last)
      : layout_(std::move(layout)), tables_(std::move(tables)), last_(std::move(last)) {}

  const TablePreview& table(size_t index) const { return tables_[index]; }

  // Takes in that of other tables.
  void Include(Preview other) { others_.push_back(std::move(other)); }

  // Answers the ask's looks. Safe on any ask; a look that makes no sense finds nothing.
  std::optional<program::Section> Answer(const program::Ask& ask);

 private:
  std::shared_ptr<const ProgramLayout> layout_;
  std::vector<TablePreview> tables_;
  LastWindow last_;
  std::vector<Preview> others_;
};

}  // namespace needlepoint::emulator
