#include "planning/spill_quotas.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace needlepoint::planning {
namespace {

using testing::ElementsAre;

TEST(DivideSpills, MeetsNeedsAndSharesTheRestFairly) {
  EXPECT_THAT(DivideSpills({{100, 5'000}, {0, 50}, {0, 5'000}}, 1'050), ElementsAre(550, 50, 450));
}

TEST(DivideSpills, FillsTheSmallestWholeClaimsAndGivesTheOthersNothing) {
  EXPECT_THAT(
      DivideSpills({{0, 900, SpillUse::kWholeOnly}, {0, 150, SpillUse::kWholeOnly}, {0, 5'000}},
                   1'000),
      ElementsAre(0, 150, 850));
}

TEST(DivideSpills, ServesRoutineClaimsFirst) {
  EXPECT_THAT(DivideSpills({{0, 900}, {0, 900}, {0, 900}, {0, 310, SpillUse::kRoutine}}, 1'000),
              ElementsAre(230, 230, 230, 310));
}

TEST(DivideSpills, LeavesNeedsOverTheBudgetForTheCheckerToRefuse) {
  EXPECT_THAT(DivideSpills({{80, 90}, {80, 90}}, 100), ElementsAre(80, 80));
}

}  // namespace
}  // namespace needlepoint::planning
