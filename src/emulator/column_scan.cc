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

constexpr uint32_t kScannedAtOnce = 512;  // Packets, whose columns stay in the nearest cache.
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

// Before AVX-512, x86 has no comparison of unsigned lanes.
template <typename Lanes>
HWY_INLINE auto NoMore(Lanes a, Lanes b) {
  return hn::Eq(hn::Max(a, b), b);
}

// Of the words from that bit on, a vector of as many low bits as a lane has.
template <typename Lane, int kShift>
HWY_INLINE hn::Vec<LaneTag<Lane>> Narrowed(const uint32_t* words) {
  const LaneTag<Lane> tag;
  if constexpr (sizeof(Lane) == sizeof(uint32_t)) {
    return hn::LoadU(tag, words);
  } else {
#if HWY_TARGET == HWY_SCALAR
    return hn::Set(tag, *words >> kShift);
#else
    constexpr int kBits = 8 * sizeof(Lane);
    const auto wider = [&](size_t first) HWY_ATTR {
      return hn::BitCast(tag, Narrowed<hwy::MakeWide<Lane>, kShift & ~kBits>(words + first));
    };
    const auto later = wider(hn::MaxLanes(tag) / 2);
    if constexpr ((kShift & kBits) != 0) return hn::ConcatOdd(tag, later, wider(0));
    return hn::ConcatEven(tag, later, wider(0));
#endif
  }
}

// Runs a test on a run of lanes, which stay in registers.
template <typename Lane, uint32_t kVectors>
HWY_INLINE void ScanRun(const std::array<hn::Vec<LaneTag<Lane>>, kVectors>& lanes,
                        const LaneTest& test, uint8_t* bits) {
  const LaneTag<Lane> tag;
  constexpr uint32_t kWidth = hn::MaxLanes(tag);
  const auto set = [&](uint32_t value) HWY_ATTR { return hn::Set(tag, static_cast<Lane>(value)); };
  const auto each = [](auto step) HWY_ATTR {
#pragma GCC unroll 8
    for (uint32_t v = 0; v < kVectors; ++v) step(v);
  };
  const auto mask = set(test.mask);
  const auto value = [&](uint32_t v) HWY_ATTR { return hn::And(lanes[v], mask); };
  const auto mark = [&](auto passes) HWY_ATTR {
    if constexpr (kWidth < 8) std::fill_n(bits, kVectors * kWidth / 8, 0);
    each([&](uint32_t v) HWY_ATTR {
      uint8_t few[8];
      hn::StoreMaskBits(tag, passes(v), kWidth < 8 ? few : bits + v * kWidth / 8);
      if constexpr (kWidth < 8) bits[v * kWidth / 8] |= few[0] << v * kWidth % 8;
    });
  };
  if (test.ranges.size() == 1) {
    const auto [least, most] = test.ranges[0];
    const auto low = set(least);
    if (least == most) return mark([&](uint32_t v) HWY_ATTR { return hn::Eq(value(v), low); });
    const auto high = set(most);
    if (most >= test.mask) return mark([&](uint32_t v) HWY_ATTR { return NoMore(low, value(v)); });
    return mark([&](uint32_t v)
                    HWY_ATTR { return NoMore(hn::Sub(value(v), low), hn::Sub(high, low)); });
  }
  // A miss is 0 once a range has held its lane.
  std::array<hn::Vec<LaneTag<Lane>>, kVectors> misses;
  each([&](uint32_t v) HWY_ATTR { misses[v] = set(1); });
  for (const program::Test::Range range : test.ranges) {
    const auto low = set(range.low);
    const auto high = set(range.high);
    if (range.low == range.high) {
      each([&](uint32_t v) HWY_ATTR { misses[v] = hn::Min(misses[v], hn::Xor(value(v), low)); });
    } else {
      each([&](uint32_t v) HWY_ATTR {
        misses[v] = hn::Min(misses[v], hn::Xor(value(v), hn::Min(hn::Max(value(v), low), high)));
      });
    }
  }
  mark([&](uint32_t v) HWY_ATTR { return hn::Eq(misses[v], hn::Zero(tag)); });
}

void SearchRanges(const Column& words, int shift, uint32_t size, const LaneTest& test,
                  PacketMask& passed) {
  passed = {};
  for (uint32_t i = 0; i < size; ++i) {
    const uint32_t value = words[i] >> shift & test.mask;
    const auto range =
        std::ranges::lower_bound(test.ranges, value, {}, &program::Test::Range::high);
    passed.Flip(i, range != test.ranges.end() && range->low <= value);
  }
}

// The packets from `first` to before `end`, and maybe a few more.
template <typename Lane, int kShift>
void ScanPart(const WordPart& part, const Column& words, uint32_t first, uint32_t end,
              PacketMask* passed) {
  constexpr uint32_t kWidth = hn::MaxLanes(LaneTag<Lane>());
  constexpr uint32_t kVectors = HWY_TARGET <= HWY_AVX3 || kWidth < 2 ? 8 : 4;  // Fit in registers.
  static_assert(kScannedAtOnce % (kVectors * kWidth) == 0);
  for (uint32_t i = first; i < end; i += kVectors * kWidth) {
    std::array<hn::Vec<LaneTag<Lane>>, kVectors> lanes;
#pragma GCC unroll 8
    for (uint32_t v = 0; v < kVectors; ++v)
      lanes[v] = Narrowed<Lane, kShift>(&words[i + v * kWidth]);
    for (const LaneTest& test : part.tests) {
      if (test.ranges.size() > kMostRangesToScan) continue;
      ScanRun<Lane, kVectors>(lanes, test,
                              reinterpret_cast<uint8_t*>(passed[test.index].words.data()) + i / 8);
    }
  }
}

auto ScannerOf(const WordPart& part) {
  static constexpr std::array kOfBytes = {ScanPart<uint8_t, 0>, ScanPart<uint8_t, 8>,
                                          ScanPart<uint8_t, 16>, ScanPart<uint8_t, 24>};
  static constexpr std::array kOfHalves = {ScanPart<uint16_t, 0>, ScanPart<uint16_t, 16>};
  return part.bits == 8    ? kOfBytes[part.shift / 8]
         : part.bits == 16 ? kOfHalves[part.shift / 16]
                           : ScanPart<uint32_t, 0>;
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
  for (uint32_t first = 0; first < size; first += kScannedAtOnce) {
    const uint32_t end = std::min(size, first + kScannedAtOnce);
    for (uint32_t i = first; i < end; i += kLanes) FillColumns(batch, i, columns);
    for (const WordPart& part : parts)
      ScannerOf(part)(part, columns[part.word], first, end, passed);
  }
  for (const WordPart& part : parts) {
    for (const LaneTest& test : part.tests) {
      if (test.ranges.size() > kMostRangesToScan)
        SearchRanges(columns[part.word], part.shift, size, test, passed[test.index]);
    }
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
