// Gives updates their slots, a vector at a time. It reads no register, so workers need no lock.
#pragma once

#include <vector>

#include "emulator/updates.h"

namespace needlepoint::emulator {

// What vectors need of a region in one window. They read four words at a time.
struct alignas(16) CellPlace {
  uint32_t first_slot = 0;
  uint32_t cells = 0;
  uint32_t pins = 0;
  uint32_t region = 0;  // With the marks that its updates get.
};
struct alignas(16) SetPlace {
  uint32_t first_set = 0;
  uint32_t sets = 0;
  uint32_t thinning = 1;
  uint32_t own_slots = 0;
};

// All that the registers need to know of some updates, besides their words. Only a kDistinct
// table's read the masks, in which bits past the last update mean nothing.
struct Placement {
  PacketMask pinned;
  PacketMask cached;   // They go through the cache, in the set that their last column has.
  PacketMask slotted;  // Their regions have key slots.
  uint32_t second = 0;
  bool may_hold = false;  // Their records may wait for those of later updates.
};
struct PlacedUpdates : Updates, Placement {};

// Gives each update its key's tag, its pin or else its cell, and its marked region. `places` are
// by class or by region, as the layout says.
void PlaceUpdates(const TableLayout& layout, const Refinement& refinement,
                  std::span<const CellPlace> places, PlacedUpdates& updates);

// Then mutes those that are thinned out. For a kDistinct table it also sets `cached` and `slotted`.
void Sift(const TableLayout& layout, std::span<const SetPlace> regions, uint64_t& draws,
          PlacedUpdates& updates);

}  // namespace needlepoint::emulator
