#include "api/routes.h"
#include "archive/history.h"
#include "base/known_bug.h"
#include "base/time_format.h"
#include "planner/test_planners.h"

namespace needlepoint::api {
namespace {

class PastRoutesTest : public planner::PlannersTest {
 protected:
  using Asked = std::multimap<std::string, std::string>;

  PastRoutesTest() {
    Start();
    routes_.emplace(Node(), AccessControl(false, std::nullopt), nullptr, outputs_);
    Change(control::TestChange(control::TestSource("q")));
  }

  void Commit(query::Result result) {
    result.start = (result.window + 1) * kLength - std::max(result.length, kLength);
    time_.RunUntil((result.window + 1) * kLength);
    control::PutResults(database_, {result}, result.window);
    time_.RunFor(2 * control::kBeat);
  }

  // As from a `lookup`, by a version that is no longer in the plan.
  void CommitWithCustomers() {
    query::Result result =
        control::TestResult("q", kFirst + 1, {{"192.0.2.7", 5}, {"192.0.2.8", 6}});
    result.version = 7;
    result.columns.push_back({"customer", Type::kText});
    result.rows[0].emplace_back(std::string("acme"));
    result.rows[1].emplace_back(std::string("zeta"));
    Commit(result);
  }

  Json Get(const std::string& path, Asked parameters, const control::Caller& caller = {}) {
    parameters.emplace("name", "q");
    const Call call{
        .method = "GET", .path = "/v1/" + path, .parameters = parameters, .caller = caller};
    return Json::parse(Await<Reply>([&](auto done) { routes_->Answer(call, done); }).value().body);
  }

