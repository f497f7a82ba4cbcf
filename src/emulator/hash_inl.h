// The hashes of base/hash.h, in vectors. Compiled once for each instruction set, like simd_inl.h.
#if defined(NEEDLEPOINT_PIPELINE_HASH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEEDLEPOINT_PIPELINE_HASH_INL_H
#undef NEEDLEPOINT_PIPELINE_HASH_INL_H
#else
#define NEEDLEPOINT_PIPELINE_HASH_INL_H
#endif

#include "base/hash.h"
#include "emulator/column_scan.h"
#include "emulator/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {

// A 64-bit number in each lane. Most CPUs cannot multiply vectors of those.
struct Halves {
  Vector low;
  Vector high;
};

HWY_INLINE Halves WholeProduct(Vector a, Vector b) {
#if HWY_TARGET == HWY_SCALAR
  const uint64_t product = uint64_t{hn::GetLane(a)} * hn::GetLane(b);
  return {Broadcast(product), Broadcast(product >> 32)};
#else
  const auto swapped = [](auto pairs)
                           HWY_ATTR { return hn::Shuffle2301(hn::BitCast(Tag(), pairs)); };
  const Vector even = hn::BitCast(Tag(), hn::MulEven(a, b));
  const Vector odd = hn::BitCast(Tag(), hn::MulEven(swapped(a), swapped(b)));
  return {hn::OddEven(swapped(odd), even), hn::OddEven(odd, swapped(even))};
#endif
}

HWY_INLINE Vector SpreadEach(Vector hashes, Vector sizes) {
  return WholeProduct(hashes, sizes).high;
}

// One of the two rounds of Mix.
HWY_INLINE Halves Stir(Halves x) {
  const Vector low = hn::Xor(x.low, x.high);
  const Vector low_factor = Broadcast(static_cast<uint32_t>(kMixMultiplier));
  const Halves product = WholeProduct(low, low_factor);
  const Vector crossed =
      hn::Add(hn::Mul(low, Broadcast(kMixMultiplier >> 32)), hn::Mul(x.high, low_factor));
  return {product.low, hn::Add(product.high, crossed)};
}

// HashWords of each update's first words. A round goes through all updates, so that they overlap.
inline void Hash(const Column* words, size_t word_count, uint32_t count, uint64_t seed,
                 Column& lows, Column& highs) {
  const Halves first = {Broadcast(static_cast<uint32_t>(seed)), Broadcast(seed >> 32)};
  for (size_t w = 0; w == 0 || w < word_count; w += 2) {
    for (uint32_t i = 0; i < count; i += kLanes) {
      Halves hash = w == 0 ? first : Halves{Load(&lows[i]), Load(&highs[i])};
      if (w + 1 < word_count) hash.high = hn::Xor(hash.high, Load(&words[w + 1][i]));
      if (w < word_count) {
        hash = Stir(Stir({hn::Xor(hash.low, Load(&words[w][i])), hash.high}));
        hash.low = hn::Xor(hash.low, hash.high);
      }
      Store(hash.low, &lows[i]);
      Store(hash.high, &highs[i]);
    }
  }
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
