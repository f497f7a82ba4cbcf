#include "planning/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "pipeline/limits.h"
#include "query/compile.h"

namespace needlepoint::planning {
namespace {

TEST(Planner, AdmitsTheStockQueriesWithoutTraining) {
  const Config config;
  const auto planner = Planner::Create(config, MakeTopology(config, {"a", "b"}), {});
  const Decision decision = planner->Start(*query::Compile(query::StockSources()), 7, 1);
  for (const Verdict& verdict : decision.verdicts) {
    EXPECT_EQ(verdict.kind, Verdict::Kind::kAdmitted) << verdict.name << ": " << verdict.why;
  }
  EXPECT_TRUE(pipeline::Check(decision.plan.program, config.limits, config.window_length).ok());
}

}  // namespace
}  // namespace needlepoint::planning
