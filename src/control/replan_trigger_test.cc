#include "planner/test_planners.h"
#include "program/limits.h"

namespace needlepoint::control {
namespace {

using ReplanTriggerTest = planner::PlannersTest;

TEST_F(ReplanTriggerTest, APlanThatLoweredLimitsRefuseIsLaidOutAgain) {
  Start();
  Change(TestChange(TestSource("hosts")));
  const auto fits = [&] {
    return program::Check(Latest()->plan->program, cluster_.config.limits, kLength).ok();
  };
  while (fits()) cluster_.config.limits.register_bits_per_stage /= 2;
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  for (Window window = kFirst; window < kFirst + 4; ++window) {
    time_.RunFor(kLength);
    Node().Receive({protocol::Role::kStream, 0}, protocol::UsageReport{.window = window}, 0);
  }
  EXPECT_TRUE(fits());
  EXPECT_EQ(Latest()->plan->queries.size(), 1);
}

}  // namespace
}  // namespace needlepoint::control
