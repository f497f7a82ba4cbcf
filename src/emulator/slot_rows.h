// The registers of a table's cells and pins: a row of 32-bit words for each slot.
//
// The commonest rows have 32 bytes. A counter keeps 31 bits in its row, and the few that outgrow
// those carry the rest over to a map, so it reads as if it had 64.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "emulator/updates.h"
#include "program/readout.h"

namespace needlepoint::emulator {

// After the incumbent's key come two words for each measure: the total, and the incumbent's part.
enum RowWord : uint8_t {
  kRowElected,  // A fingerprint, or 0 while the slot is empty. It can have kCarried.
  kRowVotes,
  kRowWanted,  // The spills that a kReduce table has wanted of it.
  kRowKey,
};

// No word of a count or a sum has this bit. On kRowElected, it says that the incumbent has a carry.
inline constexpr uint32_t kCarried = 1U << 31;

constexpr size_t RowWords(size_t key_words, size_t measures) {
  const size_t words = kRowKey + key_words + 2 * measures;
  return words < 16 ? std::bit_ceil(words) : words;  // In one cache line, if it can be.
}

// For choices that no branch predictor could foresee.
constexpr uint64_t AllIf(bool condition) { return -uint64_t{condition}; }

// A table's widths. Where they are constants, every measure after the count is a sum.
inline constexpr size_t kAnyWidth = std::dynamic_extent;
template <size_t kKeyWords = kAnyWidth, size_t kMeasures = kAnyWidth>
struct Shape {
  static constexpr bool kFixed = kKeyWords != kAnyWidth;

  size_t key_words() const { return kFixed ? kKeyWords : layout.key_words; }
  size_t measures() const { return kFixed ? kMeasures : layout.measures; }
  size_t voting_measure() const { return kFixed ? kMeasures - 1 : layout.voting_measure; }
  bool Adds(size_t m) const { return kFixed || program::Adds(layout.table.measures[m]); }
  // Minima are kept inverted, so that an empty register is 0 for every fold.
  uint32_t Inversion(size_t m) const {
    return !kFixed && layout.table.measures[m].fold == query::Fold::kMin ? ~0U : 0;
  }

  const TableLayout& layout;
};

// What the cells of a kReduce table could not count by name: updates, and ousted incumbents. They
// have the columns of updates, with a count in place of the tag.
inline constexpr UpdateWord kRecordPackets = kUpdateTag;
struct Records : Updates {
  // For those whose count is kCarried plus an index.
  std::vector<program::Counts> large;
};

class SlotRows {
 public:
  explicit SlotRows(const TableLayout& layout) : layout_(layout) {}

  // Zeroed, with room for every slot.
  void Use(std::byte* memory) { words_ = reinterpret_cast<uint32_t*>(memory); }
  std::byte* memory() const { return reinterpret_cast<std::byte*>(words_); }

  // Counts the updates from `first` to before `end`, in order. Appends to the records, which need
  // room for as many.
  template <typename Widths>
  [[gnu::always_inline]] void CountEach(Widths shape, const Updates& updates, uint32_t first,
                                        uint32_t end, Records& records);

  // Seats the key of a slot that no other key can reach, and adds to its counts and sums.
  void AddToOwnSlot(uint32_t slot, Words key, uint32_t tag, std::span<const uint64_t> sums);

  // Moves a slot of other rows into this one. It is as if the other's packets came after this
  // one's. Every measure must add up.
  void TakeFrom(SlotRows& other, uint32_t slot) {
    if (!other.IsEmpty(slot)) TakeRow(other, slot);
  }

  bool IsEmpty(uint32_t slot) const { return Row(slot)[kRowElected] == 0; }
  Words KeyOf(uint32_t slot) const { return {Row(slot) + kRowKey, layout_.key_words}; }
  // These two are not cut to the measure's width.
  uint64_t Total(uint32_t slot, size_t m) const { return Read(slot, 2 * m); }
  uint64_t Named(uint32_t slot, size_t m) const { return Read(slot, 2 * m + 1); }
  uint64_t Wanted(uint32_t slot) const;

  void Clear(uint32_t slot);

 private:
  struct Carry {
    std::array<uint64_t, 2 * program::kMaxMeasures> counters{};  // As in the row.
    uint64_t wanted = 0;
  };

