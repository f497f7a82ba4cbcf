// Numbers of 64 bits in vectors, and random.h's draws from them. Highway compiles them once for
// each instruction set, hence the odd guard. Other sources get them for the build's own.
#if defined(NEEDLEPOINT_TRAFFIC_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEEDLEPOINT_TRAFFIC_SIMD_INL_H
#undef NEEDLEPOINT_TRAFFIC_SIMD_INL_H
#else
#define NEEDLEPOINT_TRAFFIC_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>

#include "traffic/flows.h"
#include "traffic/headers.h"
#include "traffic/random.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::traffic::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint64_t, kMostLanes>;
using Signed = hn::RebindToSigned<Tag>;
using Mask = hn::Mask<Tag>;
inline constexpr size_t kLanes = hn::MaxLanes(Tag());

// A uint64_t in each lane. A single number stands for the same in all of them.
struct Numbers {
  // NOLINTBEGIN(google-explicit-constructor): so that formulas read as they do for one number.
  HWY_INLINE Numbers(hn::Vec<Tag> lanes) : lanes(lanes) {}
  HWY_INLINE Numbers(uint64_t each) : lanes(hn::Set(Tag(), each)) {}
  // NOLINTEND(google-explicit-constructor)

  HWY_INLINE uint64_t First() const { return hn::GetLane(lanes); }

  hn::Vec<Tag> lanes;
};

HWY_INLINE Numbers operator+(Numbers a, Numbers b) { return hn::Add(a.lanes, b.lanes); }
HWY_INLINE Numbers operator-(Numbers a, Numbers b) { return hn::Sub(a.lanes, b.lanes); }
HWY_INLINE Numbers operator&(Numbers a, Numbers b) { return hn::And(a.lanes, b.lanes); }
HWY_INLINE Numbers operator|(Numbers a, Numbers b) { return hn::Or(a.lanes, b.lanes); }
HWY_INLINE Numbers operator^(Numbers a, Numbers b) { return hn::Xor(a.lanes, b.lanes); }
HWY_INLINE Numbers operator<<(Numbers a, int bits) { return hn::ShiftLeftSame(a.lanes, bits); }
HWY_INLINE Numbers operator>>(Numbers a, int bits) { return hn::ShiftRightSame(a.lanes, bits); }
HWY_INLINE Numbers ShiftEachRight(Numbers a, Numbers bits) { return hn::Shr(a.lanes, bits.lanes); }

HWY_INLINE Numbers Low32(Numbers a) { return a & UINT32_MAX; }
HWY_INLINE Numbers SwapHalves(Numbers a) { return hn::RotateRight<32>(a.lanes); }

// The product of the low halves, which is much quicker than a whole one on most CPUs.
HWY_INLINE Numbers Times32(Numbers a, Numbers b) {
#if HWY_TARGET == HWY_SCALAR
  return Low32(a).First() * Low32(b).First();
#else
  const hn::Repartition<uint32_t, Tag> halves;
  return hn::MulEven(hn::BitCast(halves, a.lanes), hn::BitCast(halves, b.lanes));
#endif
}

HWY_INLINE Numbers operator*(Numbers a, uint64_t b) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET <= HWY_AVX3
  return hn::Mul(a.lanes, Numbers(b).lanes);
#else
  return Times32(a, b) + ((Times32(a >> 32, b) + Times32(a, b >> 32)) << 32);
#endif
}

HWY_INLINE Mask operator==(Numbers a, Numbers b) { return hn::Eq(a.lanes, b.lanes); }
// Both must be below 2^63.
HWY_INLINE Mask operator<(Numbers a, Numbers b) {
  return hn::RebindMask(Tag(),
                        hn::Lt(hn::BitCast(Signed(), a.lanes), hn::BitCast(Signed(), b.lanes)));
}
HWY_INLINE Mask IsOdd(Numbers a) { return (a & 1) == 1; }
HWY_INLINE uint64_t BitsOf(Mask mask) {
  std::array<uint8_t, sizeof(uint64_t)> bytes;
  hn::StoreMaskBits(Tag(), mask, bytes.data());
  return bytes[0];
}
HWY_INLINE Numbers Choose(Mask which, Numbers yes, Numbers no) {
  return hn::IfThenElse(which, yes.lanes, no.lanes);
}
HWY_INLINE Numbers OrZero(Mask which, Numbers yes) { return hn::IfThenElseZero(which, yes.lanes); }

