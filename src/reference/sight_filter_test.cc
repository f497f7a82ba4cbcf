#include "reference/sight_filter.h"

#include <gtest/gtest.h>

namespace needlepoint::reference {
namespace {

constexpr size_t kRows = 200'000;

size_t MissedIn(size_t bytes) {
  SightFilter filter(kRows, bytes);
  size_t missed = 0;
  for (size_t row = 0; row < kRows; ++row) missed += filter.IsFirstSight(Mix(row)) ? 0 : 1;
  for (size_t row = 0; row < kRows; ++row) EXPECT_FALSE(filter.IsFirstSight(Mix(row)));
  return missed;
}

TEST(SightFilter, MissesFewNewRowsAndNeverCountsOneTwice) {
  EXPECT_LT(MissedIn(SightFilter::kAmpleBytesPerRow * kRows), kRows / 800);
  EXPECT_LT(MissedIn(kRows), kRows / 100);
  EXPECT_GE(MissedIn(0), kRows - 64);
}

}  // namespace
}  // namespace needlepoint::reference
