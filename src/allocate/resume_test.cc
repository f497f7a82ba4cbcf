// What queries keep when a planner carries on from an earlier release's plan.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "allocate/planner.h"
#include "base/wire.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

class ResumeTest : public testing::Test {
 protected:
  std::unique_ptr<Planner> PlannerFor(const Config& config) const {
    return Planner::Create(config, scenario_->traffic().topology,
                           scenario_->SampleTraining(300'000));
  }
  // `body` has a place for each query's number.
  Allocation First(const Config& config, int count, const std::string& body) const {
    std::vector<query::Query> queries;
    queries.reserve(count);
    for (int i = 0; i < count; ++i)
      queries.push_back(
          query::CompileBody(fmt::format(fmt::runtime(body), i), fmt::format("q{}", i)));
    Allocation plan = PlannerFor(config)->Start(queries, 0, 1).plan;
    plan.program = {.secret = 1};
    return plan;
  }

  const std::shared_ptr<const traffic::Scenario> scenario_ = split::SmallScenario(200'000, 2);
};

TEST_F(ResumeTest, CoarseQueriesKeepTheirBoundsAndViews) {
  Config config = scenario_->config();
  config.budget = 20'000;
  const Allocation former = First(
      config, 40, "packets | filter ip.ttl > {} | reduce n = count() by ip.src | filter n > 3");
  ASSERT_TRUE(std::ranges::any_of(former.queries, &AllocatedQuery::coarse));
  Allocation plan = Must(PlannerFor(config)->Resume(former));
  for (AllocatedQuery& query : plan.queries) query.taps.at(0).inherited_spills.reset();
  EXPECT_TRUE(wire::Encode(plan.queries) == wire::Encode(former.queries));
  EXPECT_FALSE(plan.program.views.empty());
}

TEST_F(ResumeTest, MirrorsThatFillTheAgentsMemoryStayWhole) {
  Config config = scenario_->config();
  config.budget = 1'000'000'000;
  const std::string body =
      R"(packets | filter udp.length > {} and payload contains "wget" | distinct ip.src)";
  Config twice = config;  // Mirrors could once need all of it, as they may now need half of this.
  twice.limits.agent_memory_bytes = 2 * config.limits.agent_memory_bytes;
  Allocation former = First(twice, 40, body);
  std::erase_if(former.queries, std::mem_fn(&AllocatedQuery::IsCoarse));
  former.queries.resize(former.queries.size() * 3 / 4);
  const auto whole = [](const Allocation& plan) {
    return std::ranges::count(plan.queries, false, &AllocatedQuery::IsCoarse);
  };
  ASSERT_LT(whole(First(config, 40, body)), whole(former));
  const std::unique_ptr<Planner> planner = PlannerFor(config);
  const Allocation plan = Must(planner->Resume(former));
  EXPECT_EQ(whole(plan), whole(former));
  EXPECT_EQ(plan.queries[0].taps[0].need, former.queries[0].taps[0].need);

  // They shut out further mirrors, but no count.
  const query::Query count =
      query::CompileBody("packets | reduce n = count() by ip.proto", "count");
  const query::Query mirror = query::CompileBody(fmt::format(fmt::runtime(body), 0), "mirror");
  const Decision decision = planner->Admit(plan, {{"count", count}, {"mirror", mirror}}, 5);
  EXPECT_EQ(decision.verdicts[0].kind, Verdict::Kind::kAdmitted) << decision.verdicts[0].why;
  EXPECT_NE(decision.verdicts[1].kind, Verdict::Kind::kAdmitted);
}

TEST_F(ResumeTest, FailsOnSwitchesThatAreTooSmall) {
  Config config = scenario_->config();
  const Allocation former =
      First(config, 20, "packets | filter ip.ttl > {} | reduce n = count() by ip.src");
  config.limits.stages = 2;
  EXPECT_TRUE(absl::IsResourceExhausted(PlannerFor(config)->Resume(former).status()));
}

}  // namespace
}  // namespace needlepoint::allocate
