// Admission by CPU time, from the stream nodes' reports to the verdicts. The cluster is untrained.
#include "base/known_bug.h"
#include "planner/test_planners.h"

namespace needlepoint::control {
namespace {

using testing::HasSubstr;
using Kind = allocate::Verdict::Kind;

class CpuAdmission : public planner::PlannersTest {
 protected:
  static constexpr int kRunning = 8;

  CpuAdmission() { cluster_.host.cores = 1; }

  std::vector<allocate::Verdict> AddMany(const std::string& prefix, int count, int threshold = 9) {
    Request request;
    for (int i = 0; i < count; ++i)
      request.changes.push_back(TestChange(TestSource(prefix + std::to_string(i), threshold)));
    return Submit(request).value().verdicts;
  }

  static int64_t Taken(const std::vector<allocate::Verdict>& verdicts) {
    return std::ssize(verdicts) -
           std::ranges::count(verdicts, Kind::kRefused, &allocate::Verdict::kind);
  }

  // For so many windows, each of the four nodes makes two results with that much of a core.
  void Measure(double thread, double process, protocol::Host host = {1, 1}, int windows = 60) {
    protocol::UsageReport report{.entries = {{"old0", 1}, {"old1", 1}}};
    report.cpu = {kLength, std::llround(thread * kLength), std::llround(process * kLength), host};
    for (int i = 0; i < 4 * windows; ++i)
      Node().Receive({protocol::Role::kStream, static_cast<uint32_t>(i % 4)}, report, 0);
  }

  void StartWithQueries() {
    Start();
    ASSERT_EQ(Taken(AddMany("old", kRunning)), kRunning);
  }
};

TEST_F(CpuAdmission, BusyStreamNodesTakeNoNewQueryButTheirQueriesCanBeEdited) {
  StartWithQueries();
  Measure(0.8, 0.8, {8, 1});
  const allocate::Verdict verdict = AddMany("new", 1).at(0);
  EXPECT_EQ(verdict.kind, Kind::kRefused);
  EXPECT_THAT(verdict.why, HasSubstr("the stream nodes would be 80% busy on 4 cores"));
  EXPECT_EQ(Taken(AddMany("old", kRunning, 1)), kRunning);
  Measure(0.1, 0.1, {8, 1});
  EXPECT_EQ(Taken(AddMany("new", 1)), 1);
}

TEST_F(CpuAdmission, NewcomersArePricedAtTheMeasuredRate) {
  StartWithQueries();
  Measure(0.74, 0.74, {8, 1});
  const int64_t taken = Taken(AddMany("new", 60));
  EXPECT_GT(taken, 0);
  EXPECT_LT(taken, 30);  // At list prices, all would fit.
  // Those have not run yet, and still count.
  EXPECT_EQ(Taken(AddMany("more", 1)), 0);
}

TEST_F(CpuAdmission, NodesThatShareAHostShareItsCores) {
  StartWithQueries();
  Measure(0.1, 0.4, {.cores = 2, .stream_nodes = 4});
  EXPECT_THAT(AddMany("new", 1).at(0).why, HasSubstr("hosts would be 80% busy on 2 cores"));
}

// Their cluster files still list eight more, which have been removed.
TEST_F(CpuAdmission, KnownBugNodesThatHaveLeftAHostTakeNoneOfItsCores) {
  StartWithQueries();
  Measure(0.1, 0.2, {.cores = 2, .stream_nodes = 4});
  ASSERT_EQ(Taken(AddMany("before", 1)), 1);
  Measure(0.1, 0.2, {.cores = 2, .stream_nodes = 12});
  const allocate::Verdict verdict = AddMany("after", 1).at(0);
  KNOWN_BUG(EXPECT_NE(verdict.kind, Kind::kRefused) << verdict.why);
}

TEST_F(CpuAdmission, TheStoreIsPricedByTheResultsOfASecond) {
  cluster_.config.result_microseconds = 400'000;
  StartWithQueries();
  const std::vector<allocate::Verdict> verdicts = AddMany("new", 10);
  EXPECT_EQ(Taken(verdicts), 3);
  EXPECT_THAT(verdicts.back().why, HasSubstr("each member of the store"));
  const std::string rare = "query rare every 60s { packets | reduce n = count() by ip.proto }";
  EXPECT_NE(Change(TestChange(rare)).kind, Kind::kRefused);
}

TEST_F(CpuAdmission, OneBusyWindowRefusesNothing) {
  StartWithQueries();
  Measure(0.1, 0.1);
  Measure(1, 1, {1, 1}, 1);
  EXPECT_EQ(Taken(AddMany("new", 20)), 20);
}

// A node that reports on two windows in one step was busy for all the time between them.
TEST_F(CpuAdmission, NorDoesAPlannersFirstReportIfItIsOfAMoment) {
  StartWithQueries();
  protocol::UsageReport report;
  report.cpu = {1'000, 1'000, 1'000, {1, 1}};
  Node().Receive({protocol::Role::kStream, 0}, report, 0);
  EXPECT_EQ(Taken(AddMany("new", 20)), 20);
}

TEST_F(CpuAdmission, WhereTimeWaitsForComputingNothingIsPriced) {
  cluster_.host.cores = 0;
  cluster_.config.result_microseconds = 1'000'000'000;
  StartWithQueries();
}

}  // namespace
}  // namespace needlepoint::control
