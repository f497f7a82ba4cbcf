// A source that one query reads, with the traffic expected of it and the room that it asks for.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "split/source.h"

namespace needlepoint::allocate {

// For one window, over the whole network. From training at first, and later from live usage.
struct Load {
  double packets = 0;
  double volume = 0;      // In the tap's measure; for kDistinct, key-element pairs.
  double cell_share = 1;  // Of the volume, outside pins.
  double keys = 0;
  double busiest_share = 1;  // Of the packets, at the switch that sees most.
  double busiest_keys = 0;
  double key_sightings = 0;  // Keys, once for each switch that sees them.
  double heavy_keys = 0;     // Near enough to the threshold to be pinned; or prefixes zoomed into.
  double rows = 0;           // Keys over the threshold.
  double row_sightings = 0;  // Those, or the cells of zoomed prefixes, once for each switch.
  std::optional<double> listed;  // Keys over a switch's cutoff, at all switches, if training shows.
  double crowding = 1;           // How many times more cells it has turned out to need.
  std::optional<double> spills;  // That the busiest switch wanted; only known live.
  bool struggled = false;        // Its results were inexact for several windows.
  // Pins do not settle it, as its keys change too fast: each key should have a cell to itself.
  bool restless = false;
  bool hot = false;  // Its table counts a large share of all packets.
  // The network is small or was never measured, so there may be room to hold every packet.
  bool small = true;
  // All the busiest switch's packets, or more if its query needs larger counts. Set only if its
  // cells may be narrow; see cell_widths.h.
  std::optional<double> switch_packets;

  bool IsLive() const { return spills.has_value(); }
};

// In one switch, for the tap's whole scope.
struct Room {
  int64_t cells = 1;
  int64_t pins = 0;  // Or zoomed prefixes.
  int64_t cache_slots = 0;
  int64_t spills = 0;
  int64_t burst = 0;  // More spills, in each region, as an attack can fall in any.
  bool operator==(const Room&) const = default;
};

inline constexpr std::array kRoomParts = {&Room::cells, &Room::pins, &Room::cache_slots,
                                          &Room::spills, &Room::burst};

// At a cut of 0 a tap gets what it wants, and at this one only what it needs or keeps.
inline constexpr uint8_t kDeepestCut = 16;
inline constexpr uint8_t kDeepestLateCut = 24;  // A late tap's needs are lent too, but a sixteenth.

// A table of at most so many keys can give each a pin.
inline constexpr double kFewKeys = 1'024;

enum class Role : uint8_t {
  kLeader,    // Switches keep quiet below their share of its threshold.
  kFollower,  // Read only for the keys that the leader leaves in doubt.
  kWhole,     // Every key is read.
};

struct Tap {
  uint64_t id = 0;
  split::Source source;
  Role role = Role::kWhole;
  uint8_t measure = 0;
  int64_t threshold = 0;      // The lowest value that the query tells its keys apart at, if known.
  bool exact_counts = false;  // kDistinct: the query needs the counts, and not just verdicts.
  double origins = 1;         // Switches or sites that it is read apart for; see Leaf::origins.
  uint64_t long_form = 0;     // It shares a table only with taps that have the same; see KeepApart.
  Load load;
  bool late = false;  // See AllocatedQuery::IsLate.
  uint8_t cut = 0;    // Two steps halve what it is lent.

  Room need;              // Reserved: no later query takes from it.
  Room kept;              // What it has had while running. Later queries leave it that too.
  double kept_spare = 0;  // Likewise, its share of the room for a surge; see layout.cc.
  Room want;              // Given as far as there is room to spare.
  // What it needed in an earlier release's plan, where mirrors could take all the agent's memory.
  std::optional<int64_t> inherited_spills;

  bool isolated = false;  // It wants several cells for each key.
  uint8_t sample_shift = 0;
  uint32_t thinning = 1;
  uint32_t parts = 1;  // Regions of equal traffic that its scope is cut into, at least.
  // Routes that need more than their share: they carry more traffic than training showed, or are
  // hosts close to a sampled threshold.
  std::vector<Prefix> crowded;
};

// Its table has a counter for each of its keys, and needs nothing else: see split/by_route.h.
inline bool CountsByRoute(const Tap& tap) { return !tap.source.shape.region_keys.empty(); }

// Of the short taps, only an inspection's are kept apart; see SizeAsInspection.
inline bool Inspects(const Tap& tap) {
  return tap.long_form != 0 && !tap.source.shape.period.IsLong();
}

// A mirror, or a distinct count without a threshold.
inline bool NeedsEverySpill(const Tap& tap) {
  return tap.role == Role::kWhole && tap.source.shape.kind != program::TableKind::kReduce;
}

// Only taps of one class share a table: a region samples and thins no more than any of its readers
// allows, so one reader that allows none would swamp the others.
inline int SharingClass(const Tap& tap) {
  if (tap.source.shape.kind != program::TableKind::kDistinct) return 0;
  if (tap.role == Role::kFollower) return 1;
  return tap.role == Role::kLeader && !tap.exact_counts ? 2 : 0;
}

}  // namespace needlepoint::allocate
