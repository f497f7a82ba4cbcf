// All that the switches have said about one keyed view in one window, and all that their silence
// has proved. It records facts and adds them up; what to ask next is decided elsewhere.
//
// A record keeps what each switch said, to bound what the others withheld. A switch that lists its
// whole view withholds nothing, so there an entry with no rest is only added to its key's sums, and
// most keys of such a view never get a record.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <boost/container/deque.hpp>
#include <map>
#include <optional>
#include <vector>

#include "fetch/by_switch.h"
#include "fetch/key_table.h"
#include "fetch/tally.h"
#include "fetch/view_map.h"

namespace needlepoint::fetch {

// Records stay where they are, and lie side by side: std::deque would allocate each by itself.
template <typename T>
using Records =
    boost::container::deque<T, void,
                            boost::container::deque_options_t<boost::container::block_size<32>>>;

// Spills that a switch holds for a cell or a key.
struct Held {
  uint32_t count = 0;
  uint32_t fetched = 0;  // From the oldest on.
  bool whole = false;
  std::optional<program::ThinnerSpills> thinner;  // A key's; see Reading.
  uint32_t Left() const { return count - std::min(count, fetched); }
};

struct CellRecord {
  struct AtSwitch {
    Counts rest;           // Empty until it is read.
    Counts unexplained;    // `rest`, less what is known to belong to named keys.
    bool listed = false;   // Its incumbent is known.
    uint64_t largest = 0;  // Of the listed entries, in the cutoffs' measure.
    Held spills;
  };
  CellId id;
  program::Key name;
  uint32_t index = 0;
  int shift = 0;  // By which its region samples.
  BySwitch<AtSwitch> at;
  // No entry of the cell that was not listed is over this. If there is none: the switch's own.
  BySwitch<uint64_t> cutoffs;
  bool read = false;
  bool stale = false;  // Something was learned of it, or of a key in it, since it was settled.
  std::vector<CellRecord*> parents;         // The wider cells of a table that zooms.
  absl::InlinedVector<KeyRecord*, 2> keys;  // Those of which it is the finest.
  Counts unnamed;                           // The most that a key with no record can have.
  RunningTotal unnamed_parts;
  int tightenings = 0;
  int open_keys = 0;  // Unpinned ones that still matter, as the reader last counted.
  bool cleared =
      false;  // A draw has shown that its keys with no record are within the quiet bound.

  // Its own record at the switch if it has been read there, or else a wider cell's that has.
  const AtSwitch* ReadAt(uint32_t s) const;
  AtSwitch* ReadAt(uint32_t s) { return const_cast<AtSwitch*>(std::as_const(*this).ReadAt(s)); }
};

inline const CellRecord::AtSwitch* CellRecord::ReadAt(uint32_t s) const {
  const auto read = [&](const CellRecord& level) {
    const AtSwitch* found = level.at.Find(s);
    return found != nullptr && !found->rest.empty() ? found : nullptr;
  };
  const AtSwitch* found = read(*this);
  for (size_t i = 0; found == nullptr && i < parents.size(); ++i) found = read(*parents[i]);
  return found;
}

struct KeyRecord {
  struct AtSwitch {
    Counts counted;       // Empty until it is read.
    Counts pin_overflow;  // Not empty if the key is pinned.
    Counts spilled;
    uint32_t spills_seen = 0;
    bool listed = false;       // It has an entry of its own, and that was read.
    bool probed = false;       // It was read, whether in a list or by name.
    bool pinned = false;       // A spill can tell before it is read.
    bool drained = false;      // Every spill that it holds was fetched, or is a repeat.
    bool lossless = false;     // And it holds all that there were.
    uint8_t sample_taken = 0;  // Above 0: the same for the spills in this sample.
    Held spills;               // Known once it is read.
  };
  program::Key key;
  uint32_t index = 0;
  uint32_t row = 0;            // In the KeyTable.
  int shift = 0;               // Its cell's.
  CellRecord* cell = nullptr;  // The finest; none if the key lies outside the view.
  BySwitch<AtSwitch> at;
  std::vector<uint64_t> cutoffs;  // By switch, or empty. A probe showed that it is not over this.
  absl::flat_hash_set<program::Key> elements;
  Estimate estimate;    // In samples, if the region samples.
  uint64_t weight = 0;  // What was counted under its name, in the cutoffs' measure.
  bool occurs = false;  // It certainly has a packet.

