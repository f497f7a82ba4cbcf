// What a reader can ask of a sealed window, and what it gets back.
//
// An entry is a pinned key's counter, a cell, or a key that stands out in its cell's slots. Every
// entry belongs to a cell: a key to the one that it hashes to. The total of an entry that is not
// pinned includes its cell's rest, so no key can have more. Cells are named by any key that falls
// in them, and in an anonymous table also by a CellName; such a cell has no incumbent, so all of it
// is `rest`.
//
// Cutoffs apply to one measure, a count or a sum, and are in unsampled units: a value is over a
// cutoff if (value << sample_shift) > cutoff. A saturated counter is over any, and at a cutoff of 0
// so is any entry that a packet reached. Readings themselves are not scaled.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/time.h"
#include "program/mirrored.h"
#include "program/program.h"

namespace needlepoint::program {

using Counts = absl::InlinedVector<uint64_t, 2>;  // One for each measure.

inline constexpr uint64_t kUnbounded = ~uint64_t{0};

// A set of parts of a view; see slices.h.
using Slices = uint64_t;
inline constexpr size_t kSlices = 64;
inline constexpr Slices kAllSlices = ~Slices{0};
constexpr Slices SliceOf(size_t index) { return Slices{1} << index % kSlices; }

// Totals of the slices that were asked for.
struct Summary {
  uint64_t packets = 0;        // The first measure, unscaled.
  uint64_t cell_volume = 0;    // The asked measure in cells (not pins), in unsampled units.
  uint32_t entries_used = 0;   // That a packet reached.
  uint64_t spills_wanted = 0;  // After thinning, before the meter.
  uint32_t spills_held = 0;    // Not those that are read from slots.
  bool spills_whole = true;
};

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
  // kKey: elements not to send. If there are any, or with `tell_loss`, nor is one sent twice.
  // kCell: keys whose spills not to send. With `tell_loss`, no pair's repeats are sent.
  std::vector<Key> known;
  uint8_t sample_shift = 0;  // kDistinct: only the pairs in this thinner sample, each once.
  uint8_t except_shift = 0;  // Above 0: and not those in this still thinner one.
  bool tell_loss = false;    // kKey: also read the key, if some of its spills may have been lost.
};

// Asks a kDistinct view for the held pairs whose secret hash lies in a range, each once and in the
// order of their hashes. Before them come the entries that may have lost such a pair.
struct Draw {
  uint64_t from = 0;   // Above 0 only to go on where a limit cut it off.
  uint64_t below = 0;  // At least 2^32.
  std::vector<Key>
      cells;  // If there are any: only these, with the pinned keys that belong to them.
  std::vector<Key> known;  // Keys whose pairs not to send.
  bool of_keys = false;    // `cells` are keys, and only their own pairs are wanted.
};

struct Drawn {
  Key key;                 // The pair's, or that which names the entry.
  uint64_t unspilled = 0;  // 0 for a pair. For an entry its total, less a known incumbent's count.
  bool pinned = false;     // Of an entry.
};

// Asks the open window's preview for keys of a view that seem to be over a cutoff, and are not
// pinned or have just leapt.
struct Look {
  uint64_t view = 0;
  uint8_t measure = 0;
  uint64_t cutoff = kUnbounded;
  uint32_t part = 0;  // The keys are divided by hash into `parts`.
  uint32_t parts = 1;
  std::vector<Key> known;  // Not to be sent.
  // It asks for hot elements instead, if the view's pairs have leapt by more than the cutoff.
  bool for_elements = false;
};

struct Sighting {
  uint32_t look = 0;  // Index in the ask.
  Key key;
};

// The skip lists of the view's regions in that window. No pair with such an element was counted.
struct Skipped {
  uint32_t elements = 0;  // In the longest.
  uint64_t hash = 0;      // Of them all.
  uint64_t hits = 0;      // Packets of all slices, in unsampled units.
};

// Asks a table with skip entries for the elements that most pairs have, the most first. It goes by
// the hit counters of those that it skipped, and by the held spills for the others.
struct HotElements {
  uint64_t cutoff = 0;  // Pairs, in unsampled units.
  uint32_t limit = 0;
  std::vector<Key> known;  // Not to send.
};

