#include "delivery/unseen.h"

#include <gmock/gmock.h>

#include "control/test_support.h"
#include "delivery/alerts.h"

namespace needlepoint::delivery {
namespace {

using query::Reason;
using testing::ElementsAre;
using testing::IsEmpty;

class UnseenTest : public testing::Test {
 protected:
  // The next window's events that have no key.
  std::vector<std::string> Doubt(const std::vector<std::string>& prefixes,
                                 Reason reason = Reason::kThrottled) {
    query::Result result = control::TestResult("q", ++window_, rows_, prefixes);
    for (query::Affected& entry : result.affected) entry.reason = reason;
    result.labels = labels_;
    result.suspects_complete = suspects_complete_;
    result.suspects_cut_short = suspects_cut_short_;
    const ResultView view = ResultView::Parse(query::FormatResult(result)).value();
    std::vector<std::string> events;
    const Circumstances past{.last_doubts = std::exchange(last_doubts_, DoubtsOf(view))};
    for (const std::string& line : AdvanceAlerts(config_, "q", window_, view, alerts_, past)) {
      const Json event = Json::parse(line);
      if (!event["key"].is_null()) continue;
      EXPECT_EQ(event["certainty"], "suspected");
      std::string& text = events.emplace_back(event["event"].get<std::string>());
      for (const Json& pattern : event["unseen"]) text += ' ' + pattern.value("ip.dst", "any");
    }
    return events;
  }

