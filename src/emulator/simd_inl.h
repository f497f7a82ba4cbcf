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
#include <cstring>
#include <span>

#include "emulator/column_scan.h"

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

// The lanes that hold one of `count` items, in the vector that starts with the item `first`.
HWY_INLINE Mask Before(uint32_t count, uint32_t first) {
  return hn::Lt(Numbered(first), Broadcast(count));
}

// Makes the compiler read the words again, where it would try to keep them all in registers.
HWY_INLINE const uint32_t* Opaque(const uint32_t* words) {
  asm("" : "+r"(words));
  return words;
}

// With no branch, for a choice that no predictor could foresee.
HWY_INLINE uint32_t PickIfBelow(uint32_t value, uint32_t limit, uint32_t if_so,
                                uint32_t otherwise) {
#if HWY_ARCH_X86_64
  asm("cmp %2, %1; cmovb %3, %0" : "+r"(otherwise) : "r"(value), "ri"(limit), "r"(if_so) : "cc");
  return otherwise;
#else
  return value < limit ? if_so : otherwise;
#endif
}

// Lanes past the end of a list are looked up with the rest, so they must be valid indexes.
HWY_INLINE void EndIndexes(uint32_t* end) {
#pragma GCC unroll 4
  for (uint32_t i = 0; i < kMostLanes; i += kLanes) Store(Broadcast(0), end + i);
}

constexpr uint32_t WholeVectors(uint32_t count) { return (count + kLanes - 1) / kLanes * kLanes; }

// Can work in place. Plain loads, as gathers are microcoded on many CPUs.
HWY_INLINE void LookUp(const auto* table, const uint32_t* indexes, uint32_t count, uint32_t* out) {
  constexpr uint32_t kStep = kLanes;
  for (size_t first = 0; first < count; first += kStep) {
#pragma GCC unroll 16
    for (size_t i = 0; i < kStep; ++i) out[first + i] = table[indexes[first + i]];
  }
}

// The same for two words, at offsets that count bytes. More such loads can miss the cache at once
// than those that fill a vector.
HWY_INLINE void LookUpPairs(const std::byte* table, const uint32_t* offsets, uint32_t count,
                            uint32_t* out) {
  constexpr uint32_t kStep = kLanes;
  for (size_t first = 0; first < count; first += kStep) {
#pragma GCC unroll 16
    for (size_t i = 0; i < kStep; ++i)
      std::memcpy(out + 2 * (first + i), table + offsets[first + i], 2 * sizeof(uint32_t));
  }
}

// For a table that is too large for the nearest cache. Loads that miss fill the CPU's window, while
// prefetches leave it at once.
HWY_INLINE void PrefetchAll(const auto* table, const uint32_t* indexes, uint32_t count) {
  constexpr uint32_t kStep = kLanes;
  for (size_t first = 0; first < count; first += kStep) {
#pragma GCC unroll 16
    for (size_t i = 0; i < kStep; ++i) __builtin_prefetch(table + indexes[first + i]);
  }
}

