#include <gtest/gtest.h>

#include "allocate/planner.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

TEST(Sharing, QueriesAreAdmittedBesideThoseThatABaselineHasZoomed) {
  const auto scenario = split::SmallScenario(20'000, 2);
  const auto planner = [&](Strategy strategy) {
    return Planner::Create({.strategy = strategy}, scenario->traffic().topology,
                           scenario->SampleTraining(60'000));
  };
  const auto queries = query::CompileText(R"(query a = new_tcp_connections(0.0.0.0/1, n = 40);
                                      query b = new_tcp_connections(128.0.0.0/1, n = 40);)");
  const Allocation plan = planner(Strategy::kFixedRefinement)->Start(queries, 0, 1).plan;
  ASSERT_FALSE(plan.queries.at(1).taps.at(0).source.shape.zoom_levels.empty());
  const Change add = {.name = "total",
                      .query = query::CompileBody("packets | reduce n = count()", "total")};
  EXPECT_EQ(planner(Strategy::kNeedlepoint)->Admit(plan, {add}, 1).plan.queries.size(), 3);
}

}  // namespace
}  // namespace needlepoint::allocate
