#include "reference/check.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "packet/make_packet.h"
#include "packet/memory_source.h"
#include "query/test_queries.h"
#include "reference/complete.h"

namespace needlepoint::reference {
namespace {

using query::CompileBody;

using query::Result;
using testing::ElementsAre;

const Prefix kVictim = *ParsePrefix("10.0.0.1");
const Packet kSyn = MakeTcp({Prefix::V4(1), kVictim, 9, 80}, 2);

std::string ShowShare(const Share& share) { return fmt::format("{}/{}", share.count, share.of); }

// Five windows. A flood starts in the middle of window 1, where it is 1.5 times the threshold,
// and is 3 times it after that. The query `udp` never has a row.
class CheckTest : public testing::Test {
 protected:
  CheckTest() {
    std::vector<MemoryPacket> packets;
    for (const auto& [window, count] :
         std::map<Window, int>{{0, 1}, {1, 3}, {2, 6}, {3, 6}, {4, 6}}) {
      packets.insert(packets.end(), count, {0, window * kSecond, kSyn});
    }
    traffic_ = MemoryTraffic({{{"a"}}, {"site"}}, kSecond, packets);
    truth_ = results_ = *EvaluateAll(traffic_, {assignments_[0].query, assignments_[1].query});
  }

  Result& Flood(Window window) { return results_[2 * window]; }
  Result& Udp(Window window) { return results_[2 * window + 1]; }

  static void Degrade(Result& result, const char* prefix) {
    result.affected = {{.keys = {{"ip.dst", Value(*ParsePrefix(prefix))}}}};
  }

  Report Check(const std::vector<std::string>& more_lines = {}) {
    OwedResults owed_results(assignments_, traffic_.timeline, kSecond);
    for (const Result& truth : truth_)
      EXPECT_TRUE(owed_results.AddTruthLine(FormatResult(truth)).ok());
    for (const Result& result : results_) owed_results.AddResultLine(FormatResult(result));
    for (const std::string& line : more_lines) owed_results.AddResultLine(line);
    EXPECT_EQ(CheckCompleteResults(traffic_, {}, owed_results), absl::OkStatus());
    return Score(owed_results, attacks_, outages_);
  }

  std::string Faults(const std::vector<std::string>& more_lines = {}) {
    const auto f = Check(more_lines).faults;
    return fmt::format("wrong {} missing {} doubled {} order {}", f.wrong, f.missing, f.doubled,
                       f.out_of_order);
  }

