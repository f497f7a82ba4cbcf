#include "emulator/vector_count.h"

#include <algorithm>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/vector_count.cc"
#include <hwy/foreach_target.h>

#include "emulator/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {
#if HWY_TARGET == HWY_SCALAR
void CountInVectors(const TableLayout&, Updates&, Registers&) {}
#else
namespace {

constexpr uint32_t kPrefetchAhead = 2 * kMostLanes;

// A slot is two or three blocks. The first holds these words, and the others 64-bit counters.
enum HeadWord : uint8_t { kFingerprint, kVotes, kKey };
static_assert(SlotView::HeadBytes(1) == kBlockBytes);

// The updates whose slot is that of one of the last few, so that both may be in one vector.
HWY_INLINE Mask Clashes(const uint32_t* offsets) {
  const Vector own = Load(offsets);
  Vector nearest = hn::Xor(own, Load(offsets - 1));
#pragma GCC unroll 16
  for (uint32_t back = 2; back < kMostLanes; ++back) {
    nearest = hn::Min(nearest, hn::Xor(own, Load(offsets - back)));
  }
  return hn::Eq(nearest, hn::Zero(Tag()));
}

// The regions whose credit has not yet fallen below 0.
HWY_INLINE Mask MaySpill(const std::vector<int64_t>& credits, Vector regions) {
  static_assert(std::endian::native == std::endian::little);
  const uint32_t* high_halves = reinterpret_cast<const uint32_t*>(credits.data()) + 1;
  return hn::Lt(Gather(high_halves, hn::Add(regions, regions)), Broadcast(1U << 31));
}

// Clears bits of a block's two counters, and then adds to them. The arguments go lane by lane.
HWY_INLINE void AddTo(std::byte* blocks, const uint32_t* offsets, Mask clear_first, Vector first,
                      Mask clear_second, Vector second) {
  const hn::Repartition<uint64_t, Tag> counters;
  const Vector zero = hn::Zero(Tag());
  const Vector clear_low = hn::VecFromMask(Tag(), clear_first);
  const Vector clear_high = hn::VecFromMask(Tag(), clear_second);
  const Square cleared = Transpose({clear_low, clear_low, clear_high, clear_high});
  const Square added = Transpose({first, zero, second, zero});
  Square values = LoadBlocks(blocks, offsets);
#pragma GCC unroll 4
  for (uint32_t v = 0; v < kBlockWords; ++v) {
    values[v] = hn::BitCast(Tag(), hn::Add(hn::BitCast(counters, hn::AndNot(cleared[v], values[v])),
                                           hn::BitCast(counters, added[v])));
  }
  StoreBlocks(values, blocks, offsets);
}

// What the lanes that are counted do to their slots.
struct Outcome {
  Mask counted;
  Mask seats;
  Mask named;
};

HWY_INLINE Outcome Elect(const TableLayout& layout, Vector fingerprint, Vector key, Vector weight,
                         Mask counted, Square& head) {
  const Vector votes = head[kVotes];
  const Vector most = Broadcast(layout.most_votes);
  const Vector bonus = Broadcast(layout.incumbent_votes - 1);
  const Mask agrees = hn::Eq(head[kFingerprint], fingerprint);
  const Mask seats = hn::And(counted, hn::AndNot(agrees, hn::Lt(votes, weight)));
  const Vector gained = hn::Add(votes, hn::Min(hn::Add(weight, bonus), hn::Sub(most, votes)));
  const Vector won = hn::Min(hn::Add(hn::Sub(weight, votes), bonus), most);
  const Vector left = hn::IfThenElse(seats, won, hn::Sub(votes, weight));
  head[kVotes] = hn::IfThenElse(counted, hn::IfThenElse(agrees, gained, left), votes);
  head[kFingerprint] = hn::IfThenElse(seats, fingerprint, head[kFingerprint]);
  head[kKey] = hn::IfThenElse(seats, key, head[kKey]);
  return {counted, seats, hn::And(counted, hn::Eq(head[kKey], key))};
}

template <size_t kMeasures>
HWY_INLINE void Fold(const Outcome& outcome, Vector value, std::byte* slots,
                     const uint32_t* offsets) {
  const auto [counted, seats, named] = outcome;
  const Mask never = hn::FirstN(Tag(), 0);
  const Vector total = hn::IfThenElseZero(counted, Broadcast(1));
  const Vector own = hn::IfThenElseZero(named, Broadcast(1));
  if constexpr (kMeasures == 1) {
    AddTo(slots + kBlockBytes, offsets, never, total, seats, own);
  } else {
    AddTo(slots + kBlockBytes, offsets, never, total, never, hn::IfThenElseZero(counted, value));
    AddTo(slots + 2 * kBlockBytes, offsets, seats, own, seats, hn::IfThenElseZero(named, value));
  }
}

// Where each update's slot starts, with room on both sides for looking back and ahead.
class Offsets {
 public:
  // Not inlined, or the compiler tries to keep a vector's offsets in its few scalar registers.
  [[gnu::noinline]] Offsets(const Updates& updates, int slot_shift) {
    std::fill_n(words_.begin(), kMostLanes, ~0U);
    uint32_t* const first = &words_[kMostLanes];
    for (uint32_t i = 0; i < updates.count; i += kLanes) {
      Store(hn::ShiftLeftSame(Load(&updates.words[kUpdateSlot][i]), slot_shift), first + i);
    }
    for (uint32_t i = 0; i < kPrefetchAhead + kLanes; i += kLanes) {
      Store(hn::Zero(Tag()), first + updates.count + i);
    }
  }

