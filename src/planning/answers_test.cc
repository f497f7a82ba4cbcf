// Plans run on real pipelines and query runs, against the reference evaluator.
#include <gtest/gtest.h>

#include "planning/test_cluster.h"
#include "planning/test_inputs.h"
#include "reference/evaluator.h"
#include "reference/judge.h"

namespace needlepoint::planning {
namespace {

using Inexact = std::vector<std::vector<std::string>>;  // Query names, by window.

// Runs every window, and expects each result to keep its promise.
Inexact RunAndJudge(TestCluster& cluster, const Traffic& traffic,
                    const std::vector<query::Query>& queries) {
  std::map<std::pair<std::string, Window>, query::Result> truths;
  for (query::Result& truth : Must(reference::EvaluateAll(traffic, queries))) {
    truths[{truth.query, truth.window}] = std::move(truth);
  }
  Inexact inexact(CountWindows(traffic.timeline));
  for (std::vector<std::string>& names : inexact) {
    for (const auto& [query, outcome] : cluster.RunWindow()) {
      const query::Result& truth = truths.at({query->name, outcome.result.window});
      EXPECT_EQ(reference::FindFault(outcome.result, truth), std::nullopt) << query->text;
      if (!outcome.result.affected.empty()) names.push_back(query->name);
    }
  }
  return inexact;
}

void ExpectExact(const std::vector<query::Query>& queries, int packets_per_second, bool trained) {
  const auto scenario = SmallScenario(packets_per_second, 2);
  // Another seed's addresses have nothing in common with the traffic's.
  TestCluster cluster({}, scenario->traffic(),
                      trained ? SmallScenario(packets_per_second, 1, "", 2)->SampleTraining(100'000)
                              : TrafficSample{},
                      queries);
  for (const Verdict& verdict : cluster.verdicts()) EXPECT_EQ(verdict.why, "") << verdict.name;
  EXPECT_EQ(RunAndJudge(cluster, scenario->traffic(), queries), Inexact(2));
}

std::vector<query::Query> StockWithThreshold(int threshold) {
  std::string text;
  for (const query::Query& stock : Must(query::Compile(query::StockSources()))) {
    text += fmt::format("query low_{0} = {0}(n = {1});\n", stock.name, threshold);
  }
  return CompileText(text);
}

TEST(Answers, StockQueriesAreExactOnSmallInputsFromTheFirstWindow) {
  for (const bool trained : {false, true}) {
    ExpectExact(Must(query::Compile(query::StockSources())), 3'300, trained);
    ExpectExact(StockWithThreshold(2), 3'300, trained);
  }
}

TEST(Answers, FiltersKeepTheirMeaningForAbsentFields) {
  std::vector<query::Query> queries;
  for (const char* condition : {"tcp.dstport != 443",
                                "not (tcp.dstport != 443)",
                                "not tcp.flags.ack",
                                "not (ip.len > 100 and udp.length < 500)",
                                "100 < ip.len or ipv6.plen <= -1",
                                "tcp.flags & 0x18",
                                "not (ip.dst in 128.0.0.0/1)",
                                "ip.dst != 10.0.0.1",
                                "prefix(ip.src, 1) == 128.0.0.0/1",
                                "prefix(ip.src, 1) in 128.0.0.0/2",
                                "net.dst in {0.0.0.0/1, ::/0} and net.src in 0.0.0.0/1",
                                "ip.len > 5_000_000_000",
                                "tcp.srcport > tcp.dstport",
                                "not (tcp.srcport > tcp.dstport) and ip.ttl > 50",
                                "ip.len / (ip.ttl & 1) > 70",
                                "ip.len - 1500",
                                "not (dns.qry.type == 1)",
                                "len(payload) > 0 or icmp.type == 8",
                                "switch contains \"1\"",
                                "site != \"nowhere\"",
                                "(tcp.len > 0) == tcp.flags.push"}) {
    queries.push_back(
        CompileBody(fmt::format("packets | filter {} | reduce n = count()", condition),
                    fmt::format("q{}", queries.size())));
  }
  ExpectExact(queries, 500, false);
}

TEST(Answers, EveryKindOfStepSurvivesTheSplit) {
  std::vector<query::Query> queries;
  for (const char* body : {
           "packets | filter icmp.type == 8",
           "packets | map ip.dst, tcp.dstport",
           "packets | map a = ip.len + 1, p = udp.srcport | filter a > 90 | reduce n = count()",
           "packets | reduce a = sum(20 - ip.len * 8), b = min(ip.ttl), c = max(tcp.len) by site",
           "packets | reduce n = sum(ip.len / 7) by size = frame.len / 100, ip.proto",
           "packets | reduce n = count() by a = ip.dst, b = ip.dst, f = tcp.flags & 3 | filter n>3",
           "packets | distinct net.dst, net.proto",
           "packets | distinct ip.src | reduce n = count()",
           "packets | distinct ip.dst | reduce n = count() by ip.dst",
           "packets | distinct ip.dst, ip.len | reduce n = sum(ip.len) by ip.dst",
           "packets | distinct ip.dst, ip.src | reduce n = count() by ip.dst | reduce m = count() "
           "by n",
           "packets | reduce bytes = sum(ip.len) by ip.dst | top 5 by bytes",
           "packets | filter ip.dst in 128.0.0.0/25 | reduce n = count() by p = prefix(ip.dst, 8)",
           "packets | reduce n = count() by dns.qry.name",
           R"(let big = packets | reduce n = count() by ip.dst | filter n > 9;
              packets | anti join big on ip.dst | reduce m = count() by net.proto)",
           R"(let old = packets | filter tcp.flags.syn | map ip.dst, port = tcp.dstport;
              packets | distinct ip.dst | left join previous(old) on ip.dst)",
       }) {
    queries.push_back(CompileBody(body, fmt::format("q{}", queries.size())));
  }
  ExpectExact(queries, 500, false);
}

TEST(Answers, EveryBaselineKeepsThePromise) {
  const auto scenario = SmallScenario(1'000, 3);
  const auto queries = CompileText(R"(query a = syn_flood(n = 2);
                                      query b = heavy_hitters_bytes_v6(n = 9_000);
                                      query c = many_source_ddos(128.0.0.0/1, n = 3);
                                      query d = carpet_bombing(n = 5);)");
  for (const Strategy strategy :
       {Strategy::kAllStream, Strategy::kFilterOnly, Strategy::kNoRefinement,
        Strategy::kFixedRefinement, Strategy::kSonata, Strategy::kSampling}) {
    SCOPED_TRACE(StrategyName(strategy));
    TestCluster cluster({.strategy = strategy}, scenario->traffic(),
                        scenario->SampleTraining(100'000), queries);
    EXPECT_EQ(cluster.latest_plan().queries.size(), queries.size());
    const Inexact inexact = RunAndJudge(cluster, scenario->traffic(), queries);
    if (strategy <= Strategy::kNoRefinement) {
      EXPECT_EQ(inexact, Inexact(3));
    }
  }
}

TEST(Answers, ExactnessRecoversWithinTenWindowsOfMissingOrWrongTraining) {
  const auto scenario = SmallScenario(60'000, 12, "[switch]\nmirrors_per_second = 2_000");
  const auto queries = CompileText(R"(query a = heavy_hitters_bytes(n = 300_000);
                                      query b = many_source_ddos(n = 60);
                                      query c = new_tcp_connections(n = 12);)");
  for (const bool trained : {false, true}) {
    TestCluster cluster(
        scenario->config(), scenario->traffic(),
        trained ? SmallScenario(6'000, 1, "", 2)->SampleTraining(100'000) : TrafficSample{},
        queries);
    const Inexact inexact = RunAndJudge(cluster, scenario->traffic(), queries);
    EXPECT_FALSE(inexact.front().empty());
    EXPECT_EQ(Inexact(inexact.begin() + 10, inexact.end()), Inexact(2)) << "trained: " << trained;
  }
}

TEST(Answers, SteadyTrafficSettlesOnOnePlan) {
  const auto scenario = SmallScenario(20'000, 16, "[switch]\nmirrors_per_second = 10_000");
  const auto queries = CompileText("query a = heavy_hitters_bytes(n = 3_000_000);");
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  EXPECT_EQ(RunAndJudge(cluster, scenario->traffic(), queries), Inexact(16));
  EXPECT_LE(cluster.plan_count(), 2);
}

}  // namespace
}  // namespace needlepoint::planning