  uint32_t* Row(uint32_t slot) const { return words_ + slot * row_words_; }
  void TakeRow(SlotRows& other, uint32_t slot);
  uint64_t Read(uint32_t slot, size_t counter) const;

  // Sets a measure's counters to these, plus what they have carried before.
  [[gnu::cold]] void CarryOver(uint32_t slot, size_t m, uint64_t total, uint64_t named);
  // Takes the carry from an incumbent that is being ousted, and returns its record's count.
  [[gnu::cold]] uint32_t OustLarge(uint32_t slot, Records& records);

  const TableLayout& layout_;
  const size_t row_words_ = RowWords(layout_.key_words, layout_.measures);
  uint32_t* words_ = nullptr;
  absl::flat_hash_map<uint32_t, Carry> carries_;
};

// The elector sees only fingerprints, and decides only when a new key is seated. Counts go under
// the incumbent's name only if the whole key is the same. A record is written whether or not it is
// kept, and registers are updated through masks.
template <typename Widths>
inline void SlotRows::CountEach(Widths shape, const Updates& updates, uint32_t first, uint32_t end,
                                Records& records) {
  const size_t key_words = shape.key_words();
  const size_t measures = shape.measures();
  const size_t voting = shape.voting_measure();
  const int64_t gain = voting != 0 ? 1 : layout_.incumbent_votes;
  const uint64_t most_votes = layout_.most_votes;
  const uint32_t padding = layout_.fingerprint_padding;
  const bool reduces = layout_.table.kind == program::TableKind::kReduce;
  uint32_t made = records.count;
  for (Cursor update(updates, first); first < end; ++first, ++update) {
    const auto value_of = [&](size_t m) {
      return m == 0 ? 1 : update[kUpdateKey + key_words + m - 1];
    };
    const uint32_t region = update[kUpdateRegion];
    const uint32_t slot = update[kUpdateSlot];
    uint32_t* const row = words_ + slot * RowWords(key_words, measures);
    uint32_t* const counters = row + kRowKey + key_words;
    const Cursor record(records, made);

    const uint32_t elected = row[kRowElected];
    const uint32_t fingerprint = update[kUpdateTag] / kLowestTag | padding;
    const int64_t weight = std::max(1U, value_of(voting));
    const int64_t balance = row[kRowVotes] - weight +
                            ((1 + gain) * weight & AllIf((elected & ~kCarried) == fingerprint));
    const uint64_t seats = balance >> 63;
    uint32_t packets = 1 ^ ((1 ^ counters[1]) & seats);
    if ((elected & seats & kCarried) != 0) [[unlikely]]
      packets = OustLarge(slot, records);
    row[kRowElected] = elected ^ ((elected ^ fingerprint) & seats);
    row[kRowVotes] = std::min(((balance ^ seats) - seats) + ((gain - 1) & seats), most_votes);

    uint32_t differs = 0;
#pragma GCC unroll 5
    for (size_t w = 0; w < key_words; ++w) {
      const uint32_t own = update[kUpdateKey + w];
      const uint32_t change = row[kRowKey + w] ^ own;
      differs |= change;
      record[kUpdateKey + w] = own ^ (change & seats);
      row[kRowKey + w] ^= change & seats;
    }
    const bool spills = reduces & (std::min(differs, elected) != 0) & (region < kMuted);
    row[kRowWanted] += spills;
    made += spills & (region < kClosed);
    record[kUpdateRegion] = region;
    record[kUpdateSlot] = slot;
    record[kRecordPackets] = packets;

    const uint64_t is_named = seats | AllIf(differs == 0);
#pragma GCC unroll 2
    for (size_t m = 0; m < measures; ++m) {
      const uint64_t value = value_of(m) ^ shape.Inversion(m);
      uint64_t total = counters[2 * m];
      uint64_t named = counters[2 * m + 1];
      if (m > 0)
        record[kUpdateKey + key_words + m - 1] =
            value ^ ((value ^ named) & seats) ^ shape.Inversion(m);
      named &= ~seats;
      total = shape.Adds(m) ? total + value : std::max(total, value);
      named = shape.Adds(m) ? named + (value & is_named) : std::max(named, value & is_named);
      counters[2 * m] = total;
      counters[2 * m + 1] = named;
      if (shape.Adds(m) && total >= kCarried) [[unlikely]]
        CarryOver(slot, m, total, named);
    }
  }
  records.count = made;
}

}  // namespace needlepoint::emulator
