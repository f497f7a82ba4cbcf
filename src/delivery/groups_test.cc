#include <gmock/gmock.h>

#include "control/test_support.h"
#include "delivery/alerts.h"
#include "query/compile.h"

namespace needlepoint::delivery {
namespace {

class GroupsTest : public testing::Test {
 protected:
  query::Result Next(const std::map<std::string, int64_t>& rows,
                     const std::vector<std::string>& doubted = {}) {
    query::Result result = control::TestResult("q", ++window_, rows, doubted);
    result.columns[1].name = "n";
    return result;
  }

  // Each event's reason or kind, key and values.
  std::string Take(query::Result result) {
    result.labels["group_alerts_by"] = label_;
    const ResultView view = ResultView::Parse(query::FormatResult(result)).value();
    std::string story;
    for (const std::string& line : AdvanceAlerts({}, "q", result.window, view, alerts_)) {
      event_ = Json::parse(line);
      story += fmt::format("{} {} {};", event_.value<std::string>("reason", event_["event"]),
                           event_["key"].dump(), event_["values"].dump());
    }
    std::erase(story, '"');
    return story;
  }

  std::string label_ = "ip.dst/24";
  Window window_ = 0;
  QueryAlerts alerts_;
  Json event_;
};

TEST_F(GroupsTest, AnAttackThatMovesInsideAPrefixIsOneAlert) {
  EXPECT_EQ(Take(Next({{"192.0.2.1", 10}, {"192.0.2.2", 30}})),
            "start {ip.dst:192.0.2.0/24} {n:40,rows_in_group:2};");
  EXPECT_EQ(event_["largest"].dump(),
            R"([{"ip.dst":"192.0.2.2","n":30},{"ip.dst":"192.0.2.1","n":10}])");
  for (int host = 70; host > 60; --host)
    EXPECT_EQ(Take(Next({{fmt::format("192.0.2.{}", host), host}})), "");
  EXPECT_EQ(Take(Next({})), "");
  EXPECT_EQ(Take(Next({})), "cleared {ip.dst:192.0.2.0/24} {n:61,rows_in_group:1};");
  EXPECT_EQ(event_["peak"].dump(), R"({"n":70,"rows_in_group":2})");
}

TEST_F(GroupsTest, SamplesClearAGroupOrKeepItOpenByTheirEstimate) {
  const auto sampled = [](query::Result result, bool is_estimated = false) {
    for (query::Affected& entry : result.affected) entry.reason = query::Reason::kSampled;
    result.sampled.emplace();
    if (is_estimated)
      result.sampled->estimate = control::TestResult("q", 0, {{"192.0.2.9", 9}}).rows;
    return result;
  };
  for (const std::vector<std::string>& doubted : {std::vector<std::string>(), {"192.0.2.0/24"}}) {
    EXPECT_THAT(Take(sampled(Next({{"192.0.2.1", 10}}))), testing::StartsWith("start"));
    for (size_t i = 0; i < 3 * doubted.size(); ++i)
      EXPECT_EQ(Take(sampled(Next({}, doubted), true)), "");
    EXPECT_EQ(Take(sampled(Next({}, doubted))), "");
    EXPECT_THAT(Take(sampled(Next({}, doubted))),
                testing::StartsWith(doubted.empty() ? "cleared" : "no_longer_seen"));
  }
}

TEST_F(GroupsTest, WindowsThatAwaitCountersEndNoAlert) {
  for (const std::vector<std::string>& doubted : {std::vector<std::string>(), {"192.0.2.0/24"}}) {
    const auto awaiting = [&](int64_t windows) {
      query::Result result = Next({}, doubted);
      for (query::Affected& entry : result.affected) entry.reason = query::Reason::kSampled;
      result.sampled = {.awaited_windows = windows};
      return Take(result);
    };
    EXPECT_THAT(Take(Next({{"192.0.2.1", 10}})), testing::StartsWith("start"));
    for (int64_t windows = 1; windows <= 5; ++windows) EXPECT_EQ(awaiting(windows), "");
    EXPECT_EQ(awaiting(5), "");
    EXPECT_THAT(awaiting(5), testing::StartsWith(doubted.empty() ? "cleared" : "no_longer_seen"));
  }
}

TEST_F(GroupsTest, ALongWindowEndsNoAlertWhileAnyPartOfItAwaitsCounters) {
  const auto take = [this](const std::map<std::string, int64_t>& rows) {
    window_ += 20 - (window_ + 2) % 20;
    query::Result result = Next(rows);
    result.length = 60 * kSecond;
    result.sampled = {.awaited_windows = 9};
    return Take(result);
  };
  EXPECT_THAT(take({{"192.0.2.1", 10}}), testing::StartsWith("start"));
  EXPECT_EQ(take({}), "");
  EXPECT_THAT(take({}), testing::StartsWith("cleared"));
}

TEST_F(GroupsTest, ACarpetsAlertHasThePrefixesOfAllItsVictimsSoFar) {
  label_ = "";
  const auto carpet = [this](uint32_t first_net, uint32_t nets) {
    query::Result result = Next({});
    for (uint32_t i = first_net << 8; i < (first_net + nets) << 8; i += 16)
      result.rows.push_back({Prefix::V4(0x6446'0000 + i), 1});
    return Take(result).substr(0, 6);
  };
  EXPECT_EQ(carpet(0, 63), "start ");
  EXPECT_EQ(event_["prefixes"]["ip.dst"].dump(),
            R"(["100.70.0.0/19","100.70.32.0/20","100.70.48.0/21","100.70.56.0/22",)"
            R"("100.70.60.0/23","100.70.62.0/24"])");
  EXPECT_EQ(carpet(1, 62), "");
  alerts_ = nlohmann::json(alerts_).get<QueryAlerts>();
  EXPECT_EQ(carpet(1, 63), "update");
  EXPECT_EQ(event_["prefixes"].dump(), R"({"ip.dst":["100.70.0.0/18"]})");
  EXPECT_EQ(carpet(0, 0), "");
  EXPECT_EQ(carpet(0, 0), "cleare");
  EXPECT_EQ(event_["prefixes"].dump(), R"({"ip.dst":["100.70.0.0/18"]})");
}

// One flooded host makes such a row, so blocking its prefix would cut off nets without a victim.
TEST_F(GroupsTest, ARowThatIsWiderThanANetGivesNoPrefix) {
  for (const char* label : {"ip.dst/8/16", ""}) {
    label_ = label;
    for (const char* wide : {"100.70.0.0/16", "100.71.0.0/23", "2001:db8::/47"}) {
      alerts_ = {};
      EXPECT_THAT(Take(Next({{wide, 1}})), testing::StartsWith("start"));
      EXPECT_FALSE(event_.contains("prefixes")) << wide;
    }
  }
  Take(Next({{"100.70.0.0/16", 1}, {"100.70.9.0/24", 1}, {"2001:db8::/48", 1}}));
  EXPECT_EQ(event_["prefixes"].dump(), R"({"ip.dst":["100.70.9.0/24","2001:db8::/48"]})");
}

TEST_F(GroupsTest, MoreRowsThanTheLimitOfAlertsAreOneAndTheirSumSaturates) {
  label_ = "";
  query::Result result = Next({});
  for (uint32_t i = 0; i < 5'000; ++i) result.rows.push_back({Prefix::V4(i), INT64_MAX / 2});
  EXPECT_EQ(Take(result), "start {} {n:9223372036854775807,rows_in_group:5000};");
  EXPECT_EQ(event_["largest"].size(), 5);
}

TEST_F(GroupsTest, EachIpVersionHasItsLengthAndAnotherColumnSplitsAGroup) {
  label_ = "customer, ip.dst/24/48";
  query::Result result = Next({{"192.0.2.1", 1}, {"192.0.2.2", 2}, {"2001:db8:a:b::1", 3}});
  result.columns.push_back({"customer", Type::kText});
  for (query::Row& row : result.rows) row.emplace_back(&row == result.rows.data() ? "a" : "b");
  EXPECT_EQ(Take(result),
            "start {customer:a,ip.dst:192.0.2.0/24} {n:1,rows_in_group:1};"
            "start {customer:b,ip.dst:192.0.2.0/24} {n:2,rows_in_group:1};"
            "start {customer:b,ip.dst:2001:db8:a::/48} {n:3,rows_in_group:1};");
}

TEST_F(GroupsTest, DoubtAboutAnyOfItsKeysKeepsAGroupOpen) {
  Take(Next({{"192.0.2.1", 10}}, {"192.0.2.128/25"}));
  EXPECT_EQ(event_["exact"], false);
  for (const char* doubted : {"192.0.2.99", "192.0.2.0/24", "192.0.0.0/8"}) {
    for (int i = 0; i < 3; ++i) EXPECT_EQ(Take(Next({}, {doubted})), "") << doubted;
  }
  EXPECT_EQ(Take(Next({}, {"192.0.3.1"})), "");
  EXPECT_THAT(Take(Next({}, {"192.0.3.1"})), testing::StartsWith("cleared"));
}

TEST_F(GroupsTest, OnlySuspectsThatAreNotRuledOutCount) {
  query::Result result = Next({{"192.0.2.1", 10}, {"192.0.2.200", 7}}, {"192.0.2.128/25"});
  result.suspects = std::exchange(result.rows, {});
  result.suspects_over_threshold = true;
  EXPECT_EQ(Take(result), "start {ip.dst:192.0.2.0/24} {n:7,rows_in_group:1};");
  EXPECT_EQ(event_["certainty"], "suspected");
  EXPECT_EQ(event_["largest"][0]["ip.dst"], "192.0.2.200");
}

TEST_F(GroupsTest, ANewGroupingDoesNotSayThatTheAttackHasCleared) {
  Take(Next({{"192.0.2.1", 10}}));
  label_ = " ip.dst/24 ";
  EXPECT_EQ(Take(Next({{"192.0.2.1", 10}})),
            "update {ip.dst:192.0.2.0/24} {n:10,rows_in_group:1};");
  label_ = "ip.dst/16";
  EXPECT_EQ(Take(Next({{"192.0.2.1", 10}})),
            "regrouped {ip.dst:192.0.2.0/24} {n:10,rows_in_group:1};"
            "start {ip.dst:192.0.0.0/16} {n:10,rows_in_group:1};");
}

TEST_F(GroupsTest, AStoredLabelThatCannotWorkOnlyDescribesItsQuery) {
  const std::string text =
      R"(query q [group_alerts_by = "team"] { packets | reduce n = count() by ip.dst })";
  EXPECT_EQ(query::CompileStored({"q", text}).status(), absl::OkStatus());
  for (const char* label : {"team", "n", "ip.dst, team", "ip.dst/many"}) {
    label_ = label;
    alerts_ = {};
    EXPECT_EQ(Take(Next({{"192.0.2.1", 10}, {"192.0.2.2", 30}})),
              "start {ip.dst:192.0.2.1} {n:10};start {ip.dst:192.0.2.2} {n:30};");
  }
}

TEST_F(GroupsTest, ALabelThatCannotWorkIsRefused) {
  for (const auto& [label, problem] :
       std::map<std::string, std::string>{{"net.dts", "did you mean `net.dst`"},
                                          {"n", "unknown key column `n`"},
                                          {"site/24", "holds no addresses"},
                                          {"net.dst/24", "a length for each IP version"},
                                          {"net.dst/33/48", "0 to 32 bits"},
                                          {"net.dst/24/", "0 to 32 bits"},
                                          {"site, site", "twice"},
                                          {"site, net.dst/24/48", "OK"}}) {
    const std::string text = fmt::format(
        R"(query q [group_alerts_by = "{}"] {{ packets | reduce n = count() by site, net.dst }})",
        label);
    EXPECT_THAT(query::Compile({{"-", text}}).status().ToString(), testing::HasSubstr(problem));
  }
}

}  // namespace
}  // namespace needlepoint::delivery
