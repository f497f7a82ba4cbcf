// Hash tables of keys, for the agent's work on every pin in every window.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/hash.h"
#include "program/program.h"

namespace needlepoint::emulator {

// Several times quicker than Abseil's own for a program::Key. Both also take pointers to keys.
struct KeyHash {
  size_t operator()(const program::Key& key) const {
    static const uint64_t kSeed = absl::Hash<int>()(0);  // Each process has its own.
    return HashWords(key, kSeed);
  }
  size_t operator()(const program::Key* key) const { return (*this)(*key); }
};
struct SameKey {
  bool operator()(const program::Key& a, const program::Key& b) const {
    if (a.size() != b.size()) return false;
    uint32_t differs = 0;
    for (size_t w = 0; w < a.size(); ++w) differs |= a.data()[w] ^ b.data()[w];
    return differs == 0;
  }
  bool operator()(const program::Key* a, const program::Key* b) const { return (*this)(*a, *b); }
};

// `Key` is a program::Key, or a pointer to one that stays where it is.
template <typename Key>
using KeySet = absl::flat_hash_set<Key, KeyHash, SameKey>;
template <typename Key, typename Value>
using KeyMap = absl::flat_hash_map<Key, Value, KeyHash, SameKey>;

}  // namespace needlepoint::emulator
