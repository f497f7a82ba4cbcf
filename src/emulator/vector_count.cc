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
constexpr uint32_t kRowsAhead = 4 * kMostLanes;
enum CounterWord : uint8_t { kCount, kNamedCount, kSum, kNamedSum };  // A row's second block.

// Where each update's row starts, with room for looking ahead.
class Offsets {
 public:
  // Not inlined, or the compiler tries to keep a vector's offsets in its few scalar registers.
  [[gnu::noinline]] explicit Offsets(const Updates& updates) {
    const uint32_t count = updates.count;
    const uint32_t* const slots = updates.words[kUpdateSlot].data();
    for (uint32_t i = 0; i < count; i += kLanes)
      Store(hn::ShiftLeft<kRowShift>(Load(slots + i)), &words_[i]);
    for (uint32_t i = 0; i < kRowsAhead + kLanes; i += kLanes)
      Store(hn::Zero(Tag()), &words_[count + i]);
  }

  const uint32_t* From(uint32_t update) const { return &words_[update]; }

 private:
  alignas(64) std::array<uint32_t, kColumnWords + kRowsAhead> words_;
};

HWY_INLINE void PrefetchRows(const std::byte* rows, const uint32_t* offsets) {
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; ++i) __builtin_prefetch(rows + offsets[i], 1);
}

// How many lanes come before the first that repeats an earlier one.
HWY_INLINE uint32_t DistinctLanes(Vector offsets) {
  uint64_t repeats = uint64_t{1} << kLanes;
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
  return std::countr_zero(repeats);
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

// A vector ends before the first update whose slot it already has, so the order is the packets'.
template <bool kSums>
void CountAll(const TableLayout& layout, const Updates& updates, SlotRows& rows, Records& records) {
  // Where one slot has most of the updates, they are quicker one by one.
  constexpr uint32_t kFewestLanes = std::max(2U, kLanes / 4);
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
  for (uint32_t i = 0, lanes = 0; i < count; i += lanes) {
    const uint32_t* own = offsets.From(i);
    const Cursor update = first_update + i;
    PrefetchRows(memory, own + kRowsAhead);
    lanes = std::min(DistinctLanes(Load(own)), count - i);
    const auto [after, spills, rare, key, packets, sum] =
        CountVector<kSums>(LoadRows(memory, own), update, most_votes, bonus);
    const uint64_t taken = (1U << lanes) - 1;
    if (lanes < kFewestLanes || (BitsOf(rare) & taken) != 0) [[unlikely]] {
      lanes = std::min(kLanes, count - i);
      CountOneByOne<kSums>(layout, updates, i, i + lanes, rows, records);
      continue;
    }
    // The first lane overwrites what the lanes past the end store.
    alignas(64) std::array<uint32_t, kLanes> targets;
    Store(hn::IfThenElse(hn::FirstN(Tag(), lanes), Load(own), Broadcast(own[0])), targets.data());
    StoreRows(after, memory, InMemory(targets));
    if (!keeps) continue;
    const Vector region = Load(&update[kUpdateRegion]);
    const Mask closed = hn::TestBit(region, Broadcast(kClosed));
    const uint64_t kept = BitsOf(hn::AndNot(closed, spills)) & taken;
    const Cursor record = first_record + records.count;
    StoreChosen(region, kept, &record[kUpdateRegion]);
    StoreChosen(Load(&update[kUpdateSlot]), kept, &record[kUpdateSlot]);
    StoreChosen(packets, kept, &record[kRecordPackets]);
    StoreChosen(key, kept, &record[kUpdateKey]);
    if (kSums) StoreChosen(sum, kept, &record[kUpdateKey + 1]);
    records.count += std::popcount(kept);
  }
}
#endif

}  // namespace

void CountInVectors(const TableLayout& layout, const Updates& updates, SlotRows& rows,
                    Records& records) {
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