  Config config_;
  QueryAlerts alerts_;
  LastDoubts last_doubts_;
  Window window_ = 0;
  std::map<std::string, int64_t> rows_;
  decltype(query::Result::labels) labels_;
  bool suspects_complete_ = false;
  bool suspects_cut_short_ = false;
};

TEST_F(UnseenTest, KeysThatStayInDoubtRaiseOneAlertThatListsThem) {
  EXPECT_THAT(Doubt({"10.0.0.0/16"}), IsEmpty());
  EXPECT_THAT(Doubt({"10.0.0.7", "10.0.0.0/16"}), ElementsAre("start 10.0.0.0/16"));
  EXPECT_THAT(Doubt({"10.0.1.0/24"}), IsEmpty());
  EXPECT_THAT(Doubt({"10.0.1.0/24", "10.1.0.9"}), ElementsAre("update 10.0.1.0/24 10.1.0.9"));
  EXPECT_THAT(Doubt({}), IsEmpty());
  EXPECT_THAT(Doubt({}), ElementsAre("end 10.0.1.0/24 10.1.0.9"));
  EXPECT_EQ(alerts_, QueryAlerts{});
}

TEST_F(UnseenTest, SingleWindowsRaiseNone) {
  for (int i = 0; i < 3; ++i) {
    EXPECT_THAT(Doubt({"0.0.0.0/0"}), IsEmpty());
    EXPECT_THAT(Doubt({}), IsEmpty());
  }
}

TEST_F(UnseenTest, NorDoRowsOrKeysThatWillBePinnedOrMissingSwitches) {
  for (int i = 0; i < 3; ++i) EXPECT_THAT(Doubt({"0.0.0.0/0"}, Reason::kSwitchMissing), IsEmpty());
  rows_ = {{"10.0.0.7", 5}};
  for (int i = 0; i < 3; ++i) EXPECT_THAT(Doubt({"10.0.0.7"}), IsEmpty());
  Doubt({});
  for (const char* key : {"10.0.0.8", "10.0.0.9", "10.0.0.8"})
    EXPECT_THAT(Doubt({key}, Reason::kRefining), IsEmpty());
  suspects_complete_ = true;
  for (int i = 0; i < 3; ++i) EXPECT_THAT(Doubt({"0.0.0.0/0"}, Reason::kSwitchMissing), IsEmpty());
}

TEST_F(UnseenTest, AKeyThatNoPinSettlesRaisesOne) {
  for (const auto& [first, second] : {std::pair(Reason::kRefining, Reason::kRefining),
                                      {Reason::kRefining, Reason::kOverflow},
                                      {Reason::kOverflow, Reason::kRefining}}) {
    alerts_ = {};
    last_doubts_ = {};
    EXPECT_THAT(Doubt({"10.0.0.8"}, first), IsEmpty());
    EXPECT_THAT(Doubt({"10.0.0.8"}, second), ElementsAre("start 10.0.0.8"));
  }
}

TEST_F(UnseenTest, NoneDoesThatNeedsItsPinAgainAfterATakeover) {
  EXPECT_THAT(Doubt({"0.0.0.0/0"}, Reason::kDeadline), IsEmpty());
  EXPECT_THAT(Doubt({"10.0.0.8"}, Reason::kRefining), IsEmpty());
}

TEST_F(UnseenTest, AMissingSwitchDoesNotHideThatTheOthersAreInDoubt) {
  rows_ = {{"10.0.0.7", 5}};
  Doubt({"0.0.0.0/0"}, Reason::kSwitchMissing);
  EXPECT_THAT(Doubt({"0.0.0.0/0"}, Reason::kSwitchMissing), ElementsAre("start 0.0.0.0/0"));
}

TEST_F(UnseenTest, NorDoesItIfTheQueryHasNoRowOrSuspect) {
  suspects_cut_short_ = true;
  Doubt({"0.0.0.0/0"}, Reason::kSwitchMissing);
  EXPECT_THAT(Doubt({"0.0.0.0/0"}, Reason::kSwitchMissing), ElementsAre("start 0.0.0.0/0"));
}

TEST_F(UnseenTest, SuspectsThatRestOnAThrottledPastStandInForNoKey) {
  suspects_complete_ = true;
  Doubt({"10.0.0.7"});
  EXPECT_THAT(Doubt({"10.0.0.7"}), ElementsAre("start 10.0.0.7"));
}

TEST_F(UnseenTest, ALongQueryNeedsTwoOfItsOwnWindows) {
  for (const Window window : {9, 19}) {
    query::Result result = control::TestResult("q", window, {}, {"0.0.0.0/0"});
    result.affected[0].reason = Reason::kThrottled;
    result.length = 10 * config_.window_length;
    const ResultView view = ResultView::Parse(query::FormatResult(result)).value();
    EXPECT_EQ(AdvanceAlerts(config_, "q", window, view, alerts_).size(), window == 9 ? 0 : 1);
  }
}

TEST_F(UnseenTest, AGroupWithAnAlertIsSeen) {
  labels_ = {{"group_alerts_by", "ip.dst/24"}};
  rows_ = {{"10.0.0.7", 5}};
  Doubt({"10.0.0.8", "10.0.1.8"});
  EXPECT_THAT(Doubt({"10.0.0.8", "10.0.1.8"}), ElementsAre("start 10.0.1.0/24"));
}

TEST_F(UnseenTest, AnAlertForAnAbsentValueIsNoneForAllValues) {
  query::Result result = control::TestResult("q", 0, {{"10.0.0.7", 5}}, {"0.0.0.0/0"});
  result.rows[0][0] = {};
  result.affected[0].keys.clear();
  result.affected[0].reason = Reason::kThrottled;
  const ResultView view = ResultView::Parse(query::FormatResult(result)).value();
  AdvanceAlerts(config_, "q", 0, view, alerts_);
  EXPECT_THAT(AdvanceAlerts(config_, "q", 1, view, alerts_),
              ElementsAre(testing::HasSubstr("unseen")));
}

TEST_F(UnseenTest, ASuspectThatHasHadItsTurnKeepsItsAlert) {
  std::vector<std::string> events;
  for (Window window = 0; window < 4; ++window) {
    query::Result result =
        control::TestResult("q", window, {{fmt::format("10.0.0.{}", window), 5}}, {"0.0.0.0/0"});
    result.affected[0].reason = Reason::kSwitchMissing;
    result.affected[0].switches = {"a"};
    result.suspects = std::exchange(result.rows, {});
    result.suspects_over_threshold = true;
    const ResultView view = ResultView::Parse(query::FormatResult(result)).value();
    std::ranges::move(AdvanceAlerts(config_, "q", window, view, alerts_),
                      std::back_inserter(events));
  }
  ASSERT_THAT(events, testing::SizeIs(testing::Ge(4)));
  EXPECT_THAT(events, Each(Not(testing::HasSubstr("no_longer_suspected"))));
  for (window_ = 3; window_ < 100;) Doubt({"0.0.0.0/0"});
  EXPECT_EQ(alerts_.by_key.size(), 5);
  while (window_ < 110) Doubt({"0.0.0.0/0"});
  EXPECT_THAT(alerts_.by_key, ElementsAre(testing::Key("null")));
}

TEST_F(UnseenTest, ALongListIsWidenedAndNotCut) {
  std::vector<std::string> hosts;
  std::vector<std::string> scattered;
  for (int i = 0; i < 200; ++i) {
    hosts.push_back(fmt::format("10.0.{}.{}", i / 100, i));
    scattered.push_back(fmt::format("{}.0.0.1", i));
  }
  Doubt(hosts);
  EXPECT_THAT(Doubt(hosts), ElementsAre("start 10.0.0.0/24 10.0.1.0/24"));
  EXPECT_THAT(Doubt(scattered), ElementsAre("update any"));
}

TEST_F(UnseenTest, TheSettingForSuspectedAlertsTurnsItOff) {
  config_.suspected_alerts = false;
  for (int i = 0; i < 3; ++i) EXPECT_THAT(Doubt({"0.0.0.0/0"}), IsEmpty());
}

}  // namespace
}  // namespace needlepoint::delivery
