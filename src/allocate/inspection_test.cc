#include "allocate/inspection.h"

#include <gtest/gtest.h>

#include "allocate/test_cluster.h"
#include "base/known_bug.h"
#include "program/packet_sample.h"
#include "split/test_inputs.h"

namespace needlepoint::allocate {
namespace {

constexpr int64_t kFloodPackets = 64'000;  // A window.

class InspectionTest : public testing::Test {
 protected:
  struct Findings {
    int64_t packets = 0;
    int64_t sampled = 0;
    int64_t tuples = 0;
  };

  // Asks as the command does, and expects a guarantee.
  Findings Inspect(int one_in) {
    std::vector<query::Query> queries;
    const std::string victim = "198.51.100.7/32";
    for (const std::string& body : {InspectionCount(victim), InspectionSample(victim)}) {
      queries.push_back(query::CompileBody(body, fmt::format("inspection_{}", queries.size())));
      queries.back().labels[kInspectionLabel] = std::to_string(one_in);
    }
    for (const Verdict& verdict : cluster_.Add(queries, /*windows=*/1))
      EXPECT_EQ(verdict.kind, Verdict::Kind::kAdmitted) << verdict.why;
    Findings found;
    for (size_t left = cluster_.plan_count(); left > 0; --left) {
      for (const auto& [query, outcome] : cluster_.RunWindow()) {
        if (query->name == "inspection_0") {
          EXPECT_TRUE(outcome.usage.exact);
          for (const auto& row : outcome.result.rows) found.packets += std::get<int64_t>(row[2]);
        } else if (query->name == "inspection_1") {
          found.sampled = std::ssize(outcome.result.rows);
          found.tuples = outcome.usage.tuples;
          EXPECT_LE(found.tuples, query->reservation);
        }
      }
    }
    return found;
  }

  // Offers many queries that each need a table, of which some must be refused or late.
  void Crowd(const std::string& name, int count, std::string_view steps) {
    std::vector<query::Query> queries;
    for (int i = 0; i < count; ++i) {
      queries.push_back(
          query::CompileBody(fmt::format("packets | filter frame.len > {} | {}", 900 + i, steps),
                             fmt::format("{}_{}", name, i)));
    }
    EXPECT_LT(std::ranges::count(cluster_.Add(queries), Verdict::Kind::kAdmitted, &Verdict::kind),
              count);
  }