HWY_INLINE Numbers Load(const uint64_t* from) { return hn::LoadU(Tag(), from); }
HWY_INLINE Numbers Load(const uint32_t* from) {
  return hn::PromoteTo(Tag(), hn::LoadU(hn::Rebind<uint32_t, Tag>(), from));
}
HWY_INLINE void Store(Numbers numbers, uint64_t* to) { hn::StoreU(numbers.lanes, Tag(), to); }

// `first`, `first + step` and so on.
HWY_INLINE Numbers Counting(uint64_t first, uint64_t step) {
  static constexpr std::array<uint64_t, kMostLanes> kPlaces = {0, 1, 2, 3, 4, 5, 6, 7};
  return Load(kPlaces.data()) * step + first;
}

template <typename Part, typename Entry>
HWY_INLINE hn::Vec<Part> JoinEntries(const Entry* table, const uint64_t* indexes) {
  constexpr size_t kPartLanes = hn::MaxLanes(Part());
  if constexpr (kPartLanes > 1) {
    using Half = hn::Half<Part>;
    return Combine(Part(), JoinEntries<Half>(table, indexes + kPartLanes / 2),
                   JoinEntries<Half>(table, indexes));
  } else if constexpr (sizeof(Entry) == sizeof(uint16_t)) {
    return hn::Set(Part(), table[*indexes]);
  } else if constexpr (sizeof(Entry) == sizeof(uint32_t)) {
    return hn::Set(Part(), std::bit_cast<uint32_t>(table[*indexes]));
  } else {
    return hn::Set(Part(), std::bit_cast<uint64_t>(table[*indexes]));
  }
}

// The bits of each entry. Plain loads, as gathers are microcoded on many CPUs.
template <typename Table>
HWY_INLINE Numbers LookUp(const Table& table, Numbers indexes) {
  std::array<uint64_t, kLanes> listed;
  Store(indexes, listed.data());
  asm("" : "+m"(listed));  // Loading them again is quicker than taking the vector apart.
  return JoinEntries<Tag>(table.data(), listed.data());
}

template <typename Table>
HWY_INLINE void Prefetch(const Table& table, Numbers indexes) {
  std::array<uint64_t, kLanes> listed;
  Store(indexes, listed.data());
  asm("" : "+m"(listed));
#pragma GCC unroll 8
  for (const uint64_t index : listed) __builtin_prefetch(&table[index]);
}

// For numbers below 2^31.
HWY_INLINE Numbers operator/(Numbers a, const Divisor& by) {
  return Times32(a, by.factor) >> by.shift;
}
HWY_INLINE Numbers operator%(Numbers a, const Divisor& by) { return a - Times32(a / by, by.value); }

HWY_INLINE Numbers InField(Field field, Numbers value) { return value << Info(field).shift; }

// The rest are the functions of the same names that take one number.

HWY_INLINE Numbers Mix(Numbers x) {
  x = (x ^ x >> 32) * kMixMultiplier;
  x = (x ^ x >> 32) * kMixMultiplier;
  return x ^ x >> 32;
}

HWY_INLINE Numbers Spread(Numbers hash, uint32_t size) { return Times32(hash, size) >> 32; }

HWY_INLINE Numbers EphemeralPort(Numbers hash) {
  static_assert(kEphemeralPorts % 2 == 0);
  const Numbers quotient = (Low32(hash) >> 1) / Divisor(kEphemeralPorts / 2);
  return Low32(hash) - Times32(quotient, kEphemeralPorts) + kFirstEphemeralPort;
}

HWY_INLINE Numbers Draw(const WeightedChoice& choice, Numbers bits) {
  const Numbers index = Spread(bits >> 32, choice.columns().size());
  const Numbers column = LookUp(choice.columns(), index);
  return Choose(Low32(bits) < Low32(column), index, column >> 32);
}

}  // namespace needlepoint::traffic::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
