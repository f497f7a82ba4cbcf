// Plans run on real pipelines and query runs, against the reference evaluator.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "allocate/test_cluster.h"
#include "reference/evaluator.h"
#include "reference/judge.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;
using testing::Not;

using Inexact = std::vector<std::vector<std::string>>;  // Query names, by window.

// Runs every window, and expects each result to keep its promise.
Inexact RunAndJudge(TestCluster& cluster, const Traffic& traffic,
                    const std::vector<query::Query>& queries, int most_rounds = INT_MAX) {
  std::map<std::pair<std::string, Window>, query::Result> truths;
  for (query::Result& truth : Must(reference::EvaluateAll(traffic, queries))) {
    truths[{truth.query, truth.window}] = std::move(truth);
  }
  Inexact inexact(CountWindows(traffic.timeline));
  for (std::vector<std::string>& names : inexact) {
    for (const auto& [query, outcome] : cluster.RunWindow()) {
      const query::Result& truth = truths.at({query->name, outcome.result.window});
      EXPECT_EQ(reference::FindFault(outcome.result, truth), std::nullopt) << query->text;
      EXPECT_LE(outcome.usage.rounds, most_rounds) << query->text;
      if (!outcome.result.affected.empty()) names.push_back(query->name);
    }
  }
  return inexact;
}