  // The rest is the reader's.
  int tightenings = 0;
  int fetches = 0;
  bool read_in_full = false;
  bool likely_pinned = false;  // A pinned key shows no sign of that where it has no packets.
  bool watched = false;        // In the next window.
  bool cleared = false;        // It is within the quiet bound, whatever its estimate allows.
  double drawn = 0;            // Its elements, as a draw suggests; 0 if none has.
  bool awaits_draw = false;    // As its latest proposal has it.
  bool has_row = false;        // In the answer, for certain.
  int sample_shift = 0;        // Above 0 once elements of a thinner sample have been asked for.
  int64_t in_sample = 0;       // Of `elements`.
  size_t elements_counted = 0;
  int64_t fewest = 0;        // The most that its elements have proved it to have.
  int64_t likely_under = 0;  // A bound worth trying to prove, if the reader has none of its own.
  double likely_share = 1;   // Of the key, at those below.
  std::vector<uint32_t> likely_at;  // Switches to try first, where another view saw most of it.

  // At any switch, as far as is known.
  bool IsPinned() const {
    return std::ranges::any_of(at, [](const auto& entry) { return entry.second.pinned; });
  }
  bool SeemsPinned() const { return likely_pinned || IsPinned(); }
  uint64_t CutoffAt(uint32_t s) const { return cutoffs.empty() ? program::kUnbounded : cutoffs[s]; }
};

class Ledger {
 public:
  struct Listed {
    program::Key key;
    uint64_t value = 0;  // As cutoffs measure it.
  };
  struct Source {
    uint64_t cutoff = program::kUnbounded;  // No entry that was not listed is over this.
    uint32_t more_entries = 0;              // Cut off from the last scan.
    uint32_t entries_found = 0;             // By the first scan, sent or not.
    bool scanned = false;
    std::vector<CellRecord*> cells;  // Those with a cutoff of their own here.
    std::vector<Listed> listed;
    absl::flat_hash_set<uint32_t> serials;
    std::vector<program::Reading> deferred;  // The last of `listed`, until the rest have come.
    bool summed = false;  // It listed everything, and its exact entries went into sums.
  };

  // `map` must outlive it.
  Ledger(const ViewMap& map, uint8_t measure, size_t switches, bounds::Ceilings ceilings);

  // `section` is empty if the switch left it out.
  void Absorb(uint32_t switch_index, const program::Ask& ask, const program::Section& section);

  // Have the ask list the entries over `cutoff` that were not sent before. Cells come first.
  void AskForCell(const CellRecord& cell, uint32_t s, uint64_t cutoff, program::Ask& ask) const;
  void AskForView(uint32_t s, uint64_t cutoff, program::Ask& ask) const;

  // Gives the key a record.
  KeyRecord& Track(const program::Key& key);
  bool Tracks(const program::Key& key) const { return table_.FindRecord(key) != nullptr; }
  CellRecord* CellNamed(const program::Key& key);

  // Brings every estimate up to date. What an `absent` switch has not shown is taken not to exist.
  // Afterwards a key with sums but no record has at most `negligible`, in the cutoffs' measure; if
  // that is not given, it has exactly its sums.
  void Settle(const std::vector<bool>& absent, std::optional<int64_t> negligible);

  // The part of Settle that Unrecorded needs.
  void SettleSilences(const std::vector<bool>& absent);

  // The most that a key can have in a cell with no record.
  Counts Unrecorded(int shift) const { return tally_.Total(silences_.at(shift)); }

  // Of a key's spills at a switch, those that have been fetched or are known to be repeats.
  static uint32_t SpillsAccounted(const KeyRecord::AtSwitch& at);

