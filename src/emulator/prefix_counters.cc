#include "emulator/prefix_counters.h"

#include <algorithm>
#include <functional>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "emulator/prefix_counters.cc"
#include <hwy/foreach_target.h>

#include "emulator/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {

// All addresses go down a level together, as no predictor could foresee where each one stops.
void FindCounters(Words trie, const Column* addresses, uint32_t count, Column& reached) {
  const Vector node = Broadcast(kTrieNode);
  for (uint32_t i = 0; i < count; i += kLanes)
    Store(hn::IfThenElseZero(hn::Lt(Numbered(i), Broadcast(count)), node), &reached[i]);
  Column below;
  for (int bit = 0;; bit += program::kLevelBits) {
    const int shift = 32 - program::kLevelBits - bit % 32;
    for (uint32_t i = 0; i < count; i += kLanes) {
      const Vector entry = Load(&reached[i]);
      const Vector branch = hn::And(hn::ShiftRightSame(Load(&addresses[bit / 32][i]), shift),
                                    Broadcast(program::kBlockCounters - 1));
      Store(hn::IfThenElseZero(hn::TestBit(entry, node), hn::Add(hn::Xor(entry, node), branch)),
            &below[i]);
    }
    EndIndexes(&below[count]);
    LookUp(trie.data(), below.data(), count, below.data());
    Vector any = Broadcast(0);
    for (uint32_t i = 0; i < count; i += kLanes) {
      const Vector entry = Load(&reached[i]);
      const Vector next = hn::IfThenElse(hn::TestBit(entry, node), Load(&below[i]), entry);
      Store(next, &reached[i]);
      any = hn::Or(any, next);
    }
    if (BitsOf(hn::TestBit(any, node)) == 0) return;
  }
}

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace needlepoint::emulator {

HWY_EXPORT(FindCounters);

void PrefixCounters::Begin(const std::vector<Prefix>& zooms) {
  if (index_.zooms() != zooms) index_ = {zooms, program::FinestLevel(layout_.table)};
  for (std::vector<uint64_t>& counts : counts_) counts.clear();
}

void PrefixCounters::Add(const Updates& updates, int worker) {
  std::vector<uint64_t>& counts = counts_[worker];
  const uint32_t count = updates.count;
  const Column* const key = &updates.words[kUpdateKey];
  Column counters;
  HWY_DYNAMIC_DISPATCH(FindCounters)(index_.trie(), key + layout_.prefix_word, count, counters);
  if (layout_.voting_measure == 0) {
#pragma GCC unroll 4
    for (uint32_t i = 0; i < count; ++i) ++counts[counters[i]];
  } else {
    const Column& values = key[layout_.key_words + layout_.voting_measure - 1];
    for (uint32_t i = 0; i < count; ++i) counts[counters[i]] += values[i];
  }
}

PrefixCounts PrefixCounters::Read() const {
  PrefixCounts all = {index_.zooms()};
  for (const std::vector<uint64_t>& counts : counts_) {
    all.counts.resize(std::max(all.counts.size(), counts.size()));
    std::ranges::transform(counts, all.counts, all.counts.begin(), std::plus());
  }
  return all;
}

}  // namespace needlepoint::emulator
#endif