  const uint32_t* From(uint32_t update) const { return &words_[kMostLanes + update]; }

 private:
  alignas(64) std::array<uint32_t, kMostLanes + kColumnWords + kPrefetchAhead> words_;
};

template <uint32_t kCount>
HWY_INLINE void Prefetch(const std::byte* slots, const uint32_t* offsets) {
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kCount; ++i) __builtin_prefetch(slots + offsets[i], 1);
}

template <size_t kMeasures>
void CountAll(const TableLayout& layout, Updates& updates, Registers& registers) {
  const Column* words = updates.words.data();
  const uint32_t count = updates.count;
  std::byte* const slots = registers.slots;
  const bool spills_all = layout.table.kind == program::TableKind::kDistinct;
  const Offsets offsets(updates, std::countr_zero(SlotView::Bytes(1, kMeasures)));
  EndIndexes(&updates.words[kUpdateRegion][count]);
  Prefetch<kPrefetchAhead>(slots, offsets.From(0));
  PacketMask left;
  Column unspilled;  // The region of each spill that was wanted in vain.
  uint32_t* unspilled_end = unspilled.data();
  for (uint32_t i = 0; i < count; i += kLanes) {
    Prefetch<kLanes>(slots, offsets.From(i + kPrefetchAhead));
    const Vector region = Load(&words[kUpdateRegion][i]);
    const Vector key = Load(&words[kUpdateKey][i]);
    const Vector value = kMeasures == 1 ? Broadcast(1) : Load(&words[kUpdateKey + 1][i]);
    Square head = LoadWords(slots, offsets.From(i));
    const Mask spills =
        spills_all ? hn::Lt(region, Broadcast(kMuted))
                   : hn::And(hn::Ne(head[kKey], key), hn::Ne(head[kFingerprint], hn::Zero(Tag())));
    Mask waits = Clashes(offsets.From(i));
    if (layout.spills) {
      const Vector asking = hn::IfThenElseZero(spills, region);
      waits = hn::Or(waits, hn::And(spills, MaySpill(registers.spill_credit, asking)));
    }
    const Mask present = hn::Lt(Numbered(i), Broadcast(count));
    const Outcome outcome =
        Elect(layout, hn::ShiftRight<32 - program::kFingerprintBits>(Load(&words[kUpdateTag][i])),
              key, hn::Max(value, Broadcast(1)), hn::AndNot(waits, present), head);
    StoreBlocks(Transpose(head), slots, offsets.From(i));
    Fold<kMeasures>(outcome, value, slots, offsets.From(i));
    unspilled_end = StoreChosen(region, BitsOf(hn::And(spills, outcome.counted)), unspilled_end);
    left.words[i / 64] |= BitsOf(hn::And(waits, present)) << i % 64;
  }
  int64_t* const credits = registers.spill_credit.data();
#pragma GCC unroll 4
  for (const uint32_t* region = unspilled.data(); region != unspilled_end; ++region)
    --credits[*region];
  KeepUpdates(left, UpdateWords(layout), updates);
}

}  // namespace

void CountInVectors(const TableLayout& layout, Updates& updates, Registers& registers) {
  if (layout.slots + layout.lendable > ~0U / kLineBytes) return;  // Offsets have 32 bits.
  (layout.measures == 1 ? CountAll<1> : CountAll<2>)(layout, updates, registers);
}
#endif

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(CountInVectors);

void CountInVectors(const TableLayout& layout, Updates& updates, Registers& registers) {
  HWY_DYNAMIC_DISPATCH(CountInVectors)(layout, updates, registers);
}

}  // namespace needlepoint::emulator
#endif
