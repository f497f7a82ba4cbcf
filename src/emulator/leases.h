// The leases by which a key gets one of a table's KeySlots.
#pragma once

#include <vector>

#include "emulator/updates.h"

namespace needlepoint::emulator {

// Slots are numbered through the shared ways, and then through the regions' own.
class Leases {
 public:
  explicit Leases(const TableLayout& layout);

  uint32_t none() const { return leases_.size(); }  // The number after the last slot's.

  // Ends the leases of the slots, which must be all that were chosen.
  void Begin(uint64_t seed, Words slots);

  // Takes the updates through the leases in order, and gives each its slot, or none() if its region
  // has no slots. Their regions have no marks, and their keys have so many words.
  void Choose(const Updates& updates, size_t key_words, Column& slots);

  // For Choose's vector code.
  struct Own {
    uint32_t first = 0;
    uint32_t size = 0;
  };
  struct Ways {
    const Own* own;
    uint32_t* leases;
    uint32_t shared_slots;
    uint64_t seed;
  };

 private:
  const uint32_t shared_slots_;
  uint64_t seed_ = 0;
  std::vector<Own> own_;  // By region, and one more, so that a block can be read at each.
  // A fingerprint, and below it the number of other keys' records that it will turn away.
  std::vector<uint32_t> leases_;
};

}  // namespace needlepoint::emulator