  Outputs outputs_;
  std::optional<Routes> routes_;
};

TEST_F(PastRoutesTest, TheFirstPageSaysWhichTimeShouldHaveResults) {
  CommitWithCustomers();
  time_.RunUntil((kFirst + 10) * kLength);
  const auto page = [&](Window to) {
    return Get("history/results",
               {{"query", "q"}, {"from", std::to_string(kFirst)}, {"to", std::to_string(to)}});
  };
  EXPECT_EQ(page(kFirst + 4)["from"], FormatInstant(kFirst * kLength));
  EXPECT_EQ(page(kFirst + 4)["until"], FormatInstant((kFirst + 5) * kLength));
  EXPECT_EQ(page(kFirst + 50)["until"], FormatInstant((kFirst + 7) * kLength));
  EXPECT_EQ(page(kFirst + 4)["running"]["not_sums"], Json::array());
  EXPECT_EQ(page(kFirst + 4)["running"]["sums"].size(), 1);
}

TEST_F(PastRoutesTest, AKeyMayLeaveOutColumns) {
  CommitWithCustomers();
  for (const char* key : {"192.0.2.7", "acme", "customer=acme", "192.0.2.7,acme"}) {
    SCOPED_TRACE(key);
    const Asked asked = {{"query", "q"}, {"from", "1h"}, {"key", key}};
    EXPECT_EQ(Get("queries/q/why", asked)["rows"].size(), 1);
    EXPECT_EQ(Get("history/results", asked)["items"][0]["rows"].size(), 1);
    EXPECT_EQ(Get("history/events", asked)["items"].size(), 1);
  }
}

TEST_F(PastRoutesTest, KnownBugAMistypedKeyIsAnErrorOnALaterPageToo) {
  CommitWithCustomers();
  const std::string after = archive::HistoryCursor::Of(kFirst, kFirst + 1).ToString();
  const Json page =
      Get("history/results", {{"query", "q"}, {"after", after}, {"key", "custmer=acme"}});
  KNOWN_BUG(EXPECT_TRUE(page.contains("error")));
}

TEST_F(PastRoutesTest, AKeyThatCanMatchNothingIsAnError) {
  CommitWithCustomers();
  for (const std::string& key : std::vector<std::string>{
           "192.0.2.777", "192.0.2.777,acme", "ip.dst=acme", "2001:db8:::1", "",
           std::string(60'000, 'a'), "192.0.2.7" + std::string(600, ',')}) {
    for (const char* path : {"queries/q/why", "history/results", "history/events"}) {
      EXPECT_TRUE(Get(path, {{"query", "q"}, {"from", "1h"}, {"key", key}}).contains("error"))
          << path << ' ' << key.substr(0, 20);
    }
  }
}

TEST_F(PastRoutesTest, AKeyIsFoundThoughAnEditChangedItsColumn) {
  query::Result former = control::TestResult("q", kFirst + 1, {{"192.0.2.7", 5}, {"192.0.2.8", 6}});
  query::Result edited = former;
  ++edited.window;
  former.columns[0].name = "victim";
  Commit(former);
  Commit(edited);
  const auto rows = [&](const std::string& key, Window last) {
    const Json page =
        Get("history/results",
            {{"query", "q"}, {"from", "1h"}, {"to", std::to_string(last)}, {"key", key}});
    std::string counts;
    for (const Json& item : page.value("items", Json()))
      counts += std::to_string(item["rows"].size());
    return page.contains("error") ? "error" : counts;
  };
  EXPECT_EQ(rows("ip.dst=192.0.2.7", edited.window), "21");
  EXPECT_EQ(rows("victim=192.0.2.7", edited.window), "12");
  EXPECT_EQ(rows("ip.dst=192.0.2.7", former.window), "2");
  EXPECT_EQ(rows("ip.src=192.0.2.7", edited.window), "error");
}

TEST_F(PastRoutesTest, APageHoldsFewLargeResults) {
  for (Window window = kFirst + 1; window <= kFirst + 4; ++window) {
    query::Result result = control::TestResult("q", window, {{"192.0.2.7", window}});
    result.columns.push_back({"note", Type::kText});
    result.rows[0].emplace_back(std::string(600'000, 'x'));
    result.labels["alerts"] = "off";
    Commit(result);
  }
  const Json first = Get("history/results", {{"query", "q"}, {"from", "1h"}});
  ASSERT_EQ(first["items"].size(), 2);
  EXPECT_EQ(Get("history/results", {{"query", "q"}, {"after", first["next"]}})["items"].size(), 2);
}

TEST_F(PastRoutesTest, AKeyThatCanMatchNoEventIsAnError) {
  Commit(control::TestResult("q", kFirst + 1, {{"192.0.2.7", 5}}));
  const auto refuses = [this](const std::string& key, Asked more) {
    more.insert({{"key", key}, {"from", "1h"}});
    return !Get("history/events", more).contains("items");
  };
  for (const char* key : {"garbage", "nosuch=1", "ip.src=192.0.2.7", "192.0.2.7,5"}) {
    EXPECT_TRUE(refuses(key, {{"query", "q"}})) << key;
    EXPECT_FALSE(refuses(key, {{"query", "q"}, {"query", "removed"}})) << key;
  }
  for (const char* key : {" ", "=192.0.2.7", R"({"ip.dst": "192.0.2.7"})"})
    EXPECT_TRUE(refuses(key, {})) << key;
  for (const char* key : {"192.0.2.7", "ip.dst=192.0.2.8", "192.0.2.0/24"})
    EXPECT_FALSE(refuses(key, {{"query", "q"}})) << key;
}

TEST_F(PastRoutesTest, AKeyOutlastsPagesOfOtherColumns) {
  for (Window window = kFirst + 1; window <= kFirst + 6; ++window) {
    query::Result result = control::TestResult("ports", window, {{"192.0.2.7", window}});
    result.version = (window - kFirst + 1) / 2;
    if (result.version != 2) {
      result.columns[0] = {"tcp.dstport", Type::kNumber};
      result.rows[0][0] = int64_t{80};
    }
    result.columns.push_back({"note", Type::kText});
    result.rows[0].emplace_back(std::string(600'000, 'x'));
    result.labels["alerts"] = "off";
    Commit(result);
  }
  const auto count = [this](const std::string& key) {
    size_t results = 0;
    for (std::pair<std::string, std::string> from = {"from", "1h"};;) {
      const Json page = Get("history/results", {{"query", "ports"}, {"key", key}, from});
      results += page.value("items", Json()).size();
      if (!page.value("next", Json()).is_string()) return results;
      from = {"after", page["next"]};
    }
  };
  for (const char* key : {"192.0.2.7", "80,x", "tcp.dstport=80"}) EXPECT_EQ(count(key), 6) << key;
  EXPECT_EQ(count("ip.src=192.0.2.7"), 0);
}

TEST_F(PastRoutesTest, APrefixKeepsTheDoubtOfAllItsKeys) {
  Commit(control::TestResult("q", kFirst + 1, {}, {"192.0.2.7", "192.0.2.9", "10.0.0.1"}));
  const Asked asked = {{"query", "q"}, {"from", "1h"}, {"key", "192.0.2.0/24"}};
  EXPECT_EQ(Get("history/results", asked)["items"][0]["affected"].size(), 2);
  EXPECT_EQ(Get("queries/q/why", asked)["affected"]["keys"]["ip.dst"], "192.0.2.0/24");
}

TEST_F(PastRoutesTest, ALongWindowIsFoundFromAnyTimeInIt) {
  for (const Window last : {kFirst + 4, kFirst + 9, kFirst + 19}) {
    query::Result result = control::TestResult("q", last, {{"192.0.2.7", 1 << (last - kFirst)}});
    result.length = 5 * kLength;
    Commit(result);
  }
  const std::string time = FormatInstant((kFirst + 6) * kLength);
  for (const char* path : {"history/results", "history/events"}) {
    const Json items = Get(path, {{"query", "q"}, {"from", time}, {"to", time}})["items"];
    ASSERT_EQ(items.size(), 1) << path;
    EXPECT_EQ(items[0]["window"], kFirst + 9);
  }
}

TEST_F(PastRoutesTest, AWindowIsAnsweredOnlyByTheResultThatCoversIt) {
  for (const Window last : {kFirst + 9, kFirst + 19}) {
    query::Result result = control::TestResult("q", last);
    result.length = 5 * kLength;
    Commit(result);
  }
  Change(control::TestChange(control::TestSource("q every 1m")));
  const auto found = [this](Window window) {
    return Get("queries/q/result", {{"window", std::to_string(window)}})["window"];
  };
  EXPECT_EQ(found(kFirst + 5), kFirst + 9);
  EXPECT_EQ(found(kFirst + 14), nullptr);
}

TEST_F(PastRoutesTest, UnixTimeIsNotTakenForAWindow) {
  for (const char* time : {"1700002803", "1700002803000"}) {
    for (const char* from : {time, "1h"})
      EXPECT_THAT(Get("history/events", {{"from", from}, {"to", time}}).dump(),
                  testing::HasSubstr("Unix"));
  }
  EXPECT_TRUE(Get("history/events", {{"from", "9000"}, {"to", "9001"}}).contains("error"));
}

TEST_F(PastRoutesTest, OneTokensReadsWaitForEachOtherAndEndWithTheirClient) {
  CommitWithCustomers();
  planners_[0]->environment.SetOffloadTime(100 * kMillisecond);
  std::stop_source left;
  std::map<int, int> statuses;
  for (int i = 0; i < 100; ++i) {
    routes_->Answer({.method = "GET",
                     .path = "/v1/queries/q/why",
                     .parameters = {{"name", "q"}, {"key", "192.0.2.7,acme"}},
                     .client_left = left.get_token(),
                     .caller = {.name = "greedy"}},
                    [&](const Reply& reply) { ++statuses[reply.status]; });
  }
  left.request_stop();
  const Nanos began = time_.Now();
  EXPECT_EQ(Get("queries/q/why", {{"key", "192.0.2.7,acme"}})["answer"], "present");
  EXPECT_LT(time_.Now() - began, kSecond);
  time_.RunFor(20 * kSecond);
  EXPECT_EQ(statuses, (std::map<int, int>{{200, 2}, {429, 98}}));
}

TEST_F(PastRoutesTest, ARestartedPlannerHasTheMetricsOfALongQuery) {
  Change(control::TestChange(
      "query long every 1m { packets | reduce n = count() by ip.dst | filter n > 1000 }"));
  query::Result result = control::TestResult("long", kFirst + 39, {{"192.0.2.7", 5}});
  result.length = 20 * kLength;
  Commit(result);
  Restart(0);
  routes_.emplace(Node(), AccessControl(false, std::nullopt), nullptr, outputs_);
  time_.RunFor(3 * kLength);
  const Call scrape{.method = "GET", .path = "/metrics"};
  const Reply reply = Await<Reply>([&](auto done) { routes_->Answer(scrape, done); }).value();
  EXPECT_THAT(reply.body, testing::HasSubstr(R"(query_rows{query="long"} 1)"));
}

TEST_F(PastRoutesTest, SoHasOneThatWasCutOffAtItsClose) {
  Change(control::TestChange(
      "query long every 1m { packets | reduce n = count() by ip.dst | filter n > 1000 }"));
  query::Result result = control::TestResult("long", kFirst + 39, {{"192.0.2.7", 5}});
  result.length = 20 * kLength;
  time_.RunUntil((result.window + 1) * kLength);
  for (const query::Result& unheard :
       {control::TestResult("a", kFirst + 39), result, control::TestResult("b", kFirst + 39)})
    control::PutResults(database_, {unheard});
  ASSERT_TRUE(database_.Compact(database_.revision()).ok());
  time_.RunFor(3 * kLength);
  const Call scrape{.method = "GET", .path = "/metrics"};
  const Reply reply = Await<Reply>([&](auto done) { routes_->Answer(scrape, done); }).value();
  EXPECT_THAT(reply.body, testing::HasSubstr(R"(query_rows{query="long"} 1)"));
}

}  // namespace
}  // namespace needlepoint::api
