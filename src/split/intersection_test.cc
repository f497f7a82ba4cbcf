#include "split/intersection.h"

#include <gtest/gtest.h>

namespace needlepoint::split {
namespace {

TEST(Intersection, TakesOneStepForEachItemOfTwoTables) {
  std::vector<int> evens;
  std::vector<int> triples;
  for (int i = 0; i < 3'000; ++i) {
    evens.push_back(2 * i);
    triples.push_back(3 * i);
  }
  size_t steps = 0;
  const auto common = [&](int x, int y) {
    ++steps;
    return x == y ? std::optional(x) : std::nullopt;
  };
  EXPECT_EQ(Intersection(evens, triples, common, std::less()).size(), 1'000);
  EXPECT_LE(steps, evens.size() + triples.size());
}

}  // namespace
}  // namespace needlepoint::split
