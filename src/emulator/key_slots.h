// A table's slots for whole keys; see program/program.h.
//
// A record is a key with its counts. It tries the ways' leases in turn, which see only
// fingerprints. In the slot that it gets, it is added if the whole key is the same, and otherwise
// changes places with what was there. So leases affect only what is spilled.
#pragma once

#include <algorithm>
#include <vector>

#include "emulator/leases.h"
#include "emulator/slot_rows.h"

namespace needlepoint::emulator {

// In a slot and on its way out, a record is a row of words: its region, and then a spill (see
// SpillWords).
inline constexpr size_t kRecordRegion = 0;
inline constexpr size_t kRecordCell = 1;
inline constexpr size_t kRecordKey = 2;
constexpr size_t RecordWords(size_t key_words, size_t measures) {
  return kRecordKey + key_words + 2 * measures;
}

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

  // For a kReduce table. Takes the records in order, and writes to `leaving` those that they oust
  // and those whose region has no slots. Returns the end of these, past which it writes one more.
  template <typename Widths>
  uint32_t* Add(Widths shape, const Records& records, uint32_t* leaving);

  // For a kDistinct table, and updates whose regions have slots and no marks. Takes them in order,
  // and returns those whose pair was in its slot already.
  template <size_t kPairWords>
  PacketMask AddPairs(const Updates& updates);

  // The records that they hold, in no order. A key can have one in each way.
  uint32_t CountHeld() const { return used_.size(); }
  const uint32_t* Held(uint32_t number) const { return &held_[used_[number] * slot_words_]; }

 private:
  static constexpr uint32_t kSlotsAhead = 16;

  // A slot can lie across two lines.
  void Prefetch(const Column& indexes, uint32_t i, uint32_t count) const {
    const uint32_t* const slot = &held_[indexes[std::min(i, count - 1)] * slot_words_];
    __builtin_prefetch(slot, 1);
    __builtin_prefetch(slot + slot_words_ - 1, 1);
  }
  void PrefetchFirst(const Column& indexes, uint32_t count) const {
    for (uint32_t i = 0; i < std::min(count, kSlotsAhead); ++i) Prefetch(indexes, i, count);
  }

  const TableLayout& layout_;
  const size_t slot_words_;  // A record; or one more than a region's number, and a pair.
  Leases leases_;
  std::vector<uint32_t> held_;  // That of Leases::none() stays empty.
  std::vector<uint32_t> used_;
};

template <typename Widths>
uint32_t* KeySlots::Add(Widths shape, const Records& records, uint32_t* leaving) {
  const size_t key_words = shape.key_words();
  const size_t measures = shape.measures();
  const size_t counts = kRecordKey + key_words;
  const size_t words = RecordWords(key_words, measures);
  const uint32_t count = records.count;
  std::array<uint64_t, program::kMaxMeasures> ceilings;
  for (size_t m = 0; m < shape.measures(); ++m) ceilings[m] = layout_.CellCeiling(m);
  Column indexes;
  leases_.Choose(records, key_words, indexes);
  PrefetchFirst(indexes, count);
  uint32_t* const held = held_.data();
  Cursor record(records, 0);
  for (uint32_t r = 0; r < count; ++r, ++record) {
    Prefetch(indexes, r + kSlotsAhead, count);
    uint32_t* slot = held + indexes[r] * words;
    uint32_t differs = slot[kRecordRegion] ^ record[kUpdateRegion];
#pragma GCC unroll 5
    for (size_t w = 0; w < key_words; ++w) differs |= slot[kRecordKey + w] ^ record[kUpdateKey + w];
    if (CountAt(slot + counts, 0) != 0) [[likely]] {
#pragma GCC unroll 12
      for (size_t w = 0; w < words; ++w) leaving[w] = slot[w];
      leaving += words & AllIf(differs != 0);
    } else if (differs = 1; indexes[r] == leases_.none()) {
      slot = std::exchange(leaving, leaving + words);
    } else {
      used_.push_back(indexes[r]);
    }
    slot[kRecordRegion] = record[kUpdateRegion];
    slot[kRecordCell] = record[kUpdateSlot];
#pragma GCC unroll 5
    for (size_t w = 0; w < key_words; ++w) slot[kRecordKey + w] = record[kUpdateKey + w];
    const uint32_t packets = record[kRecordPackets];
#pragma GCC unroll 2
    for (size_t m = 0; m < measures; ++m) {
      uint64_t value = m == 0 ? packets : record[kUpdateKey + key_words + m - 1];
      if (packets >= kCarried) [[unlikely]]
        value = records.large[packets - kCarried][m];
      const uint64_t before = CountAt(slot + counts, m);
      if (shape.Adds(m)) {
        value = std::min(value + (before & AllIf(differs == 0)), ceilings[m]);
      } else if (differs == 0) {
        value = layout_.Fold(m, before, value);
      }
      SetCount(slot + counts, m, value);
    }
  }
  return leaving;
}

template <size_t kPairWords>
PacketMask KeySlots::AddPairs(const Updates& updates) {
  const size_t pair_words = kPairWords == kAnyWidth ? layout_.sources.size() : kPairWords;
  const uint32_t count = updates.count;
  Column indexes;
  leases_.Choose(updates, pair_words, indexes);
  PrefetchFirst(indexes, count);
  uint32_t* const held = held_.data();
  PacketMask repeats;
  uint64_t bits = 0;
  Cursor update(updates, 0);
  for (uint32_t i = 0; i < count; ++i, ++update) {
    Prefetch(indexes, i + kSlotsAhead, count);
    uint32_t* const slot = held + indexes[i] * (1 + pair_words);
    if (slot[0] == 0) [[unlikely]]
      used_.push_back(indexes[i]);
    const uint32_t mark = update[kUpdateRegion] + 1;
    uint32_t differs = std::exchange(slot[0], mark) ^ mark;
#pragma GCC unroll 9
    for (size_t w = 0; w < pair_words; ++w) {
      const uint32_t word = update[kUpdateKey + w];
      differs |= std::exchange(slot[1 + w], word) ^ word;
    }
    bits = (i % 64 == 0 ? 0 : bits) | uint64_t{differs == 0} << i % 64;
    repeats.words[i / 64] = bits;
  }
  return repeats;
}

}  // namespace needlepoint::emulator
