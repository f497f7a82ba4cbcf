// What a reader can ask of a sealed window, and what it gets back.
//
// An entry is a pinned key's counter or a cell. Every entry belongs to a cell: a pinned key to the
// one that it would hash to. Cells are named by any key that falls in them, and in an
// anonymous table also by a CellName; such a cell has no incumbent, so all of it is `rest`.
//
// Cutoffs apply to one measure, a count or a sum, and are in unsampled units: a value is over a
// cutoff if (value << sample_shift) > cutoff. A saturated counter is over any, and at a cutoff of 0
// so is any entry that a packet reached. Readings themselves are not scaled.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "pipeline/mirrored.h"
#include "pipeline/program.h"

namespace needlepoint::pipeline {

using Counts = absl::InlinedVector<uint64_t, 2>;  // One for each measure.

inline constexpr uint64_t kUnbounded = ~uint64_t{0};

// A set of a view's regions, by their positions in it. Past kSlices, several share a bit.
using Slices = uint64_t;
inline constexpr size_t kSlices = 64;
inline constexpr Slices kAllSlices = ~Slices{0};
constexpr Slices SliceOf(size_t position) { return Slices{1} << position % kSlices; }

struct Cutoff {
  Key key;
  uint64_t value = 0;
};

// Asks for held spills, oldest first.
struct Fetch {
  enum class Of : uint8_t { kView, kCell, kKey };
  Of of = Of::kView;  // kCell leaves out the spills of pinned keys.
  Key key;
  uint32_t skip = 0;   // Of the selection, before `known` is applied.
  uint32_t limit = 0;  // Of those sent.
  // Elements not to send. If there are any, nor is an element sent twice.
  std::vector<Key> known;
  uint8_t sample_shift = 0;  // kDistinct: only the pairs in this thinner sample.
  uint8_t except_shift = 0;  // Above 0: and not those in this still thinner one.
};

struct Ask {
  uint64_t view = 0;
  Window window = 0;
  uint32_t limit = 0;  // Records in all: entries first, then keys, then spills.
  uint8_t measure = 0;
  bool summary = false;  // Send a section even with no record, if any packet reached the view.

  // Lists the entries whose total is over their cell's cutoff, largest first.
  // This one is for cells not named below. kUnbounded lists none, saturated or not.
  uint64_t cutoff = kUnbounded;
  // Other regions are left out of lists, summaries and the view's spills.
  Slices slices = kAllSlices;
  std::vector<Cutoff> cell_cutoffs;
  std::vector<Key> except;  // Entries, by Reading::key, that the reader has.

  // Reads each key, in order, whose upper bound (counted + rest, of its cell or pin) is over its
  // cutoff. A key is left out if the switch is sure that it did not see it.
  std::vector<Cutoff> probes;

  std::vector<Fetch> fetches;

  // A measure of its size.
  int64_t Items() const {
    size_t items = 1 + cell_cutoffs.size() + except.size() + probes.size();
    for (const Fetch& fetch : fetches) items += 1 + fetch.known.size();
    return static_cast<int64_t>(items);
  }
};

struct Reading {
  Key key;         // The pinned key, the incumbent or the probed key.
  Counts counted;  // Under that key's name. A count of 0 makes the others meaningless.
  // The cell's totals less its incumbent's, spilled or not: an upper bound on what else any key in
  // the cell has. Empty for a pinned key. kUnbounded where a counter is saturated, also for a
  // pinned key. For min and max, that of the whole cell.
  Counts rest;
  bool pinned = false;
  uint32_t spills = 0;  // Held for the entry; for a probe, for the key.
  // No spill of it was thinned out or dropped. Then a kReduce key's true value is `counted` plus
  // its spills, and a kDistinct key's spills hold all its sampled elements.
  bool whole = false;
  uint8_t zoom_length = 0;  // The cell's, in a table with zoom levels.
  // Of a pinned or probed key's spills, in a sampled region with a reserve: those in its sample.
  uint32_t spills_in_reserve = 0;
};

struct Spill {
  uint32_t serial = 0;  // Unique in its table, window and switch.
  Key key;
  Counts counts;  // kReduce
  Key element;    // kDistinct
  bool pinned = false;
};

// The answer to one Ask. It is left out if it would be kComplete and hold no record, with nothing
// cut off and no summary but of an empty view: silence then means that everything is within its
// cutoff.
struct Section {
  enum class State : uint8_t {
    kComplete,
    kPartial,  // The switch missed some of the window's packets: readings are only lower bounds.
    kUnknown,  // It does not have the window or the view.
  };
  uint32_t ask = 0;  // Index in the request.
  State state = State::kComplete;

  std::vector<Reading> entries;
  uint32_t more_entries = 0;  // Over their cutoff, but cut off by the limit.
  uint64_t withheld = 0;      // The largest of those, in unsampled units; may be kUnbounded.
  // A cutoff that would have listed the same, in the cells that have none of their own. Where a
  // packet is larger than the cutoff, it is often 0, and nothing is left to ask.
  uint64_t largest_unlisted = kUnbounded;
  std::vector<Reading> keys;
  uint32_t probes_done = 0;  // Those after were cut off.
  std::vector<Spill> spills;
  Mirrored mirrored;  // The spills of a kMirror table.
  uint32_t fetches_done = 0;

  // Of the whole view; set if `summary`.
  uint64_t packets = 0;        // The first measure, unscaled.
  uint64_t cell_volume = 0;    // The asked measure in cells (not pins), in unsampled units.
  uint32_t entries_used = 0;   // That a packet reached.
  uint64_t spills_wanted = 0;  // After thinning, before the meter.
  uint32_t spills_held = 0;
  bool spills_whole = false;

  // Each record is a tuple, and so is the section itself.
  int64_t Tuples() const {
    return static_cast<int64_t>(1 + entries.size() + keys.size() + spills.size() + mirrored.count);
  }
};

// Asks for keys to be pinned, or prefixes zoomed into, most important first. They add to those that
// the tap has, pushing out the least recently asked for, so repeats and losses are harmless.
struct Focus {
  uint64_t tap = 0;
  std::vector<Key> pins;
  std::vector<Prefix> zooms;
};

}  // namespace needlepoint::pipeline
