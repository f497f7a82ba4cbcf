// What a switch runs: tables that count packets in registers. It knows nothing of queries.
//
// A packet that matches a table is routed by address to one region of it, and counted there in one
// place: its key's own counter if the key is pinned, or else the cell that the key hashes to. A
// cell always has room. Besides its totals it holds one whole key, the incumbent, with what that
// key has added since it was elected; a majority vote keeps the heaviest key in that seat. What a
// cell cannot put under its incumbent's name is spilled to the agent, while the meter allows.
//
// A region can have slots, each of which holds a whole key. A key tries the region's own way and
// then the table's shared ones, and keeps its slot by a lease that its own rate renews. In a
// kReduce table they add up what the cells would spill, and only what they oust goes on to the
// meter. So heavy keys that share a cell are all counted by name from their first packet. In a
// kDistinct table they hold pairs, and drop the repeats that the cache lets through.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/period.h"
#include "packet/field.h"
#include "query/query.h"

namespace needlepoint::program {

// Passes if the packet has the field, and the field under `mask` is in one of `ranges` (for an
// address, in one of `prefixes`). `negated` inverts the outcome, also for a missing field.
struct Test {
  struct Range {
    uint32_t low = 0;
    uint32_t high = ~0U;
    auto operator<=>(const Range&) const = default;
  };
  Field field = Field::kFrameLen;
  uint32_t mask = ~0U;
  std::vector<Range> ranges;
  std::vector<Prefix> prefixes;
  bool negated = false;
  auto operator<=>(const Test&) const = default;
};
using Rule = std::vector<Test>;   // All must pass.
using Match = std::vector<Rule>;  // One must pass.

// A field that is not deep: a number under `mask`, or an address cut to a prefix.
struct Operand {
  Field field = Field::kFrameLen;
  uint32_t mask = ~0U;
  uint8_t v4_bits = 32;
  uint8_t v6_bits = 128;
  // Keys and elements only. `mask` clears at least so many low bits, and readers shift them out.
  uint8_t shift = 0;
  auto operator<=>(const Operand&) const = default;
};

// Operands end to end; see key.h.
using Key = absl::InlinedVector<uint32_t, 6>;  // Holds an address of either version in place.

struct Measure {
  query::Fold fold = query::Fold::kCount;
  Operand operand;     // Unused by kCount.
  uint8_t bits = 32;   // Up to 62. The counter saturates, and says so.
  uint16_t floor = 0;  // kSum: each packet adds at least this.
  auto operator<=>(const Measure&) const = default;
};

// Counts and sums add up, and can saturate. A minimum or maximum has room for its whole field.
constexpr bool Adds(const Measure& measure) { return measure.fold <= query::Fold::kSum; }

inline constexpr int kReserveShift = 4;
inline constexpr int kThinnestReserveDivisor = 3;

inline constexpr uint32_t kSharedWays = 3;

inline constexpr int kRanksPerDoubling = 4;  // Of a claim on spills; see Program::spill_pool.

struct Region {
  uint32_t cells = 1;
  uint32_t pins = 0;         // Counters for pinned keys. A table's regions pool them.
  uint32_t spill_quota = 0;  // Records a window.
  // kDistinct: only key-element pairs whose secret hash, new each window, falls in a share of
  // 2^-sample_shift go on.
  uint8_t sample_shift = 0;
  // kDistinct: remembers whole pairs, so that a repeat is dropped. It may forget a pair, which then
  // counts again; it never drops a new one. With 0 slots every packet counts.
  uint32_t cache_slots = 0;
  // Above 1, the packets of keys that are not pinned bypass the cache, all count, and only one in
  // `thinning`, picked at random, is spilled.
  uint32_t thinning = 1;
  // Besides its quota, it may spill this many out of the program's pool and its table's.
  uint32_t pool_draw = 0;
  // kDistinct: when both are spent, it may spill this many more. If it samples, they are of a
  // sample that is 2^kReserveShift times thinner, which still proves counts far over a threshold.
  // A third are kept for one that much thinner than the table's thinnest, which a wider view may
  // need. If it does not sample, they are pinned keys' pairs that evicted none from the cache, so
  // none is a repeat.
  uint32_t spill_reserve = 0;
  uint8_t pool_rank = 0;  // From 1 up, the less its spills are worth; see Program::spill_pool.
  // That no other region can take. Without any it uses no shared ones either, and with any a
  // kDistinct region does not thin.
  uint32_t own_slots = 0;
  auto operator<=>(const Region&) const = default;
};

inline constexpr uint32_t kNoRegion = ~0U;

struct Route {
  Prefix prefix;
  uint32_t region = kNoRegion;
  auto operator<=>(const Route&) const = default;
};

enum class TableKind : uint8_t {
  kReduce,    // Spills packets of other keys than the incumbent, and the counts of an ousted one.
  kDistinct,  // Counts, and spills, each key-element pair that seems new.
  kMirror,    // Counts and spills every packet. No keys; one cell a region.
};

// Where one of a table's register arrays lies. Arrays whose tables no packet can both match may
// share a unit.
struct Seat {
  uint16_t stage = 0;
  uint16_t unit = 0;
};

// In bits. A pin has no elector, so it uses that room for counters of the measures' full widths.
struct CellWidths {
  std::vector<uint8_t> counters;  // By measure, in cells and slots.
  uint8_t fingerprint = 0;
  uint8_t votes = 0;
};

// A packet that lacks a field of `keys`, `measures` or `elements`, or the route field, is skipped.
struct Table {
  TableKind kind = TableKind::kReduce;
  Match match;
  std::vector<Operand> keys;
  std::vector<Measure> measures;  // The first is the count; kDistinct and kMirror have no other.
  std::vector<Operand> elements;  // kDistinct
  // kDistinct with one numeric element: packets with one of these values are skipped, as nearly
  // every key has them. Readers add their number to each upper bound.
  std::vector<uint32_t> common_elements;
  std::vector<Field> carried;  // kMirror: what the agent sends of each packet; may be deep.

