#include <gmock/gmock.h>

#include "allocate/planner.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

class ZoomRoom : public testing::Test {
 protected:
  // `more` is appended to the scenario's [surge] table.
  Allocation PlanFor(const std::string& more) {
    const auto scenario = split::SmallScenario(
        10'000'000, 3,
        "[surge]\nkind = 'udp_amplification'\nwindows = 1\nprefixes = 4\nhosts = 256\n" + more);
    planner_ = Planner::Create(scenario->config(), scenario->traffic().topology,
                               scenario->SampleTraining(100'000));
    return planner_->Start(query::CompileText("query a = udp_amplification(n = 500_000);"), 0, 1)
        .plan;
  }

  std::unique_ptr<Planner> planner_;
};

TEST_F(ZoomRoom, AFloodedNetInTrainingDoesNotSizeTheCells) {
  const auto cells = [&](const std::string& more) {
    return PlanFor(more).queries.at(0).taps.at(0).need.cells;
  };
  EXPECT_LE(cells("training_share = 0.02"), 2 * cells(""));
}

TEST_F(ZoomRoom, AnExplanationShowsTheLevels) {
  const Allocation plan = PlanFor("");
  EXPECT_THAT(planner_->Explain(plan, plan.queries.at(0)),
              testing::HasSubstr("/8, /16, /24 in 2048 counters; every host of up to 128 /24s"));
}

TEST_F(ZoomRoom, LeversTurnTheRowsOff) {
  EXPECT_TRUE(PlanFor("[levers]\nprefix_rows = false\nhost_rows = false").program.zoom.IsEmpty());
}

}  // namespace
}  // namespace needlepoint::allocate
