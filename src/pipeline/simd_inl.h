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
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace needlepoint::pipeline::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint32_t, 16>;
using Vector = hn::Vec<Tag>;
using Mask = hn::Mask<Tag>;
inline constexpr uint32_t kLanes = hn::MaxLanes(Tag());

HWY_INLINE Vector Broadcast(uint32_t value) { return hn::Set(Tag(), value); }
HWY_INLINE Vector Load(const uint32_t* from) { return hn::LoadU(Tag(), from); }
HWY_INLINE void Store(Vector vector, uint32_t* to) { hn::StoreU(vector, Tag(), to); }

HWY_INLINE Vector Gather(const uint32_t* table, Vector indexes) {
  return hn::GatherIndex(Tag(), table, hn::BitCast(hn::RebindToSigned<Tag>(), indexes));
}

template <typename LaneTag = Tag>
HWY_INLINE uint64_t BitsOf(hn::Mask<LaneTag> mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(LaneTag(), mask, reinterpret_cast<uint8_t*>(&bits));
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

}  // namespace needlepoint::pipeline::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