  // The longest matching route picks the region; with no match the packet is skipped. Without a
  // route field there is one region.
  std::optional<Field> route_field;
  std::vector<Route> routes;
  std::vector<Region> regions;

  // If set, cells are prefixes of keys[zoom_key] rather than hashes, in a table of one region. A
  // packet counts at the first of these ascending lengths whose prefix is not zoomed into. The
  // first level's block and each zoomed prefix's block take their cells from the region's.
  std::vector<uint8_t> zoom_levels;
  uint8_t zoom_key = 0;

  uint32_t spill_pool = 0;  // Records a window, first come first served; see Region::pool_draw.
  uint32_t switch_pool_draw = 0;  // The most that it takes from Program::spill_pool.
  // kDistinct: a cell is a bare counter with no incumbent, as spills name the keys. It is read
  // under a name of its own; see CellName.
  bool anonymous = false;
  // kDistinct, where a key can have only a few elements (see BitmapMask): a pinned key has a bit
  // for each, in place of the cache. The agent reads those as spills, so none is lost to a meter.
  bool pin_bitmaps = false;
  // kDistinct: room for the elements that readers ask it to skip (see Focus::skips), in all regions
  // together. Each has a counter of the sampled packets that hit it.
  uint32_t skip_entries = 0;
  uint32_t shared_slots = 0;  // In kSharedWays equal ways. The last has no leases.
  // kDistinct: each region that samples and has a reserve counts the pairs of that thinner sample,
  // so the agent can tell whether it holds them all.
  bool counts_thin_pairs = false;

  // If set, by region: the one key that all its packets count under, so that it needs only a bare
  // counter. That is an address which is routed to the region. Only in a kReduce table.
  std::vector<Key> region_keys;

  // A long table is sealed once a period, and counts on under any program that has it unchanged. It
  // draws on none of the program's pools.
  Period period;
  uint8_t periods_kept =
      0;  // Of a long table: its snapshot is held so much longer, for `previous`.

  std::vector<Seat> seats;  // One for each array, then one for each lookup; see limits.h.

  // Set only if so, and from protocol level 3: its routes are in the one lookup that all such
  // tables have for their address, whose entries name its regions. See direct_routes.h.
  std::optional<bool> direct_routes;

