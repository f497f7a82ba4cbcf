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

HWY_INLINE Halves HalvesOf(uint64_t number) {
  return {Broadcast(static_cast<uint32_t>(number)), Broadcast(number >> 32)};
}

HWY_INLINE Halves MixEach(Halves x) {
  x = Stir(Stir(x));
  return {hn::Xor(x.low, x.high), x.high};
}

// HashWords. `word` gives the vector of each of the words.
HWY_INLINE Halves HashEach(Halves hash, size_t words, auto word) {
  for (size_t w = 0; w < words; w += 2) {
    hash = MixEach(
        {hn::Xor(hash.low, word(w)), w + 1 < words ? hn::Xor(hash.high, word(w + 1)) : hash.high});
  }
  return hash;
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