// Asks a table's prefix row for the view's prefixes that are over a cutoff. If they are more than
// the limit, they are widened until they fit.
struct ByPrefix {
  uint64_t cutoff = 0;
  uint32_t limit = 0;
};

// No key has more than the cutoff, or than the largest of those in the answer that hold it.
struct PrefixCount {
  Prefix prefix;
  uint64_t most = 0;
};

struct Ask {
  uint64_t view = 0;
  Window window = 0;
  // Records in all: hot elements and prefixes, then entries, keys, spills and the draw.
  uint32_t limit = 0;
  uint8_t measure = 0;
  bool summary = false;  // Send one if any packet reached the view. A cut-off list always has one.
  // If set, send the summary only if it is far from this one. For a kMirror table: only if the view
  // has packets beyond those that this ask's fetch reached.
  std::optional<Summary> usual;

  // Lists the entries whose total is over their cell's cutoff, largest first.
  // This one is for cells not named below. kUnbounded lists none, saturated or not.
  uint64_t cutoff = kUnbounded;
  // Other slices are left out of lists, summaries and the view's spills.
  Slices slices = kAllSlices;
  std::vector<Cutoff> cell_cutoffs;
  // Entries that the reader has: those over this in the cells not named above, and these, by
  // Reading::key.
  uint64_t listed_over = kUnbounded;
  std::vector<Key> except;

  // Reads each key, in order, whose upper bound (counted + rest, of its cell or pin) is over its
  // cutoff. A key is left out if the switch is sure that it did not see it, or has just listed it.
  std::vector<Cutoff> probes;

  std::vector<Fetch> fetches;

  // If there are any, only `window` and `limit` matter besides, and silence proves nothing.
  std::vector<Look> looks;

  std::optional<Skipped> known_skips;  // Lists that the reader allows for in any case.
  std::optional<HotElements> hot;
  std::optional<Draw> draw;
  std::optional<ByPrefix> by_prefix;

  // A measure of its size.
  int64_t Items() const {
    size_t items = 1 + cell_cutoffs.size() + except.size() + probes.size();
    if (draw) items += draw->cells.size() + draw->known.size();
    if (hot) items += hot->known.size();
    for (const Fetch& fetch : fetches) items += 1 + fetch.known.size();
    for (const Look& look : looks) items += 1 + look.known.size();
    return static_cast<int64_t>(items);
  }
};

using ThinnerSpills = std::array<uint32_t, kReserveShift>;

struct Reading {
  Key key;         // The entry's, or the probed key.
  Counts counted;  // Under that key's name. A count of 0 makes the others meaningless.
  // The cell's totals less what its entries counted, spilled or not: an upper bound on what else
  // any key in the cell has. Empty for a pinned key. kUnbounded where a counter is saturated, also
  // for a pinned key. For min and max, that of the whole cell.
  Counts rest;
  bool pinned = false;
  uint32_t spills = 0;        // Held for the key.
  uint32_t entry_spills = 0;  // Held for its cell or pin.
  // No spill of it was thinned out or dropped. Then a kReduce key's true value is `counted` plus
  // its spills, and a kDistinct key's spills hold all its sampled elements.
  bool whole = false;
  uint8_t zoom_length = 0;  // The cell's, in a table with zoom levels.
  // Of the key's spills, if it is not whole and its region keeps a reserve of samples: those in
  // each thinner sample, down to the reserve's.
  std::optional<ThinnerSpills> thinner;

  // The most that the key can have. Of a listed entry, its total.
  uint64_t Most(size_t measure) const {
    const uint64_t own = measure < counted.size() ? counted[measure] : 0;
    const uint64_t more = measure < rest.size() ? rest[measure] : 0;
    return more > kUnbounded - own ? kUnbounded : own + more;
  }
};

struct Spill {
  uint32_t serial = 0;  // Unique in its table, window and switch.
  Key key;
  Counts counts;  // kReduce
  Key element;    // kDistinct
  bool pinned = false;
};

