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

  static constexpr uint32_t kNone = ~0U;  // The index for a record whose region has no slots.
  enum class Outcome : uint8_t { kTookEmpty, kAdded, kOusted };

  // Takes up to a batch of records through the leases, in order, and gives each its slot's index.
  // In a kDistinct table the key is a pair. The widths are the table's, and are passed so that a
  // kernel's constants shape the loops.
  [[gnu::always_inline]] void Choose(const uint32_t* records, uint32_t count, size_t key_words,
                                     Column& indexes) {
    std::array<uint64_t, PacketBatch::kCapacity> hashes;
    Column pending;
    size_t slotted = 0;
    for (uint32_t i = 0; i < count; ++i, records += record_words_) {
      const uint32_t region = records[kRecordRegion];
      const uint32_t own = first_own_[region + 1] - first_own_[region];
      indexes[i] = kNone;
      if (own == 0) continue;
      hashes[i] = HashWords({records + kRecordKey, key_words}, seed_ + region);
      indexes[i] = first_own_[region] + Spread(static_cast<uint32_t>(hashes[i]), own);
      __builtin_prefetch(&leases_[indexes[i]], 1);
      pending[slotted++] = i;
    }
    TryLeases(std::span(pending).first(slotted), hashes, indexes);
    for (uint32_t i = 0; i < count; ++i) {
      if (indexes[i] != kNone) __builtin_prefetch(&records_[indexes[i] * record_words_], 1);
    }
  }

  // For each of those that got one, in the same order. What it ousts is then in its place.
  [[gnu::always_inline]] Outcome Add(uint32_t* record, uint32_t index, size_t key_words,
                                     size_t measures) {
    const size_t counts = kRecordKey + key_words;
    const size_t words = counts + 2 * measures;
    uint32_t* const slot = &records_[index * words];
    if (CountAt(slot + counts, 0) == 0) {
      used_.push_back(index);
      std::copy_n(record, words, slot);
      return Outcome::kTookEmpty;
    }
    uint32_t differs = 0;
#pragma GCC unroll 4
    for (size_t w = 0; w < counts; ++w) differs |= slot[w] ^ record[w];
    if (differs != 0) {
#pragma GCC unroll 8
      for (size_t w = 0; w < words; ++w) std::swap(slot[w], record[w]);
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

  void TryLeases(std::span<uint32_t> pending, std::span<uint64_t> hashes, Column& indexes);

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