  std::vector<Assignment> assignments_ = {
      {CompileBody("packets | filter tcp.flags.syn | reduce n = count() by ip.dst | filter n > 2",
                   "flood")},
      {CompileBody("packets | filter udp.length > 0 | distinct ip.dst", "udp")}};
  std::vector<Injection> attacks_ = {
      {"syn_flood", "flood", 3, 1'500 * kMillisecond, 5 * kSecond, {}, {kVictim}}};
  std::vector<Outage> outages_;
  Traffic traffic_;
  std::vector<Result> truth_;
  std::vector<Result> results_;
};

TEST_F(CheckTest, TheTruthScoresPerfectly) {
  const Report report = Check();
  EXPECT_EQ(report.faults.Total(), 0);
  EXPECT_EQ(ShowShare(report.exact.all), "10/10");
  EXPECT_EQ(ShowShare(report.attack_rows_named), "4/4");
  EXPECT_EQ(ShowShare(report.attack_rows_named_at_twice), "3/3");
  EXPECT_EQ(ShowShare(report.attack_rows_exact), "2/2");
  EXPECT_THAT(report.detection_by_size.at("2x to 5x").seconds, ElementsAre(0.5));
  EXPECT_EQ(nlohmann::json::parse(FormatReportAsJson(report))["exact"]["share"], 1);
  EXPECT_THAT(FormatReport(report), testing::HasSubstr("100.00% (10 of 10)"));
}

TEST_F(CheckTest, CatchesAnUndercountWhichIsThenNotExact) {
  Flood(2).rows[0][1] = 5;
  EXPECT_EQ(Faults(), "wrong 1 missing 0 doubled 0 order 0");
  EXPECT_EQ(ShowShare(Check().exact.Lower()), "3/4");
}

TEST_F(CheckTest, CatchesMissingDoubledAndReorderedResults) {
  std::swap(Flood(1), Flood(2));
  results_.back() = Udp(0);
  EXPECT_EQ(Faults(), "wrong 0 missing 1 doubled 1 order 1");
}

TEST_F(CheckTest, CatchesWrongVersionsWindowsAndStarts) {
  Flood(0).version = 2;
  Flood(1).start += 1;
  Udp(4).window = 5;
  EXPECT_EQ(Faults(), "wrong 3 missing 2 doubled 0 order 0");
}

TEST_F(CheckTest, CatchesWrongKeysAndLabels) {
  Flood(0).labels["customer"] = "another";
  Flood(1).columns[1].is_value = false;
  EXPECT_EQ(Faults(), "wrong 2 missing 0 doubled 0 order 0");
}

TEST_F(CheckTest, CatchesMalformedLines) {
  const std::string mislabelled =
      absl::StrReplaceAll(FormatResult(Udp(4)), {{"exact", "degraded"}});
  results_.pop_back();
  EXPECT_EQ(Faults({mislabelled, "{\"query\": 1}", "[", "[]"}),
            "wrong 4 missing 0 doubled 0 order 0");
}

TEST_F(CheckTest, DegradedResultsCostExactnessAndNaming) {
  Degrade(Flood(2), "10.0.0.0/23");
  Flood(2).rows.clear();
  Degrade(Flood(3), "10.0.0.1");
  Degrade(Flood(4), "10.9.9.0/24");
  Degrade(Udp(0), "0.0.0.0/0");
  const Report report = Check();
  EXPECT_EQ(report.faults.Total(), 0);
  EXPECT_EQ(ShowShare(report.exact.all), "6/10");
  EXPECT_EQ(ShowShare(report.exact.Lower()), "1/4");
  EXPECT_EQ(report.worst_query, "flood");
  EXPECT_EQ(ShowShare(report.narrow_entries), "2/4");
  EXPECT_EQ(report.entries_covering_all, 1);
  EXPECT_EQ(ShowShare(report.attack_rows_named_at_twice), "2/3");
  EXPECT_EQ(ShowShare(report.attack_rows_exact), "1/2");
}

TEST_F(CheckTest, SaysWhichQueriesAndWindowsMiss) {
  for (const Window window : {0, 2, 3, 4}) Degrade(Flood(window), "10.0.0.1");
  Degrade(Udp(1), "0.0.0.0/0");
  Flood(3).rows.clear();
  auto misses = nlohmann::json::parse(FormatReportAsJson(Check()))["misses"];
  EXPECT_EQ(misses["not exact"][0].dump(), R"({"count":4,"query":"flood","windows":"0, 2-4"})");
  EXPECT_EQ(misses["entries that cover all keys"][0]["query"], "udp");
  EXPECT_EQ(misses["unnamed, at twice the threshold"][0]["windows"], "3");
  EXPECT_THAT(FormatReport(Check()), testing::HasSubstr("4 in windows 0, 2-4"));
}

TEST_F(CheckTest, SizesARowWithoutValuesByItsAttackOrItsTests) {
  const auto at_twice = [&](const std::string& tests) {
    assignments_[0].query = CompileBody(
        "packets | reduce n = count() by ip.dst | filter " + tests + " | map ip.dst", "flood");
    truth_ = results_ = *EvaluateAll(traffic_, {assignments_[0].query, assignments_[1].query});
    return ShowShare(Check().attack_rows_named_at_twice);
  };
  EXPECT_EQ(at_twice("n > 2"), "3/3");
  attacks_[0].abrupt = true;
  EXPECT_EQ(at_twice("n > 2"), "4/4");
  attacks_[0].part_in = [](Window window) { return window / 4.0; };
  EXPECT_EQ(at_twice("n > 2"), "2/2");
  attacks_[0].part_in = nullptr;
  attacks_[0].query = "another";
  EXPECT_EQ(at_twice("n > 2"), "0/0");
  EXPECT_EQ(ShowShare(Check().attack_rows_named_of_unknown_size), "4/4");
  EXPECT_EQ(at_twice("n > 2 | filter n > 4"), "3/3");
  attacks_[0].packets_per_victim = 6;
  EXPECT_EQ(at_twice("n > 2"), "4/4");
}

TEST_F(CheckTest, ARefusedQueryCountsAgainstTheExactShare) {
  assignments_[1].refused = true;
  std::erase_if(results_, [](const Result& result) { return result.query == "udp"; });
  const Report report = Check();
  EXPECT_EQ(report.faults.Total(), 0);
  EXPECT_EQ(report.refused, 1);
  EXPECT_EQ(ShowShare(report.exact.all), "5/10");
}

TEST_F(CheckTest, WindowsWithASwitchReallyDownAreScoredApart) {
  outages_ = {{"a", {2, 2}}};
  Flood(2).affected = {{.reason = query::Reason::kSwitchMissing, .switches = {"a"}}};
  const Report report = Check();
  EXPECT_EQ(ShowShare(report.exact.all), "8/8");
  EXPECT_EQ(ShowShare(report.exact_with_switch_missing.all), "1/2");
  EXPECT_EQ(ShowShare(report.attack_rows_named_with_switch_missing), "1/1");
  EXPECT_EQ(report.results_naming_healthy_switch, 0);
}

TEST_F(CheckTest, NamingAHealthySwitchIsAMiss) {
  Flood(2).affected = {{.reason = query::Reason::kSwitchMissing, .switches = {"a"}}};
  const Report report = Check();
  EXPECT_EQ(ShowShare(report.exact.all), "9/10");
  EXPECT_EQ(report.windows_with_switch_missing, 0);
  EXPECT_EQ(report.results_naming_healthy_switch, 1);

  outages_ = {{"b", {2, 2}}};
  EXPECT_EQ(nlohmann::json::parse(FormatReportAsJson(Check()))["healthy_switches_named"].dump(),
            R"({"a":"2"})");
}

TEST_F(CheckTest, AnOutageExplainsOnlyTheResultsThatNeededTheSwitchThen) {
  const auto named_in_vain = [&](Outage outage) {
    outages_ = {std::move(outage)};
    truth_ = results_ = *EvaluateAll(traffic_, {assignments_[0].query, assignments_[1].query});
    for (Window window = 0; window < 5; ++window) {
      Udp(window).affected = {{.reason = query::Reason::kSwitchMissing, .switches = {"a"}}};
    }
    return Check().healthy_switches_named["a"];
  };
  EXPECT_THAT(named_in_vain({"a", {3, 3}}), ElementsAre(0, 4));
  assignments_[1].query = CompileBody(
      "let hosts = packets | distinct ip.dst; hosts | join previous(hosts) on ip.dst", "udp");
  EXPECT_THAT(named_in_vain({"a", {3, 3}}), ElementsAre(0));
  EXPECT_THAT(named_in_vain({"a", {3, 3}, true}), ElementsAre(0, 4));
}

TEST_F(CheckTest, NamesTheWorstKindOfQuery) {
  attacks_ = {{.kind = "surge",
               .start = 3 * kSecond,
               .end = 5 * kSecond,
               .victims = {kVictim},
               .packets = {kSyn}}};
  for (const Window window : {0, 1}) Degrade(Udp(window), "10.0.0.1");
  Degrade(Flood(3), "10.0.0.1");
  const auto score = nlohmann::json::parse(FormatReportAsJson(Check()));
  EXPECT_EQ(score["worst_kind"], "udp");
  EXPECT_EQ(score["worst_kind_exact"]["share"], 0.6);
  EXPECT_EQ(score["worst_kind_in_surge"], "flood");
  EXPECT_EQ(score["worst_kind_in_surge_exact"]["share"], 0.5);
}

TEST_F(CheckTest, EstimatesFindAttacksAndRaiseFalseAlarmsButNameNothing) {
  for (Result& result : results_) {
    result.affected = {{}};
    result.suspects = std::exchange(result.rows, {});
  }
  std::swap(Flood(0).suspects, Flood(1).suspects);
  const Report report = Check();
  EXPECT_EQ(report.faults.Total(), 0);
  EXPECT_EQ(report.false_alarms, 1);
  EXPECT_THAT(report.detection.seconds, ElementsAre(1.5));
  EXPECT_EQ(ShowShare(report.attack_rows_named), "0/4");
}

TEST_F(CheckTest, SaysHowMuchWasChecked) {
  std::erase_if(truth_, [](const Result& truth) { return truth.query == "udp"; });
  Degrade(Udp(0), "10.0.0.1");
  const Report report = Check();
  EXPECT_EQ(ShowShare(report.queries_checked), "1/2");
  EXPECT_EQ(ShowShare(report.results_checked), "5/10");
  EXPECT_EQ(ShowShare(report.exact.not_empty), "4/5");
}

TEST_F(CheckTest, TheTruthOfAnUndecidedResultMayComeLater) {
  for (const Window window : {0, 1, 3}) Degrade(Udp(window), "10.0.0.0/8");
  Flood(2).rows.clear();
  Degrade(Flood(2), "11.0.0.0/8");
  OwedResults owed_results(assignments_, traffic_.timeline, kSecond);
  for (const Result& result : results_) owed_results.AddResultLine(FormatResult(result));
  EXPECT_EQ(Score(owed_results, attacks_).undecided, 4);
  EXPECT_EQ(ShowShare(Score(owed_results, attacks_).exact.not_empty), "3/7");

  const std::vector<Assignment> undecided = owed_results.Undecided();
  EXPECT_EQ(undecided.size(), 3);
  ASSERT_TRUE(Evaluate(traffic_, undecided, {}, [&](Result truth) {
                owed_results.AddTruth(std::move(truth));
                return absl::OkStatus();
              }).ok());
  const Report report = Score(owed_results, attacks_);
  EXPECT_EQ(report.undecided, 0);
  EXPECT_EQ(ShowShare(report.exact.not_empty), "3/4");
  EXPECT_EQ(report.faults.wrong, 1);  // The flood's row is outside what was said to be affected.
}

TEST_F(CheckTest, ScoresASurgesWindowsAndItsFirstApart) {
  attacks_ = {{.kind = "surge",
               .start = 1'500 * kMillisecond,
               .end = 4 * kSecond,
               .victims = {kVictim},
               .packets = {kSyn}}};
  Flood(1).rows.clear();
  for (const Window window : {1, 3}) Degrade(Flood(window), "0.0.0.0/0");
  const Report report = Check();
  EXPECT_EQ(ShowShare(report.exact_in_surge.all), "4/6");
  EXPECT_EQ(ShowShare(report.exact_in_surge.Lower()), "1/3");
  EXPECT_EQ(ShowShare(report.attack_rows_named_first), "0/1");
  EXPECT_EQ(ShowShare(report.attack_rows_named_later), "2/2");
  EXPECT_EQ(report.entries_covering_all, 2);
  EXPECT_EQ(report.entries_covering_all_later, 1);
  EXPECT_EQ(ShowShare(report.by_window.at(3).exact.all), "1/2");
  EXPECT_EQ(ShowShare(report.by_kind.at("flood").exact_from_third_window), "2/3");
  EXPECT_EQ(report.by_kind.at("flood").reasons.at("refining"), 2);
}

TEST_F(CheckTest, TellsWhichQueriesASurgeMisses) {
  attacks_ = {{.kind = "surge",
               .start = kSecond,
               .end = 4 * kSecond,
               .victims = {kVictim},
               .packets = {kSyn}}};
  Degrade(Flood(3), "10.0.0.1");
  const Report report = Check();
  EXPECT_EQ(ShowShare(report.exact_missed_by_surge.all), "3/3");
  EXPECT_EQ(ShowShare(report.attack_rows_named), "3/3");
  EXPECT_EQ(ShowShare(report.attack_rows_exact), "0/1");
  EXPECT_EQ(ShowShare(report.attack_rows_exact_outside_surge), "0/0");
}

TEST_F(CheckTest, AResultIsCompleteIfItsOnlyDoubtIsASwitchThatIsDown) {
  outages_ = {{"a", {3, 4}}};
  const auto lack = [](Result& result, const char* name) {
    result.rows.clear();
    result.affected = {{.reason = query::Reason::kSwitchMissing, .switches = {name}}};
    result.suspects.emplace();
    result.suspects_complete = true;
  };
  for (const Window window : {3, 4}) {
    lack(Flood(window), "a");
    lack(Udp(window), "a");
  }
  Report report = Check();
  EXPECT_EQ(report.faults.Total(), 0);
  EXPECT_EQ(ShowShare(report.complete.all), "4/4");
  EXPECT_EQ(ShowShare(report.complete_compared), "4/4");

  Flood(3).suspects_complete = false;
  lack(Udp(3), "healthy");
  report = Check();
  EXPECT_EQ(report.faults.Total(), 0);
  EXPECT_EQ(ShowShare(report.complete.all), "2/4");
  EXPECT_EQ(ShowShare(report.complete.not_empty), "1/2");

  Flood(4).suspects = truth_[8].rows;  // Only the switch that is down saw them.
  report = Check();
  EXPECT_EQ(report.faults.wrong, 1);
  EXPECT_EQ(ShowShare(report.complete.all), "1/4");

  lack(Flood(4), "healthy");  // The one that did report has a row.
  EXPECT_EQ(Check().faults.wrong, 1);
}

}  // namespace
}  // namespace needlepoint::reference
