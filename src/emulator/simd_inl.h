// Vector helpers. Highway compiles them once for each instruction set, hence the odd guard.
#if defined(NEEDLEPOINT_PIPELINE_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEEDLEPOINT_PIPELINE_SIMD_INL_H
#undef NEEDLEPOINT_PIPELINE_SIMD_INL_H
#else
#define NEEDLEPOINT_PIPELINE_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr uint32_t kMostLanes = 16;
using Tag = hn::CappedTag<uint32_t, kMostLanes>;
using Vector = hn::Vec<Tag>;
using Mask = hn::Mask<Tag>;
inline constexpr uint32_t kLanes = hn::MaxLanes(Tag());

HWY_INLINE Vector Broadcast(uint32_t value) { return hn::Set(Tag(), value); }
HWY_INLINE Vector Load(const uint32_t* from) { return hn::LoadU(Tag(), from); }
HWY_INLINE void Store(Vector vector, uint32_t* to) { hn::StoreU(vector, Tag(), to); }

// Highway's Iota fills an array, a lane at a time.
HWY_INLINE Vector Numbered(uint32_t first) {
  static constexpr auto kSteps =
      std::to_array<uint32_t>({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
  return hn::Add(Broadcast(first), Load(kSteps.data()));
}

HWY_INLINE Vector Gather(const uint32_t* table, Vector indexes) {
  return hn::GatherIndex(Tag(), table, hn::BitCast(hn::RebindToSigned<Tag>(), indexes));
}

// Lanes past the end of a list are looked up with the rest, so they must be valid indexes.
HWY_INLINE void EndIndexes(uint32_t* end) {
#pragma GCC unroll 4
  for (uint32_t i = 0; i < kMostLanes; i += kLanes) Store(Broadcast(0), end + i);
}

// Can work in place. Plain loads, as gathers are microcoded on many CPUs.
HWY_INLINE void LookUp(const uint32_t* table, const uint32_t* indexes, uint32_t count,
                       uint32_t* out) {
  constexpr uint32_t kStep = 8;
  for (size_t first = 0; first < count; first += kStep) {
#pragma GCC unroll 8
    for (size_t i = 0; i < kStep; ++i) out[first + i] = table[indexes[first + i]];
  }
}

HWY_INLINE uint64_t BitsOf(Mask mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(Tag(), mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

// The lanes that the bits choose, moved to the front.
HWY_INLINE Vector Chosen(Vector vector, uint64_t bits) {
#if HWY_TARGET <= HWY_AVX3
  return hn::Compress(vector, hn::LoadMaskBits(Tag(), reinterpret_cast<const uint8_t*>(&bits)));
#else
  // Here Highway 1.0's Compress copies its table to the stack on every call.
  alignas(64) static constexpr auto kOrders = [] {
    std::array<std::array<int32_t, kLanes>, 1U << kLanes> orders{};
    for (uint32_t choice = 0; choice < orders.size(); ++choice) {
      for (uint32_t left = choice, i = 0; left != 0; left &= left - 1) {
        orders[choice][i++] = std::countr_zero(left);
      }
    }
    return orders;
  }();
  return hn::TableLookupLanes(vector, hn::SetTableIndices(Tag(), kOrders[bits].data()));
#endif
}

// Stores the lanes that the low bits choose, and returns their end. May write a whole vector.
HWY_INLINE uint32_t* StoreChosen(Vector vector, uint64_t bits, uint32_t* to) {
  const uint64_t chosen = bits & ((1U << kLanes) - 1);
  Store(Chosen(vector, chosen), to);
  return to + std::popcount(chosen);
}

// A block is four words that lie together in memory, and a square has one for each lane. Loaded
// and transposed, its first vector has each block's first word, and so on. No gather is as quick.
inline constexpr uint32_t kBlockWords = 4;
inline constexpr size_t kBlockBytes = kBlockWords * sizeof(uint32_t);
using Square = std::array<Vector, kBlockWords>;

#if HWY_TARGET == HWY_SCALAR
HWY_INLINE Square LoadWords(const std::byte* base, const uint32_t* offsets) {
  const auto* words = reinterpret_cast<const uint32_t*>(base + offsets[0]);
  return {Load(words), Load(words + 1), Load(words + 2), Load(words + 3)};
}
#else
// Takes every fourth offset.
template <typename Part>
HWY_INLINE hn::Vec<Part> JoinBlocks(const std::byte* base, const uint32_t* offsets) {
  constexpr size_t kPartLanes = hn::MaxLanes(Part());
  if constexpr (kPartLanes == kBlockWords) {
    return hn::LoadU(Part(), reinterpret_cast<const uint32_t*>(base + offsets[0]));
  } else {
    return hn::Combine(Part(), JoinBlocks<hn::Half<Part> >(base, offsets + kPartLanes / 2),
                       JoinBlocks<hn::Half<Part> >(base, offsets));
  }
}

// Offsets count bytes.
HWY_INLINE Square LoadBlocks(const std::byte* base, const uint32_t* offsets) {
  return {JoinBlocks<Tag>(base, offsets), JoinBlocks<Tag>(base, offsets + 1),
          JoinBlocks<Tag>(base, offsets + 2), JoinBlocks<Tag>(base, offsets + 3)};
}

// Goes from the last lane to the first, so that of lanes with one offset the first prevails.
template <typename Part = Tag>
HWY_INLINE void StoreBlocks(const std::array<hn::Vec<Part>, kBlockWords>& square, std::byte* base,
                            const uint32_t* offsets) {
  constexpr size_t kPartLanes = hn::MaxLanes(Part());
  const auto [a, b, c, d] = square;
  if constexpr (kPartLanes == kBlockWords) {
    const auto at = [&](int lane) { return reinterpret_cast<uint32_t*>(base + offsets[lane]); };
    hn::StoreU(d, Part(), at(3));
    hn::StoreU(c, Part(), at(2));
    hn::StoreU(b, Part(), at(1));
    hn::StoreU(a, Part(), at(0));
  } else {
    using Half = hn::Half<Part>;
    StoreBlocks<Half>({hn::UpperHalf(Half(), a), hn::UpperHalf(Half(), b), hn::UpperHalf(Half(), c),
                       hn::UpperHalf(Half(), d)},
                      base, offsets + kPartLanes / 2);
    StoreBlocks<Half>({hn::LowerHalf(a), hn::LowerHalf(b), hn::LowerHalf(c), hn::LowerHalf(d)},
                      base, offsets);
  }
}

HWY_INLINE Square Transpose(const Square& square) {
  const auto [a, b, c, d] = square;
  const Vector ac_low = hn::InterleaveLower(Tag(), a, c);
  const Vector ac_high = hn::InterleaveUpper(Tag(), a, c);
  const Vector bd_low = hn::InterleaveLower(Tag(), b, d);
  const Vector bd_high = hn::InterleaveUpper(Tag(), b, d);
  return {hn::InterleaveLower(Tag(), ac_low, bd_low), hn::InterleaveUpper(Tag(), ac_low, bd_low),
          hn::InterleaveLower(Tag(), ac_high, bd_high),
          hn::InterleaveUpper(Tag(), ac_high, bd_high)};
}

HWY_INLINE Square LoadWords(const std::byte* base, const uint32_t* offsets) {
  return Transpose(LoadBlocks(base, offsets));
}
#endif

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
