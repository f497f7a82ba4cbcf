// Hashes that are the same in every process and on every run.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace needlepoint {

inline constexpr uint64_t kMixMultiplier = 0xd6e8feb86659fd93ULL;

// A bijection in which every input bit reaches every output bit.
constexpr uint64_t Mix(uint64_t x) {
  x = (x ^ (x >> 32)) * kMixMultiplier;
  x = (x ^ (x >> 32)) * kMixMultiplier;
  return x ^ (x >> 32);
}

constexpr uint64_t Mix(uint64_t seed, uint64_t x) {
  return Mix(Mix(seed + 0x9e3779b97f4a7c15ULL) ^ x);
}

// For keys on the packet path. `seed` must already be well mixed.
constexpr uint64_t HashWords(std::span<const uint32_t> words, uint64_t seed) {
  size_t i = 0;
  for (; i + 1 < words.size(); i += 2) seed = Mix(seed ^ (words[i] | uint64_t{words[i + 1]} << 32));
  return i < words.size() ? Mix(seed ^ words[i]) : seed;
}

uint64_t HashBytes(std::string_view bytes, uint64_t seed = 0);

// Maps a hash evenly onto [0, size).
constexpr uint32_t Spread(uint32_t hash, uint32_t size) { return (uint64_t{hash} * size) >> 32; }

}  // namespace needlepoint
