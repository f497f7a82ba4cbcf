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

TEST_F(ZoomRoom, SeatsAroundTheHostRowsNeverBreakALimit) {
  std::vector<query::Query> queries = Must(query::Compile(query::StockSources()));
  queries.resize(13);
  Config config;
  config.limits.stages = 5;
  config.limits.register_bits_per_stage = 2'560'000;
  config.limits.register_read_bytes_per_second = 52'000;
  const Decision decision =
      Planner::Create(config, MakeTopology(config, {"ams-1"}), {})->Start(queries, 0, 1);
  EXPECT_FALSE(decision.plan.queries.empty());
  EXPECT_EQ(CheckRunnable(decision.plan, config), absl::OkStatus());
}

}  // namespace
}  // namespace needlepoint::allocate
