#include "base/saturating.h"

#include <gtest/gtest.h>

#include <cstdint>

namespace needlepoint {
namespace {

template <typename T>
T SumOfMany(T part) {
  T total = 0;
  for (int i = 0; i < 5'000; ++i) AddSaturating(total, part);
  return total;
}

TEST(AddSaturating, StopsAtTheEndsOfItsType) {
  EXPECT_EQ(SumOfMany<int64_t>(3), 15'000);
  EXPECT_EQ(SumOfMany(int64_t{1} << 53), INT64_MAX);
  EXPECT_EQ(SumOfMany(-(int64_t{1} << 53)), INT64_MIN);
  EXPECT_EQ(SumOfMany(uint64_t{1} << 53), UINT64_MAX);
}

}  // namespace
}  // namespace needlepoint
