#include "plan/witnesses.h"

#include <gtest/gtest.h>

namespace needlepoint::plan {
namespace {

TEST(Witnesses, NoDrainedSwitchJudgesAClock) {
  const Members members = FirstMembers({.switches = {{"a", 0}}}, 1);
  EXPECT_TRUE(WitnessesIn(members, {{"a", 0, kNever}}, 5).empty());
}

}  // namespace
}  // namespace needlepoint::plan