  uint64_t CutoffAt(const CellRecord& cell, uint32_t switch_index) const {
    return cell.cutoffs.ValueOr(switch_index, sources_[switch_index].cutoff);
  }
  Counts UnnamedAt(const CellRecord& cell, uint32_t switch_index) const;
  Counts UnseenAt(const KeyRecord& key, uint32_t switch_index) const;
  // One measure of UnseenAt. Quick at a switch that has only been silent, as most have.
  uint64_t UnseenAt(const KeyRecord& key, uint32_t switch_index, size_t measure) const;

  const ViewMap& map() const { return map_; }
  const Tally& tally() const { return tally_; }
  uint8_t measure() const { return measure_; }
  bool IsDistinct() const { return map_.table().kind == program::TableKind::kDistinct; }
  const std::vector<Source>& sources() const { return sources_; }
  const KeyTable& table() const { return table_; }
  Records<CellRecord>& cells() { return cells_; }
  Records<KeyRecord>& keys() { return keys_; }
  const Records<CellRecord>& cells() const { return cells_; }
  const Records<KeyRecord>& keys() const { return keys_; }

 private:
  // ledger.cc
  bool IsBulk(uint32_t s, const program::Ask& ask, const program::Section& section) const;
  void AbsorbBulk(uint32_t s, const program::Section& section);
  void AbsorbDeferred(uint32_t s);
  void AbsorbEntries(uint32_t s, std::span<const program::Reading> entries, bool sum);
  void AbsorbCutoffs(uint32_t s, const program::Ask& ask, const program::Section& section);
  void AbsorbProbes(uint32_t s, const program::Ask& ask, const program::Section& section);
  void AbsorbSpills(uint32_t s, const program::Section& section);
  void AbsorbFetches(uint32_t s, const program::Ask& ask, const program::Section& section);
  void AbsorbAnonymous(uint32_t s, const program::Reading& entry);
  void AbsorbReading(uint32_t s, const program::Reading& reading, uint32_t row, bool probed);
  void NoteListed(uint32_t s, const program::Reading& entry, int shift);
  bool HasRead(uint32_t row, uint32_t s) const;
  bool IsExact(const program::Reading& reading) const;
  KeyRecord& RecordAt(uint32_t row);
  CellRecord* Record(const CellId& id, const program::Key& name);
  const CellRecord* Find(const CellId& id) const;
  void MarkStale(CellRecord& cell);

  // ledger_bounds.cc
  // Whether nothing but cutoffs is known of the key and its cell there.
  bool IsSilent(const KeyRecord& key, uint32_t s) const;
  // Whether all its unpinned keys' pairs have come, though their repeats may not have.
  bool HasEveryPair(const CellRecord::AtSwitch& at) const {
    return IsDistinct() && !map_.Zooms() && at.spills.whole && at.spills.fetched > 0 &&
           at.spills.Left() == 0;
  }
  void Explain(const KeyRecord& key);
  void SettleCell(CellRecord& cell);
  void SettleKey(KeyRecord& key);
  void SettleStale();
  bool NeedsRecord(uint32_t row, const Counts& unrecorded) const;

  const ViewMap& map_;
  const uint8_t measure_;
  const Tally tally_;
  std::vector<Source> sources_;
  Records<CellRecord> cells_;
  Records<KeyRecord> keys_;
  bounds::HashIndex cell_index_;
  KeyTable table_;
  KeyRecord stray_;  // Stands for whatever is not a key at all.
  // By their place in the last ask. Most switches are asked about the same keys in the same order.
  std::vector<KeyRecord*> probed_;

  std::vector<CellRecord*> stale_;
  bool all_stale_ = true;  // A silence has changed, and every estimate rests on those.
  std::vector<bool> absent_;
  std::optional<int64_t> negligible_;
  std::map<int, RunningTotal> silences_;  // Of all present switches, by sample shift.
};

}  // namespace needlepoint::fetch
