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

constexpr int kRowShift = 5;
static_assert(RowWords(1, 1) * sizeof(uint32_t) == 1 << kRowShift &&
              RowWords(1, 2) * sizeof(uint32_t) == 1 << kRowShift);

#if HWY_TARGET != HWY_SCALAR
constexpr uint32_t kAllLanes = (1U << kLanes) - 1;
constexpr int kMostLate = kLanes / 2;  // With more, all lanes are quicker one by one.
constexpr uint32_t kRowsAhead = 8 * kMostLanes;
enum CounterWord : uint8_t { kCount, kNamedCount, kSum, kNamedSum };  // A row's second block.

// Where each update's row starts. The last is repeated, for looking ahead and for a last vector.
class Offsets {
 public:
  // Not inlined, or the compiler tries to keep a vector's offsets in its few scalar registers.
  [[gnu::noinline]] explicit Offsets(const Updates& updates) {
    const uint32_t count = updates.count;
    const uint32_t* const slots = updates.words[kUpdateSlot].data();
    for (uint32_t i = 0; i < count; i += kLanes)
      Store(hn::ShiftLeft<kRowShift>(Load(slots + i)), &words_[i]);
    const Vector last = Broadcast(slots[count - 1] << kRowShift);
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
template <bool kSums>
[[gnu::noinline]] void CountOneByOne(const TableLayout& layout, const Updates& updates,
                                     uint32_t first, uint32_t end, SlotRows& rows,
                                     Records& records) {
  rows.CountEach(Shape<1, 1 + kSums>{layout}, updates, first, end, records);
}

// What a vector of updates makes of its rows, and the records that it would write.
struct Counted {
  Rows rows;
  Mask spills;
  Mask rare;  // These lanes need what only CountEach does.
  Vector key;
  Vector packets;
  Vector sum;
};

template <bool kSums>
HWY_INLINE Counted CountVector(const Rows& before, Cursor update, Vector most_votes, Vector bonus) {
  const auto [elected, votes, wanted, held] = before[0];
  const auto [count, named_count, sum, named_sum] = before[1];
  const Vector one = Broadcast(1);
  const Vector key = Load(&update[kUpdateKey]);
  const Vector fingerprint =
      hn::ShiftRight<32 - program::kFingerprintBits>(Load(&update[kUpdateTag]));
  const Vector value = kSums ? Load(&update[kUpdateKey + 1]) : one;
  const Vector weight = hn::Max(value, one);

  const Mask agrees = hn::Eq(hn::AndNot(Broadcast(kCarried), elected), fingerprint);
  const Mask seats = hn::AndNot(agrees, hn::Lt(votes, weight));
  const Mask same = hn::Eq(held, key);
  const Mask loud = hn::Not(hn::TestBit(Load(&update[kUpdateRegion]), Broadcast(kMuted)));
  const Mask spills = hn::AndNot(hn::Or(same, hn::Eq(elected, hn::Zero(Tag()))), loud);
  const Vector worth = kSums ? weight : hn::Add(weight, bonus);
  const Vector gained = hn::Add(votes, hn::Min(worth, hn::Sub(most_votes, votes)));
  const Vector won = hn::Min(hn::Sub(worth, votes), most_votes);
  const auto named = [&](Vector so_far, Vector more) HWY_ATTR {
    return hn::IfThenElse(seats, more, hn::Add(so_far, hn::IfThenElseZero(same, more)));
  };
  const Square head = {
      hn::IfThenElse(seats, fingerprint, elected),
      hn::IfThenElse(agrees, gained, hn::IfThenElse(seats, won, hn::Sub(votes, weight))),
      hn::Add(wanted, hn::IfThenElseZero(spills, one)), hn::IfThenElse(seats, key, held)};
  const Square counters = {hn::Add(count, one), named(named_count, one),
                           kSums ? hn::Add(sum, value) : sum,
                           kSums ? named(named_sum, value) : named_sum};
  Vector large = hn::Or(counters[kCount], hn::IfThenElseZero(seats, elected));
  if (kSums) large = hn::Or(large, hn::Or(counters[kSum], value));
  return {{head, counters},
          spills,
          hn::TestBit(large, Broadcast(kCarried)),
          hn::IfThenElse(seats, held, key),
          hn::IfThenElse(seats, named_count, one),
          hn::IfThenElse(seats, named_sum, value)};
}

// Of the lanes that have one slot, the vector counts the first, and the others follow one by one.
template <bool kSums>
void CountAll(const TableLayout& layout, const Updates& updates, SlotRows& rows, Records& records) {
  const uint32_t count = updates.count;
  const bool keeps = layout.spills && layout.table.kind == program::TableKind::kReduce;
  const Vector most_votes = Broadcast(layout.most_votes);
  const Vector bonus = Broadcast(layout.incumbent_votes - 1);
  std::byte* const memory = rows.memory();
  const Cursor first_update(updates, 0);
  const Cursor first_record(records, 0);
  const Offsets offsets(updates);
  for (uint32_t i = 0; i < std::min(count, kRowsAhead); i += kLanes)
    PrefetchRows(memory, offsets.From(i));
  for (uint32_t i = 0; i < count; i += kLanes) {
    const uint32_t* own = offsets.From(i);
    const Cursor update = first_update + i;
    PrefetchRows(memory, own + kRowsAhead);
    const uint32_t lanes = std::min(kLanes, count - i);
    const uint32_t present = (1U << lanes) - 1;
    uint32_t late = Repeats(Load(own)) & present;
    const Counted counted = CountVector<kSums>(LoadRows(memory, own), update, most_votes, bonus);
    if (std::popcount(late) > kMostLate || (BitsOf(counted.rare) & present) != 0) [[unlikely]] {
      CountOneByOne<kSums>(layout, updates, i, i + lanes, rows, records);
      continue;
    }
    StoreRows(counted.rows, memory, Opaque(own));
    const Vector region = Load(&update[kUpdateRegion]);
    const Mask closed = hn::TestBit(region, Broadcast(kClosed));
    uint32_t kept = keeps ? BitsOf(hn::AndNot(closed, counted.spills)) & present & ~late : 0;
    const auto append = [&](uint32_t chosen) HWY_ATTR {
      const Cursor record = first_record + records.count;
      records.count += std::popcount(chosen);
      StoreChosen(region, chosen, &record[kUpdateRegion]);
      StoreChosen(Load(&update[kUpdateSlot]), chosen, &record[kUpdateSlot]);
      StoreChosen(counted.packets, chosen, &record[kRecordPackets]);
      StoreChosen(counted.key, chosen, &record[kUpdateKey]);
      if (kSums) StoreChosen(counted.sum, chosen, &record[kUpdateKey + 1]);
    };
    for (; late != 0; late &= late - 1) {  // Records keep the order of their packets.
      const uint32_t lane = std::countr_zero(late);
      if (const uint32_t earlier = kept & ((1U << lane) - 1)) append(earlier);
      kept &= ~0U << lane;
      rows.CountEach(Shape<1, 1 + kSums>{layout}, updates, i + lane, i + lane + 1, records);
    }
    if (kept != 0) append(kept);
  }
}
#endif

}  // namespace

void CountInVectors(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                    Records& records) {
  if (updates.count == 0) return;
#if HWY_TARGET != HWY_SCALAR
  if (layout.slots + layout.lendable <= ~0U >> kRowShift) {  // Offsets have 32 bits.
    const auto count_all = layout.measures == 1 ? CountAll<false> : CountAll<true>;
    return count_all(layout, updates, rows, records);
  }
#endif
  rows.CountEach(Shape<>{layout}, updates, 0, updates.count, records);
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
