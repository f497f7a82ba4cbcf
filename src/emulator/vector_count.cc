#include "emulator/vector_count.h"

#include <algorithm>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/vector_count.cc"
#include <hwy/foreach_target.h>

#include "emulator/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {
namespace {

#if HWY_TARGET != HWY_SCALAR
constexpr uint32_t kAllLanes = (1U << kLanes) - 1;
constexpr int kMostLate = kLanes / 2;  // With more, all lanes are quicker one by one.
constexpr uint32_t kRowsAhead = 8 * kMostLanes;

// Where each update's row starts. The last is repeated, for looking ahead and for a last vector.
class Offsets {
 public:
  // Not inlined, or the compiler tries to keep a vector's offsets in its few scalar registers.
  [[gnu::noinline]] Offsets(const Updates& updates, int row_shift) {
    const uint32_t count = updates.count;
    const uint32_t* const slots = updates.words[kUpdateSlot].data();
    for (uint32_t i = 0; i < count; i += kLanes)
      Store(hn::ShiftLeftSame(Load(slots + i), row_shift), &words_[i]);
    const Vector last = Broadcast(slots[count - 1] << row_shift);
    for (uint32_t i = 0; i < kRowsAhead + kLanes; i += kLanes) Store(last, &words_[count + i]);
  }

  const uint32_t* From(uint32_t update) const { return &words_[update]; }

 private:
  alignas(64) std::array<uint32_t, kColumnWords + kRowsAhead> words_;
};

HWY_INLINE void PrefetchRows(const std::byte* rows, const uint32_t* offsets) {
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; ++i) __builtin_prefetch(rows + offsets[i], 1);
}

// The lanes that repeat an earlier one.
HWY_INLINE uint32_t Repeats(Vector offsets) {
  uint64_t repeats = 0;
#if HWY_TARGET <= HWY_AVX3
  Vector earlier;  // Every CPU of this target has the instruction, but Highway does not offer it.
  asm("vpconflictd %1, %0" : "=v"(earlier.raw) : "v"(offsets.raw));
  repeats |= BitsOf(hn::Ne(earlier, hn::Zero(Tag())));
#else
#pragma GCC unroll 8
  for (uint32_t back = 1; back <= kLanes / 2; ++back) {
    const Vector from = hn::And(Numbered(kLanes - back), Broadcast(kLanes - 1));
    const Vector rotated = hn::TableLookupLanes(offsets, hn::IndicesFromVec(Tag(), from));
    const uint64_t same = BitsOf(hn::Eq(offsets, rotated));
    repeats |= (same >> back << back) | same << (kLanes - back);  // The later lane of each pair.
  }
#endif
  return repeats & kAllLanes;
}

// Not inlined, so that it leaves the vectors their registers.
template <typename Widths>
[[gnu::noinline]] void CountOneByOne(Widths shape, const Updates& updates, uint32_t first,
                                     uint32_t end, SlotRows& rows, Records& records) {
  rows.CountEach(shape, updates, first, end, records);
}

// A vector of updates, and their rows.
template <size_t kKeyWords, size_t kMeasures>
class RowVector {
 public:
  static constexpr size_t kRowBytes = RowWords(kKeyWords, kMeasures) * sizeof(uint32_t);

