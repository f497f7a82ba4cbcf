#include "pipeline/column_scan.h"

#include <algorithm>
#include <bit>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pipeline/column_scan.cc"
#include <hwy/foreach_target.h>

#include "pipeline/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::pipeline::HWY_NAMESPACE {
namespace {

constexpr uint32_t kHalf = kPacketWords / 2;
constexpr uint32_t kVectorsPerMaskWord = 64 / kLanes;
constexpr size_t kMostRangesToScan = 64;  // With more, a binary search is quicker.

// The `index`th vector of the halves of consecutive packets, laid end to end.
template <uint32_t kFirstWord>
HWY_INLINE Vector LoadHalves(const Packet* packets, uint32_t index) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kLanes == kPacketWords) {
    const Vector even = Load(packets[2 * index].words.data());
    const Vector odd = Load(packets[2 * index + 1].words.data());
    return kFirstWord == 0 ? hn::ConcatLowerLower(Tag(), odd, even)
                           : hn::ConcatUpperUpper(Tag(), odd, even);
  }
#endif
  return Load(&packets[index * kLanes / kHalf].words[kFirstWord + index * kLanes % kHalf]);
}

template <uint32_t kFirstWord>
HWY_INLINE void TransposeHalves(const PacketBatch& batch, uint32_t i, Columns& columns) {
  std::array<Vector, kHalf> rows;
#pragma GCC unroll 8
  for (uint32_t r = 0; r < kHalf; ++r) rows[r] = LoadHalves<kFirstWord>(&batch.packets[i], r);
#if HWY_TARGET != HWY_SCALAR
    // Each round deals even and odd words apart.
#pragma GCC unroll 3
  for (uint32_t round = 1; round < kHalf; round *= 2) {
    const std::array<Vector, kHalf> before = rows;
#pragma GCC unroll 4
    for (uint32_t r = 0; r < kHalf / 2; ++r) {
      rows[r] = hn::ConcatEven(Tag(), before[2 * r + 1], before[2 * r]);
      rows[r + kHalf / 2] = hn::ConcatOdd(Tag(), before[2 * r + 1], before[2 * r]);
    }
  }
#endif
#pragma GCC unroll 8
  for (uint32_t r = 0; r < kHalf; ++r) {
    if (HasColumn(kFirstWord + r)) Store(rows[r], &columns[kFirstWord + r][i]);
  }
}

// Sets the bits of the 64 words that start at `words`.
HWY_INLINE void MarkWhere(const uint32_t* words, uint64_t& bits, auto passes) {
  if constexpr (kLanes < 8) bits = 0;
#pragma GCC unroll 8
  for (uint32_t i = 0; i < 64; i += kLanes) {
    const Mask mask = passes(Load(words + i), i / kLanes);
    if constexpr (kLanes < 8) {
      bits |= BitsOf(mask) << i;
    } else {
      hn::StoreMaskBits(Tag(), mask, reinterpret_cast<uint8_t*>(&bits) + i / 8);
    }
  }
}

// The range must leave some value out.
void ScanRange(const Column& column, uint32_t size, uint32_t mask, Test::Range range,
               PacketMask& passed) {
  const Vector kept = Broadcast(mask);
  const Vector low = Broadcast(range.low);
  const Vector width = Broadcast(range.high - range.low + 1);
  for (uint32_t i = 0; i < size; i += 64) {
    MarkWhere(&column[i], passed.words[i / 64], [&](Vector words, uint32_t) HWY_ATTR {
      return hn::Lt(hn::Sub(hn::And(words, kept), low), width);
    });
  }
}

// Keeps for each word a miss that is 0 once a range has held it.
HWY_INLINE void ScanRanges(const uint32_t* words, const WordTest& test, uint64_t& bits) {
  std::array<Vector, kVectorsPerMaskWord> values;
  std::array<Vector, kVectorsPerMaskWord> misses;
#pragma GCC unroll 8
  for (uint32_t v = 0; v < kVectorsPerMaskWord; ++v) {
    values[v] = hn::And(Load(words + v * kLanes), Broadcast(test.mask));
    misses[v] = Broadcast(1);
  }
  for (const Test::Range& range : test.ranges) {
#pragma GCC unroll 8
    for (uint32_t v = 0; v < kVectorsPerMaskWord; ++v) {
      const Vector nearest =
          hn::Min(hn::Max(values[v], Broadcast(range.low)), Broadcast(range.high));
      misses[v] = hn::Min(misses[v], hn::Xor(values[v], nearest));
    }
  }
  MarkWhere(words, bits,
            [&](Vector, uint32_t v) HWY_ATTR { return hn::Eq(misses[v], Broadcast(0)); });
}

uint64_t SearchRanges(const uint32_t* words, const WordTest& test) {
  uint64_t bits = 0;
  for (uint32_t i = 0; i < 64; ++i) {
    const uint32_t value = words[i] & test.mask;
    const auto range = std::ranges::lower_bound(test.ranges, value, {}, &Test::Range::high);
    bits |= uint64_t{range != test.ranges.end() && range->low <= value} << i;
  }
  return bits;
}

using MaskTag = hn::CappedTag<uint64_t, PacketMask::kWords>;

// Those of `bits`, which start at word `w`, for which all the literals hold.
HWY_INLINE hn::Vec<MaskTag> Narrow(hn::Vec<MaskTag> bits, std::span<const Literal> literals,
                                   const PacketMask* passed, uint32_t w) {
  const MaskTag tag;
  for (const Literal& literal : literals) {
    const auto both = hn::And(hn::Load(tag, &passed[literal.present].words[w]),
                              hn::Load(tag, &passed[literal.test].words[w]));
    bits = hn::And(bits, hn::Xor(both, hn::Set(tag, -uint64_t{literal.negated})));
  }
  return bits;
}

}  // namespace

