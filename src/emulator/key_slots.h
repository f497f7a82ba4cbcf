// A table's slots for whole keys; see program/program.h.
//
// A record is a key with its counts. It tries the ways' leases in turn, which see only
// fingerprints. In the slot that it gets, it is added if the whole key is the same, and otherwise
// changes places with what was there. So leases affect only what is spilled.
#pragma once

#include <vector>

#include "emulator/layout.h"

namespace needlepoint::emulator {

// A record is a row of words: its region, and then a spill (see SpillWords).
inline constexpr size_t kRecordRegion = 0;
inline constexpr size_t kRecordCell = 1;
inline constexpr size_t kRecordKey = 2;
inline constexpr size_t kMostRecordWords =
    kRecordKey + program::kMaxKeyWords + 2 * size_t{program::kMaxMeasures};

// Of counts that take two words each.
inline uint64_t CountAt(const uint32_t* counts, size_t measure) {
  return counts[2 * measure] | uint64_t{counts[2 * measure + 1]} << 32;
}
inline void SetCount(uint32_t* counts, size_t measure, uint64_t value) {
  counts[2 * measure] = static_cast<uint32_t>(value);
  counts[2 * measure + 1] = static_cast<uint32_t>(value >> 32);
}

class KeySlots {
 public:
  explicit KeySlots(const TableLayout& layout);

  // Empties them. The seed decides which keys meet.
  void Begin(uint64_t seed);

  enum class Outcome : uint8_t { kTookEmpty, kAdded, kOusted };

  // What it ousts is then in its place. In a kDistinct table the key is a pair. The widths are the
  // table's, and are passed so that a kernel's constants shape the loops.
  [[gnu::always_inline]] Outcome Add(uint32_t* record, size_t key_words, size_t measures) {
    const size_t counts = kRecordKey + key_words;
    const size_t words = counts + 2 * measures;
    const uint32_t region = record[kRecordRegion];
    const uint32_t index =
        Choose(region, HashWords({record + kRecordKey, key_words}, seed_ + region));
    uint32_t* const slot = &records_[index * words];
    if (CountAt(slot + counts, 0) == 0) {
      used_.push_back(index);
      std::copy_n(record, words, slot);
      return Outcome::kTookEmpty;
    }
    uint32_t differs = 0;
    for (size_t w = 0; w < counts; ++w) differs |= slot[w] ^ record[w];
    if (differs != 0) {
      std::swap_ranges(slot, slot + words, record);
      return Outcome::kOusted;
    }
    for (size_t m = 0; m < measures; ++m) {
      SetCount(slot + counts, m,
               layout_.Fold(m, CountAt(slot + counts, m), CountAt(record + counts, m)));
    }
    return Outcome::kAdded;
  }

  // The records that they hold, by cell. A key can have one in each way, and those come together.
  std::vector<Words> Held() const;

 private:
  struct Lease {
    uint16_t fingerprint = 0;
    uint8_t left = 0;  // Records of other keys that it will turn away.
  };

  uint32_t Choose(uint32_t region, uint64_t hash);

  const TableLayout& layout_;
  const size_t record_words_;
  const uint32_t way_size_;
  uint64_t seed_ = 0;
  std::vector<Lease> leases_;
  std::vector<uint32_t> first_own_;  // By region, and one more.
  std::vector<uint32_t> records_;    // The shared ways', then the regions' own.
  std::vector<uint32_t> used_;
};

}  // namespace needlepoint::emulator
