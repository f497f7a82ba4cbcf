#include "emulator/column_scan.h"

#include <algorithm>
#include <bit>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/column_scan.cc"
#include <hwy/foreach_target.h>

#include "emulator/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {
namespace {

constexpr uint32_t kPrefetchAhead = 64;   // Packets.
constexpr size_t kMostRangesToScan = 64;  // With more, a binary search is quicker.

// Of the vector of packets from `first` on.
HWY_INLINE void FillColumns(const PacketBatch& batch, uint32_t first, Columns& columns) {
  std::array<uint32_t, kLanes> offsets;
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; ++i) offsets[i] = i * sizeof(Packet);
#pragma GCC unroll 2
  for (uint32_t word = 0; word < kPacketWords; word += 2 * kBlockWords) {
    const auto* start = reinterpret_cast<const std::byte*>(&batch.packets[first].words[word]);
    const Rows rows = LoadRows(start, offsets.data());
#pragma GCC unroll 8
    for (uint32_t w = 0; w < 2 * kBlockWords; ++w) {
      if (HasColumn(word + w))
        Store(rows[w / kBlockWords][w % kBlockWords], &columns[word + w][first]);
    }
  }
}

template <typename Lane>
using LaneTag = hn::CappedTag<Lane, 64>;

// Of the words from `shift` on, a vector of as many low bits as a lane has.
template <typename Lane>
HWY_INLINE hn::Vec<LaneTag<Lane>> Narrowed(const uint32_t* words, int shift) {
  const LaneTag<Lane> tag;
  if constexpr (sizeof(Lane) == sizeof(uint32_t)) {
    return hn::ShiftRightSame(hn::LoadU(tag, words), shift);
  } else {
#if HWY_TARGET == HWY_SCALAR
    return hn::Set(tag, *words >> shift);
#else
    using Wider = hwy::MakeWide<Lane>;
    const auto later = Narrowed<Wider>(words + hn::MaxLanes(tag) / 2, shift);
    return hn::ConcatEven(tag, hn::BitCast(tag, later),
                          hn::BitCast(tag, Narrowed<Wider>(words, shift)));
#endif
  }
}

// Runs a test on a run of lanes, which stay in registers. Each has a miss, which is 0 once a range
// has held it.
template <typename Lane, uint32_t kRun>
HWY_INLINE void ScanRun(const Lane* lanes, const LaneTest& test, uint8_t* bits) {
  const LaneTag<Lane> tag;
  constexpr uint32_t kWidth = hn::MaxLanes(tag);
  const auto set = [&](uint32_t value) HWY_ATTR { return hn::Set(tag, static_cast<Lane>(value)); };
  const auto each = [](auto step) HWY_ATTR {
#pragma GCC unroll 8
    for (uint32_t v = 0; v < kRun / kWidth; ++v) step(v);
  };
  const auto mask = set(test.mask);
  const auto value = [&](uint32_t v)
                         HWY_ATTR { return hn::And(hn::Load(tag, lanes + v * kWidth), mask); };
  const auto mark = [&](auto passes) HWY_ATTR {
    if constexpr (kWidth < 8) std::fill_n(bits, kRun / 8, 0);
    each([&](uint32_t v) HWY_ATTR {
      uint8_t few[8];
      hn::StoreMaskBits(tag, passes(v), kWidth < 8 ? few : bits + v * kWidth / 8);
      if constexpr (kWidth < 8) bits[v * kWidth / 8] |= few[0] << v * kWidth % 8;
    });
  };
  const auto miss = [&](uint32_t v, auto low, auto high) HWY_ATTR {
    return hn::Xor(value(v), hn::Min(hn::Max(value(v), low), high));
  };
  if (test.ranges.size() == 1) {
    const auto low = set(test.ranges[0].low);
    const auto high = set(test.ranges[0].high);
    if (test.ranges[0].low == test.ranges[0].high)
      return mark([&](uint32_t v) HWY_ATTR { return hn::Eq(value(v), low); });
    return mark([&](uint32_t v) HWY_ATTR { return hn::Eq(miss(v, low, high), hn::Zero(tag)); });
  }
  std::array<hn::Vec<LaneTag<Lane>>, kRun / kWidth> misses;
  each([&](uint32_t v) HWY_ATTR { misses[v] = set(1); });
  for (const program::Test::Range range : test.ranges) {
    const auto low = set(range.low);
    const auto high = set(range.high);
    if (range.low == range.high) {
      each([&](uint32_t v) HWY_ATTR { misses[v] = hn::Min(misses[v], hn::Xor(value(v), low)); });
    } else {
      each([&](uint32_t v) HWY_ATTR { misses[v] = hn::Min(misses[v], miss(v, low, high)); });
    }
  }
  mark([&](uint32_t v) HWY_ATTR { return hn::Eq(misses[v], hn::Zero(tag)); });
}