void ExpectExact(const std::vector<query::Query>& queries, int packets_per_second, bool trained) {
  const auto scenario = split::SmallScenario(packets_per_second, 2);
  // Another seed's addresses have nothing in common with the traffic's.
  TestCluster cluster(
      {}, scenario->traffic(),
      trained ? split::SmallScenario(packets_per_second, 1, "", 2)->SampleTraining(100'000)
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
  return query::CompileText(text);
}

TEST(Answers, StockQueriesAreExactOnSmallInputsFromTheFirstWindow) {
  for (const bool trained : {false, true}) {
    ExpectExact(Must(query::Compile(query::StockSources())), 3'300, trained);
    ExpectExact(StockWithThreshold(2), 3'300, trained);
  }
}

TEST(Answers, AStockQueryForBothVersionsGivesTheRowsOfEach) {
  const auto scenario = split::SmallScenario(3'300, 1);
  for (const query::SourceFile& file : query::StockSources()) {
    const std::string name = std::filesystem::path(file.path).stem();
    if (name == "silent_port") continue;
    const auto truths = Must(reference::EvaluateAll(
        scenario->traffic(),
        query::CompileText(fmt::format(R"(query both = {0}({{0.0.0.0/0, ::/0}}, 1);
                                                        query v4 = {0}(n = 1);
                                                        query v6 = {0}_v6(n = 1);)",
                                       name))));
    std::multiset<query::Row> together;
    std::multiset<query::Row> apart;
    for (const query::Result& truth : truths) {
      (truth.query == "both" ? together : apart).insert(truth.rows.begin(), truth.rows.end());
    }
    EXPECT_EQ(together, apart) << name;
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
        query::CompileBody(fmt::format("packets | filter {} | reduce n = count()", condition),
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
           "packets | reduce n = count(), syns = sum(tcp.flags.syn) by ip.dst | filter syns < 2",
           "packets | reduce t = sum(tcp.len), u = min(udp.length), v = max(vlan.id) by net.dst",
           "packets | reduce n = count(), b = sum(ipv6.plen), t = max(dns.qry.type)",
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
    queries.push_back(query::CompileBody(body, fmt::format("q{}", queries.size())));
  }
  ExpectExact(queries, 500, false);
}

TEST(Answers, AJoinedDistinctCountIsDecidedInAFewRoundsThoughEverySwitchRepeatsItsElements) {
  const auto scenario = Must(traffic::Scenario::Parse(R"(
    windows = 2
    training_windows = 1
    [network]
    switches = 24
    sites = 4
    packets_per_second = 200_000
    destinations = 3_000
    sources = 50_000
    customers = 4)",
                                                      "test.toml"));
  std::vector<query::Query> queries;
  for (const int hosts : {3, 10, 30, 45}) {
    queries.push_back(query::CompileBody(fmt::format(R"(
        let busy = packets | reduce n = count() by net = prefix(ip.dst, 8) | filter n > 5_000;
        let spread = packets | distinct ip.dst
          | reduce hosts = count() by net = prefix(ip.dst, 8) | filter hosts > {};
        busy | join spread on net | map net, n)",
                                                     hosts),
                                         fmt::format("over_{}", hosts)));
  }
  TestCluster cluster({}, scenario->traffic(), scenario->SampleTraining(100'000), queries);
  EXPECT_EQ(RunAndJudge(cluster, scenario->traffic(), queries, 5), Inexact(2));
}

TEST(Answers, ACountOfAFewBusyKeysIsExactAtOnceWithHardlyAnySpills) {
  const auto scenario = split::SmallScenario(20'000, 1, "[switch]\nmirrors_per_second = 100");
  const std::vector queries = {
      query::CompileBody("packets | reduce n = count() by p = tcp.srcport & 15")};
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  EXPECT_EQ(RunAndJudge(cluster, scenario->traffic(), queries), Inexact(1));
}

TEST(Answers, EveryBaselineKeepsThePromise) {
  const auto scenario = split::SmallScenario(1'000, 3);
  const auto queries = query::CompileText(R"(query a = syn_flood(n = 2);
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
  const auto scenario = split::SmallScenario(60'000, 12, "[switch]\nmirrors_per_second = 2_000");
  const auto queries = query::CompileText(R"(query a = heavy_hitters_bytes(n = 300_000);
                                      query b = many_source_ddos(n = 60);
                                      query c = new_tcp_connections(n = 12);)");
  for (const auto& [trained, slots] :
       {std::pair(false, false), {true, false}, {false, true}, {true, true}}) {
    Config config = scenario->config();
    config.levers.slots = slots;
    TestCluster cluster(
        config, scenario->traffic(),
        trained ? split::SmallScenario(6'000, 1, "", 2)->SampleTraining(100'000) : TrafficSample{},
        queries);
    const Inexact inexact = RunAndJudge(cluster, scenario->traffic(), queries);
    EXPECT_TRUE(slots || !inexact.front().empty());
    EXPECT_EQ(Inexact(inexact.begin() + 10, inexact.end()), Inexact(2)) << "trained: " << trained;
  }
}

// The packets of a source that lie in [from, to).
class Excerpt : public PacketSource {
 public:
  Excerpt(std::unique_ptr<PacketSource> source, Nanos from, Nanos to)
      : source_(std::move(source)), from_(from), to_(to) {
    source_->SkipTo(from);
  }
  void SkipTo(Nanos time) override { source_->SkipTo(std::max(time, from_)); }
  absl::Status Read(Nanos until, PacketBatch& batch) override {
    return source_->Read(std::min(until, to_), batch);
  }

 private:
  std::unique_ptr<PacketSource> source_;
  Nanos from_;
  Nanos to_;
};

// `before` for so many windows, and then `after`.
Traffic Spliced(const Traffic& before, int windows, const Traffic& after) {
  const Nanos cut = (before.timeline.stretches[0].first + windows) * before.window_length;
  Traffic spliced = before;
  spliced.open = [=](uint32_t s) -> absl::StatusOr<Lanes> {
    Lanes lanes;
    for (auto& lane : Must(before.open(s))) {
      lanes.push_back(std::make_unique<Excerpt>(std::move(lane), 0, cut));
    }
    for (auto& lane : Must(after.open(s))) {
      lanes.push_back(std::make_unique<Excerpt>(std::move(lane), cut, kNever));
    }
    return lanes;
  };
  return spliced;
}

TEST(Answers, ExactnessRecoversWithinTenWindowsOfTrafficMovingAndNoOtherResultIsHarmed) {
  constexpr int kMove = 4;
  constexpr int kWindows = kMove + 13;
  const std::string limits = "[switch]\nmirrors_per_second = 2_000";
  const auto usual = split::SmallScenario(10'000, kWindows, limits);
  // Six times the packets, between other addresses.
  const Traffic traffic = Spliced(usual->traffic(), kMove,
                                  split::SmallScenario(60'000, kWindows, limits, 2)->traffic());
  const auto queries = query::CompileText(R"(query a = heavy_hitters_bytes(n = 300_000);
                                      query b = many_source_ddos(n = 60);
                                      query c = new_tcp_connections(n = 12);
                                      query bystander = heavy_hitters_bytes(n = 9_000_000);)");
  for (const bool replan : {true, false}) {
    Config config = usual->config();
    config.levers.replan = replan;
    TestCluster cluster(config, traffic, usual->SampleTraining(100'000), queries);
    const Inexact inexact = RunAndJudge(cluster, traffic, queries);

    EXPECT_THAT(inexact[kMove], Contains("b"));
    EXPECT_THAT(inexact, Each(Not(Contains("bystander"))));
    for (const auto& names : std::span(inexact).subspan(kMove + 10))
      EXPECT_EQ(names.empty(), replan);
  }
}

TEST(Answers, AHostThatHoversAtASampledThresholdIsDecidedOnceItHasARegionOfItsOwn) {
  // One host has about 500 sources. A node affords 256 samples as a rule, and all pairs of one.
  const auto scenario = split::SmallScenario(60'000, 10,
                                             "rank_offset = 1\n[stream]\nnodes = 1\nbudget = "
                                             "1_000\n[switch]\nmirrors_per_second = 20_000");
  const auto queries = query::CompileText("query a = many_source_ddos(n = 600);");
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  const Inexact inexact = RunAndJudge(cluster, scenario->traffic(), queries);
  EXPECT_THAT(Inexact(inexact.begin(), inexact.begin() + 4), Contains(Not(IsEmpty())));
  EXPECT_THAT(Inexact(inexact.begin() + 5, inexact.end()), Each(IsEmpty()));
}

// The rows named in the last window of a surge on 96 hosts in 12 networks, and the true ones.
std::pair<size_t, size_t> RowsInSurge(const std::string& query, int windows) {
  const auto scenario = Must(traffic::Scenario::Parse(fmt::format(R"(
    windows = {}
    training_windows = 1
    [network]
    switches = 200
    sites = 10
    packets_per_second = 300_000
    destinations = 20_000
    sources = 50_000
    customers = 4
    nested_customers = 1
    [surge]
    start_window = 0
    windows = 9
    prefixes = 12
    sites = 1
    [stream]
    nodes = 16
    budget = 96_000
    [switch]
    mirrors_per_second = 20_000)",
                                                                  windows),
                                                      "surge.toml"));
  const auto queries = query::CompileText(query);
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  std::pair<size_t, size_t> rows;
  for (const query::Result& truth : Must(reference::EvaluateAll(scenario->traffic(), queries))) {
    const query::Result result = cluster.RunWindow().at(0).outcome.result;
    EXPECT_EQ(reference::FindFault(result, truth), std::nullopt);
    rows = {result.rows.size(), truth.rows.size()};
  }
  return rows;
}

TEST(Answers, ASurgesVictimsAreNamedFromASampleOfTheirSources) {
  const auto [named, all] = RowsInSurge("query a = many_source_ddos(n = 2_400);", 1);
  EXPECT_GE(all, 96);
  EXPECT_GE(named, 96);
}

TEST(Answers, FloodedNetworksAreNamedByTheirOtherHostsOncePinned) {
  const auto [named, all] = RowsInSurge(R"(query a {
    let flooded = packets | reduce pkts = count() by net = prefix(ip.dst, 24) | filter pkts > 40_000;
    let spread = packets | distinct ip.dst
      | reduce hosts = count() by net = prefix(ip.dst, 24) | filter hosts > 16;
    flooded | join spread on net | map net })",
                                        3);
  EXPECT_GT(all, 4);
  EXPECT_EQ(named, all);
}

// Of three windows of a distinct count whose spills are lost.
std::vector<std::set<query::Reason>> ReasonsWithFewSpills(bool pins) {
  const auto scenario = split::SmallScenario(20'000, 3);
  Config config;
  config.limits.mirrors_per_second = 300;
  config.levers.replan = false;
  config.levers.pins = pins;
  TestCluster cluster(config, scenario->traffic(),
                      split::SmallScenario(100, 1)->SampleTraining(100'000),
                      query::CompileText(R"(query a { packets | distinct ip.proto, ip.src
                        | reduce n = count() by ip.proto | filter n > 100 })"));
  std::vector<std::set<query::Reason>> reasons(3);
  for (std::set<query::Reason>& all : reasons) {
    const query::Result result = cluster.RunWindow().at(0).outcome.result;
    for (const query::Affected& entry : result.affected) all.insert(entry.reason);
  }
  return reasons;
}

TEST(Answers, APinnedKeyWhoseSpillsAreLostOverflowsAndIsNoLongerRefining) {
  const auto reasons = ReasonsWithFewSpills(true);
  EXPECT_THAT(reasons[0], testing::Contains(query::Reason::kRefining));
  EXPECT_THAT(reasons[2], testing::ElementsAre(query::Reason::kOverflow));
}

TEST(Answers, AKeyThatWillGetNoPinIsNeverRefining) {
  EXPECT_THAT(ReasonsWithFewSpills(false),
              testing::Each(testing::ElementsAre(query::Reason::kOverflow)));
}

TEST(Answers, ACoarseQueryIsCheapAndNamesEveryKeyOverItsBound) {
  const auto scenario =
      split::SmallScenario(20'000, 2, "rank_offset = 1\n[stream]\nnodes = 1\nbudget = 600");
  for (const std::string filter : {"", "| filter n > 2", "| top 5_000 by n"}) {
    const std::vector queries = {
        query::CompileBody("packets | reduce n = count() by ip.dst" + filter)};
    TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                        queries);
    const AllocatedQuery planned = cluster.latest_plan().queries.at(0);
    ASSERT_TRUE(planned.coarse) << filter;
    const int64_t bound = planned.split.leaves[0].threshold->value;
    EXPECT_THAT(cluster.verdicts()[0].why,
                testing::EndsWith(fmt::format("whose count() is over {}", bound)));
    const std::vector over = {query::CompileBody(
        fmt::format("packets | reduce n = count() by ip.dst | filter n > {}", bound))};
    const auto truths = Must(reference::EvaluateAll(scenario->traffic(), queries));
    const auto large = Must(reference::EvaluateAll(scenario->traffic(), over));
    for (size_t window = 0; window < truths.size(); ++window) {
      const fetch::Outcome outcome = cluster.RunWindow()[0].outcome;
      EXPECT_EQ(reference::FindFault(outcome.result, truths[window]), std::nullopt);
      EXPECT_FALSE(outcome.usage.throttled);
      EXPECT_LE(outcome.usage.tuples, planned.reservation);
      EXPECT_THAT(large[window].rows, Not(IsEmpty()));
      std::set<Value> named;
      for (const query::Row& row : outcome.result.rows) named.insert(row[0]);
      for (const query::Row& row : large[window].rows) EXPECT_EQ(named.count(row[0]), 1) << filter;
      EXPECT_EQ(outcome.result.affected.at(0).reason, query::Reason::kCoarse);
    }
  }
}

TEST(Answers, ACoarseQueryReadsItsFollowersOnlyForTheKeysOverItsBound) {
  const auto scenario =
      split::SmallScenario(20'000, 1, "rank_offset = 1\n[stream]\nnodes = 1\nbudget = 600");
  const std::vector queries = {query::CompileBody(R"(
    let busy = packets | reduce n = count() by ip.dst | filter n > 2;
    let web = packets | filter tcp.dstport == 443 | reduce m = count() by ip.dst;
    busy | left join web on ip.dst)")};
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  const auto [query, outcome] = cluster.RunWindow()[0];
  ASSERT_TRUE(query->coarse);
  EXPECT_THAT(outcome.result.rows, Not(IsEmpty()));
  EXPECT_FALSE(outcome.usage.throttled);
  EXPECT_LE(outcome.usage.tuples, 3 * query->reservation);
}

TEST(Answers, QueriesThatAreShortOfRegistersAndNotOfBudgetStayExact) {
  const auto scenario =
      split::SmallScenario(20'000, 2, "[switch]\nregister_bits_per_stage = 100_000");
  std::vector<query::Query> queries;
  for (int i = 0; i < 6; ++i) {
    queries.push_back(query::CompileBody(
        fmt::format("packets | filter ip.ttl > {} | reduce n = count() by ip.dst | filter n > 30",
                    i),
        fmt::format("q{}", i)));
  }
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  EXPECT_EQ(RunAndJudge(cluster, scenario->traffic(), queries), Inexact(2));
}

TEST(Answers, SteadyTrafficSettlesOnOnePlan) {
  const auto scenario = split::SmallScenario(20'000, 16, "[switch]\nmirrors_per_second = 10_000");
  const auto queries = query::CompileText("query a = heavy_hitters_bytes(n = 3_000_000);");
  TestCluster cluster(scenario->config(), scenario->traffic(), scenario->SampleTraining(100'000),
                      queries);
  EXPECT_EQ(RunAndJudge(cluster, scenario->traffic(), queries), Inexact(16));
  EXPECT_LE(cluster.plan_count(), 2);
}

}  // namespace
}  // namespace needlepoint::allocate
