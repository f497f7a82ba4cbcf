// Random draws that depend only on a seed.
#pragma once

#include <cstdint>
#include <iterator>

#include "base/hash.h"

namespace needlepoint::sim {

class Dice {
 public:
  explicit Dice(uint64_t seed) : seed_(seed) {}

  uint64_t Next() { return Mix(seed_, ++draws_); }
  // Dice whose draws do not shift these.
  Dice Fork() { return Dice(Next()); }

  // Both ends included.
  int64_t Between(int64_t low, int64_t high) {
    return low + static_cast<int64_t>(Next() % static_cast<uint64_t>(high - low + 1));
  }
  uint32_t Below(size_t count) { return static_cast<uint32_t>(Next() % count); }
  bool Percent(int chance) { return Between(0, 99) < chance; }
  const auto& Pick(const auto& choices) { return choices[Below(std::size(choices))]; }

 private:
  uint64_t seed_;
  uint64_t draws_ = 0;
};

}  // namespace needlepoint::sim
