// Adds up a table with few keys, such as totals by port, a key at a time.
//
// Its updates keep hitting the same slots, so one by one each would wait for the last. The order
// does not matter to a slot that only one key can reach, so that key's updates are added in
// vectors.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "emulator/table_state.h"
#include "emulator/updates.h"

namespace needlepoint::emulator {

// One worker's, for one table.
class Tallies {
 public:
  static bool Suit(const TableLayout& layout);

  explicit Tallies(TableState& state) : state_(state) {}

  // Takes the first update's key out of the updates, until that key shares its slot or none is
  // left.
  void Take(Updates& updates);

  // Adds them to the registers. No worker may be running.
  void Flush();

 private:
  struct Tally {
    uint32_t slot = kNoSlot;
    uint32_t tag = 0;
    Sums sums{};
  };

  // Null if other keys can reach the key's slot.
  Tally* Find(uint32_t key_word);

  TableState& state_;
  absl::flat_hash_map<uint32_t, Tally> by_key_;
};

// The same for a table with region_keys, in which every slot has one key.
class RegionTallies {
 public:
  static bool Suit(const TableLayout& layout);

  explicit RegionTallies(TableState& state) : state_(state) {}

  void Take(Updates& updates);  // All of them.

  // Adds them to the registers. No worker may be running.
  void Flush();

 private:
  TableState& state_;
  std::vector<Sums> sums_;  // By class or by region, as the layout places.
  std::vector<uint32_t> used_;
};

}  // namespace needlepoint::emulator
