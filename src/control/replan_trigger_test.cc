#include "planner/test_planners.h"
#include "program/limits.h"

namespace needlepoint::control {
namespace {

class ReplanTriggerTest : public planner::PlannersTest {
 protected:
  void RestartAllAndReplan() {
    for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
    for (int i = 0; i < 4; ++i) {
      const Window window = time_.Now() / kLength;
      time_.RunFor(kLength);
      Node().Receive({protocol::Role::kStream, 0}, protocol::UsageReport{.window = window}, 0);
    }
  }
  bool Fits() {
    return program::Check(Latest()->plan->program, cluster_.config.limits, kLength).ok();
  }
};

TEST_F(ReplanTriggerTest, APlanThatLoweredLimitsRefuseIsLaidOutAgain) {
  Start();
  Change(TestChange(TestSource("hosts")));
  while (Fits()) cluster_.config.limits.register_bits_per_stage /= 2;
  RestartAllAndReplan();
  EXPECT_TRUE(Fits());
  EXPECT_EQ(Latest()->plan->queries.size(), 1);
}

TEST_F(ReplanTriggerTest, AQueryThatLoweredLimitsCannotHoldFailsAloneUntilTheyAreRaised) {
  Start();
  Change(TestChange(TestSource("hosts")));
  Change(TestChange("query wide { packets | reduce n = count() by ipv6.dst | filter n > 9 }"));
  const SwitchLimits usual = cluster_.config.limits;
  cluster_.config.limits.parsed_field_bits = 64;
  RestartAllAndReplan();
  EXPECT_TRUE(Fits());
  ASSERT_EQ(Latest()->plan->queries.size(), 1);
  EXPECT_EQ(Latest()->plan->queries[0].name, "hosts");
  EXPECT_EQ(Latest()->plan->queries[0].version, 1);
  EXPECT_THAT(Latest()->catalog.failed.at("wide").why, testing::HasSubstr("parsed_field_bits"));

  cluster_.config.limits = usual;
  RestartAllAndReplan();
  EXPECT_EQ(Latest()->plan->queries.size(), 2);
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

TEST_F(ReplanTriggerTest, AVersionThatLoweredLimitsCannotHoldIsFailedUntilItWouldHaveEnded) {
  Start();
  for (const std::string name : {"edited", "removed"})
    Change(TestChange("query " + name + " { packets | reduce n = count() by ipv6.dst }"));
  const Window due = time_.Now() / kLength + 30;
  Request request{.changes = {TestChange(TestSource("edited")), {"removed"}}};
  request.window = due;
  request.overwrite = true;
  ASSERT_TRUE(Submit(request).ok());
  const SwitchLimits usual = cluster_.config.limits;
  cluster_.config.limits.parsed_field_bits = 64;
  RestartAllAndReplan();
  const auto both = testing::ElementsAre(testing::Key("edited"), testing::Key("removed"));
  ASSERT_THAT(Latest()->catalog.failed, both);
  EXPECT_EQ(Latest()->catalog.failed.at("edited").version, 1);

  cluster_.config.limits = usual;
  RestartAllAndReplan();
  EXPECT_THAT(Latest()->catalog.failed, both);

  time_.RunFor(30 * kLength);
  RestartAllAndReplan();
  EXPECT_THAT(Latest()->catalog.failed, testing::IsEmpty());
  ASSERT_EQ(Latest()->plan->queries.size(), 1);
  EXPECT_EQ(Latest()->plan->queries[0].version, 2);
  EXPECT_EQ(Latest()->plan->queries[0].first_window, due);
}

TEST_F(ReplanTriggerTest, AFailedQueryIsTriedAgainThoughTheSwitchesAreLateAndTheBudgetChanges) {
  Start();
  ASSERT_TRUE(Submit({.level = 2}).ok());
  Change(TestChange("query wide { packets | reduce n = count() by ipv6.dst | filter n > 9 }"));
  const SwitchLimits usual = cluster_.config.limits;
  cluster_.config.limits.parsed_field_bits = 64;
  RestartAllAndReplan();
  ASSERT_TRUE(Latest()->catalog.failed.contains("wide"));
  cluster_.config.limits = usual;
  cluster_.config.budget *= 2;
  silent_switches_ = {0, 1};
  planners_ = {};
  time_.RunFor(100 * kLength);
  RestartAllAndReplan();
  silent_switches_.clear();
  for (int turn = 0; turn < 10; ++turn, time_.RunFor(kLength)) {
    for (const int planner : {0, 1, 2}) {
      Node(planner).Receive({protocol::Role::kStream, 0},
                            protocol::UsageReport{.window = time_.Now() / kLength}, 0);
    }
  }
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

TEST_F(ReplanTriggerTest, UnderLoweredLimitsTheNewerOfTwoRivalsFails) {
  Start();
  const auto add = [&](const char* name, const char* keys) {
    Change(TestChange(fmt::format(
        "query {} {{ packets | reduce n = count() by {} | filter n > 9 }}", name, keys)));
  };
  add("z_old", "ipv6.dst");
  add("a_new", "ipv6.src");
  add("b_new", "ipv6.src");
  add("y_newest", "ipv6.dst");
  cluster_.config.limits.parsed_field_bits = 200;
  // With more, the room for an inspection would decide for `ipv6.dst`.
  cluster_.config.limits.mirrors_per_second = 2'000;
  RestartAllAndReplan();
  EXPECT_TRUE(Fits());
  using testing::Key;
  EXPECT_THAT(Latest()->catalog.failed, testing::ElementsAre(Key("a_new"), Key("b_new")));
}

TEST_F(ReplanTriggerTest, PlanningAfreshKeepsAnInheritedPast) {
  Start();
  ASSERT_TRUE(Submit({.level = 2}).ok());
  for (const int least : {20, 30}) {
    Change(TestChange(fmt::format(R"(query q {{
      let busy = packets | reduce n = count() by ip.dst | filter n > 10;
      busy | anti join earlier(busy, 20m, 10m) on ip.dst | filter n > {} }})",
                                  least)));
    time_.RunFor(3 * kLength);
  }
  Change(TestChange("query wide { packets | distinct ipv6.dst }"));
  ASSERT_TRUE(FindQuery(*Latest()->plan, "q")->past);
  cluster_.config.limits.parsed_field_bits = 64;
  RestartAllAndReplan();
  ASSERT_TRUE(Latest()->catalog.failed.contains("wide"));
  EXPECT_EQ(FindQuery(*Latest()->plan, "q")->past.value().version, 1);
}

TEST_F(ReplanTriggerTest, TheLeaderPutsItsShareOfTheBudgetInThePlan) {
  Start();
  Change(TestChange(TestSource("hosts")));
  RestartAllAndReplan();
  EXPECT_FALSE(Latest()->plan->members.share) << "the last release could not read it";
  ASSERT_TRUE(Submit({.level = plan::kShareLevel}).ok());
  for (const int64_t share : {5'000, 1}) {
    cluster_.config.budget = share * cluster_.config.stream_nodes;
    RestartAllAndReplan();
    EXPECT_EQ(Latest()->plan->members.share, share);
    EXPECT_EQ(Latest()->plan->queries.at(0).withheld > 0, share == 1);
  }
}

TEST_F(ReplanTriggerTest, APlanThatTheSwitchesWouldRefuseIsNotPublished) {
  make_planner_ = [roomy = cluster_](const runtime::Cluster&) { return TestPlanner(roomy); };
  cluster_.config.limits.parsed_field_bits = 64;
  Start();
  Change(TestChange(TestSource("hosts")));
  const auto answer =
      Submit({.changes = {TestChange("query wide { packets | distinct ipv6.dst }")}});
  EXPECT_THAT(answer.status().ToString(), testing::HasSubstr("parsed_field_bits"));
  EXPECT_TRUE(Fits());
}

}  // namespace
}  // namespace needlepoint::control