void ScanBatch(const PacketBatch& batch, std::span<const WordTest> tests, Columns& columns,
               PacketMask* passed) {
  const uint32_t size = (batch.size + 63) / 64 * 64;
  for (uint32_t i = 0; i < size; i += kLanes) {
    TransposeHalves<0>(batch, i, columns);
    TransposeHalves<kHalf>(batch, i, columns);
  }
  for (const WordTest& test : tests) {
    const Column& column = columns[test.word];
    if (test.ranges.size() == 1 && test.ranges[0] != Test::Range()) {
      ScanRange(column, size, test.mask, test.ranges[0], *passed);
    } else if (test.ranges.size() <= kMostRangesToScan) {
      for (uint32_t i = 0; i < size; i += 64) ScanRanges(&column[i], test, passed->words[i / 64]);
    } else {
      for (uint32_t i = 0; i < size; i += 64)
        passed->words[i / 64] = SearchRanges(&column[i], test);
    }
    ++passed;
  }
}

void Evaluate(std::span<const Formula> formulas, const PacketMask* passed, const PacketMask& among,
              PacketMask* held) {
  const MaskTag tag;
  for (const Formula& formula : formulas) {
    for (uint32_t w = 0; w < PacketMask::kWords; w += hn::Lanes(tag)) {
      const auto eligible = Narrow(hn::Load(tag, &among.words[w]), formula.required, passed, w);
      auto bits = hn::Zero(tag);
      for (const auto& rule : formula.rules) bits = hn::Or(bits, Narrow(eligible, rule, passed, w));
      hn::Store(bits, tag, &held->words[w]);
    }
    ++held;
  }
}

uint32_t Select(const PacketMask& mask, Column& selection) {
  uint32_t* out = selection.data();
  int most = 0;
  for (const uint64_t bits : mask.words) most = std::max(most, std::popcount(bits));
  // Either way the number of steps does not depend on the bits, which spares the branch predictor.
  if (most <= 2) {
    for (uint32_t w = 0; w < PacketMask::kWords; ++w) {
      const uint64_t bits = mask.words[w];
      out[0] = 64 * w + std::countr_zero(bits);
      out[1] = 64 * w + std::countr_zero(bits & (bits - 1));
      out += std::popcount(bits);
    }
    return out - selection.data();
  }
  Vector indexes = hn::Iota(Tag(), 0);
  for (const uint64_t bits : mask.words) {
#pragma GCC unroll 8
    for (uint32_t i = 0; i < 64; i += kLanes) {
      out = StoreChosen(indexes, bits >> i, out);
      indexes = hn::Add(indexes, Broadcast(kLanes));
    }
  }
  return out - selection.data();
}

PacketMask WalkTrie(const uint32_t* trie, const Column& addresses, const Column& presence,
                    uint32_t size, Column& reached) {
  constexpr int kVersionShift = kTrieRootBits - std::countr_zero<uint32_t>(kHasIpv6);
  const Vector node = Broadcast(kTrieNode);
  for (uint32_t i = 0; i < size; i += kLanes) {
    const Vector root =
        hn::ShiftLeft<kVersionShift>(hn::And(Load(&presence[i]), Broadcast(kHasIpv6)));
    const Vector top = hn::ShiftRight<32 - kTrieRootBits>(Load(&addresses[i]));
    Store(Gather(trie, hn::Or(root, top)), &reached[i]);
  }
  PacketMask unfinished;
  for (int shift = 32 - kTrieRootBits - kTrieNodeBits; shift >= 0; shift -= kTrieNodeBits) {
    unfinished = {};
    for (uint32_t i = 0; i < size; i += kLanes) {
      Vector entries = Load(&reached[i]);
      const Mask descends = hn::TestBit(entries, node);
      const Vector branch = hn::And(hn::ShiftRightSame(Load(&addresses[i]), shift),
                                    Broadcast((1U << kTrieNodeBits) - 1));
      const Vector at = hn::IfThenElseZero(descends, hn::Add(hn::AndNot(node, entries), branch));
      entries = hn::IfThenElse(descends, Gather(trie, at), entries);
      Store(entries, &reached[i]);
      unfinished.words[i / 64] |= BitsOf(hn::TestBit(entries, node)) << i % 64;
    }
  }
  return unfinished;
}

}  // namespace needlepoint::pipeline::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::pipeline {

HWY_EXPORT(ScanBatch);
HWY_EXPORT(Evaluate);
HWY_EXPORT(Select);
HWY_EXPORT(WalkTrie);

void ScanBatch(const PacketBatch& batch, std::span<const WordTest> tests, Columns& columns,
               PacketMask* passed) {
  HWY_DYNAMIC_DISPATCH(ScanBatch)(batch, tests, columns, passed);
}

void Evaluate(std::span<const Formula> formulas, const PacketMask* passed, const PacketMask& among,
              PacketMask* held) {
  HWY_DYNAMIC_DISPATCH(Evaluate)(formulas, passed, among, held);
}

uint32_t Select(const PacketMask& mask, Column& selection) {
  return HWY_DYNAMIC_DISPATCH(Select)(mask, selection);
}

PacketMask WalkTrie(const uint32_t* trie, const Column& addresses, const Column& presence,
                    uint32_t size, Column& reached) {
  return HWY_DYNAMIC_DISPATCH(WalkTrie)(trie, addresses, presence, size, reached);
}

}  // namespace needlepoint::pipeline
#endif
