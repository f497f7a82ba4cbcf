#include "scoring/alert_score.h"

#include <gmock/gmock.h>

#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "scoring/victim_times.h"

namespace needlepoint::scoring {
namespace {

using query::Result;
using reference::OwedResults;
using testing::ElementsAre;
using testing::IsEmpty;

const Prefix kVictim = *ParsePrefix("10.0.0.1");

std::string Show(const reference::Share& share) {
  return fmt::format("{}/{}", share.count, share.of);
}

// Six windows. A flood is 1.5 times the threshold in window 1, and 3 times it after that.
class AlertScoreTest : public testing::Test {
 protected:
  AlertScoreTest() {
    std::vector<MemoryPacket> packets;
    for (Window window = 0; const int count : {1, 3, 6, 6, 6, 6}) {
      packets.insert(packets.end(), count,
                     {0, window++ * kSecond, MakeTcp({Prefix::V4(1), kVictim, 9, 80}, 2)});
    }
    traffic_ = MemoryTraffic({{{"a"}}, {"site"}}, kSecond, packets);
    truth_ = results_ = *reference::EvaluateAll(traffic_, {query_});
  }

  static void LoseSwitch(std::vector<Result>& results, Timeline::Stretch windows) {
    for (Window window = windows.first; window <= windows.last; ++window) {
      results[window].rows.clear();
      results[window].affected = {{.reason = query::Reason::kSwitchMissing, .switches = {"a"}}};
    }
  }

  void Suspect(Window window, const char* address) {
    results_[window].suspects = {{*ParsePrefix(address), int64_t{3}}};
    results_[window].suspects_over_threshold = true;
  }

  OwedResults Owed(const std::vector<Result>& results) const {
    OwedResults owed({{query_}}, traffic_.timeline, kSecond);
    for (const Result& truth : truth_) owed.AddTruth(truth);
    for (const Result& result : results) owed.AddResultLine(FormatResult(result));
    return owed;
  }

  reference::AlertScore Score(const OwedResults* baseline = nullptr) {
    reference::Report report;
    ScoreAlerts({config_, Owed(results_), attacks_, baseline, {{{"flood", 2}, 0.25}}}, report);
    return *report.alerts;
  }

  Config config_ = {.window_length = kSecond};
  query::Query query_ =
      query::CompileBody("packets | reduce n = count() by ip.dst | filter n > 2", "flood");
  std::vector<reference::Injection> attacks_ = {
      {"syn_flood", "flood", 3, 1'500 * kMillisecond, 6 * kSecond, {}, {kVictim}}};
  Traffic traffic_;
  std::vector<Result> truth_;
  std::vector<Result> results_;
};

TEST_F(AlertScoreTest, TheTruthAlertsAtOnce) {
  const auto score = Score();
  EXPECT_EQ(Show(score.victims_alerted), "1/1");
  EXPECT_EQ(Show(score.victims_at_twice_in_time), "1/1");
  EXPECT_THAT(score.windows_to_alert, ElementsAre(0));
  EXPECT_THAT(score.seconds_to_alert, IsEmpty());
}

TEST_F(AlertScoreTest, TimesAVictimByItsFirstCertainEvent) {
  const auto event = [](const char* time, const char* host, const char* certainty) {
    return fmt::format(R"({} {{"event":"start","query":"flood","window":1,"key":{{"ip.dst":"{}"}},)"
                       R"("certainty":"{}"}})",
                       time, host, certainty);
  };
  std::vector<std::string> events = {event("1.6", "10.0.0.1", "suspected"),
                                     event("1.7", "10.0.0.2", "certain")};
  EXPECT_EQ(TimeVictims(Owed(results_), attacks_, events)->at(0).to_detect, std::nullopt);
  events.push_back(event("1.75", "10.0.0.1", "certain"));
  EXPECT_THAT(*TimeVictims(Owed(results_), attacks_, events),
              ElementsAre(testing::FieldsAre("flood", R"({"ip.dst":"10.0.0.1"})", "syn_flood", 3,
                                             true, 0.25, -0.25)));
  EXPECT_FALSE(TimeVictims(Owed(results_), attacks_, {"{}"}).ok());
}

TEST_F(AlertScoreTest, AVictimThatNoResultNamesHasNoTime) {
  LoseSwitch(results_, {1, 5});
  truth_.clear();
  EXPECT_THAT(*TimeVictims(Owed(results_), attacks_, {}),
              ElementsAre(testing::FieldsAre("flood", "", "syn_flood", 3, true, std::nullopt,
                                             std::nullopt)));
}

TEST_F(AlertScoreTest, OneWindowLateIsInTimeAndTwoAreNot) {
  LoseSwitch(results_, {1, 1});
  EXPECT_EQ(Show(Score().victims_at_twice_in_time), "1/1");
  EXPECT_THAT(Score().seconds_to_alert, ElementsAre(1.25));
  LoseSwitch(results_, {2, 2});
  EXPECT_EQ(Show(Score().victims_at_twice_in_time), "0/1");
  EXPECT_THAT(Score().windows_to_alert, ElementsAre(2));
  LoseSwitch(results_, {3, 5});
  EXPECT_EQ(Show(Score().victims_alerted), "0/1");
}

TEST_F(AlertScoreTest, TheAlertIsDueWhenTheBaselineHasIt) {
  LoseSwitch(results_, {1, 2});
  std::vector<Result> slow = truth_;
  LoseSwitch(slow, {1, 1});
  const OwedResults baseline = Owed(slow);
  EXPECT_EQ(Show(Score(&baseline).victims_at_twice_in_time), "1/1");
}

TEST_F(AlertScoreTest, TheStartHoldDelaysTheAlertAndItsDueTime) {
  config_.alert_start_hold = 3 * kSecond;
  EXPECT_THAT(Score().windows_to_alert, ElementsAre(2));
  EXPECT_EQ(Show(Score().victims_at_twice_in_time), "1/1");
}

TEST_F(AlertScoreTest, AReportHasNoVictims) {
  query_.labels["alerts"] = "off";
  truth_ = results_ = *reference::EvaluateAll(traffic_, {query_});
  EXPECT_EQ(Show(Score().victims_alerted), "0/0");
}

TEST_F(AlertScoreTest, ASuspectedAlertCountsAndMayBeFalse) {
  LoseSwitch(results_, {1, 5});
  Suspect(1, "10.0.0.1");
  Suspect(3, "10.0.0.2");
  EXPECT_EQ(Show(Score().victims_at_twice_in_time), "1/1");
  EXPECT_EQ(Show(Score().false_suspected), "1/2");
  truth_.erase(truth_.begin() + 3);
  EXPECT_EQ(Show(Score().false_suspected), "0/1");
  EXPECT_EQ(Score().suspected_unchecked, 1);
}

}  // namespace
}  // namespace needlepoint::scoring
