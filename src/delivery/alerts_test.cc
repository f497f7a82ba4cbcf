#include "delivery/alerts.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include <ctime>
#include <random>

#include "base/known_bug.h"
#include "base/wire.h"
#include "control/test_support.h"
#include "delivery/log.h"

namespace needlepoint::delivery {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::map<std::string, int64_t> kFlood = {{"192.0.2.7", 1'000}};

ResultView View(const query::Result& result) {
  return ResultView::Parse(query::FormatResult(result)).value();
}

// A switch is missing, so every key is in doubt.
query::Result WithSuspects(Window window, const std::map<std::string, int64_t>& suspects) {
  query::Result result = control::TestResult("q", window, {}, {"0.0.0.0/0"});
  result.suspects = control::TestResult("q", window, suspects).rows;
  result.suspects_over_threshold = true;
  return result;
}

// The switches that report have only those rows.
query::Result Lacking(const std::vector<std::string>& switches, Window window,
                      const std::map<std::string, int64_t>& rows = {}) {
  query::Result result = control::TestResult("q", window, rows, {"0.0.0.0/0"});
  result.affected[0].reason = query::Reason::kSwitchMissing;
  result.affected[0].switches = switches;
  result.affected[0].bounds.clear();
  result.suspects = result.rows;
  result.suspects_complete = true;
  return result;
}

using Counts = std::map<std::string, size_t>;

std::vector<query::Row> Hosts(uint32_t first, uint32_t count) {
  std::vector<query::Row> rows;
  for (uint32_t i = 0; i < count; ++i) rows.push_back({Prefix::V4(first + i), 1});
  return rows;
}

query::Result InOutage(Window window, std::vector<query::Row> rows,
                       std::vector<query::Row> suspects = {}) {
  query::Result result = WithSuspects(window, {});
  result.rows = std::move(rows);
  result.suspects = std::move(suspects);
  return result;
}

class AlertRulesTest : public testing::Test {
 protected:
  // One window a letter: Present, Doubled, absent (.), covered by `affected` (?), Suspected, or
  // suspected at twice the value (2). Switch a, b or c is missing, and the others lack the key; in
  // capitals they have it. Switch a Loses packets, and the key is there (L) or not (l). With N
  // and n, it knows their Number. Samples leave the key in doubt, with (E) or without (e) an
  // Estimate.
  std::vector<std::string> Play(std::string_view script, Window link_fails = kNever,
                                Window link_returns = kNever) {
    std::vector<std::string> story;
    for (Window window = 0; window < std::ssize(script); ++window) {
      query::Result result = control::TestResult("q", window);
      if (script[window] == 'P') result = control::TestResult("q", window, kFlood);
      if (script[window] == 'D') result = control::TestResult("q", window, {{"192.0.2.7", 2'000}});
      if (script[window] == '?') result = control::TestResult("q", window, {}, {"192.0.2.0/24"});
      if (script[window] == '.') result = control::TestResult("q", window, {}, {"198.51.100.0/24"});
      if (absl::ascii_tolower(script[window]) == 'e') {
        result = control::TestResult("q", window, {}, {"192.0.2.7"});
        result.affected[0].reason = query::Reason::kSampled;
        result.sampled.emplace();
        if (script[window] == 'E')
          result.sampled->estimate = control::TestResult("q", window, kFlood).rows;
      }
      if (script[window] == 'S') result = WithSuspects(window, kFlood);
      if (script[window] == '2') result = WithSuspects(window, {{"192.0.2.7", 2'000}});
      if (const char name = absl::ascii_tolower(script[window]); absl::StrContains("abcln", name)) {
        result = Lacking({std::string(1, name >= 'l' ? 'a' : name)}, window, kFlood);
        if (name == 'n') result.affected[0].bounds["n"] = {0, 5'000};
        if (name == script[window]) result.suspects = result.rows = {};
        if (name >= 'l') result.partial = {"a"};
        if (link_fails <= window && window < link_returns) result.link_down_since["a"] = link_fails;
      }
      alerts_ = nlohmann::json(alerts_);
      for (const std::string& line : AdvanceAlerts(config_, "q", window, View(result), alerts_)) {
        const Json event = Json::parse(line);
        story.push_back(fmt::format("{} {}", event["event"].get<std::string>(), window));
        if (event["certainty"] != "certain") story.back() += " " + event.value("certainty", "");
        last_event_ = event;
        ids_.insert(event["id"]);
      }
    }
    return story;
  }

  // Counts the events, by kind or by an end's reason.
  Counts Take(const query::Result& result) {
    Counts counts;
    for (const std::string& line :
         AdvanceAlerts(config_, "q", result.window, View(result), alerts_)) {
      const Json event = Json::parse(line);
      const std::string kind = event.value("reason", event.value("event", ""));
      ++counts[event["key"].is_null() ? "shared" : kind];
    }
    return counts;
  }

  bool HasAlert(const Value& host) const {
    query::Result result = control::TestResult("q", 0);
    result.rows = {{host, 1}};
    const ResultView view = View(result);
    return alerts_.by_key.contains(view.KeyOf(view.rows()[0]).dump());
  }

  Config config_;
  QueryAlerts alerts_;
  std::set<std::string> ids_;
  Json last_event_;
};

TEST_F(AlertRulesTest, OneIdCarriesAFloodThroughAShortLull) {
  EXPECT_THAT(Play(".PP.PDD.."), ElementsAre("start 1", "update 5", "end 8"));
  EXPECT_EQ(ids_.size(), 1);
  EXPECT_EQ(alerts_, QueryAlerts{});
}

TEST_F(AlertRulesTest, AnEndHasThePeakTheDurationAndTheLastValues) {
  Play(".PD.P..");
  EXPECT_EQ(last_event_["peak"].begin().value(), 2'000);
  EXPECT_EQ(last_event_["values"].begin().value(), 1'000);
  EXPECT_EQ(last_event_["last_window"], 4);
  EXPECT_EQ(last_event_["duration_seconds"], 12);
  EXPECT_EQ(last_event_["peak_exact"], true);
}

TEST_F(AlertRulesTest, ACertainPeakComesOnlyFromRowsAndSaysThatItWasInDoubt) {
  for (const char* script : {".2P..", ".P2P..", ".P?P..", ".P?.."}) {
    Play(script);
    EXPECT_EQ(last_event_["peak"].begin().value(), 1'000) << script;
    EXPECT_EQ(last_event_["peak_exact"], false) << script;
    EXPECT_EQ(last_event_["exact"], true) << script;
  }
}

TEST_F(AlertRulesTest, ASecondFloodHasItsOwnId) {
  EXPECT_THAT(Play("P..P"), ElementsAre("start 0", "end 2", "start 3"));
  EXPECT_EQ(ids_.size(), 2);
}

TEST_F(AlertRulesTest, ACoveredKeyNeverEndsItsAlert) {
  EXPECT_THAT(Play("P.?????.?.."), ElementsAre("start 0", "end 10"));
}

TEST_F(AlertRulesTest, ASuspectedAlertBecomesCertainAndStaysSo) {
  EXPECT_THAT(Play("?SS2PP2???S.."),
              ElementsAre("start 1 suspected", "update 3 suspected", "update 4",
                          "update 6 suspected", "update 10 suspected", "end 12"));
  EXPECT_EQ(ids_.size(), 1);
  EXPECT_EQ(last_event_["reason"], "cleared");
}

TEST_F(AlertRulesTest, ASuspectedAlertEndsThoughItsKeyStaysInDoubt) {
  EXPECT_THAT(Play("S?S??"), ElementsAre("start 0 suspected", "end 4 suspected"));
  EXPECT_EQ(last_event_["reason"], "no_longer_suspected");
  EXPECT_EQ(alerts_, QueryAlerts{});
}

TEST_F(AlertRulesTest, ASuspectedKeyWaitsOutTheStartHoldWithoutABreak) {
  config_.alert_start_hold = 9 * kSecond;
  EXPECT_THAT(Play("SS?SPS"), ElementsAre("start 5 suspected"));
}

TEST_F(AlertRulesTest, SuspectedAlertsCanBeTurnedOff) {
  config_.suspected_alerts = false;
  EXPECT_THAT(Play("SSP"), ElementsAre("start 2"));
}

TEST_F(AlertRulesTest, ASuspectRaisesNoneWithoutAThresholdOrIfItIsRuledOut) {
  query::Result result = WithSuspects(0, kFlood);
  result.suspects_over_threshold = false;
  EXPECT_THAT(AdvanceAlerts(config_, "q", 0, View(result), alerts_), IsEmpty());
  result = WithSuspects(1, kFlood);
  result.affected[0].keys["ip.dst"] = Value(*ParsePrefix("198.51.100.0/24"));
  EXPECT_THAT(AdvanceAlerts(config_, "q", 1, View(result), alerts_), IsEmpty());
}

TEST_F(AlertRulesTest, KnownBugALastingSuspectWithoutAThresholdRaisesSomeAlert) {
  size_t kinds_of_events = 0;
  for (Window window = 0; window < 100; ++window) {
    query::Result result = Lacking({"a"}, window, kFlood);
    result.rows.clear();
    kinds_of_events += Take(result).size();
  }
  KNOWN_BUG(EXPECT_GT(kinds_of_events, 0));
}

TEST_F(AlertRulesTest, RowsGetTheirPlacesBeforeSuspects) {
  query::Result result = WithSuspects(0, {});
  for (uint32_t i = 0; i < kMaxAlertsPerQuery + 7; ++i)
    result.suspects->push_back({Prefix::V4(i), 1});
  result.rows = {result.suspects->back()};
  AdvanceAlerts(config_, "q", 0, View(result), alerts_);
  EXPECT_FALSE(alerts_.by_key.at(R"({"ip.dst":"0.0.3.238"})").IsSuspected());
  EXPECT_TRUE(alerts_.by_key.at("null").IsSuspected());
  EXPECT_EQ(alerts_.by_key.at("null").values, R"({"rows_without_alert":7})");
}

TEST_F(AlertRulesTest, AlertsLeftInDoubtGiveWayToNewAttacks) {
  ASSERT_EQ(Take(InOutage(0, Hosts(0, 1'000))), (Counts{{"start", 1'000}}));
  ASSERT_THAT(Take(InOutage(1, Hosts(0, 997))), IsEmpty());
  ASSERT_THAT(Take(InOutage(2, Hosts(0, 1))), IsEmpty());
  EXPECT_EQ(Take(InOutage(3, Hosts(5'000, 1), Hosts(6'000, 2))),
            (Counts{{"displaced", 3}, {"start", 3}}));
  for (const uint32_t host : {997, 998, 999}) EXPECT_FALSE(HasAlert(Prefix::V4(host)));
  EXPECT_EQ(Take(InOutage(4, Hosts(7'000, 996))), (Counts{{"displaced", 996}, {"start", 996}}));
  for (const uint32_t host : {0, 5'000, 6'000, 6'001}) EXPECT_TRUE(HasAlert(Prefix::V4(host)));
}

TEST_F(AlertRulesTest, AlertsGiveWayWhenTheirBytesAreAtTheLimit) {
  const auto with_long_keys = [](Window window) {
    query::Result result = InOutage(window, {});
    result.columns[0] = {"name", Type::kText};
    result.affected[0].keys.clear();
    for (int i = 0; i < 90; ++i)
      result.rows.push_back({fmt::format("{:1000}{:1000}", window, i), 1});
    return result;
  };
  for (Window window = 0; window < 5; ++window) {
    EXPECT_EQ(Take(with_long_keys(window))["start"], 90);
    EXPECT_LE(alerts_.by_key.size(), kMaxAlertBytesPerQuery / 2'000);
  }
}

TEST_F(AlertRulesTest, OnlyARowDisplacesAKeyThatIsStillSuspected) {
  ASSERT_EQ(Take(InOutage(0, {}, Hosts(10, 1'000))), (Counts{{"start", 1'000}}));
  EXPECT_EQ(Take(InOutage(1, Hosts(0, 1), Hosts(10, 1'000))),
            (Counts{{"displaced", 1}, {"start", 1}, {"shared", 1}}));
  EXPECT_THAT(Take(InOutage(2, Hosts(0, 1), Hosts(10, 1'000))), IsEmpty());
  EXPECT_EQ(Take(InOutage(3, Hosts(0, 1), Hosts(5, 1'005))), (Counts{{"shared", 1}}));
}

TEST_F(AlertRulesTest, AnAlertThatIsOverIsClearedAndNotDisplaced) {
  config_.alert_end_hold = 0;
  query::Result result = control::TestResult("q", 0);
  result.rows = Hosts(0, 1'001);
  ASSERT_EQ(Take(result), (Counts{{"start", 1'000}, {"shared", 1}}));
  result.window = 1;
  result.rows = Hosts(1, 1'000);
  EXPECT_EQ(Take(result), (Counts{{"cleared", 1}, {"start", 1}, {"shared", 1}}));
}

// A planner that takes over has only the stored state.
TEST_F(AlertRulesTest, EveryKeyHasAnAlertWhileNoMoreThanTheLimitArePresent) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  const auto some_hosts = [&] { return Hosts(random() % 3'000, random() % 500); };
  size_t displaced = 0;
  for (Window window = 0; window < 30; ++window) {
    const query::Result result = InOutage(window, some_hosts(), some_hosts());
    QueryAlerts stored = nlohmann::json(alerts_);
    ASSERT_EQ(stored, alerts_);
    Counts counts = Take(result);
    displaced += counts["displaced"];
    ASSERT_EQ(counts["shared"], 0);
    ASSERT_LE(alerts_.by_key.size(), kMaxAlertsPerQuery);
    ASSERT_TRUE(counts["displaced"] == 0 || alerts_.by_key.size() == kMaxAlertsPerQuery);
    for (const query::Row& row : result.rows) ASSERT_TRUE(HasAlert(row[0]));
    for (const query::Row& row : *result.suspects) ASSERT_TRUE(HasAlert(row[0]));
  }
  EXPECT_GT(displaced, kMaxAlertsPerQuery);
}

TEST_F(AlertRulesTest, ASuspectedAttackOnAKeyLongInDoubtHasAnEvent) {
  EXPECT_EQ(Play("P" + std::string(200, '?') + "S").size(), 2);
}

TEST_F(AlertRulesTest, AKeyThatIsBackAfterTheEndHoldHasAnUpdate) {
  EXPECT_THAT(Play("P?P??PaaSSPPaaaa"),
              ElementsAre("start 0", "update 5", "update 8 suspected", "update 10"));
  EXPECT_EQ(ids_.size(), 1);
}

TEST_F(AlertRulesTest, AttacksStartAndEndWhileASwitchIsMissing) {
  EXPECT_THAT(Play("aAaAaaaAaaS"),
              ElementsAre("start 1", "end 5", "start 7", "end 9", "start 10 suspected"));
  EXPECT_EQ(ids_.size(), 3);
}

TEST_F(AlertRulesTest, AnAttackThatOutlastedASwitchEndsOnlyOnceThatIsBack) {
  EXPECT_THAT(Play("PAaaaaabb"), ElementsAre("start 0", "end 8"));
  EXPECT_EQ(last_event_["reason"], "no_longer_seen");
  EXPECT_EQ(alerts_, QueryAlerts{});
}

TEST_F(AlertRulesTest, AnEstimateStartsNoAlertButKeepsOneOpenWhereSamplesCannotClearIt) {
  for (const auto& [script, end] : {std::pair("PEEEeEee", "end 7"), {"Paaaaee", "end 5"}}) {
    alerts_ = {};
    EXPECT_THAT(Play(script), ElementsAre("start 0", end)) << script;
    EXPECT_EQ(last_event_["reason"], "no_longer_seen");
  }
  EXPECT_THAT(Play("E"), IsEmpty());
}

TEST_F(AlertRulesTest, AKeyThatMayHaveGoneWithASwitchKeepsItsAlert) {
  for (const char* script :
       {"Paaaa", "P.aaaa", "P???aaaa", "Abbbb", "Paaa?aaa", "Pllll", "Laaaa", "Paaalaaa"}) {
    alerts_ = {};
    EXPECT_THAT(Play(script), ElementsAre("start 0")) << script;
  }
}

TEST_F(AlertRulesTest, AWindowThatSaysNothingOfTheKeyStartsTheHoldAgainInAnOutageToo) {
  EXPECT_THAT(Play("Aa?aa"), ElementsAre("start 0", "end 4"));
  EXPECT_THAT(Play("P.???aaa"), ElementsAre("start 0"));
}

TEST_F(AlertRulesTest, ASwitchThatIsBackTooBrieflyToRuleTheKeyOutEndsNoAlert) {
  ASSERT_THAT(Play("Paaa"), ElementsAre("start 0"));
  ASSERT_THAT(Take(control::TestResult("q", 4, {{"198.51.100.1", 1'000}}, {"192.0.2.0/24"})),
              testing::SizeIs(1));
  for (Window window = 5; window < 9; ++window)
    EXPECT_THAT(Take(Lacking({"a"}, window)), IsEmpty());
}

TEST_F(AlertRulesTest, AnAlertEndsOnceThatSwitchIsBackThoughAnotherIsNot) {
  EXPECT_THAT(Play("Abbbcc"), ElementsAre("start 0", "end 5"));
}

TEST_F(AlertRulesTest, AnAlertEndsThoughASwitchAlwaysLosesPackets) {
  EXPECT_THAT(Play("Lll"), ElementsAre("start 0", "end 2"));
}

TEST_F(AlertRulesTest, ALinkThatFailsAtASwitchThatWasDroppingPacketsEndsNoAlert) {
  EXPECT_THAT(Play("Nnn"), ElementsAre("start 0", "end 2"));
  EXPECT_THAT(Play("Nllllnn"), ElementsAre("start 0", "end 6"));
  EXPECT_THAT(Play("NLllll"), ElementsAre("start 0"));
}

TEST_F(AlertRulesTest, ASecondLinkThatFailsAtASwitchEndsNoAlert) {
  EXPECT_THAT(Play("LLlll", 0), ElementsAre("start 0", "end 3"));
  EXPECT_THAT(Play("LLlllll", 2, 5), ElementsAre("start 0", "end 6"));
  EXPECT_THAT(Play("LLlll", 2), ElementsAre("start 0"));
}

TEST_F(AlertRulesTest, APastInDoubtEndsNoAlert) {
  for (const std::vector<std::string>& named : {std::vector<std::string>{}, {"b"}, {"a", "b"}}) {
    alerts_ = {};
    ASSERT_THAT(Play("A"), ElementsAre("start 0"));
    for (Window window = 1; window < 6; ++window) {
      query::Result result = Lacking(named, window, {{"198.51.100.1", 9}});
      if (!named.empty()) result.missing_earlier = {"b"};
      EXPECT_EQ(Take(result)["no_longer_seen"], 0);
    }
  }
}

TEST_F(AlertRulesTest, NewLabelsAreAnnouncedWithTheNextSighting) {
  ASSERT_THAT(Play("P"), ElementsAre("start 0"));
  for (Window window = 1; window < 4; ++window) {
    query::Result result = control::TestResult("q", window, kFlood);
    result.labels["severity"] = "high";
    if (window == 1) result.rows.clear();
    alerts_ = nlohmann::json(alerts_);
    EXPECT_EQ(Take(result)["update"], window == 2 ? 1 : 0);
  }
}

TEST_F(AlertRulesTest, AnAlertLastsWhileTheOtherSwitchesMayHaveItsKey) {
  ASSERT_THAT(Play("A"), ElementsAre("start 0"));
  for (Window window = 1; window < 9; ++window) {
    query::Result result = Lacking({"a"}, window, kFlood);  // A suspect without a threshold.
    result.rows.clear();
    result.suspects_complete = window < 5;
    if (!result.suspects_complete) result.suspects->clear();
    EXPECT_THAT(Take(result), IsEmpty());
  }
}

TEST_F(AlertRulesTest, WithoutSuspectedAlertsOnlyCertainAbsenceEndsOne) {
  config_.suspected_alerts = false;
  EXPECT_THAT(Play("Aaaaa.."), ElementsAre("start 0", "end 6"));
}

TEST_F(AlertRulesTest, AnAlertThatAnEarlierReleaseStoredIsCertain) {
  alerts_ = nlohmann::json::parse(R"({"version": 1, "labels": "{}", "by_key": {
      "{\"ip.dst\":\"192.0.2.7\"}": {"since": 0, "started": true, "values": "{}"}}})");
  EXPECT_THAT(Play("???S.."), ElementsAre("update 3 suspected", "end 5"));
}

TEST_F(AlertRulesTest, AnAlertEndsUnderADegradedVersionWithOtherKeys) {
  ASSERT_THAT(Play("P"), ElementsAre("start 0"));
  const ResultView other =
      ResultView::Parse(R"({"keys": ["ip.src"], "rows": [], "affected": [{"keys": {}}]})").value();
  EXPECT_THAT(AdvanceAlerts(config_, "q", 1, other, alerts_),
              ElementsAre(testing::HasSubstr("regrouped")));
}

TEST_F(AlertRulesTest, AVictimWhoseLookedUpColumnIsEditedIsRegrouped) {
  const auto with_phone = [](Window window, int64_t version, const std::string& phone) {
    query::Result result = control::TestResult("q", window, {{"192.0.2.7", 9}, {"192.0.2.8", 9}});
    result.version = version;
    result.columns.push_back({"phone", Type::kText});
    result.rows[0].emplace_back(phone);
    result.rows[1].emplace_back(std::string("555-0101"));
    return result;
  };
  ASSERT_EQ(Take(with_phone(0, 1, "555-0100")), (Counts{{"start", 2}}));
  EXPECT_THAT(
      AdvanceAlerts(config_, "q", 1, View(with_phone(1, 2, "555-0199")), alerts_),
      ElementsAre(testing::ContainsRegex("555-0100.*regrouped"), testing::HasSubstr("555-0199")));
  EXPECT_THAT(Take(with_phone(2, 2, "555-0199")), IsEmpty());
}

TEST_F(AlertRulesTest, OnlyAVersionThatHasHadTheKeyClearsIt) {
  ASSERT_EQ(Take(control::TestResult("q", 0, {{"192.0.2.7", 1'000}, {"198.51.100.7", 1'000}})),
            (Counts{{"start", 2}}));
  std::vector<Counts> counts;
  for (Window window = 1; window <= 4; ++window) {
    query::Result result = control::TestResult("q", window, kFlood);
    result.version = 2;
    if (window != 2) result.rows.clear();
    alerts_ = nlohmann::json(alerts_);
    counts.push_back(Take(result));
  }
  EXPECT_THAT(counts, ElementsAre(IsEmpty(), Counts{{"query_changed", 1}}, IsEmpty(),
                                  Counts{{"cleared", 1}}));
}

TEST_F(AlertRulesTest, AKeyThatWentWithARemovedSwitchIsNotCleared) {
  config_.alert_end_hold = 0;
  for (const auto& [removal, reason] :
       {std::pair(2, "switch_drained"), {1, "switch_drained"}, {0, "cleared"}}) {
    ASSERT_THAT(Play("PP"), ElementsAre("start 0"));
    EXPECT_THAT(AdvanceAlerts(config_, "q", 2, View(control::TestResult("q", 2)), alerts_,
                              {.last_removal = removal}),
                ElementsAre(testing::HasSubstr(reason)));
  }
}

TEST_F(AlertRulesTest, AnAlertThatIsOpenedAgainIsNotClearedIfItWasNotBefore) {
  config_.alert_end_hold = 0;
  for (const char* reason : {"query_changed", "switch_drained", "cleared"}) {
    ASSERT_THAT(Play("PP"), ElementsAre("start 0"));
    query::Result result = control::TestResult("q", 2);
    result.version += reason == std::string("query_changed") ? 1 : 0;
    const Circumstances removal{.last_removal = reason == std::string("switch_drained") ? 2 : 0};
    const auto ends = AdvanceAlerts(config_, "q", 2, View(result), alerts_, removal);
    ASSERT_THAT(ends, ElementsAre(testing::HasSubstr(reason)));
    ReopenAlert(ends[0], 2, alerts_);
    EXPECT_EQ(Take(result), (Counts{{reason, 1}}));
  }
}

TEST_F(AlertRulesTest, AnAlertThatIsOpenedAgainBesideOnesOfALaterVersionIsNotCleared) {
  ASSERT_THAT(Play("PP"), ElementsAre("start 0"));
  const auto ends = EndAlerts(config_, "q", 2, "query_failed", alerts_);
  config_.alert_end_hold = 0;
  query::Result result = control::TestResult("q", 3, {{"192.0.2.8", 1}});
  ++result.version;
  Take(result);
  ReopenAlert(ends.at(0), 2, alerts_);
  EXPECT_EQ(Take(result), (Counts{{"query_changed", 1}}));
}

TEST_F(AlertRulesTest, AnExactRowThatWasSuspectedAfterADrainCountsTowardsThePeak) {
  query::Result result = control::TestResult("q", 1, {{"192.0.2.7", 4'000}});
  result.drained_earlier = result.back_from_drain = {"a"};
  ASSERT_THAT(AdvanceAlerts(config_, "q", 1, View(result), alerts_),
              ElementsAre(testing::HasSubstr("suspected")));
  EXPECT_THAT(AdvanceAlerts(config_, "q", 2, View(control::TestResult("q", 2, kFlood)), alerts_),
              ElementsAre(testing::HasSubstr(R"("peak":{"n":4000},"peak_exact":true)")));
}

TEST_F(AlertRulesTest, KnownBugWithoutSuspectedAlertsADrainsEndRaisesNoCertainOne) {
  config_.suspected_alerts = false;
  query::Result result = control::TestResult("q", 1, kFlood);
  result.drained_earlier = result.back_from_drain = {"a"};
  KNOWN_BUG(EXPECT_THAT(AdvanceAlerts(config_, "q", 1, View(result), alerts_),
                        Each(Not(testing::HasSubstr(R"("certainty":"certain")")))));
}

TEST_F(AlertRulesTest, SuchAPeakIsKeptButNotCalledExactAfterAWindowInDoubt) {
  query::Result result = control::TestResult("q", 1, {{"192.0.2.7", 4'000}});
  result.drained_earlier = result.back_from_drain = {"a"};
  Take(result);
  Take(Lacking({"b"}, 2));
  EXPECT_THAT(AdvanceAlerts(config_, "q", 3, View(control::TestResult("q", 3, kFlood)), alerts_),
              ElementsAre(testing::HasSubstr(R"("peak":{"n":4000},"peak_exact":false)")));
}

TEST_F(AlertRulesTest, AGroupsStartListsTheVictimsOfItsHold) {
  config_.alert_start_hold = 6 * kSecond;
  std::vector<std::string> events;
  for (const Window window : {0, 1}) {
    query::Result result =
        control::TestResult("q", window, {{fmt::format("10.{}.0.7", window), 1'000}});
    result.labels["group_alerts_by"] = "";
    events = AdvanceAlerts(config_, "q", window, View(result), alerts_);
  }
  EXPECT_THAT(events, ElementsAre(testing::HasSubstr(R"(["10.0.0.7/32","10.1.0.7/32"])")));
}

TEST_F(AlertRulesTest, AnAlertWithNoStoredCourseLastsUntilItsKeyWent) {
  ASSERT_THAT(Play("PPPP."), ElementsAre("start 0"));
  Alert& alert = alerts_.by_key.begin()->second;
  alert.course = {};
  alert.began = kNever;
  EXPECT_THAT(AdvanceAlerts(config_, "q", 5, View(control::TestResult("q", 5)), alerts_),
              ElementsAre(testing::HasSubstr(R"("last_window":3,"duration_seconds":12,)")));
}

TEST_F(AlertRulesTest, ALookedUpValueMayComeBeforeTheVictim) {
  const auto of_customer = [](Window window, const std::string& customer) {
    query::Result result = control::TestResult("q", window, kFlood);
    result.version = window + 1;
    result.columns.insert(result.columns.begin(), query::Column{"customer", Type::kText});
    result.rows[0].insert(result.rows[0].begin(), Value(customer));
    return result;
  };
  Take(of_customer(0, "acme"));
  EXPECT_EQ(Take(of_customer(1, "apex")), (Counts{{"regrouped", 1}, {"start", 1}}));
}

TEST_F(AlertRulesTest, ADrainSinceAnAlertBeganKeepsItFromClearing) {
  const auto drained = [](Window window, const std::map<std::string, int64_t>& rows) {
    query::Result result = control::TestResult("q", window, rows);
    result.drained = {"a"};
    return result;
  };
  ASSERT_THAT(Play("P"), ElementsAre("start 0"));
  EXPECT_THAT(Take(drained(1, {})), IsEmpty());
  alerts_ = nlohmann::json(alerts_);
  EXPECT_EQ(Take(drained(2, {})), (Counts{{"switch_drained", 1}}));
  EXPECT_THAT(AdvanceAlerts(config_, "q", 3, View(drained(3, kFlood)), alerts_),
              ElementsAre(testing::HasSubstr(R"("drained":["a"])")));
  Take(drained(4, {}));
  EXPECT_EQ(Take(drained(5, {})), (Counts{{"cleared", 1}}));
}

TEST_F(AlertRulesTest, AKeyIsNotClearedIfASwitchWasRemovedInItsLastLongWindow) {
  config_.alert_end_hold = 0;
  for (const auto& [removal, reason] :
       {std::pair(11, "switch_drained"), std::pair(10, "cleared")}) {
    const auto take = [&](query::Result result) {
      result.length = 10 * config_.window_length;
      return AdvanceAlerts(config_, "q", result.window, View(result), alerts_,
                           {.last_removal = removal});
    };
    ASSERT_EQ(take(control::TestResult("q", 19, kFlood)).size(), 1);
    EXPECT_THAT(take(control::TestResult("q", 29)), ElementsAre(testing::HasSubstr(reason)));
  }
}

TEST_F(AlertRulesTest, ADrainInAnAlertsFirstWindowNeitherMutesNorClearsIt) {
  query::Result result = control::TestResult("q", 0, kFlood);
  result.columns[0] = {"switch", Type::kText};
  result.rows = {{std::string("a"), 100}};
  result.drained = result.partly_drained = {"a"};
  EXPECT_EQ(Take(result), (Counts{{"start", 1}}));
  result.rows.clear();
  result.partly_drained.clear();
  result.window = 1;
  EXPECT_THAT(Take(result), IsEmpty());
  result.window = 2;
  EXPECT_EQ(Take(result), (Counts{{"switch_drained", 1}}));
}

TEST_F(AlertRulesTest, ADrainDatesFromTheLastWindowInWhichItsSwitchCounted) {
  config_.alert_end_hold = 0;
  const auto take = [&](Window window, const std::map<std::string, int64_t>& rows, bool partly) {
    query::Result result = control::TestResult("q", window, rows);
    result.drained = {"a"};
    if (partly) result.partly_drained = {"a"};
    return Take(result);
  };
  take(0, {{"192.0.2.1", 100}, {"192.0.2.2", 100}}, false);
  EXPECT_EQ(take(1, {{"192.0.2.1", 100}, {"192.0.2.3", 100}}, true),
            (Counts{{"cleared", 1}, {"start", 1}}));
  take(2, {{"192.0.2.1", 100}, {"192.0.2.3", 100}}, true);
  EXPECT_EQ(take(3, {{"192.0.2.1", 100}}, false), (Counts{{"switch_drained", 1}}));
}

TEST_F(AlertRulesTest, ARowThatIsCutShortStartsNoAlertAndEndsNone) {
  config_.alert_end_hold = 0;
  query::Result result = control::TestResult("q", 0, kFlood);
  result.columns[0] = {"switch", Type::kText};
  result.rows = {{std::string("a"), 1}};
  ASSERT_EQ(Take(result), (Counts{{"start", 1}}));
  result.window = 1;
  result.rows.push_back({std::string("b"), 1});
  result.cut_short = {"a", "b"};
  EXPECT_THAT(Take(result), IsEmpty());
  alerts_ = {};
  result.labels["group_alerts_by"] = "switch";
  EXPECT_THAT(Take(result), IsEmpty());
}

TEST_F(AlertRulesTest, ASilentPortIsSuspectedAtAMissingSwitchAndIsNoAlertAtADrainedOne) {
  for (const bool grouped : {false, true}) {
    query::Result result = Lacking({"a"}, 0);
    if (grouped) result.labels["group_alerts_by"] = "switch";
    result.affected[0].keys.clear();
    result.columns[0] = {"switch", Type::kText};
    result.suspects = {{std::string("a"), 0}, {std::string("b"), 0}};
    EXPECT_THAT(AdvanceAlerts(config_, "q", 0, View(result), alerts_),
                ElementsAre(testing::ContainsRegex(R"("switch":"a".*suspected)")));
    result = {
        .window = 1, .columns = result.columns, .rows = {result.suspects->at(0)}, .drained = {"a"}};
    if (grouped) result.labels["group_alerts_by"] = "switch";
    EXPECT_THAT(Take(result), IsEmpty());
    result.window = 2;
    EXPECT_EQ(Take(result), (Counts{{"no_longer_suspected", 1}}));
  }
}

TEST_F(AlertRulesTest, ACertainAlertIsUpdatedWhileItsKeyIsOnlySuspected) {
  EXPECT_THAT(Play("PSS" + std::string(150, '2') + "P"),
              ElementsAre("start 0", "update 3 suspected", "update 103 suspected", "update 153"));
  EXPECT_EQ(ids_.size(), 1);
}

TEST_F(AlertRulesTest, AnAlertKeepsItsIdWhenItsKeyColumnsAreReordered) {
  const auto take = [this](Window window, const char* keys, int n) {
    const std::string line = fmt::format(
        R"({{"version": {}, "keys": {}, "rows": [{{"a": 1, "b": 2, "n": {}}}], "affected": []}})",
        window + 1, keys, n);
    const auto events =
        AdvanceAlerts(config_, "q", window, ResultView::Parse(line).value(), alerts_);
    alerts_ = nlohmann::json(alerts_);
    EXPECT_EQ(events.size(), 1);
    return Json::parse(events.at(0))["id"];
  };
  const Json id = take(0, R"(["a", "b"])", 1);
  EXPECT_EQ(take(1, R"(["b", "a"])", 2), id);
  EXPECT_EQ(take(2, R"(["b", "a"])", 4), id);
}

TEST_F(AlertRulesTest, ASuspectedUpdateHasTheIdOfAReorderedAlert) {
  ASSERT_THAT(Play("P"), ElementsAre("start 0"));
  alerts_.by_key.begin()->second.id = "of_its_first_key";
  EXPECT_THAT(
      AdvanceAlerts(config_, "q", 1, View(WithSuspects(1, {{"192.0.2.7", 2'000}})), alerts_),
      ElementsAre(testing::HasSubstr("of_its_first_key")));
}

TEST_F(AlertRulesTest, AnotherVictimOnTheSamePortRegroupsNoAlert) {
  for (const Window window : {0, 1}) {
    query::Result result = InOutage(window, {{443, Prefix::V4(7 + window), 1}});
    result.version = window + 1;
    result.affected[0].keys.clear();
    result.columns[0].name = "victim";
    result.columns.insert(result.columns.begin(), {"tcp.dstport", Type::kNumber});
    EXPECT_EQ(Take(result), (Counts{{"start", 1}}));
  }
}

TEST_F(AlertRulesTest, AnAlertThatTheLastReleaseStoredKeepsItsId) {
  const std::string key = R"({"ip.dst":"192.0.2.7"})";
  alerts_ = nlohmann::json{
      {"version", 1}, {"by_key", {{key, {{"since", 5}, {"started", true}, {"values", "{}"}}}}}};
  const std::string id =
      fmt::format("{:016x}", wire::Fingerprint(std::string("q"), key, Window{5}));
  EXPECT_THAT(
      AdvanceAlerts(config_, "q", 200, View(control::TestResult("q", 200, kFlood)), alerts_),
      ElementsAre(testing::ContainsRegex("update.*" + id)));
}

TEST_F(AlertRulesTest, ALinkThatFailsWhileTheKeyIsStillARowEndsNoAlert) {
  for (const char* script : {"PLllll", "PLLllll"}) {
    alerts_ = {};
    EXPECT_THAT(Play(script), ElementsAre("start 0")) << script;
  }
}

TEST_F(AlertRulesTest, ASuspectThatMayHaveGoneWithASwitchKeepsItsAlert) {
  query::Result first = Lacking({"a"}, 0, kFlood);
  first.rows.clear();
  first.suspects_over_threshold = true;
  ASSERT_EQ(Take(first), (Counts{{"start", 1}}));
  for (Window window = 1; window < 6; ++window)
    EXPECT_THAT(Take(Lacking({"a", "b"}, window)), IsEmpty());
  EXPECT_THAT(Take(Lacking({"a"}, 6)), IsEmpty());
  EXPECT_EQ(Take(Lacking({"a"}, 7)), (Counts{{"no_longer_suspected", 1}}));
}

TEST_F(AlertRulesTest, RowsThatShareAKeyGiveItTheLargestOfEachValue) {
  query::Result result = control::TestResult("q", 0);
  for (const int64_t most : {9, 90}) {
    result.rows = {{Prefix::V4(7), 1}, {Prefix::V4(7), most}, {Prefix::V4(7), 2}};
    EXPECT_THAT(AdvanceAlerts(config_, "q", most, View(result), alerts_),
                ElementsAre(testing::HasSubstr(fmt::format(R"("values":{{"n":{}}})", most))));
  }
}

TEST_F(AlertRulesTest, TheStartHoldHidesAPulse) {
  config_.alert_start_hold = 9 * kSecond;
  EXPECT_THAT(Play("PP..P?P"), ElementsAre("start 6"));
}

TEST_F(AlertRulesTest, ALongFloodIsRecalled) {
  EXPECT_THAT(Play(std::string(150, 'P')), ElementsAre("start 0", "update 100"));
}

TEST_F(AlertRulesTest, RowsPastTheLimitShareOneAlert) {
  query::Result result = control::TestResult("q", 0);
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
  query::Result result = control::TestResult("q", 0, kFlood);
  result.labels["alerts"] = "off";
  EXPECT_THAT(AdvanceAlerts(config_, "q", 0, View(result), alerts_), IsEmpty());
}

TEST_F(AlertRulesTest, KeysThatWaitInDoubtLeaveRoomForAnAttack) {
  config_.alert_start_hold = 6 * kSecond;
  query::Result pulses = control::TestResult("q", 0, {}, {"0.0.0.0/0"});
  for (uint32_t i = 0; i < kMaxAlertsPerQuery; ++i) pulses.rows.push_back({Prefix::V4(i), 1});
  ASSERT_THAT(AdvanceAlerts(config_, "q", 0, View(pulses), alerts_), IsEmpty());
  const ResultView attack = View(control::TestResult("q", 1, kFlood, {"0.0.0.0/0"}));
  EXPECT_THAT(AdvanceAlerts(config_, "q", 1, attack, alerts_), IsEmpty());
  EXPECT_THAT(AdvanceAlerts(config_, "q", 2, attack, alerts_),
              ElementsAre(testing::HasSubstr("192.0.2.7")));
}

// Judging takes about as much CPU as reading the result, and not that for each alert.
TEST_F(AlertRulesTest, ManyAlertsAreJudgedAgainstManyEntries) {
  config_.alert_end_hold = 0;
  query::Result result = control::TestResult("q", 0);
  for (uint32_t i = 0; i < kMaxAlertsPerQuery; ++i) result.rows.push_back({Prefix::V4(i), 1});
  AdvanceAlerts(config_, "q", 0, View(result), alerts_);
  result = control::TestResult("q", 1, {}, {"0.0.0.0/25", "0.0.1.0/24", "0.0.2.7", "::/8"});
  for (uint32_t i = 0; i < 30'000; ++i) {
    result.affected.push_back({.keys = {{"ip.dst", Value(Prefix::V4(1'000'000 + i))}}});
  }
  const ResultView view = View(result);
  const std::clock_t began = std::clock();
  View(result);
  const std::clock_t reading = std::clock() - began;
  AdvanceAlerts(config_, "q", 1, view, alerts_);
  EXPECT_LT(std::clock() - began, 10 * reading);
  EXPECT_EQ(alerts_.by_key.size(), 128 + 256 + 1);
}

TEST_F(AlertRulesTest, AnEventSaysWhetherItsValuesAreExact) {
  const query::Result result =
      control::TestResult("q", 0, {{"192.0.2.7", 1}, {"198.51.100.7", 1}}, {"192.0.2.0/24"});
  const auto events = AdvanceAlerts(config_, "q", 0, View(result), alerts_);
  EXPECT_EQ(Json::parse(events.at(0))["exact"], false);
  EXPECT_EQ(Json::parse(events.at(1))["exact"], true);
}

TEST_F(AlertRulesTest, AValueThatBeganAsZeroOrUnknownIsUpdated) {
  for (const Value& first : {Value(int64_t{0}), Value()}) {
    alerts_ = {};
    query::Result result = control::TestResult("q", 0, kFlood);
    result.rows[0][1] = first;
    ASSERT_EQ(AdvanceAlerts(config_, "q", 0, View(result), alerts_).size(), 1);
    EXPECT_THAT(AdvanceAlerts(config_, "q", 1, View(result), alerts_), IsEmpty());
    EXPECT_THAT(AdvanceAlerts(config_, "q", 2, View(control::TestResult("q", 2, kFlood)), alerts_),
                ElementsAre(testing::HasSubstr("update")));
  }
}

TEST_F(AlertRulesTest, ValuesThatGrowStayWithinWhatTheStoreTakes) {
  query::Result result = control::TestResult("q", 0);
  for (uint32_t i = 0; i < kMaxAlertsPerQuery; ++i) result.rows.push_back({Prefix::V4(i), 1});
  AdvanceAlerts(config_, "q", 0, View(result), alerts_);
  for (query::Row& row : result.rows) row[1] = int64_t{2};
  for (int i = 0; i < 60; ++i) {
    result.columns.push_back({fmt::format("n{}", i), Type::kNumber, true});
    for (query::Row& row : result.rows) row.emplace_back(INT64_MAX);
  }
  AdvanceAlerts(config_, "q", 1, View(result), alerts_);
  size_t bytes = 0;
  for (const auto& [key, alert] : alerts_.by_key) bytes += key.size() + alert.values.size();
  EXPECT_EQ(alerts_.by_key.size(), kMaxAlertsPerQuery);
  EXPECT_LE(bytes, 2 * kMaxAlertBytesPerQuery);
}

TEST_F(AlertRulesTest, TheTimesOfALongQuerysEventsAreTheStartsOfItsWindows) {
  const auto take = [this](Window window, Nanos length, int64_t count) {
    query::Result result = control::TestResult("q", window, {{"192.0.2.7", count}});
    result.length = length;
    alerts_ = nlohmann::json(alerts_);
    return Json::parse(AdvanceAlerts(config_, "q", window, View(result), alerts_).at(0));
  };
  EXPECT_EQ(take(39, 60 * kSecond, 1)["start"], "1970-01-01T00:01:00Z");
  const Json update = take(49, 30 * kSecond, 2);
  EXPECT_EQ(update["start"], "1970-01-01T00:02:00Z");
  EXPECT_EQ(update["since"], "1970-01-01T00:01:00Z");
  EXPECT_EQ(update["duration_seconds"], 90);
}

TEST_F(AlertRulesTest, OneLengthIsRefusedForARenamedColumnOfBothVersions) {
  const auto compiled = query::Compile({{"q.npq", R"(query q [group_alerts_by = "victim/24"] {
      packets | reduce n = count() by victim = net.dst })"}});
  EXPECT_THAT(std::string(compiled.status().message()),
              testing::HasSubstr("a length for each IP version"));
  const auto of_one = query::Compile({{"q.npq", R"(query q [group_alerts_by = "victim/24"] {
      packets | reduce n = count() by victim = ip.dst, net.src })"}});
  EXPECT_EQ(of_one.status(), absl::OkStatus());
}

// The last release stored labels that are over today's limit.
TEST_F(AlertRulesTest, EventsHoldAStoredQuerysLongLabelsOnce) {
  query::Result result = control::TestResult("q", 0);
  result.rows = Hosts(1, 100);
  for (int i = 0; i < 16; ++i) result.labels[fmt::format("l{}", i)] = std::string(1'024, 'x');
  const std::vector<std::string> events = AdvanceAlerts(config_, "q", 0, View(result), alerts_);
  ASSERT_EQ(events.size(), 100);
  const auto record =
      kEventLog.Decode({.key = kEventLog.keys.Key(0, "q"), .value = EncodeEvents(events)});
  ASSERT_EQ(record.status(), absl::OkStatus());
  ASSERT_EQ(record->LineCount(), 100);
  EXPECT_LT(record->Bytes(), 200'000);
  EXPECT_EQ(record->long_labels.RestoreIn(record->lines[99]), events[99]);
}

TEST_F(AlertRulesTest, LongLabelsAreStoredAsBeforeWhenTheyAreShortened) {
  query::Result result = control::TestResult("q", 0);
  result.rows = Hosts(1, 3);
  result.labels = {{"customer", "a"}, {"note", std::string(3'000, 'x')}};
  AdvanceAlerts(config_, "q", 0, View(result), alerts_);
  result.labels = {{"customer", "b"}};
  ++result.version;
  QueryAlerts same = alerts_;
  LongLabels long_labels;
  const auto whole = AdvanceAlerts(config_, "q", 1, View(result), alerts_);
  const auto shortened = AdvanceAlerts(config_, "q", 1, View(result), same, {}, &long_labels);
  ASSERT_EQ(shortened.size(), 6);
  EXPECT_LT(shortened[0].size(), 1'000);
  for (const uint32_t level : {1, 2}) {
    const std::string stored = EncodeEvents(whole, level);
    EXPECT_EQ(EncodeEvents(shortened, level, long_labels), stored);
    EXPECT_EQ(kEventLog.Decode({.key = kEventLog.keys.Key(1, "q"), .value = stored})->lines,
              shortened);
  }
}

}  // namespace
}  // namespace needlepoint::delivery
