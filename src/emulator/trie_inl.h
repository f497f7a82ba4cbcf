// Walks many addresses down a trie together. Compiled once for each instruction set, like
// simd_inl.h.
#if defined(NEEDLEPOINT_PIPELINE_TRIE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEEDLEPOINT_PIPELINE_TRIE_INL_H
#undef NEEDLEPOINT_PIPELINE_TRIE_INL_H
#else
#define NEEDLEPOINT_PIPELINE_TRIE_INL_H
#endif

#include "emulator/address_classes.h"
#include "emulator/simd_inl.h"

HWY_BEFORE_NAMESPACE();
namespace needlepoint::emulator::HWY_NAMESPACE {

// Addresses that have not reached a leaf. They go down a level together, as no predictor could
// foresee where each one stops.
struct TrieWalk {
  // Appends those of the first `end` items whose entry is a node. It can work in place.
  HWY_INLINE void KeepAtNodes(uint32_t end, const uint32_t* entries, const uint32_t* words_now,
                              auto number_of) {
    uint32_t kept = 0;
    for (uint32_t i = 0; i < end; i += kLanes) {
      const Vector entry = Load(entries + i);
      const uint64_t chosen =
          BitsOf(hn::And(hn::TestBit(entry, Broadcast(kTrieNode)), Before(end, i)));
      StoreChosen(number_of(i), chosen, &numbers[kept]);
      StoreChosen(Load(words_now + i), chosen, &words[kept]);
      kept = StoreChosen(hn::Xor(entry, Broadcast(kTrieNode)), chosen, &nodes[kept]) - nodes.data();
    }
    count = kept;
  }

  // Goes on from that bit of the addresses, and sets each one's leaf by its number. `word_of` takes
  // a number and the index of a later word of that address.
  HWY_INLINE void Finish(const uint32_t* trie, uint32_t bit, auto word_of, Column& leaves) {
    for (; count > 0; bit += kTrieNodeBits) {
      const uint32_t end = count;
      for (uint32_t i = 0; bit % 32 == 0 && i < end; ++i) words[i] = word_of(numbers[i], bit / 32);
      const int shift = 32 - kTrieNodeBits - bit % 32;
      for (uint32_t i = 0; i < end; i += kLanes) {
        const Vector branch = hn::And(hn::ShiftRightSame(Load(&words[i]), shift),
                                      Broadcast((1U << kTrieNodeBits) - 1));
        Store(hn::Add(Load(&nodes[i]), branch), &nodes[i]);
      }
      Step(trie, leaves);
    }
  }

  // Looks up the entries that `nodes` points at.
  HWY_INLINE void Step(const uint32_t* trie, Column& leaves) {
    const uint32_t end = count;
    EndIndexes(&nodes[end]);
    PrefetchAll(trie, nodes.data(), end);
    LookUp(trie, nodes.data(), end, nodes.data());
#pragma GCC unroll 4
    for (uint32_t i = 0; i < end; ++i) leaves[numbers[i]] = nodes[i];
    KeepAtNodes(end, nodes.data(), words.data(),
                [&](uint32_t i) HWY_ATTR { return Load(&numbers[i]); });
  }

  Column numbers;
  Column words;  // Of each address, the one that has its next bits.
  Column nodes;  // Where they start.
  uint32_t count = 0;
};

}  // namespace needlepoint::emulator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
