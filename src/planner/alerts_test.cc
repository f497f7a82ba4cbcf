#include "planner/alerts.h"

#include "planner/test_planners.h"

namespace needlepoint::planner {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::map<std::string, int64_t> kFlood = {{"192.0.2.7", 1'000}};

ResultView View(const query::Result& result) {
  return ResultView::Parse(query::FormatResult(result)).value();
}

class AlertRulesTest : public testing::Test {
 protected:
  // One window a letter: Present, Doubled, absent (.), or covered by `affected` (?).
  std::vector<std::string> Play(std::string_view script) {
    std::vector<std::string> story;
    for (Window window = 0; window < std::ssize(script); ++window) {
      query::Result result = TestResult("q", window);
      if (script[window] == 'P') result = TestResult("q", window, kFlood);
      if (script[window] == 'D') result = TestResult("q", window, {{"192.0.2.7", 2'000}});
      if (script[window] == '?') result = TestResult("q", window, {}, {"192.0.2.0/24"});
      if (script[window] == '.') result = TestResult("q", window, {}, {"198.51.100.0/24"});
      for (const std::string& line : AdvanceAlerts(config_, "q", window, View(result), alerts_)) {
        const Json event = Json::parse(line);
        story.push_back(fmt::format("{} {}", event["event"].get<std::string>(), window));
        ids_.insert(event["id"]);
      }
    }
    return story;
  }

  Config config_;
  QueryAlerts alerts_;
  std::set<std::string> ids_;
};

TEST_F(AlertRulesTest, OneIdCarriesAFloodThroughAShortLull) {
  EXPECT_THAT(Play(".PP.PDD.."), ElementsAre("start 1", "update 5", "end 8"));
  EXPECT_EQ(ids_.size(), 1);
  EXPECT_EQ(alerts_, QueryAlerts{});
}

TEST_F(AlertRulesTest, ASecondFloodHasItsOwnId) {
  EXPECT_THAT(Play("P..P"), ElementsAre("start 0", "end 2", "start 3"));
  EXPECT_EQ(ids_.size(), 2);
}

TEST_F(AlertRulesTest, ACoveredKeyNeverEndsItsAlert) {
  EXPECT_THAT(Play("P.?????.?.."), ElementsAre("start 0", "end 10"));
}

TEST_F(AlertRulesTest, AnAlertEndsUnderADegradedVersionWithOtherKeys) {
  ASSERT_THAT(Play("P"), ElementsAre("start 0"));
  const ResultView other =
      ResultView::Parse(R"({"keys": ["ip.src"], "rows": [], "affected": [{"keys": {}}]})").value();
  EXPECT_THAT(AdvanceAlerts(config_, "q", 1, other, alerts_), IsEmpty());
  EXPECT_THAT(AdvanceAlerts(config_, "q", 2, other, alerts_),
              ElementsAre(testing::HasSubstr("cleared")));
}

TEST_F(AlertRulesTest, TheStartHoldHidesAPulse) {
  config_.alert_start_hold = 9 * kSecond;
  EXPECT_THAT(Play("PP..P?P"), ElementsAre("start 6"));
}

TEST_F(AlertRulesTest, ALongFloodIsRecalled) {
  EXPECT_THAT(Play(std::string(150, 'P')), ElementsAre("start 0", "update 100"));
}

TEST_F(AlertRulesTest, RowsPastTheLimitShareOneAlert) {
  query::Result result = TestResult("q", 0);
  for (uint32_t i = 0; i < kMaxAlertsPerQuery + 7; ++i) result.rows.push_back({Prefix::V4(i), 1});
  const auto events = AdvanceAlerts(config_, "q", 0, View(result), alerts_);
  ASSERT_EQ(events.size(), kMaxAlertsPerQuery + 1);
  EXPECT_EQ(std::ranges::count_if(events,
                                  [](const std::string& line) {
                                    return Json::parse(line)["values"].value("rows_without_alert",
                                                                             0) == 7;
                                  }),
            1);
}

TEST_F(AlertRulesTest, ALabelTurnsThemOff) {
  query::Result result = TestResult("q", 0, kFlood);
  result.labels["alerts"] = "off";
  EXPECT_THAT(AdvanceAlerts(config_, "q", 0, View(result), alerts_), IsEmpty());
}

TEST(WhyTest, AnswersPresentAbsentOrUnknownWithTheNarrowestBounds) {
  const ResultView result = View(TestResult("q", 0, {{"192.0.2.7", 5}, {"2001:db8::1", 6}},
                                            {"10.0.0.0/8", "10.1.2.0/24", "10.1.0.0/16"}));
  const auto why = [&](const std::string& key) { return result.Why(result.ParseKey(key).value()); };
  EXPECT_EQ(why("192.0.2.7")["rows"][0]["n"], 5);
  EXPECT_EQ(why("ip.dst=2001:DB8:0::1")["answer"], "present");
  EXPECT_EQ(why("192.0.2.8")["answer"], "absent");
  EXPECT_EQ(why("10.1.2.3")["answer"], "unknown");
  EXPECT_EQ(why("10.1.2.3")["affected"]["bounds"]["n"][1], 24);
  EXPECT_EQ(why("192.0.2.0/24")["answer"], "present");
  EXPECT_EQ(why("10.0.0.0/7")["answer"], "unknown");
  EXPECT_FALSE(result.ParseKey("").ok());
  EXPECT_FALSE(result.ParseKey("192.0.2.777").ok());
}

class AlerterTest : public PlannersTest {
 protected:
  void Commit(Window window, const std::map<std::string, int64_t>& rows) {
    time_.RunUntil((window + 1) * kLength);
    PutResults(database_, {TestResult("q", window, rows)}, window);
  }
  std::vector<std::string> Story() {
    time_.RunFor(10 * kLength);
    std::vector<std::string> story;
    for (const store::Entry& entry : Stored(kEventLog.keys.From(0))) {
      const Record record = kEventLog.Decode(entry).value();
      for (const std::string& line : record.lines) {
        story.push_back(Json::parse(line).value("reason", Json::parse(line)["event"]));
      }
    }
    return story;
  }
};

TEST_F(AlerterTest, StoresEachEventOnceThroughCrashesPausesAndLostReplies) {
  Start();
  Change(TestChange(TestSource("q")));
  int writes = 0;
  const auto count = std::make_shared<store::MemoryDatabase::Listener>(
      [&](const store::Entry& entry) { writes += entry.key.starts_with("events/") ? 1 : 0; });
  database_.Listen(count);
  planners_[0]->store.lose_reply_to = "events/";
  for (Window window = kFirst + 1; window < kFirst + 20; ++window) {
    Commit(window, window < kFirst + 12 ? kFlood : decltype(kFlood){});
    if (window == kFirst + 4) Restart(0), Restart(1), Restart(2);
    if (window == kFirst + 12) planners_[0]->environment.Pause();
    if (window == kFirst + 16) planners_[0]->environment.Resume();
  }
  EXPECT_THAT(Story(), ElementsAre("start", "cleared"));
  EXPECT_EQ(writes, 2);
}

TEST_F(AlerterTest, RemovingAQueryEndsItsAlerts) {
  Start();
  Change(TestChange(TestSource("q")));
  Commit(kFirst + 1, kFlood);
  Change({"q"});
  Commit(kFirst + 2, kFlood);
  EXPECT_THAT(Story(), ElementsAre("start", "query_removed"));
}

}  // namespace
}  // namespace needlepoint::planner
