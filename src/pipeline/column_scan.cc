#include "pipeline/column_scan.h"

#include <algorithm>
#include <bit>
#include <cstring>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "pipeline/column_scan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace needlepoint::pipeline::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<uint32_t, 16>;
using Vector = hn::Vec<Tag>;
constexpr uint32_t kLanes = hn::MaxLanes(Tag());
constexpr size_t kMostRangesToScan = 32;  // With more, a binary search is quicker.

// The `index`th vector of the numeric words of consecutive packets, laid end to end.
HWY_INLINE Vector LoadNumbers(const Packet* packets, uint32_t index) {
  const Tag tag;
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kLanes == kPacketWords) {
    return hn::ConcatUpperUpper(tag, hn::Load(tag, packets[2 * index + 1].words.data()),
                                hn::Load(tag, packets[2 * index].words.data()));
  }
#endif
  const uint32_t first = index * kLanes;
  return hn::Load(tag,
                  &packets[first / Columns::kCount].words[kPortsWord + first % Columns::kCount]);
}

void Transpose(const PacketBatch& batch, uint32_t size, Columns& columns) {
  constexpr uint32_t kCount = Columns::kCount;
  const Tag tag;
  for (uint32_t i = 0; i < size; i += kLanes) {
    std::array<Vector, kCount> rows;
#pragma GCC unroll 8
    for (uint32_t r = 0; r < kCount; ++r) rows[r] = LoadNumbers(&batch.packets[i], r);
#if HWY_TARGET != HWY_SCALAR
      // Each round deals even and odd words apart.
#pragma GCC unroll 3
    for (uint32_t round = 1; round < kCount; round *= 2) {
      const std::array<Vector, kCount> before = rows;
#pragma GCC unroll 4
      for (uint32_t r = 0; r < kCount / 2; ++r) {
        rows[r] = hn::ConcatEven(tag, before[2 * r + 1], before[2 * r]);
        rows[r + kCount / 2] = hn::ConcatOdd(tag, before[2 * r + 1], before[2 * r]);
      }
    }
#endif
#pragma GCC unroll 8
    for (uint32_t r = 0; r < kCount; ++r) hn::Store(rows[r], tag, &columns.words[r][i]);
  }
}

// A bit for each of 64 values.
template <typename Passes>
HWY_INLINE uint64_t BitsWhere(const uint32_t* values, Passes passes) {
  const Tag tag;
  uint64_t bits = 0;
#pragma GCC unroll 16
  for (uint32_t i = 0; i < 64; i += kLanes) {
    uint64_t part = 0;
    hn::StoreMaskBits(tag, passes(hn::Load(tag, values + i)), reinterpret_cast<uint8_t*>(&part));
    bits |= part << i;
  }
  return bits;
}

void ScanRange(const uint32_t* column, uint32_t size, uint32_t mask, Test::Range range,
               PacketMask& passed) {
  const Tag tag;
  const Vector kept = hn::Set(tag, mask);
  const Vector low = hn::Set(tag, range.low);
  const Vector span = hn::Set(tag, range.high - range.low);
  for (uint32_t i = 0; i < size; i += 64) {
    passed.words[i / 64] |= ~BitsWhere(column + i, [&](Vector words) HWY_ATTR {
      return hn::Lt(span, hn::Sub(hn::And(words, kept), low));
    });
  }
}

void SearchRanges(const uint32_t* column, uint32_t size, const WordTest& test, PacketMask& passed) {
  for (uint32_t i = 0; i < size; ++i) {
    const uint32_t value = column[i] & test.mask;
    const auto range = std::ranges::lower_bound(test.ranges, value, {}, &Test::Range::high);
    passed.words[i / 64] |= uint64_t{range != test.ranges.end() && range->low <= value} << (i % 64);
  }
}

}  // namespace

void ScanBatch(const PacketBatch& batch, std::span<const WordTest> tests, Columns& scratch,
               PacketMask* passed) {
  const uint32_t size = (batch.size + 63) / 64 * 64;
  Transpose(batch, size, scratch);
  for (const WordTest& test : tests) {
    const uint32_t* column = scratch.words[test.word - kPortsWord].data();
    *passed = {};
    if (test.ranges.size() > kMostRangesToScan) {
      SearchRanges(column, size, test, *passed);
    } else {
      for (const Test::Range range : test.ranges)
        ScanRange(column, size, test.mask, range, *passed);
    }
    ++passed;
  }
}

uint32_t Select(const PacketMask& mask, Selection& selection) {
  uint32_t* out = selection.data();
  for (uint32_t w = 0; w < PacketMask::kWords; ++w) {
    uint64_t bits = mask.words[w];
    const int count = std::popcount(bits);
    // A fixed number of steps, whatever the bits are, spares the branch predictor.
    if (count <= 4) {
#pragma GCC unroll 4
      for (int i = 0; i < 4; ++i, bits &= bits - 1) out[i] = 64 * w + std::countr_zero(bits);
      out += count;
      continue;
    }
    const Tag tag;
    Vector indexes = hn::Iota(tag, 64 * w);
#pragma GCC unroll 8
    for (uint32_t i = 0; i < 64; i += kLanes, bits >>= kLanes) {
      const uint64_t part = bits & ((1U << kLanes) - 1);
      const auto chosen = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&part));
      hn::StoreU(hn::Compress(indexes, chosen), tag, out);
      out += std::popcount(part);
      indexes = hn::Add(indexes, hn::Set(tag, kLanes));
    }
  }
  return out - selection.data();
}

}  // namespace needlepoint::pipeline::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::pipeline {

HWY_EXPORT(ScanBatch);
HWY_EXPORT(Select);

void ScanBatch(const PacketBatch& batch, std::span<const WordTest> tests, Columns& scratch,
               PacketMask* passed) {
  HWY_DYNAMIC_DISPATCH(ScanBatch)(batch, tests, scratch, passed);
}

uint32_t Select(const PacketMask& mask, Selection& selection) {
  return HWY_DYNAMIC_DISPATCH(Select)(mask, selection);
}

}  // namespace needlepoint::pipeline
#endif
