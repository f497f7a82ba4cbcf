#include "traffic/query_set.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "reference/evaluator.h"
#include "traffic/test_scenario.h"

namespace needlepoint::traffic {
namespace {

TEST(QuerySet, KestrelHasItsMixOfQueries) {
  const Network network(Must(LoadSettings(ShippedPath("kestrel-calm"))));
  const QuerySet query_set(network);
  const std::vector<DrawnQuery> queries = query_set.Initial();
  std::map<Kind, int> by_kind;
  std::multiset<Kind> network_wide;
  for (const DrawnQuery& query : queries) {
    ++by_kind[query.kind];
    if (!query.scope.customer) network_wide.insert(query.kind);
    EXPECT_GE(query.threshold, query.report ? 1 : 100) << query.name;
    EXPECT_TRUE(!query.report || Describe(query.kind).IsTotal());
    const std::map<Kind, int64_t> fixed = {
        {Kind::kSlowConnections, 2'000}, {Kind::kDnsTunnelling, 100}, {Kind::kTelnetPayload, 200}};
    if (query.scope.customer && fixed.contains(query.kind)) {
      EXPECT_EQ(query.threshold, fixed.at(query.kind));
    }
  }
  const std::vector<query::Query> compiled =
      Must(query::Compile({{"", query_set.Source(queries)}}));
  EXPECT_EQ(compiled.size(), 500);
  for (const query::Query& query : compiled) {
    EXPECT_EQ(query.labels.contains("alerts"), query.labels.at("role") == "report");
  }
  EXPECT_EQ(by_kind.size(), 16);
  for (const auto& [kind, count] : by_kind) {
    EXPECT_NEAR(count, 500 / 16.0, 1);
    EXPECT_TRUE(network_wide.contains(kind));
  }
  EXPECT_EQ(network_wide.size(), 20);
  EXPECT_EQ(std::ranges::count_if(queries, [](const auto& q) { return q.scope.v6; }), 75);
  EXPECT_EQ(std::ranges::count(queries, true, &DrawnQuery::report), 100);
}

TEST(QuerySet, ChangesApplyInOrderAndKeepTheTotal) {
  const auto scenario = ParseScenario(
      "windows = 201\nqueries = {count = 17, network_wide = 3, changes_per_minute = 20}");
  std::map<std::string, std::string> running;
  for (const query::Query& query : Must(query::Compile({scenario->Queries()}))) {
    running[query.name] = query.text;
  }
  std::map<std::string, int> counts;
  const Window first = FirstWindow(scenario->traffic());
  for (Window window = first - 1; window < first + 210; ++window) {
    for (const QueryChange& change : scenario->ChangesAt(window)) {
      EXPECT_EQ(change.window, window);
      ++counts[change.text.empty() ? "remove" : running.contains(change.name) ? "replace" : "add"];
      if (change.text.empty()) {
        EXPECT_EQ(running.erase(change.name), 1);
        continue;
      }
      const std::vector<query::Query> queries = Must(query::Compile({{"", change.text}}));
      ASSERT_EQ(queries.size(), 1);
      EXPECT_EQ(queries[0].name, change.name);
      EXPECT_NE(std::exchange(running[change.name], queries[0].text), queries[0].text);
    }
    EXPECT_NEAR(running.size(), 17, 1);
  }
  EXPECT_EQ(counts, (std::map<std::string, int>{{"add", 66}, {"remove", 67}, {"replace", 67}}));
}

// Each kind's leading count or sum, written anew from the stock queries.
std::string Leading(Kind kind) {
  const auto total = [](const char* filter, const char* aggregate = "count()") {
    return fmt::format("filter {} | reduce v = {} by net.dst", filter, aggregate);
  };
  switch (kind) {
    case Kind::kSlowConnections:
      return "filter tcp.dstport in {80, 443, 8080, 8443} and tcp.flags & 0x17 == 0x10 and "
             "tcp.len > 0 and tcp.len < 100 | distinct net.dst, net.src, tcp.srcport "
             "| reduce v = count() by net.dst";
    case Kind::kSuddenlyPopular:
    case Kind::kManySourceDdos:
      return "distinct net.dst, net.src | reduce v = count() by net.dst";
    case Kind::kSuperspreader:
      return "filter tcp.flags & 0x12 == 2 or icmp.type == 8 or icmpv6.type == 128 "
             "| distinct net.src, net.dst | reduce v = count() by net.src";
    case Kind::kPortScan:
      return "filter tcp.flags & 0x14 == 0 | distinct net.src, net.dst, tcp.dstport "
             "| reduce v = count() by net.src, net.dst";
    case Kind::kSshBruteForce:
      return total("tcp.dstport == 22 and tcp.flags & 0x12 == 2");
    case Kind::kDnsReflection:
      return total("dns.flags.response == 1 and net.len >= 1000", "sum(net.len)");
    case Kind::kHeavyHittersBytes:
      return "reduce v = sum(net.len) by net.dst";
    case Kind::kCarpetBombing:
      return "filter (net.proto == 17 and not (udp.srcport == 443 or udp.dstport == 443)) or "
             "tcp.flags & 2 != 0 | reduce v = count() by p = prefix(ip.dst, 24)";
    case Kind::kUdpAmplification:
      return total("udp.srcport == 123 and net.len >= 200", "sum(net.len)");
    case Kind::kFragmentFlood:
      return total("net.fragment == 1");
    default:
      return total("tcp.flags & 0x12 == 2");
  }
}

// Few destinations, so that a few million packets give each about as many as at full size.
class ModelTest : public testing::Test {
 protected:
  static constexpr std::string_view kText = R"(
    training_windows = 1
    network = {packets_per_second = 1_500_000, destinations = 4_000, rank_offset = 20, customers = 2}
  )";

  struct Case {
    Kind kind;
    Scope scope;
    std::vector<int64_t> values;  // Counted from the packets.
  };

  std::vector<Case> Count(const std::vector<Scope>& scopes) const {
    std::vector<Case> cases;
    std::string text;
    for (const Scope& scope : scopes) {
      std::string nets;
      for (const Prefix& prefix : network_.destinations.Prefixes(scope)) {
        nets += (nets.empty() ? "" : ", ") + FormatPrefix(prefix);
      }
      for (uint32_t i = 0; i < kKinds; ++i) {
        const auto kind = static_cast<Kind>(i);
        if (Describe(kind).weigh == nullptr || (scope.v6 && kind == Kind::kCarpetBombing)) continue;
        text += fmt::format("query q{} {{ packets | filter net.dst in {{{}}} | {} | map v }}\n",
                            cases.size(), nets, Leading(kind));
        cases.push_back({kind, scope});
      }
    }
    const std::vector<query::Query> queries = Must(query::Compile({{"", text}}));
    for (const query::Result& result :
         Must(reference::EvaluateAll(ParseScenario(kText)->training(), queries))) {
      for (const query::Row& row : result.rows) {
        cases[std::stoi(result.query.substr(1))].values.push_back(std::get<int64_t>(row[0]));
      }
    }
    return cases;
  }

  const Network network_{Must(ParseSettings(kText, ""))};
  const BenignModel model_{network_};
};

TEST_F(ModelTest, AgreesWithCountedPackets) {
  std::vector<double> ratios;
  int reports = 0;
  int reports_in_range = 0;
  for (const Case& c : Count({{}, {.v6 = true}, {.customer = 1}})) {
    const double ratio = model_.Largest(c.kind, c.scope) / std::ranges::max(c.values);
    ratios.push_back(ratio);
    // One flow of thousands of packets decides a sum of rare packets, so those vary most.
    const double tolerance = Describe(c.kind).IsTotal() ? 3 : 1.5;
    EXPECT_TRUE(ratio > 1 / tolerance && ratio < tolerance)
        << Describe(c.kind).name << ": " << ratio;
    if (!Describe(c.kind).CanReport()) continue;
    const BenignModel::Cut cut = model_.CutAt(c.kind, c.scope, 11);
    if (cut.keys < 7 || cut.keys > 16) continue;  // Too few keys, or too many that tie.
    const int64_t passing =
        std::ranges::count_if(c.values, [&](int64_t v) { return v > cut.threshold; });
    ++reports;
    reports_in_range += passing >= 5 && passing <= 20;
  }
  std::ranges::sort(ratios);
  EXPECT_NEAR(ratios[ratios.size() / 2], 1, 0.07);
  EXPECT_GE(reports, 20);
  EXPECT_GE(reports_in_range, 0.9 * reports);
}

}  // namespace
}  // namespace needlepoint::traffic
