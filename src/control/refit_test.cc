#include "control/refit.h"

#include <gmock/gmock.h>

#include "split/test_inputs.h"
#include "traffic/scenario.h"

namespace needlepoint::control {
namespace {

TEST(Refit, LateQueriesThatFitTogetherDoNotFail) {
  const auto scenario = Must(traffic::Scenario::Parse(R"(
    training_windows = 2
    network = {switches = 2, sites = 1, packets_per_second = 200_000, customers = 10}
    switch = {register_bits_per_stage = 1_600_000}
    stream = {nodes = 2, budget = 6_000})",
                                                      "small.toml"));
  Config config = scenario->config();
  const auto new_planner = [&] {
    return allocate::Planner::Create(config, scenario->traffic().topology,
                                     scenario->SampleTraining(100'000));
  };
  const auto planner = new_planner();
  allocate::Allocation plan = planner->Start({}, 0, 1).plan;
  const std::array keys = {"ip.ttl", "ip.dst", "ip.src", "udp.dstport", "tcp.srcport", "ip.proto"};
  for (size_t i = 0; i < 22; ++i) {
    const std::string text = fmt::format(
        "query p{} {{ packets | filter frame.len > {} | reduce n = count() by {} | filter n > 300 "
        "}}",
        i, 100 + i, keys[i % keys.size()]);
    const query::Query query = Must(query::Compile({{"p.npq", text}})).at(0);
    plan = planner->Admit(plan, {{query.name, query}}, 0).plan;
  }
  ASSERT_EQ(plan.queries.size(), 22);
  ASSERT_TRUE(plan.queries.back().IsLate());

  config.limits.stages = 7;
  const Snapshot base{.plan = std::make_shared<const allocate::Allocation>(plan),
                      .catalog = MakeCatalog(plan)};
  const Revision revision = Refit(*new_planner(), config, base, 5);
  EXPECT_EQ(revision.catalog.failed.size(), 0);
  EXPECT_EQ(revision.plan.value().queries.size(), 22);
  EXPECT_TRUE(CheckRunnable(revision.plan.value(), config).ok());
}

}  // namespace
}  // namespace needlepoint::control