  // Reads the rows, and counts in its copy of them.
  HWY_INLINE RowVector(const std::byte* memory, const uint32_t* offsets, Cursor update,
                       Vector most_votes, Vector bonus, Vector padding) {
#pragma GCC unroll 2
    for (size_t h = 0; h < kHalves; ++h) rows_[h] = LoadRows(memory + h * kHalfBytes, offsets);
    const Vector one = Broadcast(1);
    const Vector elected = Word(kRowElected);
    const Vector value = kSums ? Load(&update[kUpdateKey + kKeyWords]) : one;
    const Mask seats = Vote(update, hn::Max(value, one), most_votes, bonus, padding);

    Mask same = hn::Eq(Word(kRowKey), Load(&update[kUpdateKey]));
#pragma GCC unroll 5
    for (size_t w = 0; w < kKeyWords; ++w) {
      const Vector key = Load(&update[kUpdateKey + w]);
      if (w > 0) same = hn::And(same, hn::Eq(Word(kRowKey + w), key));
      record_[w] = hn::IfThenElse(seats, Word(kRowKey + w), key);
      Word(kRowKey + w) = hn::IfThenElse(seats, key, Word(kRowKey + w));
    }
    const Mask loud = hn::Not(hn::TestBit(Load(&update[kUpdateRegion]), Broadcast(kMuted)));
    spills_ = hn::AndNot(hn::Or(same, hn::Eq(elected, hn::Zero(Tag()))), loud);
    Word(kRowWanted) = hn::Add(Word(kRowWanted), hn::IfThenElseZero(spills_, one));

    Vector large = hn::IfThenElseZero(seats, elected);
#pragma GCC unroll 2
    for (size_t m = 0; m < kMeasures; ++m) {
      const Vector more = m == 0 ? one : value;
      Vector& total = Word(kRowKey + kKeyWords + 2 * m);
      Vector& named = Word(kRowKey + kKeyWords + 2 * m + 1);
      record_[kKeyWords + m] = hn::IfThenElse(seats, named, more);
      total = hn::Add(total, more);
      named = hn::IfThenElse(seats, more, hn::IfThenElse(same, hn::Add(named, more), named));
      large = hn::Or(large, m == 0 ? total : hn::Or(total, more));
    }
    rare_ = hn::TestBit(large, Broadcast(kCarried));
  }

  HWY_INLINE Mask spills() const { return spills_; }
  HWY_INLINE Mask rare() const { return rare_; }  // These lanes need what only CountEach does.

  HWY_INLINE void WriteBack(std::byte* memory, const uint32_t* offsets) const {
#pragma GCC unroll 2
    for (size_t h = 0; h < kHalves; ++h) StoreRows(rows_[h], memory + h * kHalfBytes, offsets);
  }

  HWY_INLINE void AppendRecords(uint32_t chosen, Cursor update, Records& records) const {
    const Cursor record(records, records.count);
    records.count += std::popcount(chosen);
    StoreChosen(Load(&update[kUpdateRegion]), chosen, &record[kUpdateRegion]);
    StoreChosen(Load(&update[kUpdateSlot]), chosen, &record[kUpdateSlot]);
    StoreChosen(record_[kKeyWords], chosen, &record[kRecordPackets]);
#pragma GCC unroll 5
    for (size_t w = 0; w < kKeyWords; ++w) StoreChosen(record_[w], chosen, &record[kUpdateKey + w]);
    if (kSums) StoreChosen(record_.back(), chosen, &record[kUpdateKey + kKeyWords]);
  }

 private:
  static constexpr bool kSums = kMeasures > 1;
  static constexpr size_t kHalfBytes = 2 * kBlockBytes;
  static constexpr size_t kHalves = kRowBytes / kHalfBytes;

  HWY_INLINE Vector& Word(size_t word) {
    return rows_[word / (2 * kBlockWords)][word / kBlockWords % 2][word % kBlockWords];
  }

  // Returns the lanes whose key is seated.
  HWY_INLINE Mask Vote(Cursor update, Vector weight, Vector most_votes, Vector bonus,
                       Vector padding) {
    const Vector fingerprint =
        hn::Or(hn::ShiftRight<32 - program::kFingerprintBits>(Load(&update[kUpdateTag])), padding);
    Vector& elected = Word(kRowElected);
    Vector& votes = Word(kRowVotes);
    const Mask agrees = hn::Eq(hn::AndNot(Broadcast(kCarried), elected), fingerprint);
    const Mask seats = hn::AndNot(agrees, hn::Lt(votes, weight));
    const Vector worth = kSums ? weight : hn::Add(weight, bonus);
    const Vector gained = hn::Add(votes, hn::Min(worth, hn::Sub(most_votes, votes)));
    const Vector won = hn::Min(hn::Sub(worth, votes), most_votes);
    elected = hn::IfThenElse(seats, fingerprint, elected);
    votes = hn::IfThenElse(agrees, gained, hn::IfThenElse(seats, won, hn::Sub(votes, weight)));
    return seats;
  }

