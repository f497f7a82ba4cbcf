#include "launch/statistics.h"

#include <gtest/gtest.h>

namespace needlepoint::launch {
namespace {

class StatisticsTest : public testing::Test {
 protected:
  const ClusterFile cluster_{.switches = {{"ams"}}, .streams = {{}, {}}};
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

TEST_F(StatisticsTest, ARestartedSwitchIsTheSumOfItsProcesses) {
  const auto life = [](uint64_t incarnation, int64_t packets) {
    return std::pair{incarnation, Participant::Answer{.vitals = {.incarnation = incarnation,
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
}  // namespace needlepoint::launch