template <typename Lane>
void SearchRanges(const Lane* lanes, uint32_t size, const LaneTest& test, PacketMask& passed) {
  passed = {};
  for (uint32_t i = 0; i < size; ++i) {
    const uint32_t value = lanes[i] & test.mask;
    const auto range =
        std::ranges::lower_bound(test.ranges, value, {}, &program::Test::Range::high);
    passed.Flip(i, range != test.ranges.end() && range->low <= value);
  }
}

template <typename Lane>
void ScanPart(const WordPart& part, const Columns& columns, uint32_t size, PacketMask* passed) {
  const LaneTag<Lane> tag;
  constexpr uint32_t kWidth = hn::MaxLanes(tag);
  constexpr uint32_t kRun = 8 * kWidth;
  const uint32_t end = (size + kRun - 1) / kRun * kRun;
  alignas(64) std::array<Lane, PacketBatch::kCapacity> lanes;
  const uint32_t* const words = columns[part.word].data();
  const int shift = part.shift;
  for (uint32_t i = 0; i < end; i += kWidth)
    hn::Store(Narrowed<Lane>(words + i, shift), tag, &lanes[i]);
  for (const LaneTest& test : part.tests) {
    if (test.ranges.size() > kMostRangesToScan) {
      SearchRanges(lanes.data(), size, test, passed[test.index]);
      continue;
    }
    auto* const bits = reinterpret_cast<uint8_t*>(passed[test.index].words.data());
    for (uint32_t i = 0; i < end; i += kRun) ScanRun<Lane, kRun>(&lanes[i], test, bits + i / 8);
  }
}

using MaskTag = hn::CappedTag<uint64_t, 8>;

// Calls `step` with a function that loads each vector of a mask, and the index of its first word.
HWY_INLINE void ForMaskVectors(uint32_t size, auto step) {
  for (uint32_t w = 0; w * 64 < size; w += hn::MaxLanes(MaskTag()))
    step([w](const PacketMask& mask) HWY_ATTR { return hn::Load(MaskTag(), &mask.words[w]); }, w);
}

}  // namespace

void ScanBatch(const PacketBatch& batch, std::span<const WordPart> parts, Columns& columns,
               PacketMask* passed) {
  static_assert(std::endian::native == std::endian::little);
  const uint32_t size = batch.size;
  for (uint32_t i = 0; i < kPrefetchAhead; ++i) __builtin_prefetch(&batch.packets[i]);
  for (uint32_t i = 0; i < size; i += kLanes) {
    if (i + kPrefetchAhead < size) {
#pragma GCC unroll 16
      for (uint32_t j = 0; j < kLanes; ++j)
        __builtin_prefetch(&batch.packets[i + kPrefetchAhead + j]);
    }
    FillColumns(batch, i, columns);
  }
  for (const WordPart& part : parts) {
    const auto scan = part.bits == 8    ? ScanPart<uint8_t>
                      : part.bits == 16 ? ScanPart<uint16_t>
                                        : ScanPart<uint32_t>;
    scan(part, columns, size, passed);
  }
}

void RunSteps(std::span<const MaskStep> steps, uint32_t size, PacketMask* masks) {
  for (const MaskStep step : steps) {
    ForMaskVectors(size, [&](auto load, uint32_t w) HWY_ATTR {
      const auto both = hn::And(load(masks[step.a]), load(masks[step.b]));
      hn::Store(hn::Xor(both, load(masks[step.flips])), MaskTag(), &masks[step.result].words[w]);
    });
  }
}

