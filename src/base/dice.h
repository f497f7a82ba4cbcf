// Random draws that depend only on a seed, for the simulator and the property tests.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/hash.h"

namespace needlepoint {

class Dice {
 public:
  explicit Dice(uint64_t seed) : seed_(seed) {}

  uint64_t Next() { return Mix(seed_, ++draws_); }
  // Dice whose draws do not shift these.
  Dice Fork() { return Dice(Next()); }

  int64_t Below(uint64_t end) { return static_cast<int64_t>(Next() % end); }
  // Both ends included.
  int64_t Between(int64_t low, int64_t high) { return low + Below(high - low + 1); }
  bool Percent(int64_t chance) { return Below(100) < chance; }

  // From 0 to `high`, with each order of magnitude as likely as the next.
  int64_t Magnitude(int64_t high) {
    const double share = static_cast<double>(Below(1'000'000)) / 1e6;
    return std::min(high, static_cast<int64_t>(std::pow(static_cast<double>(high) + 2, share)) - 1);
  }

  auto Pick(const auto& choices) { return std::begin(choices)[Below(std::size(choices))]; }
  template <typename T>
  T Pick(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }

 private:
  uint64_t seed_;
  uint64_t draws_ = 0;
};

}  // namespace needlepoint
