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

constexpr uint32_t kVectorsPerMaskWord = 64 / kLanes;
constexpr uint32_t kPrefetchAhead = 64;   // Packets.
constexpr size_t kMostRangesToScan = 64;  // With more, a binary search is quicker.

// Of the vector of packets from `first` on.
HWY_INLINE void FillColumns(const PacketBatch& batch, uint32_t first, Columns& columns) {
  std::array<uint32_t, kLanes> offsets;
#pragma GCC unroll 16
  for (uint32_t i = 0; i < kLanes; ++i) offsets[i] = i * sizeof(Packet);
#pragma GCC unroll 4
  for (uint32_t word = 0; word < kPacketWords; word += kBlockWords) {
    const auto* blocks = reinterpret_cast<const std::byte*>(&batch.packets[first].words[word]);
    const Square rows = LoadWords(blocks, offsets.data());
#pragma GCC unroll 4
    for (uint32_t w = 0; w < kBlockWords; ++w) {
      if (HasColumn(word + w)) Store(rows[w], &columns[word + w][first]);
    }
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
void ScanRange(const Column& column, uint32_t size, uint32_t mask, program::Test::Range range,
               PacketMask& passed) {
  const Vector kept = Broadcast(mask);
  const Vector low = Broadcast(range.low);
  const Vector width = Broadcast(range.high - range.low + 1);
  const auto scan = [&](auto passes) HWY_ATTR {
    for (uint32_t i = 0; i < size; i += 64) {
      MarkWhere(&column[i], passed.words[i / 64],
                [&](Vector words, uint32_t) HWY_ATTR { return passes(hn::And(words, kept)); });
    }
  };
  if (range.low == range.high)
    return scan([&](Vector value) HWY_ATTR { return hn::Eq(value, low); });
  scan([&](Vector value) HWY_ATTR { return hn::Lt(hn::Sub(value, low), width); });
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
  const auto compare = [&](auto nearest) HWY_ATTR {
#pragma GCC unroll 8
    for (uint32_t v = 0; v < kVectorsPerMaskWord; ++v) {
      misses[v] = hn::Min(misses[v], hn::Xor(values[v], nearest(values[v])));
    }
  };
  for (const program::Test::Range& range : test.ranges) {
    const Vector low = Broadcast(range.low);
    if (range.low == range.high) {
      compare([&](Vector) HWY_ATTR { return low; });
    } else {
      compare([&](Vector value)
                  HWY_ATTR { return hn::Min(hn::Max(value, low), Broadcast(range.high)); });
    }
  }
  MarkWhere(words, bits,
            [&](Vector, uint32_t v) HWY_ATTR { return hn::Eq(misses[v], Broadcast(0)); });
}

uint64_t SearchRanges(const uint32_t* words, const WordTest& test) {
  uint64_t bits = 0;
  for (uint32_t i = 0; i < 64; ++i) {
    const uint32_t value = words[i] & test.mask;
    const auto range =
        std::ranges::lower_bound(test.ranges, value, {}, &program::Test::Range::high);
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
  for (uint32_t i = 0; i < kPrefetchAhead; ++i) __builtin_prefetch(&batch.packets[i]);
  for (uint32_t i = 0; i < size; i += kLanes) {
    if (i + kPrefetchAhead < size) {
#pragma GCC unroll 16
      for (uint32_t j = 0; j < kLanes; ++j)
        __builtin_prefetch(&batch.packets[i + kPrefetchAhead + j]);
    }
    FillColumns(batch, i, columns);
  }
  for (const WordTest& test : tests) {
    const Column& column = columns[test.word];
    if (test.ranges.size() == 1 && test.ranges[0] != program::Test::Range()) {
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

uint32_t EnterTrie(const uint32_t* trie, const Column& addresses, const Column& presence,
                   uint32_t size, Column& reached, Column& at_nodes) {
  constexpr int kVersionShift = kTrieRootBits - std::countr_zero<uint32_t>(kHasIpv6);
  for (uint32_t i = 0; i < size; i += kLanes) {
    const Vector root =
        hn::ShiftLeft<kVersionShift>(hn::And(Load(&presence[i]), Broadcast(kHasIpv6)));
    Store(hn::Or(root, hn::ShiftRight<32 - kTrieRootBits>(Load(&addresses[i]))), &reached[i]);
  }
  EndIndexes(&reached[size]);
  LookUp(trie, reached.data(), size, reached.data());
  EndIndexes(&reached[size]);
  uint32_t* out = at_nodes.data();
  for (uint32_t i = 0; i < size; i += kLanes) {
    out =
        StoreChosen(Numbered(i), BitsOf(hn::TestBit(Load(&reached[i]), Broadcast(kTrieNode))), out);
  }
  return out - at_nodes.data();
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(ScanBatch);
HWY_EXPORT(Evaluate);
HWY_EXPORT(TimeSpan);
HWY_EXPORT(Select);
HWY_EXPORT(AtLeast);
HWY_EXPORT(EnterTrie);

void ScanBatch(const PacketBatch& batch, std::span<const WordTest> tests, Columns& columns,
               PacketMask* passed) {
  HWY_DYNAMIC_DISPATCH(ScanBatch)(batch, tests, columns, passed);
}

void Evaluate(std::span<const Formula> formulas, const PacketMask* passed, const PacketMask& among,
              PacketMask* held) {
  HWY_DYNAMIC_DISPATCH(Evaluate)(formulas, passed, among, held);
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

uint32_t EnterTrie(const uint32_t* trie, const Column& addresses, const Column& presence,
                   uint32_t size, Column& reached, Column& at_nodes) {
  return HWY_DYNAMIC_DISPATCH(EnterTrie)(trie, addresses, presence, size, reached, at_nodes);
}

}  // namespace needlepoint::emulator
#endif