  // These two are of a kDistinct table's cache. Each is set only if so, and from kPairCacheLevel.
  // Where no region thins: a set holds its two latest pairs, which suits flows. Otherwise it holds
  // its first and its latest.
  std::optional<bool> keeps_latest_pairs;
  // It holds a secret hash of each pair, of kPairHashBits. A new pair meets two of those, so among
  // 2^40 packets any is dropped with probability 2^-54. Only for counts that may be sampled.
  std::optional<bool> hashes_pairs;

  std::optional<CellWidths> narrow_cells;  // Only if it has incumbents, from kNarrowCellsLevel.
};

inline constexpr uint32_t kPairCacheLevel = 3;  // Of the protocol.
inline constexpr uint32_t kNarrowCellsLevel = 3;
inline constexpr int64_t kPairHashBits = 95;

// The part of a table that one query reads.
struct View {
  // A hash of all that decides what the view counts and in which cells (not of seats or quotas), so
  // that a switch on another program either answers it correctly or does not know it.
  uint64_t id = 0;
  uint64_t tap = 0;  // Owns pins and zooms. Stays the same when the table is laid out anew.
  uint32_t table = 0;
  // Several only if the table is a kMirror or its route field is among its keys, whole enough to
  // tell the region.
  std::vector<uint32_t> regions;
  uint32_t pin_quota = 0;  // Keys, or zoomed prefixes.
  // From training, most important first. They apply when a switch first sees the tap.
  std::vector<Key> first_pins;
  std::vector<Prefix> first_zooms;
  // Of `pin_quota`, those that it gets only as far as the table's other views leave them free, and
  // only while it keeps asking for them. The rest are reserved.
  uint32_t pooled_pins = 0;
};

inline bool HaveSameCells(const View& one, const View& other) {
  return one.table == other.table && one.regions == other.regions;
}

inline uint32_t CellsOf(const Table& table, const View& view) {
  uint32_t cells = 0;
  for (const uint32_t region : view.regions) cells += table.regions[region].cells;
  return cells;
}

// Counts a table's voting measure by prefix, beside its cells, so each counter bounds every key in
// its prefix. It starts with the /8s. A prefix that is zoomed into gets a block of counters of the
// next level, and a packet counts under the longest zoom that holds it. See zoom_rows.h.
struct PrefixRow {
  uint32_t table = 0;
  uint32_t counters = 0;
  uint32_t zooms = 0;
  uint16_t lookup_stage = 0;
  Seat seat;
};

// A net must reach a host of each of so many groups to claim a block.
inline constexpr uint32_t kClaimHostGroups = 16;

// The finest level: plain counters for destinations, which the agent lends to the tables that a
// flood hits. A zoomed IPv4 /24 takes a block, with a counter for each host. A single host of
// either version takes one counter and an entry. Either way the key is then pinned.
//
// In the pipeline, a net that is flooded across its hosts also claims a free block at once. That
// lacks the net's first packets, so it gives only lower bounds.
struct HostRows {
  std::vector<uint32_t> tables;    // That may borrow, the worthiest first.
  std::vector<uint32_t> claimers;  // Of those. A packet claims for the first that it matches.
  uint32_t blocks = 0;             // In each row.
  uint32_t single_hosts = 0;       // In all.
  uint16_t lookup_stage = 0;
  std::vector<Seat> seats;        // One for each row.
  std::vector<Seat> claim_seats;  // For the leases of the first rows, which are tried in turn.
};

struct ZoomRows {
  bool IsEmpty() const { return prefixes.empty() && hosts.tables.empty(); }

  std::vector<PrefixRow> prefixes;
  HostRows hosts;
};

struct Program {
  uint64_t secret = 0;  // Seeds every hash. The same in all of a cluster's programs.
  std::vector<Table> tables;
  std::vector<View> views;
  // Records a window, which are handed out at an even pace. A spill's rank is its region's
  // `pool_rank` plus the logarithm of how many the region has just wanted, and the highest ranks
  // are refused first. So a flood loses before a quiet region does, however wrong the plan's
  // estimates. A kReduce region that loses a spill gets no more, as a part of its spills is of
  // little use.
  uint32_t spill_pool = 0;
  ZoomRows zoom;
};

}  // namespace needlepoint::program
