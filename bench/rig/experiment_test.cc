#include <gmock/gmock.h>

#include "rig/test_scenario.h"

namespace needlepoint::rig {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr int kAll = TestScenario::kWindows;

TEST(Experiment, ARecordingGivesTheSameResultsWithoutPacketsOrPlanning) {
  TestScenario scenario;
  const Outcome first = scenario.Run();
  EXPECT_EQ(first.Counted(), kAll);
  EXPECT_EQ(first.stats["rig"]["plans"], "live");
  EXPECT_THAT(first.results, HasSubstr(R"("rows":[{)"));
  EXPECT_GT(first.stats["tuples_by_kind"]["sightings"], 0);

  scenario.experiment.threads = 1;
  scenario.experiment.most_drift_percent = 0;
  const Outcome second = scenario.Run();
  EXPECT_EQ(second.Counted(), 0);
  EXPECT_EQ(second.stats["rig"]["plans"], "recorded");
  EXPECT_EQ(second.results, first.results);
  EXPECT_EQ(second.stats["tuples_by_kind"], first.stats["tuples_by_kind"]);
}

TEST(Experiment, ARecordingHoldsTheQueriesTables) {
  TestScenario scenario;
  scenario.Write("limit = [{name = 'syn', kind = 'new_tcp_connections'}]\n");
  const Outcome first = scenario.Run();
  EXPECT_THAT(first.results, HasSubstr(R"("query":"syn")"));
  const Outcome second = scenario.Run();
  EXPECT_EQ(second.stats["rig"]["plans"], "recorded");
  EXPECT_EQ(second.results, first.results);
}

TEST(Experiment, OtherPinsAreReportedOrFedBack) {
  TestScenario scenario;
  scenario.Run();
  scenario.Write("levers.look_ahead = false\n");
  scenario.experiment.plans = Experiment::Plans::kRecorded;
  const Outcome cached = scenario.Run();
  EXPECT_EQ(cached.Counted(), 0);
  EXPECT_GT(cached.stats["rig"]["windows"][1]["entries_unasked"], 0);

  scenario.experiment.most_drift_percent = 0;
  const Outcome fed_back = scenario.Run();
  EXPECT_EQ(fed_back.stats["rig"]["windows"][0]["counted"], false);  // Its pins are from training.
  EXPECT_EQ(fed_back.stats["rig"]["windows"][1]["counted"], true);
  EXPECT_NE(fed_back.stats["tuple_bytes"], cached.stats["tuple_bytes"]);
  EXPECT_EQ(scenario.Run().Counted(), 0);
}

TEST(Experiment, OtherPacketsUnderTheSameProgramEmptyTheCache) {
  TestScenario scenario;
  scenario.Run();
  scenario.Write("attacks.per_minute = 60\n");
  scenario.experiment.plans = Experiment::Plans::kRecorded;
  EXPECT_EQ(scenario.Run().Counted(), kAll);
}

TEST(Experiment, PlaysTheScenariosOutages) {
  TestScenario scenario;
  scenario.Write("outage = [{name = 'switch-2', start_window = 2, windows = 1}]\n");
  std::istringstream lines(scenario.Run().results);
  std::map<Window, int> lacking;
  for (std::string line; std::getline(lines, line);) {
    lacking[nlohmann::json::parse(line)["window"]] += line.find("switch-2") != std::string::npos;
  }
  const Window first = lacking.begin()->first;
  EXPECT_EQ(lacking[first], 0);
  EXPECT_GT(lacking[first + 2], 10);
  EXPECT_LE(lacking[first + 3], 2);  // Only the queries that use `previous`.
  EXPECT_EQ(lacking[first + 4], 0);
}

TEST(Experiment, WaitsForTheScenariosSlowSwitches) {
  TestScenario scenario;
  scenario.Write("slow_switches = {share = 0.01, delay_seconds = 1.2}\n");
  const Outcome slow = scenario.Run();
  EXPECT_GT(slow.stats["delivery_seconds_worst"], 1.2);
  EXPECT_EQ(slow.stats["late"], 0);
  EXPECT_THAT(slow.results, Not(HasSubstr("switch_missing")));
}

TEST(Experiment, OtherChangesOrSettingsArePlannedAnew) {
  TestScenario scenario;
  scenario.Run();
  scenario.Write("queries.changes_per_minute = 60\n");
  EXPECT_EQ(scenario.Run().stats["rig"]["plans"], "live");
  scenario.Write("switch.register_bits_per_stage = 400_000\n");
  const Outcome smaller = scenario.Run();
  EXPECT_EQ(smaller.stats["rig"]["plans"], "live");
  EXPECT_EQ(smaller.Counted(), kAll);
}

TEST(Experiment, FaultsCostTimeOrPrecisionButNoResult) {
  TestScenario scenario;
  const Outcome calm = scenario.Run();
  EXPECT_LT(calm.stats["delivery_seconds_worst"], 1);
  EXPECT_THAT(calm.results, Not(HasSubstr("switch_missing")));
  const auto run_with = [&](Fault::Kind kind, const std::string& target) {
    scenario.experiment.faults = {{kind, target, 5'500 * kMillisecond, 4 * kSecond}};
    Outcome outcome = scenario.Run();
    EXPECT_EQ(outcome.stats["results"], calm.stats["results"]) << target;
    EXPECT_EQ(outcome.stats["late"], 0) << target;
    EXPECT_GT(outcome.stats["delivery_seconds_worst"], 1) << target;
    return outcome;
  };
  EXPECT_THAT(run_with(Fault::Kind::kKill, "stream-1").results, Not(HasSubstr("switch_missing")));
  EXPECT_THAT(run_with(Fault::Kind::kKill, "switch-1").results, HasSubstr("switch_missing"));
  run_with(Fault::Kind::kPause, "stream-0");
  run_with(Fault::Kind::kCut, "store");
}

TEST(Experiment, RefusesWhatIsNotThere) {
  TestScenario scenario;
  std::ostringstream results;
  scenario.experiment.plans = Experiment::Plans::kRecorded;
  EXPECT_THAT(rig::Run(scenario.experiment, results).status().ToString(), HasSubstr("no plans"));
  scenario.experiment.faults = {{.target = "stream-3"}};
  EXPECT_THAT(rig::Run(scenario.experiment, results).status().ToString(),
              HasSubstr("there is no `stream-3`"));
}

}  // namespace
}  // namespace needlepoint::rig
