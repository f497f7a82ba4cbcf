#include "api/health.h"

#include <gmock/gmock.h>

namespace needlepoint::api {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HealthTest : public testing::Test {
 protected:
  Health Judge() const { return JudgeHealth(nodes_, catalog_, latest_, 10); }

  std::vector<NodeHealth> nodes_ = {{"etcd", "0", "a:1", "up"},   {"etcd", "1", "b:1", "up"},
                                    {"etcd", "2", "c:1", "up"},   {"stream", "0", "a:2", "up"},
                                    {"stream", "1", "b:2", "up"}, {"switch", "ams", "d:3", "up"}};
  store::Catalog catalog_{.queries = {{"one"}, {"two"}, {.name = "new", .first_window = 11}}};
  std::map<std::string, Window> latest_ = {{"one", 10}, {"two", 12}};
};

TEST_F(HealthTest, ADrainedSwitchAndAQueryThatOwesNothingYetAreNoProblem) {
  nodes_[5].state = "down";
  catalog_.drains = {{"ams"}};
  EXPECT_THAT(Judge().problems, IsEmpty());
}

TEST_F(HealthTest, NamesTheDeadMembersAndNotTheOneThatLacksAQuorum) {
  nodes_[0].state = nodes_[2].state = "down";
  nodes_[1].state = "no quorum";
  EXPECT_TRUE(Judge().results_stopped);
  EXPECT_THAT(Judge().problems, ElementsAre("Results have stopped: the store has no quorum.",
                                            "Down, to be repaired: etcd 0 at a:1, etcd 2 at c:1.",
                                            "Alive, and waiting for a quorum: etcd 1 at b:1."));
}

TEST_F(HealthTest, ResultsStopWithTheLastStreamNodeBeforeAnyIsOverdue) {
  nodes_[3].state = "down";
  EXPECT_FALSE(Judge().results_stopped);
  nodes_[4].state = "unresponsive";
  EXPECT_TRUE(Judge().results_stopped);
}

TEST_F(HealthTest, OverdueResultsAreSeenThoughEveryNodeAnswers) {
  latest_["one"] = 9;
  EXPECT_FALSE(Judge().results_stopped);
  EXPECT_THAT(Judge().problems, ElementsAre("Results are overdue: one."));
  latest_.erase("two");
  EXPECT_TRUE(Judge().results_stopped);
  EXPECT_EQ(Judge().overdue_queries, 2);
}

TEST_F(HealthTest, ALongQueryThatOwesNothingSinceHidesNoStop) {
  catalog_.queries.push_back({.name = "long", .period = {8}});
  latest_ = {{"one", 9}, {"two", 9}, {"long", 7}};
  EXPECT_TRUE(Judge().results_stopped);
  EXPECT_EQ(Judge().overdue_queries, 2);
  latest_ = {{"one", 10}, {"two", 10}};
  EXPECT_THAT(Judge().problems, ElementsAre("Results are overdue: long."));
}

TEST_F(HealthTest, APlannerThatIsCutOffBlamesNeitherTheStoreNorTheResults) {
  nodes_[0].state = nodes_[1].state = nodes_[2].state = "unresponsive";
  nodes_.push_back(
      {.role = "planner", .id = "1", .address = "b:4", .state = "up", .reaches_store = true});
  latest_.clear();
  EXPECT_FALSE(Judge().results_stopped);
  EXPECT_THAT(Judge().problems, ElementsAre(testing::HasSubstr("cut off from the store")));
  nodes_.back().reaches_store = false;
  EXPECT_TRUE(Judge().results_stopped);
}

TEST_F(HealthTest, SaysWhenAlertsLagBehindTheResults) {
  EXPECT_THAT(JudgeHealth(nodes_, catalog_, latest_, 10, 10 * kSecond).problems, IsEmpty());
  EXPECT_THAT(JudgeHealth(nodes_, catalog_, latest_, 10, 90 * kSecond).problems,
              ElementsAre(testing::StartsWith("Alerts are 90 s behind")));
}

TEST(AlertLagTest, AllowsForOneStepOfTheShortestWindow) {
  const runtime::Cluster cluster{.timeline = {{{0, 1000}}}};
  store::Catalog catalog{.queries = {{.name = "long", .period = {30}}}};
  EXPECT_EQ(AlertLag(cluster, catalog, 149, 119), 0);
  EXPECT_EQ(AlertLag(cluster, catalog, 179, 119), 90 * kSecond);
  catalog.queries.push_back({"short"});
  EXPECT_EQ(AlertLag(cluster, catalog, 149, 119), 87 * kSecond);
}

TEST(DueWindowTest, IsOnTheTimeline) {
  const runtime::Cluster cluster{.timeline = {{{100, 200}}}};
  EXPECT_EQ(DueWindow(cluster, 102), std::nullopt);
  EXPECT_EQ(DueWindow(cluster, 103), 100);
  EXPECT_EQ(DueWindow(cluster, 204), std::nullopt);
}

}  // namespace
}  // namespace needlepoint::api