  const std::shared_ptr<const traffic::Scenario> flood_ = Must(traffic::Scenario::Parse(R"(
    windows = 6
    training_windows = 1
    network = {switches = 8, packets_per_second = 10_000}
    stream = {nodes = 8, budget = 24_000}
    query = [{kind = "syn_flood", threshold = 8_000}]
    attack = [{query = "syn_flood", victim = "198.51.100.7", multiple = 8, spread = true}])",
                                                                                        "f.toml"));
  TestCluster cluster_{flood_->config(), flood_->traffic(), flood_->SampleTraining(100'000),
                       Must(query::Compile({flood_->Queries()}))};
};

TEST_F(InspectionTest, HasRoomWhenOthersHaveTakenAllThatTheyCan) {
  Crowd("dear", 30, "reduce n = count() by ip.dst, ip.src");
  Crowd("tiny", 200, "reduce n = count()");
  const Findings found = Inspect(64);
  EXPECT_NEAR(found.packets, kFloodPackets, 1'000);
  EXPECT_NEAR(found.sampled, 1'000, 150);
}

TEST_F(InspectionTest, LongerQueriesCannotTakeItsRoomByItsLabel) {
  std::vector<query::Query> queries;
  for (int i = 0; i < 200; ++i) {
    queries.push_back(query::CompileBody(
        fmt::format("packets | filter frame.len > {} | reduce n = count()", 900 + i),
        fmt::format("labelled_{}", i)));
    queries.back().labels[kInspectionLabel] = "1";
  }
  cluster_.Add(queries, /*windows=*/1'200);
  EXPECT_NEAR(Inspect(64).packets, kFloodPackets, 1'000);
}

TEST(InspectionLabel, IsOnlyForTheTwoQueriesAndOneWindow) {
  const auto allows = [](const std::string& body, int64_t windows) {
    query::Query query = query::CompileBody(body, "labelled");
    query.labels[kInspectionLabel] = "2";
    return CheckInspectionLabel({query.name, query, windows}).ok();
  };
  for (const char* victim : {"192.0.2.1", "192.0.2.0/24", "0.0.0.0/0", "2001:db8::1",
                             "2001:db8::/48", "::/0", "::ffff:192.0.2.1"}) {
    EXPECT_TRUE(allows(InspectionCount(victim), 1)) << victim;
    EXPECT_TRUE(allows(InspectionSample(victim), 1)) << victim;
  }
  const std::string sample = InspectionSample("192.0.2.1");
  EXPECT_FALSE(allows(sample, 0));
  EXPECT_FALSE(allows(sample, 2));
  EXPECT_FALSE(allows(sample + " | reduce n = count() by net.src", 1));
  EXPECT_FALSE(allows("packets | filter net.src in 192.0.2.1", 1));
  EXPECT_FALSE(allows("packets | filter tcp.dstport in {80, 443}", 1));
  EXPECT_FALSE(allows("packets", 1));
}

// Untrained switches, filled with stock queries.
class InspectionRoom : public testing::Test {
 protected:
  void Start(const std::vector<query::Query>& queries) {
    planner_ = Planner::Create(config_, MakeTopology(config_, {"ams-1", "fra-1"}), {});
    plan_ = planner_->Start(queries, 0, 1).plan;
  }
  void AddOneByOne(const std::vector<query::Query>& queries) {
    Start({query::CompileBody("packets | reduce n = count()", "total")});
    for (const query::Query& query : queries) {
      SCOPED_TRACE(query.name);
      plan_ = planner_->Admit(plan_, {{query.name, query}}, 0).plan;
      ExpectRoom();
    }
    EXPECT_LE(plan_.queries.size(), queries.size());
  }
  std::vector<Verdict> Inspect(const char* victim) {
    std::vector<Change> changes;
    for (const std::string& body : {InspectionCount(victim), InspectionSample(victim)}) {
      query::Query query = query::CompileBody(body, fmt::format("inspection_{}", changes.size()));
      query.labels[kInspectionLabel] = "64";
      changes.push_back({query.name, query, 1});
    }
    return planner_->Admit(plan_, changes, 0).verdicts;
  }
  void ExpectRoom() {
    for (const char* victim : {"198.51.100.7/32", "10.0.0.0/8", "2001:db8::/48"}) {
      for (const Verdict& verdict : Inspect(victim))
        EXPECT_EQ(verdict.kind, Verdict::Kind::kAdmitted) << victim << ": " << verdict.why;
    }
  }

  Config config_;
  std::unique_ptr<Planner> planner_;
  Allocation plan_;
};

std::vector<query::Query> LongQueriesOfCustomers(int count = 24) {
  std::string text;
  for (int i = 0; i < count; ++i)
    text += fmt::format("query c{0} every 30s = syn_flood(10.{0}.0.0/16);", i);
  return query::CompileText(text);
}

TEST_F(InspectionRoom, IsLeftByQueriesThatEachNeedTables) { AddOneByOne(LongQueriesOfCustomers()); }

TEST_F(InspectionRoom, IsLeftOnTheSmallestProfile) {
  config_ = Must(ParseConfig("switch.profile = 'tofino1'", "c.toml"));
  std::string text;
  for (const char* form : {"", "_v6", "_dual"}) {
    for (const char* kind :
         {"new_tcp_connections", "syn_flood", "incomplete_flows", "slow_connections",
          "suddenly_popular", "many_source_ddos", "superspreader", "port_scan", "ssh_brute_force",
          "dns_reflection", "dns_tunnelling", "telnet_payload_after_brute_force",
          "heavy_hitters_bytes", "carpet_bombing", "udp_amplification", "fragment_flood"})
      text += fmt::format("query q_{0}{1} = {0}{1}();", kind, form);
  }
  AddOneByOne(query::CompileText(text));
}

TEST_F(InspectionRoom, IsLeftByTheFirstRequest) {
  Start(LongQueriesOfCustomers());
  ExpectRoom();
  Start(LongQueriesOfCustomers(96));
  EXPECT_LT(plan_.queries.size(), 96);
  ExpectRoom();
}

TEST_F(InspectionRoom, KnownBugIsMadeInAPlanThatAnEarlierReleaseFilled) {
  Start({});
  Allocation full = plan_;
  for (int i = 0; i < 400; ++i) {
    Start({query::CompileBody(
        fmt::format("packets | filter frame.len > {} | reduce n = count()", 900 + i),
        fmt::format("q{:03}", i))});
    Allocation fuller = full;
    fuller.queries.push_back(plan_.queries.at(0));
    const absl::StatusOr<Allocation> resumed = planner_->Resume(fuller);
    if (!resumed.ok()) break;
    full = *resumed;
  }
  plan_ = full;
  const std::vector<Verdict> verdicts = Inspect("198.51.100.7/32");
  KNOWN_BUG(EXPECT_EQ(std::ranges::count(verdicts, Verdict::Kind::kAdmitted, &Verdict::kind), 2));
}

TEST_F(InspectionTest, ASampleThatIsFarTooDenseKeepsToItsReservation) {
  EXPECT_EQ(Inspect(2).sampled, program::kMostSampledPackets);
}

}  // namespace
}  // namespace needlepoint::allocate
