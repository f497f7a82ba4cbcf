#include "allocate/solver.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace needlepoint::allocate {
namespace {

using testing::ElementsAre;
using testing::Optional;

TEST(Solve, TradesOneResourceForAnotherToFitMore) {
  const Option bits{.worth = 1, .uses = {6, 0, 0, 0}};
  const Option tuples{.worth = 0.9, .uses = {0, 0, 0, 6}};
  const Problem problem{.queries = {{bits, tuples}, {bits}}, .capacity = {10, 10, 10, 10}};
  EXPECT_THAT(Solve(problem, 60), Optional(ElementsAre(1, 0)));
}

TEST(Solve, PaysForASharedTableOnce) {
  const Option alone{.worth = 1.5, .tables = {0}};
  const Option shared{.worth = 1, .tables = {1}};
  const Problem problem{
      .queries = {{alone}, {shared}, {shared}}, .table_units = {3, 3}, .capacity = {1, 4, 1, 1}};
  EXPECT_THAT(Solve(problem, 60), Optional(ElementsAre(std::nullopt, 0, 0)));
}

}  // namespace
}  // namespace needlepoint::allocate
