#include "control/refit.h"

#include <gmock/gmock.h>

#include "allocate/candidates.h"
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

TEST(Refit, AQueryThatWasPlannedWithEarlyRoundingGetsOneNewVersion) {
  const Config config;
  const auto planner = allocate::Planner::Create(config, MakeTopology(config, {"a", "b"}), {});
  const std::vector<query::Query> queries = Must(query::Compile({{"q.npq", R"(
    query bits { packets | reduce bytes = sum(ip.len) | map rate = bytes / 1 bps }
    query kilobits { packets | reduce bytes = sum(ip.len) | map rate = bytes / 1 kbps }
    query over { packets | reduce bytes = sum(ip.len) | filter bytes > 100 bps })"}}));
  allocate::Allocation plan = planner->Start(queries, 0, 1).plan;
  plan.members.level = 2;
  for (allocate::AllocatedQuery& old : plan.queries)
    old.meaning = allocate::HashOfSteps(*std::ranges::find(queries, old.name, &query::Query::name));
  Snapshot base{.plan = std::make_shared<const allocate::Allocation>(plan),
                .catalog = MakeCatalog(plan)};
  base.catalog.authors["bits"] = "ann";
  EXPECT_EQ(planner->Admit(plan, {{"bits", queries[0]}}, 5).verdicts.at(0).version, 2);
  plan.members.level = 1;
  EXPECT_EQ(planner->Admit(plan, {{"bits", queries[0]}}, 5).verdicts.at(0).version, 1);

  const Revision revision = RoundAnew(*planner, config, base, 5);
  ASSERT_TRUE(revision.plan);
  const allocate::Allocation& next = revision.plan.value();
  EXPECT_EQ(FindQuery(next, "bits")->version, 2);
  EXPECT_EQ(FindQuery(next, "kilobits")->version, 1);
  EXPECT_EQ(FindQuery(next, "over")->version, 1);
  EXPECT_EQ(revision.catalog.authors.at("bits"), "ann");
  EXPECT_TRUE(RoundedTooSoon(next, config, 10).empty());
}

TEST(Refit, APastThatWasScaledWithEarlyRoundingIsInDoubt) {
  const Config config;
  const auto planner = allocate::Planner::Create(config, MakeTopology(config, {"a", "b"}), {});
  for (const auto& [test, version] :
       {std::pair("b / 1 bps > 9_000", 2), std::pair("b > 2 * 9_000 bps", 1)}) {
    const std::string text = fmt::format(
        "query q {{ let x = packets | reduce b = sum(ip.len) by ip.dst | filter {};"
        " x | anti join earlier(x, 1h, 3s) on ip.dst }}",
        test);
    const std::vector<query::Query> queries = Must(query::Compile({{"q.npq", text}}));
    allocate::Allocation plan = planner->Start(queries, 0, 1).plan;
    plan.members.level = 2;
    plan.queries.at(0).meaning = allocate::HashOfSteps(queries[0]);
    const Snapshot base{.plan = std::make_shared<const allocate::Allocation>(plan),
                        .catalog = MakeCatalog(plan)};
    const Revision revision = RoundAnew(*planner, config, base, 5);
    const auto past = FindQuery(revision.plan.value(), "q")->past.value();
    EXPECT_EQ(past.version, version) << test;
    EXPECT_EQ(past.first_window, 0);
  }
}

}  // namespace
}  // namespace needlepoint::control
