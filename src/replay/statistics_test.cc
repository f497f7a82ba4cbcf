#include "replay/statistics.h"

#include <gtest/gtest.h>

namespace needlepoint::replay {
namespace {

class StatisticsTest : public testing::Test {
 protected:
  const deploy::ClusterFile cluster_{.switches = {{"ams"}}, .streams = {{}, {}}};
  Statistics statistics_{cluster_};
};

TEST_F(StatisticsTest, ThePeakIsOverAnySecondAndAllNodes) {
  statistics_.NoteUsage(0, {.tuples = 105, .tuples_by_tenth = {{7, 5}, {8, 40}, {17, 60}}});
  statistics_.NoteUsage(1, {.tuples = 45, .tuples_by_tenth = {{12, 20}, {18, 25}}});
  statistics_.SetWindows(0, 1);
  const auto stats = statistics_.ToJson(kSecond);
  EXPECT_EQ(stats["tuples_per_second_peak"], 120);
  EXPECT_EQ(stats["tuples_per_second_mean"], 50);
}

TEST_F(StatisticsTest, CountsExactAndLateResults) {
  for (int i = 0; i < 99; ++i) statistics_.NoteResult({.line = R"({"status":"exact"})"}, kSecond);
  statistics_.NoteResult({.line = R"({"status":"degraded"})"}, 6 * kSecond + 1);
  const auto stats = statistics_.ToJson(kSecond);
  EXPECT_EQ(stats["exact"], 99);
  EXPECT_EQ(stats["late"], 1);
  EXPECT_EQ(stats["delivery_seconds_p99"], 1);
  EXPECT_EQ(stats["delivery_seconds_worst"], 6.001);
}

TEST_F(StatisticsTest, TheIdleBudgetIsThatAfterWindowsWithAThrottledResult) {
  const auto degraded = [](std::string_view reason) {
    return fmt::format(R"({{"status":"degraded","affected":[{{"reason":"{}"}}]}})", reason);
  };
  statistics_.NoteUsage(0, {.tuples_by_tenth = {{59, 7}, {60, 1'000'000}, {89, 500'000}, {90, 9}}});
  statistics_.NoteResult({.window = 0, .line = degraded("overflow")}, kSecond);
  EXPECT_TRUE(statistics_.ToJson(kSecond)["budget_idle_while_throttled"].is_null());
  statistics_.NoteResult({.window = 1, .line = degraded("throttled")}, kSecond);
  const auto stats = statistics_.ToJson(kSecond);
  EXPECT_EQ(stats["budget_idle_while_throttled"], 0.75);
  EXPECT_EQ(stats["first_windows"][1].dump(), R"({"window":1,"tuples":1500000,"throttled":true,)"
                                              R"("results_by_delivery_milliseconds":[[1000,1]],)"
                                              R"("delivery_seconds_by_query":{}})");
}

TEST_F(StatisticsTest, TimesEachResultThatCanStartAnAlert) {
  statistics_.NoteResult({.query = "a", .line = R"({"status":"exact","rows":[]})"}, kSecond);
  statistics_.NoteResult({.query = "b", .line = R"({"status":"exact","rows":[{}]})"}, kSecond / 4);
  statistics_.NoteResult({.query = "c", .line = R"({"status":"degraded","suspects":[{}]})"},
                         kSecond);
  EXPECT_EQ(statistics_.ToJson(kSecond)["first_windows"][0]["delivery_seconds_by_query"].dump(),
            R"({"b":0.25,"c":1.0})");
}

TEST_F(StatisticsTest, ARestartedSwitchIsTheSumOfItsProcesses) {
  const auto life = [](uint64_t incarnation, int64_t packets) {
    return std::pair{incarnation, node::Participant::Answer{.vitals = {.incarnation = incarnation,
                                                                       .cpu = kSecond,
                                                                       .packets = packets}}};
  };
  statistics_.NoteProcesses({life(1, 700), life(2, 50)});
  const auto stats = statistics_.ToJson(kSecond);
  EXPECT_EQ(stats["packets"], 750);
  EXPECT_EQ(stats["cpu_seconds"], 2);
  EXPECT_EQ(stats["processes"][0]["restarts"], 1);
}

}  // namespace
}  // namespace needlepoint::replay