  std::array<Rows, kHalves> rows_;
  std::array<Vector, kKeyWords + kMeasures> record_;  // What each lane would spill: key and counts.
  Mask spills_;
  Mask rare_;
};

// Of the lanes that have one slot, the vector counts the first, and the others follow one by one.
template <size_t kKeyWords, size_t kMeasures>
void CountAll(const TableLayout& layout, const Updates& updates, SlotRows& rows, Records& records) {
  using Counted = RowVector<kKeyWords, kMeasures>;
  const Shape<kKeyWords, kMeasures> shape{layout};
  const uint32_t count = updates.count;
  if ((layout.slots + layout.lendable) * Counted::kRowBytes > ~0U)  // Offsets have 32 bits.
    return CountOneByOne(shape, updates, 0, count, rows, records);
  const bool keeps = layout.spills && layout.table.kind == program::TableKind::kReduce;
  const Vector most_votes = Broadcast(layout.most_votes);
  const Vector bonus = Broadcast(layout.incumbent_votes - 1);
  const Vector padding = Broadcast(layout.fingerprint_padding);
  std::byte* const memory = rows.memory();
  const Cursor first_update(updates, 0);
  const Offsets offsets(updates, std::countr_zero(Counted::kRowBytes));
  for (uint32_t i = 0; i < std::min(count, kRowsAhead); i += kLanes)
    PrefetchRows(memory, offsets.From(i));
  for (uint32_t i = 0; i < count; i += kLanes) {
    const uint32_t* own = offsets.From(i);
    const Cursor update = first_update + i;
    PrefetchRows(memory, own + kRowsAhead);
    const uint32_t lanes = std::min(kLanes, count - i);
    const uint32_t present = (1U << lanes) - 1;
    uint32_t late = Repeats(Load(own)) & present;
    const Counted counted(memory, own, update, most_votes, bonus, padding);
    if (std::popcount(late) > kMostLate || (BitsOf(counted.rare()) & present) != 0) [[unlikely]] {
      CountOneByOne(shape, updates, i, i + lanes, rows, records);
      continue;
    }
    counted.WriteBack(memory, Opaque(own));
    const Mask closed = hn::TestBit(Load(&update[kUpdateRegion]), Broadcast(kClosed));
    uint32_t kept = keeps ? BitsOf(hn::AndNot(closed, counted.spills())) & present & ~late : 0;
    for (; late != 0; late &= late - 1) {  // Records keep the order of their packets.
      const uint32_t lane = std::countr_zero(late);
      if (const uint32_t earlier = kept & ((1U << lane) - 1))
        counted.AppendRecords(earlier, update, records);
      kept &= ~0U << lane;
      rows.CountEach(shape, updates, i + lane, i + lane + 1, records);
    }
    if (kept != 0) counted.AppendRecords(kept, update, records);
  }
}

template <size_t... kIndexes>
void CountByWidths(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                   Records& records, std::index_sequence<kIndexes...> /*all*/) {
  static constexpr std::array kCounters = {
      CountAll<kVectorWidths[kIndexes].first, kVectorWidths[kIndexes].second>...};
  const auto* const own =
      std::ranges::find(kVectorWidths, std::pair(layout.key_words, layout.measures));
  kCounters.at(own - kVectorWidths.begin())(layout, updates, rows, records);
}
#endif

}  // namespace

void CountInVectors(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                    Records& records) {
  if (updates.count == 0) return;
#if HWY_TARGET == HWY_SCALAR
  rows.CountEach(Shape<>{layout}, updates, 0, updates.count, records);
#else
  CountByWidths(layout, updates, rows, records, std::make_index_sequence<kVectorWidths.size()>());
#endif
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(CountInVectors);

void CountInVectors(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                    Records& records) {
  HWY_DYNAMIC_DISPATCH(CountInVectors)(layout, updates, rows, records);
}

}  // namespace needlepoint::emulator
#endif