HWY_INLINE uint64_t BitsOf(Mask mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(Tag(), mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

// Of the vector that starts at bit `first`.
HWY_INLINE Mask MaskAt(const PacketMask& mask, uint32_t first) {
  const uint64_t bits = mask.words[first / 64] >> first % 64;
  return hn::LoadMaskBits(Tag(), reinterpret_cast<const uint8_t*>(&bits));
}

// Fills a mask, a vector at a time.
class MaskWriter {
 public:
  HWY_INLINE explicit MaskWriter(PacketMask& mask) : mask_(mask) { mask = {}; }

  HWY_INLINE void Add(Mask lanes) {
    if constexpr (kLanes >= 8) {
      hn::StoreMaskBits(Tag(), lanes,
                        reinterpret_cast<uint8_t*>(mask_.words.data()) + vectors_ * (kLanes / 8));
    } else {
      mask_.words[vectors_ * kLanes / 64] |= BitsOf(lanes) << vectors_ * kLanes % 64;
    }
    ++vectors_;
  }

  // Clears the last vector's lanes past so many items.
  HWY_INLINE void EndAt(uint32_t count) {
    if (count % 64 != 0) mask_.words[count / 64] &= (1ULL << count % 64) - 1;
  }

 private:
  PacketMask& mask_;
  size_t vectors_ = 0;
};

// A bit for each of `count` items. `passes` takes the index of a vector's first.
HWY_INLINE PacketMask Where(uint32_t count, auto passes) {
  PacketMask mask;
  MaskWriter writer(mask);
  for (uint32_t i = 0; i < count; i += kLanes) writer.Add(passes(i));
  writer.EndAt(count);
  return mask;
}

// The lanes that the bits choose, moved to the front.
HWY_INLINE Vector Chosen(Vector vector, uint64_t bits) {
#if HWY_TARGET <= HWY_AVX3
  // Highway's Compress zeroes the other lanes. On Zen 4 and 5, that form waits for its register.
  return {_mm512_mask_compress_epi32(vector.raw, bits, vector.raw)};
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

// Of the vector that starts at bit `first`.
HWY_INLINE uint32_t BitsAt(const PacketMask& mask, size_t first) {
  if constexpr (kLanes < 8) return mask.words[first / 64] >> first % 64 & ((1U << kLanes) - 1);
  std::conditional_t<kLanes == 16, uint16_t, uint8_t> bits;
  std::memcpy(&bits, reinterpret_cast<const uint8_t*>(mask.words.data()) + first / 8, sizeof bits);
  return bits;
}

struct ColumnMove {
  const uint32_t* from;
  uint32_t* to;
};

template <size_t kColumns>
void SqueezeSome(const ColumnMove* moves, const PacketMask& mask, uint32_t size) {
  std::array<ColumnMove, kColumns> own;
  std::copy_n(moves, kColumns, own.begin());
  size_t kept = 0;
#pragma GCC unroll 2
  for (size_t i = 0; i < size; i += kLanes) {
    const uint32_t bits = BitsAt(mask, i);
    std::array<Vector, kColumns> chosen;
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) chosen[c] = Chosen(Load(own[c].from + i), bits);
#pragma GCC unroll 4
    for (size_t c = 0; c < kColumns; ++c) Store(chosen[c], own[c].to + kept);
    kept += std::popcount(bits);
  }
}

// Keeps the words that the mask chooses among the first `size` of each column. Can work in place.
inline void Squeeze(std::span<const ColumnMove> moves, const PacketMask& mask, uint32_t size) {
  static constexpr std::array kByWidth = {SqueezeSome<1>, SqueezeSome<2>, SqueezeSome<3>,
                                          SqueezeSome<4>};
  for (size_t done = 0; done < moves.size(); done += kByWidth.size())
    kByWidth[std::min(moves.size() - done, kByWidth.size()) - 1](&moves[done], mask, size);
}
inline void Squeeze(const Column& from, const PacketMask& mask, uint32_t size, uint32_t* out) {
  const ColumnMove move{from.data(), out};
  SqueezeSome<1>(&move, mask, size);
}

// Calls `visit` with each of the mask's bits, in order. For a mask that has few.
HWY_INLINE void ForEachBit(const PacketMask& mask, auto visit) {
  const hn::CappedTag<uint64_t, 8> tag;
  static_assert(PacketMask::kWords <= 32);
  uint32_t words = 0;
#pragma GCC unroll 8
  for (uint32_t w = 0; w < PacketMask::kWords; w += hn::MaxLanes(tag)) {
    uint64_t bits = 0;
    hn::StoreMaskBits(tag, hn::Ne(hn::Load(tag, &mask.words[w]), hn::Zero(tag)),
                      reinterpret_cast<uint8_t*>(&bits));
    words |= bits << w;
  }
  for (uint64_t done = 0; words != 0;) {  // One loop, so that one branch is mispredicted.
    const uint32_t w = std::countr_zero(words);
    const uint64_t left = mask.words[w] & ~done;
    visit(64 * w + std::countr_zero(left));
    const bool is_last = (left & (left - 1)) == 0;
    done = (left ^ (left - 1)) & (uint64_t{is_last} - 1);
    words &= words - is_last;
  }
}

// Lists the mask's bits, and returns how many there are.
inline uint32_t ListBits(const PacketMask& mask, Column& selection) {
  constexpr uint32_t kMostToListOneByOne = PacketBatch::kCapacity / 3 / kLanes;
  uint32_t* out = selection.data();
  if (mask.Count() <= kMostToListOneByOne) {
    ForEachBit(mask, [&](uint32_t i) { *out++ = i; });
    return out - selection.data();
  }
  Vector indexes = Numbered(0);
  for (const uint64_t bits : mask.words) {
#pragma GCC unroll 8
    for (uint32_t i = 0; i < 64; i += kLanes) {
      out = StoreChosen(indexes, bits >> i, out);
      indexes = hn::Add(indexes, Broadcast(kLanes));
    }
  }
  return out - selection.data();
}

// Gives the bits of `chosen`, from the lowest on, the values of those of `bits`.
inline PacketMask DepositBits(const PacketMask& bits, const PacketMask& chosen) {
  PacketMask spread;
  for (uint32_t w = 0, used = 0; w < PacketMask::kWords; ++w) {
    uint64_t next = bits.words[used / 64] >> used % 64;
    if (used % 64 != 0) next |= bits.words[used / 64 + 1] << (64 - used % 64);
    used += std::popcount(chosen.words[w]);
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
    spread.words[w] = _pdep_u64(next, chosen.words[w]);
#else
    for (uint64_t left = chosen.words[w]; left != 0; left &= left - 1, next >>= 1)
      spread.words[w] |= left & -left & -(next & 1);
#endif
  }
  return spread;
}

// The reverse: the bits of `bits` that `chosen` has, side by side.
inline PacketMask ExtractBits(const PacketMask& bits, const PacketMask& chosen) {
  PacketMask packed;
  for (uint32_t w = 0, used = 0; w < PacketMask::kWords; used += std::popcount(chosen.words[w++])) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
    const uint64_t next = _pext_u64(bits.words[w], chosen.words[w]);
#else
    uint64_t next = 0;
    for (uint64_t left = chosen.words[w], bit = 1; left != 0; left &= left - 1, bit <<= 1)
      next |= (bits.words[w] & left & -left) != 0 ? bit : 0;
#endif
    packed.words[used / 64] |= next << used % 64;
    if (used % 64 != 0) packed.words[used / 64 + 1] |= next >> (64 - used % 64);
  }
  return packed;
}

// A block is four words that lie together in memory, and a square has one for each lane. Loaded
// and transposed, its first vector has each block's first word, and so on. No gather is as quick.
inline constexpr uint32_t kBlockWords = 4;
inline constexpr size_t kBlockBytes = kBlockWords * sizeof(uint32_t);
using Square = std::array<Vector, kBlockWords>;

// A row is two blocks. Where a vector has room for one, it moves in one piece.
using Rows = std::array<Square, 2>;

#if HWY_TARGET == HWY_SCALAR
HWY_INLINE Square LoadWords(const std::byte* base, const uint32_t* offsets) {
  const auto* words = reinterpret_cast<const uint32_t*>(base + offsets[0]);
  return {Load(words), Load(words + 1), Load(words + 2), Load(words + 3)};
}
#else
// Fills a vector with pieces of so many words, skipping as many offsets from each to the next.
template <typename Part, size_t kWords>
HWY_INLINE hn::Vec<Part> JoinPieces(const std::byte* base, const uint32_t* offsets) {
  constexpr size_t kPartLanes = hn::MaxLanes(Part());
  if constexpr (kPartLanes == kWords) {
    return hn::LoadU(Part(), reinterpret_cast<const uint32_t*>(base + offsets[0]));
  } else {
    return hn::Combine(Part(), JoinPieces<hn::Half<Part>, kWords>(base, offsets + kPartLanes / 2),
                       JoinPieces<hn::Half<Part>, kWords>(base, offsets));
  }
}

// Offsets count bytes.
HWY_INLINE Square LoadBlocks(const std::byte* base, const uint32_t* offsets) {
  return {JoinPieces<Tag, kBlockWords>(base, offsets),
          JoinPieces<Tag, kBlockWords>(base, offsets + 1),
          JoinPieces<Tag, kBlockWords>(base, offsets + 2),
          JoinPieces<Tag, kBlockWords>(base, offsets + 3)};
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

#if HWY_MAX_BYTES > 16
// Turns two vectors of rows into one of their first blocks and one of their second, or back.
HWY_INLINE void SwapMiddleBlocks(Vector& a, Vector& b) {
#if HWY_TARGET <= HWY_AVX3
  // GCC would make two instructions of each.
  const Vector firsts{_mm512_mask_shuffle_i32x4(a.raw, 0xf0f0, b.raw, b.raw, 0xb1)};
  b.raw = _mm512_mask_shuffle_i32x4(b.raw, 0x0f0f, a.raw, a.raw, 0xb1);
#else
  const Vector firsts = hn::ConcatLowerLower(Tag(), b, a);
  b = hn::ConcatUpperUpper(Tag(), b, a);
#endif
  a = firsts;
}

HWY_INLINE Rows LoadRows(const std::byte* base, const uint32_t* offsets) {
  Rows rows;
#pragma GCC unroll 4
  for (uint32_t v = 0; v < kBlockWords; ++v) {
    rows[0][v] = JoinPieces<Tag, 2 * kBlockWords>(base, offsets + v);
    rows[1][v] = JoinPieces<Tag, 2 * kBlockWords>(base, offsets + kBlockWords + v);
    SwapMiddleBlocks(rows[0][v], rows[1][v]);
  }
  return {Transpose(rows[0]), Transpose(rows[1])};
}

// Of lanes with one offset, the first prevails.
HWY_INLINE void StoreRows(const Rows& words, std::byte* base, const uint32_t* offsets) {
  Rows rows = {Transpose(words[0]), Transpose(words[1])};
#pragma GCC unroll 4
  for (uint32_t v = 0; v < kBlockWords; ++v) SwapMiddleBlocks(rows[0][v], rows[1][v]);
  const hn::CappedTag<uint32_t, 2 * kBlockWords> row;
#pragma GCC unroll 16
  for (int lane = kLanes - 1; lane >= 0; --lane) {
    const Vector both = rows[lane / kBlockWords % 2][lane % kBlockWords];
    auto* const to = reinterpret_cast<uint32_t*>(base + offsets[lane]);
#if HWY_MAX_BYTES > 32
    hn::StoreU(lane < 8 ? hn::LowerHalf(both) : hn::UpperHalf(row, both), row, to);
#else
    hn::StoreU(both, row, to);
#endif
  }
}
#else
HWY_INLINE void StoreRows(const Rows& words, std::byte* base, const uint32_t* offsets) {
  const Rows rows = {Transpose(words[0]), Transpose(words[1])};
#pragma GCC unroll 4
  for (int lane = kLanes - 1; lane >= 0; --lane) {
    auto* const to = reinterpret_cast<uint32_t*>(base + offsets[lane]);
    Store(rows[0][lane], to);
    Store(rows[1][lane], to + kBlockWords);
  }
}
#endif
#endif

#if HWY_TARGET == HWY_SCALAR || HWY_MAX_BYTES <= 16
HWY_INLINE Rows LoadRows(const std::byte* base, const uint32_t* offsets) {
  return {LoadWords(base, offsets), LoadWords(base + kBlockBytes, offsets)};
}
#endif

// The words of the blocks that a vector of indexes picks, among those that lie kStepBytes apart.
template <size_t kStepBytes>
HWY_INLINE Square LookUpBlocks(const void* blocks, const uint32_t* indexes) {
  std::array<uint32_t, kLanes> offsets;
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; ++i) offsets[i] = indexes[i] * kStepBytes;
  return LoadWords(static_cast<const std::byte*>(blocks), offsets.data());
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
