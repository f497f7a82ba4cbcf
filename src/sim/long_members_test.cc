// What a long window counts when switches join, leave or are drained in the middle of it.
#include "base/known_bug.h"
#include "sim/test_past.h"

namespace needlepoint::sim {
namespace {

using nlohmann::json;

// Each switch gets a packet in each window, and so does s3, which is no member at first.
class LongMembersTest : public PastTest {
 protected:
  static constexpr const char* kCounts =
      "query short { packets | reduce n = count() }"
      "query q every 30s { packets | reduce n = count() }"
      "query before every 30s { let x = packets | reduce n = count(); previous(x) }";

  LongMembersTest() {
    workload_.level = plan::kHeardDrainLevel;
    Send(1, 0, 29);
    for (Window w = 0; w < 30; ++w) {
      workload_.packets.push_back(workload_.packets[3 * w]);
      workload_.packets.back().switch_index = 3;
    }
    runtime::Cluster& cluster = workload_.cluster;
    workload_.founders = cluster;
    cluster.topology = MakeTopology(cluster.config, {"s0", "s1", "s2", "s3"});
  }

  void Remove(const char* name) {
    Submit({.nodes = {{.role = Role::kSwitch, .id = name, .remove = true}}});
  }
  void Add(const char* name) { Submit({.nodes = {{Role::kSwitch, name, "192.0.2.1:1"}}}); }

