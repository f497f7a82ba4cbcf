#include "api/routes.h"

#include <ctime>

#include "api/lanes.h"
#include "api/limits.h"
#include "base/hash.h"
#include "planner/test_planners.h"

namespace needlepoint::api {
namespace {

using testing::HasSubstr;

class RoutesTest : public planner::PlannersTest {
 protected:
  RoutesTest() {
    Start();
    routes_.emplace(Node(), AccessControl(false, std::nullopt), nullptr, outputs_);
    Change(control::TestChange(control::TestSource("q")));
  }

  void Commit(Window window, const std::map<std::string, int64_t>& rows) {
    time_.RunUntil((window + 1) * kLength);
    control::PutResults(database_, {control::TestResult("q", window, rows)}, window);
    time_.RunFor(2 * control::kBeat);
  }

  // Empty until the reply has come.
  const std::string& Get(const std::string& path, const control::Caller& caller = {}) {
    std::string& body = bodies_.emplace_back();
    routes_->Answer({.method = "GET", .path = path, .caller = caller},
                    [&body](Reply reply) { body = reply.body; });
    return body;
  }

  planner::SlowEnvironment& environment() { return planners_[0]->environment; }

  Outputs outputs_;
  std::optional<Routes> routes_;
  std::deque<std::string> bodies_;
};

TEST_F(RoutesTest, ManyAlertsAreUnpackedOffTheEventLoop) {
  std::map<std::string, int64_t> rows;
  for (uint32_t i = 0; i < delivery::kMaxAlertsPerQuery; ++i)
    rows[FormatPrefix(Prefix::V4(static_cast<uint32_t>(Mix(i, 1))))] = i;
  Commit(kFirst + 1, rows);
  environment().SetOffloadTime(100 * kMillisecond);
  const std::string& metrics = Get("/metrics");
  time_.RunFor(90 * kMillisecond);
  EXPECT_TRUE(metrics.empty());
  time_.RunFor(kSecond);
  EXPECT_THAT(metrics, HasSubstr("needlepoint_alerts_firing 1000\n"));
}

TEST_F(RoutesTest, ASuspectedAlertIsListedAndCountedAsSuch) {
  query::Result result = control::TestResult("q", kFirst + 1, {{"192.0.2.7", 900}}, {"0.0.0.0/0"});
  result.suspects = control::TestResult("q", 0, {{"192.0.2.7", 900}, {"192.0.2.8", 800}}).rows;
  result.suspects_over_threshold = true;
  time_.RunUntil((result.window + 1) * kLength);
  control::PutResults(database_, {result}, result.window);
  time_.RunFor(2 * control::kBeat);
  const std::string& metrics = Get("/metrics");
  const std::string& listed = Get("/v1/alerts");
  time_.RunFor(kSecond);
  EXPECT_THAT(metrics, HasSubstr("needlepoint_alerts_firing 2\n"));
  EXPECT_THAT(metrics, HasSubstr("needlepoint_alerts_suspected 1\n"));
  const Json alerts = Json::parse(listed)["alerts"];
  EXPECT_EQ(alerts[0]["certainty"], "certain");
  EXPECT_EQ(alerts[0]["latest"]["suspected"], false);
  EXPECT_EQ(alerts[1]["certainty"], "suspected");
  EXPECT_EQ(alerts[1]["latest"]["suspected"], true);
  EXPECT_EQ(alerts[1]["latest"]["values"]["n"], 800);
}

class OddSwitchTest : public planner::PlannersTest {};

TEST_F(OddSwitchTest, OneWhoseNameResultsEscapeIsMissingInTheMetrics) {
  const std::string name = cluster_.topology.switches.at(0).name = "k\xf6ln";
  Start();
  const Outputs outputs;
  Routes routes(Node(), AccessControl(false, std::nullopt), nullptr, outputs);
  query::Result result = control::TestResult("q", kFirst, {}, {"0.0.0.0/0"});
  result.affected[0].reason = query::Reason::kSwitchMissing;
  result.affected[0].switches = {name};
  control::PutResults(database_, {result});
  std::string metrics;
  time_.RunFor(2 * control::kBeat);
  routes.Answer({.method = "GET", .path = "/metrics"}, [&](Reply reply) { metrics = reply.body; });
  time_.RunFor(kSecond);
  EXPECT_THAT(metrics, HasSubstr(R"(switch_missing{switch="k\\xf6ln"} 1)"));
}

TEST_F(OddSwitchTest, OneThatHasMovedHasOneSeriesOfDrops) {
  const std::string name = cluster_.topology.switches.at(0).name;
  Start();
  const Outputs outputs;
  Routes routes(Node(), AccessControl(false, std::nullopt), nullptr, outputs);
  Node().Receive({protocol::Role::kSwitch, 0}, protocol::WatchPlans{.dropped = 7}, 0);
  const control::NodeChange move{protocol::Role::kSwitch, name, "127.0.0.1:9", "ams"};
  ASSERT_EQ(Submit({.nodes = {move}}).status(), absl::OkStatus());
  time_.RunFor(5 * kLength);
  const uint32_t id = Latest()->plan->members.SwitchesNamed(name, kFirst + 5).at(0);
  ASSERT_NE(id, 0);
  Node().Receive({protocol::Role::kSwitch, id}, protocol::WatchPlans{.dropped = 1'000}, 0);
  std::string metrics;
  routes.Answer({.method = "GET", .path = "/metrics"}, [&](Reply reply) { metrics = reply.body; });
  time_.RunFor(kSecond);
  const std::string series = fmt::format(R"(dropped_frames_total{{switch="{}"}} )", name);
  EXPECT_THAT(metrics, HasSubstr(series + "1000\n"));
  EXPECT_EQ(metrics.find(series), metrics.rfind(series));
}

class RelabelledQueryTest : public RoutesTest {
 protected:
  void CommitFor(const std::string& customer, Window window, int64_t value) {
    query::Result result = control::TestResult("q", window, {{"192.0.2.7", value}});
    result.labels["customer"] = customer;
    time_.RunUntil((window + 1) * kLength);
    control::PutResults(database_, {result}, window);
    time_.RunFor(2 * control::kBeat);
  }
  std::string GetAs(const std::string& customer, const std::string& path) {
    const std::string& body = Get(path, {.label = "customer", .label_value = customer});
    time_.RunFor(kSecond);
    return body;
  }
};

TEST_F(RelabelledQueryTest, HasNoneOfItsPastInTheTimeline) {
  CommitFor("zeta", kFirst + 1, 1);
  const auto first = Json::parse(GetAs("zeta", "/v1/timeline"))["queries"];
  ASSERT_EQ(first.size(), 1);
  CommitFor("acme", kFirst + 2, 1);
  EXPECT_EQ(Json::parse(GetAs("acme", "/v1/timeline"))["queries"], first);
}

TEST_F(RelabelledQueryTest, ShowsNoNewValueThroughAnAlertThatLags) {
  CommitFor("zeta", kFirst + 1, 1);
  const store::Entry state = Stored({std::string(delivery::kAlertStatePrefix) + "q"}).at(0);
  CommitFor("acme", kFirst + 2, 987'654);
  ASSERT_TRUE(database_.Apply({.then = {store::Put(state.key, state.value)}}).ok());
  EXPECT_THAT(GetAs("zeta", "/v1/alerts"),
              testing::AllOf(HasSubstr("192.0.2.7"), testing::Not(HasSubstr("987654"))));
}

TEST_F(RoutesTest, ManyReadersOfAlertsShareTheWork) {
  Commit(kFirst + 1, {{"192.0.2.7", 1'000}});
  environment().SetOffloadTime(100 * kMillisecond);
  for (int i = 0; i < 50; ++i) Get("/v1/alerts");
  time_.RunFor(kSecond);
  EXPECT_THAT(bodies_, testing::Each(HasSubstr("192.0.2.7")));
}

class QueryReadersTest : public RoutesTest {
 protected:
  void Ask(int times) {
    for (int i = 0; i < times; ++i) {
      routes_->Answer({.method = "GET", .path = "/v1/queries/q", .parameters = {{"name", "q"}}},
                      [this](const Reply& reply) { ++statuses_[reply.status]; });
    }
  }

  std::map<int, size_t> statuses_;
};

TEST_F(QueryReadersTest, ShareTheirWaitForASlowStore) {
  planners_[0]->store.replies_lag = 400 * kMillisecond;
  Ask(16);
  time_.RunFor(1'500 * kMillisecond);
  EXPECT_THAT(statuses_, testing::ElementsAre(testing::Pair(200, 16)));
}

TEST_F(QueryReadersTest, TakeTurnsToExplain) {
  environment().SetOffloadTime(100 * kMillisecond);
  Ask(100);
  time_.RunFor(20 * kSecond);
  EXPECT_EQ(statuses_[200], kMaxReadsOfToken + kMaxWaitingReadsOfToken);
  EXPECT_EQ(statuses_[429], 100 - kMaxReadsOfToken - kMaxWaitingReadsOfToken);
}

TEST_F(RoutesTest, AReaderOfAlertsGetsNoListFromBeforeItsRequest) {
  Commit(kFirst + 1, {{"192.0.2.7", 1'000}});
  environment().SetLaneTime(AlertListingLane({}), 3 * kLength);
  const std::string& first = Get("/v1/alerts");
  Commit(kFirst + 2, {{"192.0.2.7", 1'000}, {"192.0.2.8", 1'000}});
  environment().SetLaneTime(AlertListingLane({}), 0);
  ASSERT_TRUE(first.empty());
  const std::string& second = Get("/v1/alerts");
  time_.RunFor(3 * kLength);
  EXPECT_THAT(first, HasSubstr("192.0.2.7"));
  EXPECT_THAT(second, HasSubstr("192.0.2.8"));
}

TEST_F(RoutesTest, AlertsAreListedAgainOnceTheStoreIsBack) {
  Commit(kFirst + 1, {{"192.0.2.7", 1'000}});
  planners_[0]->store.cut_off = true;
  for (int i = 0; i < 3; ++i) Get("/v1/alerts");
  time_.RunFor(3 * kSecond);
  EXPECT_THAT(bodies_, testing::Each(HasSubstr("error")));
  planners_[0]->store.cut_off = false;
  const std::string& list = Get("/v1/alerts");
  time_.RunFor(kSecond);
  EXPECT_THAT(list, HasSubstr("192.0.2.7"));
}

// Work is in processor time, and is compared only with other work.
TEST_F(RoutesTest, ListingAnAlertDoesNotReadAllThatIsInDoubtAgain) {
  query::Result result = control::TestResult("q", kFirst + 1, {{"192.0.2.7", 1'000}});
  for (uint32_t i = 0; i < 10'000; ++i)
    result.affected.push_back({.keys = {{"ip.dst", Value(Prefix::V4(i))}}});
  const auto work_of = [](const std::function<void()>& task) {
    const std::clock_t before = std::clock();
    task();
    return std::clock() - before;
  };
  const std::string line = query::FormatResult(result);
  const auto one_reading = work_of([&] { ASSERT_TRUE(delivery::ResultView::Parse(line).ok()); });
  time_.RunUntil((kFirst + 2) * kLength);
  control::PutResults(database_, {result}, kFirst + 1);
  time_.RunFor(2 * control::kBeat);

  const auto listing = work_of([&] {
    Get("/v1/alerts");
    time_.RunFor(10 * kMillisecond);
  });
  ASSERT_THAT(bodies_.back(), HasSubstr(R"("answer":"present")"));
  EXPECT_LT(listing, one_reading / 4);
}

}  // namespace
}  // namespace needlepoint::api
