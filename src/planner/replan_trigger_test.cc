#include "pipeline/limits.h"
#include "planner/test_planners.h"

namespace needlepoint::planner {
namespace {

using ReplanTriggerTest = PlannersTest;

TEST_F(ReplanTriggerTest, APlanThatLoweredLimitsRefuseIsLaidOutAgain) {
  Start();
  Change(TestChange(TestSource("hosts")));
  const auto fits = [&] {
    return pipeline::Check(Latest()->plan->program, cluster_.config.limits, kLength).ok();
  };
  while (fits()) cluster_.config.limits.register_bits_per_stage /= 2;
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  for (Window window = kFirst; window < kFirst + 4; ++window) {
    time_.RunFor(kLength);
    Node().Receive({messages::Role::kStream, 0}, messages::UsageReport{.window = window}, 0);
  }
  EXPECT_TRUE(fits());
  EXPECT_EQ(Latest()->plan->queries.size(), 1);
}

}  // namespace
}  // namespace needlepoint::planner
