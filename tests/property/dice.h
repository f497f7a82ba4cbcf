// Seeded random choices.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <vector>

#include "base/hash.h"

namespace needlepoint::property {

class Dice {
 public:
  explicit Dice(uint64_t seed) : seed_(seed) {}

  uint64_t Bits() { return Mix(seed_, ++draws_); }
  int64_t Below(uint64_t end) { return static_cast<int64_t>(Bits() % end); }
  int64_t Between(int64_t low, int64_t high) { return low + Below(high - low + 1); }
  bool Percent(int64_t chance) { return Below(100) < chance; }

  // From 0 to `high`, with each order of magnitude as likely as the next.
  int64_t Magnitude(int64_t high) {
    const double share = static_cast<double>(Below(1'000'000)) / 1e6;
    return std::min(high, static_cast<int64_t>(std::pow(static_cast<double>(high) + 2, share)) - 1);
  }

  template <typename T>
  T Pick(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }
  template <typename T>
  T Pick(const std::vector<T>& choices) {
    return choices[Below(choices.size())];
  }

 private:
  uint64_t seed_;
  uint64_t draws_ = 0;
};

}  // namespace needlepoint::property