PacketMask Union(std::span<const uint32_t> indexes, uint32_t size, const PacketMask* masks) {
  PacketMask all;
  ForMaskVectors(size, [&](auto load, uint32_t w) HWY_ATTR {
    auto any = hn::Zero(MaskTag());
    for (const uint32_t index : indexes) any = hn::Or(any, load(masks[index]));
    hn::Store(any, MaskTag(), &all.words[w]);
  });
  return all;
}

uint32_t Intersect(std::span<const MaskPair> pairs, uint32_t size, const PacketMask* masks,
                   PacketMask* results, uint32_t* not_empty) {
  uint32_t count = 0;
  for (uint32_t i = 0; const MaskPair& pair : pairs) {
    auto any = hn::Zero(MaskTag());
    for (uint32_t w = 0; w < PacketMask::kWords; w += hn::MaxLanes(MaskTag()))
      hn::Store(any, MaskTag(), &results[i].words[w]);
    ForMaskVectors(size, [&](auto load, uint32_t w) HWY_ATTR {
      const auto both = hn::And(load(masks[pair.first]), load(masks[pair.second]));
      hn::Store(both, MaskTag(), &results[i].words[w]);
      any = hn::Or(any, both);
    });
    not_empty[count] = i++;
    count += !hn::AllTrue(MaskTag(), hn::Eq(any, hn::Zero(MaskTag())));
  }
  return count;
}

std::pair<Nanos, Nanos> TimeSpan(const PacketBatch& batch) {
  const hn::ScalableTag<Nanos> tag;
  auto earliest = hn::Set(tag, batch.times[0]);
  auto latest = earliest;
  const auto include = [&](auto times) HWY_ATTR {
    earliest = hn::Min(earliest, times);
    latest = hn::Max(latest, times);
  };
  size_t i = 0;
  for (; i + hn::Lanes(tag) <= batch.size; i += hn::Lanes(tag))
    include(hn::LoadU(tag, &batch.times[i]));
  for (; i < batch.size; ++i) include(hn::Set(tag, batch.times[i]));
  return {hn::GetLane(hn::MinOfLanes(tag, earliest)), hn::GetLane(hn::MaxOfLanes(tag, latest))};
}

uint32_t Select(const PacketMask& mask, Column& selection) { return ListBits(mask, selection); }

PacketMask AtLeast(const Column& words, uint32_t size, uint32_t least) {
  return Where(size, [&](uint32_t i)
                         HWY_ATTR { return hn::Not(hn::Lt(Load(&words[i]), Broadcast(least))); });
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(ScanBatch);
HWY_EXPORT(RunSteps);
HWY_EXPORT(Union);
HWY_EXPORT(Intersect);
HWY_EXPORT(TimeSpan);
HWY_EXPORT(Select);
HWY_EXPORT(AtLeast);

void ScanBatch(const PacketBatch& batch, std::span<const WordPart> parts, Columns& columns,
               PacketMask* passed) {
  HWY_DYNAMIC_DISPATCH(ScanBatch)(batch, parts, columns, passed);
}

void RunSteps(std::span<const MaskStep> steps, uint32_t size, PacketMask* masks) {
  HWY_DYNAMIC_DISPATCH(RunSteps)(steps, size, masks);
}

PacketMask Union(std::span<const uint32_t> indexes, uint32_t size, const PacketMask* masks) {
  return HWY_DYNAMIC_DISPATCH(Union)(indexes, size, masks);
}

uint32_t Intersect(std::span<const MaskPair> pairs, uint32_t size, const PacketMask* masks,
                   PacketMask* results, uint32_t* not_empty) {
  return HWY_DYNAMIC_DISPATCH(Intersect)(pairs, size, masks, results, not_empty);
}

std::pair<Nanos, Nanos> TimeSpan(const PacketBatch& batch) {
  return HWY_DYNAMIC_DISPATCH(TimeSpan)(batch);
}

uint32_t Select(const PacketMask& mask, Column& selection) {
  return HWY_DYNAMIC_DISPATCH(Select)(mask, selection);
}

PacketMask AtLeast(const Column& words, uint32_t size, uint32_t least) {
  return HWY_DYNAMIC_DISPATCH(AtLeast)(words, size, least);
}

}  // namespace needlepoint::emulator
#endif