  int64_t Count(const char* name, Window window) {
    return Results(name).at(window).at("rows").at(0).at("n");
  }
  int64_t ShortCounts(Window first, Window last) {
    int64_t sum = 0;
    for (Window w = first; w <= last; ++w) sum += Count("short", w);
    return sum;
  }
  void ExpectFirstWindowIsExactly(int64_t count) {
    EXPECT_EQ(Results()[9]["status"], "exact") << Results()[9];
    EXPECT_EQ(Count("q", 9), count);
    EXPECT_EQ(Results("before")[19]["status"], "exact");
    EXPECT_EQ(Count("before", 19), count);
  }
};

TEST_F(LongMembersTest, ASwitchCountsUntilItLeaves) {
  Start(kCounts);
  RunInto(4);
  Remove("s0");
  RunInto(21);
  ASSERT_LT(ShortCounts(0, 9), 30);
  ExpectFirstWindowIsExactly(ShortCounts(0, 9));
}

TEST_F(LongMembersTest, ASwitchCountsInEachOfItsTerms) {
  Start(kCounts);
  Add("s3");
  RunInto(3);
  Remove("s3");
  RunInto(6);
  Add("s3");
  RunInto(21);
  ASSERT_GT(ShortCounts(0, 9), 33);
  const plan::Members& members = Planner().latest().Cached()->plan->members;
  EXPECT_GT(plan::LastRemoval(members, kFirstWindow, kFirstWindow + 9), kFirstWindow + 3);
  EXPECT_EQ(plan::LastRemoval(members, kFirstWindow + 10, kFirstWindow + 19), 0);
  ExpectFirstWindowIsExactly(ShortCounts(0, 9));
}

TEST_F(LongMembersTest, ASwitchThatMovesCountsOnce) {
  Start(kCounts);
  RunInto(4);
  Add("s0");
  RunInto(21);
  ExpectFirstWindowIsExactly(30);
  EXPECT_EQ(
      plan::LastRemoval(Planner().latest().Cached()->plan->members, kFirstWindow, kFirstWindow + 9),
      0);
}

// A table that is also read without `switch` keeps it in its keys, and a moved switch has two ids.
TEST_F(LongMembersTest, ASwitchThatMovesIsOneKeyAndOneElement) {
  workload_.cluster.topology.switches[3].name = "s0";  // As its plan tells the new host.
  const std::string here =
      "let here = packets | reduce n = count() by switch, ip.dst;"
      "let all = packets | reduce total = count() by ip.dst;";
  Start("query q every 30s {" + here + "here | join all on ip.dst | filter n > 8 }" +
        "query entries every 30s { packets | distinct ip.dst, switch"
        " | reduce n = count() by ip.dst }"
        "query jump {" +
        here +
        "let was = previous(here) | map switch, ip.dst, before = n;"
        "here | filter n > 0 | left join was on switch, ip.dst | join all on ip.dst"
        " | filter n > before }");
  RunInto(4);
  Add("s0");
  RunInto(11);
  for (const char* name : {"q", "entries"}) EXPECT_EQ(Results(name)[9]["status"], "exact");
  EXPECT_EQ(Results()[9]["rows"].size(), 3) << Results()[9];
  EXPECT_EQ(Count("entries", 9), 3);
  for (Window w = 1; w <= 9; ++w) {
    EXPECT_EQ(Results("jump")[w]["status"], "exact") << w;
    EXPECT_EQ(Results("jump")[w]["rows"], json::array()) << w;
  }
}

TEST_F(LongMembersTest, KnownBugASwitchThatWasCutOffWhileDrainedKeepsItsOtherWindows) {
  Start(kCounts);
  RunInto(2);
  for (const Role role : {Role::kPlanner, Role::kStream}) {
    for (const NodeId node : world_->Nodes(role))
      world_->conditions().cuts.insert({node, {Role::kSwitch, 0}});
  }
  Submit({.drain = {"s0"}});
  RunInto(6);
  world_->conditions().cuts.clear();
  Submit({.undrain = {"s0"}});
  RunInto(11);
  ASSERT_GE(Count("q", 9), 20);
  KNOWN_BUG(EXPECT_EQ(Count("q", 9), ShortCounts(0, 9)));
}

TEST_F(LongMembersTest, ASwitchThatHearsLateOfItsRemovalIsMissing) {
  Start(kCounts);
  RunInto(2);
  for (const Role role : {Role::kPlanner, Role::kStream}) {
    for (const NodeId node : world_->Nodes(role))
      world_->conditions().cuts.insert({node, {Role::kSwitch, 0}});
  }
  Remove("s0");
  RunInto(6);
  world_->conditions().cuts.clear();
  RunInto(11);
  EXPECT_EQ(Count("q", 9), 20);
  EXPECT_EQ(Results()[9]["affected"][0]["switches"], json::array({"s0"}));
}

TEST_F(LongMembersTest, ASwitchCountsUntilItIsDrained) {
  Start(kCounts);
  RunInto(3);
  Submit({.drain = {"s0"}});
  RunInto(6);
  Submit({.changes = {{"short"}}});  // A later plan must still know when the drain began.
  RunInto(21);
  ASSERT_EQ(Count("short", 5), 2);
  ExpectFirstWindowIsExactly(ShortCounts(0, 4) + 10);
  EXPECT_EQ(Count("q", 19), 20);
  for (const Window w : {9, 19}) EXPECT_EQ(Results()[w]["drained"], json::array({"s0"}));
  EXPECT_EQ(Results()[9]["partly_drained"], json::array({"s0"}));
  EXPECT_FALSE(Results()[19].contains("partly_drained"));
}

TEST_F(LongMembersTest, ASwitchIsCutShortWhereTooFewPacketsCanMakeARow) {
  const std::map<std::string, std::string> tails = {
      {"quiet", "x | filter n < 8"},
      {"fall",
       "let p = previous(x) | map switch, was = n | filter was > 8;"
       "x | join p on switch | filter n < was"},
      {"flood", "x | filter n > 2 | top 3 by n"},
      {"any", "x"}};
  std::string queries;
  for (const auto& [name, tail] : tails) {
    queries += fmt::format(
        "query {} every 30s {{ let x = packets | reduce n = count() by switch; {} }}", name, tail);
  }
  Start(queries);
  RunInto(13);
  Submit({.drain = {"s0"}});
  Remove("s1");
  Add("s2");  // It moves, and so counts throughout.
  Submit({.nodes = {{Role::kSwitch, "s3", "192.0.2.3:1"}}});
  RunInto(31);
  for (const char* name : {"quiet", "fall"}) {
    EXPECT_EQ(Results(name)[19]["cut_short"], json::array({"s0", "s1", "s3"})) << name;
    EXPECT_FALSE(Results(name).at(29).contains("cut_short"));
  }
  for (const char* name : {"flood", "any"})
    EXPECT_FALSE(Results(name).at(19).contains("cut_short")) << name;
}

TEST_F(LongMembersTest, AFailoverToADrainedSwitchCountsEachWindowOnce) {
  Start(kCounts);
  Submit({.drain = {"s1"}});
  RunInto(13);
  Submit({.drain = {"s0"}, .undrain = {"s1"}});
  RunInto(31);
  EXPECT_EQ(Results()[19]["status"], "exact");
  EXPECT_EQ(Results()[19]["drained"], json::array({"s0", "s1"}));
  EXPECT_EQ(Count("q", 19), 20);
  EXPECT_EQ(Count("before", 29), 20);
}

TEST_F(LongMembersTest, ASwitchThatWasDownOnlyWhileDrainedLacksNothing) {
  Start(kCounts);
  Submit({.drain = {"s0"}});
  RunInto(11);
  world_->Kill({Role::kSwitch, 0});
  RunInto(12);
  world_->Boot({Role::kSwitch, 0});
  RunInto(15);
  Submit({.undrain = {"s0"}});
  RunInto(21);
  EXPECT_EQ(Results()[19]["status"], "exact");
  EXPECT_EQ(Count("q", 19), ShortCounts(10, 19));
}

TEST_F(LongMembersTest, InAnUpgradeADrainAtTheCloseDecidesAndASwitchThatLeftIsMissing) {
  workload_.level = 1;
  Start(kCounts);
  RunInto(3);
  Submit({.drain = {"s0"}});
  RunInto(13);
  Remove("s0");
  RunInto(21);
  ExpectFirstWindowIsExactly(20);
  EXPECT_EQ(Results()[9]["drained"], json::array({"s0"}));
  EXPECT_EQ(Count("q", 19), 20);
  EXPECT_EQ(Results()[19]["affected"][0]["switches"], json::array({"s0"}));
}

TEST_F(LongMembersTest, ADrainDoesNotHideThatEarlierCountsAreLost) {
  Start("query q every 30s { packets | reduce n = count() }");
  RunInto(3);
  world_->Kill({Role::kSwitch, 0});
  Submit({.drain = {"s0"}});
  RunInto(6);
  Add("s3");
  RunInto(21);
  EXPECT_EQ(Results()[9]["affected"][0]["switches"], json::array({"s0"}));
  EXPECT_EQ(Results()[19]["status"], "exact");
}

TEST_F(LongMembersTest, ASwitchThatJoinsAFilterCostsTheOthersNoCounts) {
  for (const char* test : {R"(site in {"s1", "s2", "s3"})", R"(switch contains "s")",
                           R"(switch != "s3")", R"(site == "s3" or ip.proto == 6)"}) {
    SCOPED_TRACE(test);
    Start(
        fmt::format("query short {{ {0} }} query q every 30s {{ {0} }}"
                    "query before every 30s {{ let x = {0}; previous(x) }}",
                    fmt::format("packets | filter {} | reduce n = count()", test)));
    RunInto(5);
    Add("s3");
    RunInto(21);
    ExpectFirstWindowIsExactly(ShortCounts(0, 9));
    EXPECT_EQ(Count("q", 19), ShortCounts(10, 19));
  }
}

}  // namespace
}  // namespace needlepoint::sim
