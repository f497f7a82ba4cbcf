#include "planning/witnesses.h"

#include <gtest/gtest.h>

namespace needlepoint::planning {
namespace {

TEST(Witnesses, KnownBugNoDrainedSwitchJudgesAClock) {
  Plan plan;
  plan.members = FirstMembers({.switches = {{"a", 0}}}, 1);
  plan.drains = {{"a", 0, kNever}};
  EXPECT_TRUE(WitnessesIn(plan, 5).empty());
}

}  // namespace
}  // namespace needlepoint::planning
