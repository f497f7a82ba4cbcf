// One table's registers and spills, as the agent keeps them after the window.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "emulator/prefix_row.h"
#include "emulator/refinement.h"
#include "emulator/slot_entries.h"
#include "program/readout.h"

namespace needlepoint::emulator {

// A spill is a row of words: its slot, its key, and then by the table's kind its counts (two words
// each), its element, or its packet with the offset and length of its payload.
uint32_t SpillWords(const TableLayout& layout);

// Holds only the slots that a packet reached, as entries; see EntryRows. A cell's spills
// are all under its first entry.
class SealedTable {
 public:
  struct Contents {
    EntryRows rows;
    std::vector<uint32_t> spills;  // Oldest first; a spill's serial is its row.
    uint32_t slot_spills = 0;      // The last so many were read from KeySlots, and passed no meter.
    std::string payloads;
    uint64_t sample_seed = 0;
    std::vector<uint64_t> spills_wanted;  // By region; empty if there is no entry.
    std::vector<uint64_t> skip_hits;      // By entry of the skip list.
    std::vector<uint64_t> thin_pairs;     // See SpillMeters.
    PrefixCounts prefixes;
    uint32_t claimed_blocks = 0;  // Of the host rows.
  };
  struct Entries {
    uint32_t first = 0;
    uint32_t end = 0;
  };

  SealedTable(const TableLayout& layout, std::shared_ptr<const Refinement> refinement,
              Contents contents);

  const TableLayout& layout() const { return layout_; }
  const Refinement& refinement() const { return *refinement_; }
  const std::shared_ptr<const Refinement>& shared_refinement() const { return refinement_; }
  const Contents& contents() const { return contents_; }

  Entries EntriesOf(uint32_t region) const;
  Entries EntriesIn(uint32_t first_slot, uint32_t end_slot) const;
  // The region's pinned entries whose keys hash to these cells, counted from the region's first.
  void AppendPinsOf(uint32_t region, uint32_t first_cell, uint32_t end_cell,
                    std::vector<Entries>& runs);
  std::optional<uint32_t> EntryAt(uint32_t slot) const;  // Its first.
  // Of the entries of a cell, the key's, or else the first again.
  uint32_t EntryFor(uint32_t first, Words key) const;

  uint32_t SlotOf(uint32_t entry) const { return contents_.rows.slots[entry]; }
  // Empty for an anonymous cell.
  Words KeyOf(uint32_t entry) const {
    if (layout_.table.anonymous) return refinement_->KeyOfPin(SlotOf(entry));
    return Words(contents_.rows.keys).subspan(size_t{entry} * layout_.key_words, layout_.key_words);
  }
  uint64_t Total(uint32_t entry, uint32_t measure) const {
    return contents_.rows.totals[size_t{entry} * layout_.measures + measure];
  }
  // The total, or kUnbounded if it is saturated.
  uint64_t Most(uint32_t entry, uint32_t measure) const {
    const uint64_t total = Total(entry, measure);
    return total == layout_.Ceiling(measure) ? program::kUnbounded : total;
  }
  // For readers of the view, in whose regions the entry's is at `position`.
  program::Key NameOf(uint32_t entry, const program::View& view, uint32_t position) const;
  uint64_t Counted(uint32_t entry, uint32_t measure) const {
    if (layout_.table.anonymous) return KeyOf(entry).empty() ? 0 : Total(entry, measure);
    return contents_.rows.counted[size_t{entry} * layout_.measures + measure];
  }
  // Those of a cell's entries add up to its total.
  uint64_t ShareOfCell(uint32_t entry, uint32_t measure) const {
    return contents_.rows.Repeats(entry) ? Counted(entry, measure) : Most(entry, measure);
  }
  bool IsWhole(uint32_t entry) const;
  // The region has lost no pair whose hash is under this.
  uint64_t WholeBelow(uint32_t region);
  uint64_t SpillsWanted(uint32_t region) const {
    return contents_.spills_wanted.empty() ? 0 : contents_.spills_wanted[region];
  }
  std::span<const uint64_t> skip_hits() const { return contents_.skip_hits; }

  // Serials, entry after entry, and in each the oldest first.
  Words SpillsOf(Entries entries) const;
  Words SpillsOf(uint32_t entry, Words key);
  uint32_t CountMetered(Entries entries) const;  // Their spills, but for those read from slots.
  // Spills lie in the order of their times, so a walk through a list of serials calls this at each.
  void PrefetchAhead(const uint32_t& serial, Words list) const {
    constexpr size_t kAhead = 12;
    const size_t next = std::min<size_t>(&serial - list.data() + kAhead, list.size() - 1);
    __builtin_prefetch(Row(list[next]).data());
  }
  Words KeyOfSpill(uint32_t serial) const { return Row(serial).subspan(1, layout_.key_words); }
  Words TailOfSpill(uint32_t serial) const { return Row(serial).subspan(1 + layout_.key_words); }
  uint64_t HashOfSpill(uint32_t serial) const;  // Of a kDistinct table, like the next.
  bool IsInSample(uint32_t serial, int sample_shift) const;
  program::Spill ReadSpill(uint32_t serial) const;
  program::CarriedValues ReadMirrored(uint32_t serial, const Topology& names) const;

  int64_t Bytes() const;

 private:
  struct PinInCell {
    uint32_t cell;
    uint32_t entry;
  };

  Words Row(uint32_t serial) const {
    return Words(contents_.spills).subspan(size_t{serial} * spill_words_, spill_words_);
  }

  uint32_t FirstEntryFrom(uint32_t slot) const;

  const TableLayout& layout_;
  std::shared_ptr<const Refinement> refinement_;
  Contents contents_;
  uint32_t spill_words_;
  int block_shift_ = 0;                // Of a slot, to give its block.
  std::vector<uint32_t> first_entry_;  // By block, and one more.
  std::vector<uint32_t> first_spill_;  // By entry, and one more: where it starts in `by_entry_`.
  std::vector<uint32_t> by_entry_;
  std::vector<bool> all_held_;  // By entry: the spills account for all that was meant to spill.
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> by_key_;    // An entry's, sorted on demand.
  absl::flat_hash_map<uint32_t, std::vector<PinInCell>> by_cell_;  // A region's, likewise.
  absl::flat_hash_map<uint32_t, uint64_t> whole_below_;            // By region, likewise.
};

}  // namespace needlepoint::emulator
