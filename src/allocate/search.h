// Bisection, for searches in which each try is a layout.
#pragma once

#include <cstddef>

namespace needlepoint::allocate {

// The largest count up to `most` that fits, if all below it do. Tries `most` first, and never 0.
size_t MostThatFit(size_t most, const auto& fits) {
  size_t fitting = 0;
  size_t too_many = most + 1;
  for (size_t count = most; fitting + 1 < too_many; count = (fitting + too_many) / 2) {
    (fits(count) ? fitting : too_many) = count;
  }
  return fitting;
}

}  // namespace needlepoint::allocate