// What an ask's limit cut off.
struct Withheld {
  uint32_t entries = 0;  // Over their cutoff.
  uint64_t largest = 0;  // Of those, in unsampled units; may be kUnbounded.
  uint32_t probes = 0;   // The last ones, like the next.
  uint32_t fetches = 0;
  uint32_t resume_at = 0;  // The Fetch::skip with which the first of those fetches would go on.
  uint32_t drawn = 0;
  uint64_t draw_from = 0;  // The Draw::from with which those would come.
  uint32_t prefixes = 0;   // How many they were, if they were widened or had no room at all.
};

// How a switch that sees only a random sample of its packets has counted a view. Its counts and
// sums in a kReduce table are estimates, and so are the cutoffs that it is given. Other tables hold
// just what was sampled. Numbers of packets here are estimates too.
struct Sampled {
  uint32_t one_in = 1;   // No sample stands for more packets.
  uint64_t packets = 0;  // In the window, of any view.
  uint64_t lost = 0;     // That the samples which never came stand for.
  // By measure: the most that one key has in samples that may be of this window or of a neighbour.
  // Neither counts them. Then, by measure again, what all keys have in those together.
  Counts undated;
  uint32_t longest = 0;  // Of any sample's lengths.
  bool checked = false;  // The ports' counters agree with the samples of the whole window.
  // So many of the switch's latest windows, with this one, still await counters that are to come.
  // From level 4 on.
  std::optional<uint32_t> awaited;
  bool operator==(const Sampled&) const = default;
};

// The answer to one Ask: its records, and a header only if there is more to say than that the ask
// was answered in full. With neither it is left out, so silence means that everything is within its
// cutoff.
struct Section {
  enum class State : uint8_t {
    kComplete,
    kPartial,  // The switch missed some of the window's packets: readings are only lower bounds.
    kUnknown,  // It does not have the window or the view.
  };
  uint32_t ask = 0;  // Index in the request.

  // The header.
  State state = State::kComplete;
  std::optional<uint64_t> dropped;  // kPartial: the most packets that it missed, if that is known.
  std::optional<Withheld> withheld;
  std::optional<Summary> summary;
  std::optional<Skipped> skipped;  // Unless the list was empty or known. It comes with a summary.

  std::vector<Key> hot;
  std::vector<Reading> entries;
  // A mark on the last entry: the cells that have no cutoff of their own hold no other.
  bool exhausted = false;
  std::vector<Reading> keys;
  std::vector<Spill> spills;
  Mirrored mirrored;                // The spills of a kMirror table.
  std::vector<Sighting> sightings;  // Those furthest over their cutoffs first.
  std::vector<Drawn> drawn;
  std::vector<PrefixCount> prefixes;

  // In the header of every answer of a sampled switch, which is thus never silent. From level 3 on.
  std::optional<Sampled> sampled;
  // kPartial: a live switch has read the same links without a break, from this window's start on.
  // So it lacks the same part of each window. From level 4 on.
  std::optional<bool> steady;

  bool HasHeader() const {
    return state != State::kComplete || withheld || summary || skipped || sampled;
  }

  // Each record is a tuple, and so is a header.
  int64_t Tuples() const {
    return static_cast<int64_t>(hot.size() + entries.size() + keys.size() + spills.size() +
                                mirrored.count + sightings.size() + drawn.size() +
                                prefixes.size()) +
           (HasHeader() ? 1 : 0);
  }
};

// Asks for keys to be pinned, or prefixes zoomed into, most important first. They add to those that
// the tap has, pushing out the least recently asked for, so repeats and losses are harmless.
struct Focus {
  uint64_t tap = 0;
  std::vector<Key> pins;
  std::vector<Prefix> zooms;
  // If set, the elements that the tap wants skipped, in place of those that it wanted before.
  std::optional<std::vector<Key>> skips;
  bool adds_skips = false;  // Or besides those.

  void TakeSkips(const Focus& other) {
    if (!other.skips) return;
    skips = other.skips;
    adds_skips = other.adds_skips;
  }
  int64_t Items() const {
    return std::ssize(pins) + std::ssize(zooms) + (skips ? std::ssize(*skips) : 0);
  }
};

}  // namespace needlepoint::program
