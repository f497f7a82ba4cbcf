#include "planner/rewind.h"

#include "planner/test_planners.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::planner {
namespace {

using control::PutResults;
using control::TestResult;

class RewindTest : public PlannersTest {
 protected:
  static constexpr Window kLeap = 2'400;

  Window Now() const { return time_.Now() / kLength; }
  void BootAll(Window ahead) {
    for (uint32_t i = 0; i < planners_.size(); ++i) {
      clock_errors_[i] = switch_clock_errors_[i] = ahead * kLength;
      Restart(i);
    }
    time_.RunFor(2 * kLength);
  }
  void Add(const std::string& name) { Change(control::TestChange(control::TestSource(name))); }
  Dated Read() { return Dated::Decode(database_.Apply(Dated::Reads()).value()).value(); }

  RewindStep NextStep(Window present) {
    const control::SharedSnapshot latest = Latest();
    return Rewind(Read(), *latest, present, ++seeds_).value();
  }
  bool Apply(const RewindStep& step) {
    for (const store::Txn& txn : step.writes.body) EXPECT_TRUE(database_.Apply(txn).ok());
    return database_.Apply(step.writes.commit).value().succeeded;
  }
  // Returns the steps that it took.
  int RewindTo(Window present) {
    for (int steps = 1;; ++steps) {
      const RewindStep step = NextStep(present);
      EXPECT_TRUE(Apply(step));
      if (!step.is_last && steps < 10) continue;
      EXPECT_TRUE(database_.Apply({.then = {timekeeping::StoredTime{time_.Now()}.Put()}}).ok());
      BootAll(0);
      return steps;
    }
  }
};

TEST_F(RewindTest, KeepsThePastAndEveryChangeAndTakesBackTheFuture) {
  constexpr int kQueries = 150;  // More than one transaction takes.
  Start();
  Add("q0");
  Add("removed");
  time_.RunFor(3 * kLength);
  for (int i = 0; i < kQueries; ++i) {
    PutResults(database_, {TestResult(fmt::format("q{}", i), kFirst + 1)}, kFirst + 2);
  }
  BootAll(kLeap);
  Add("added");
  Change({"removed"});
  ASSERT_TRUE(Submit({.drain = {"ams-1"}}).ok());
  const Window ahead = Now() + kLeap;
  for (int i = 0; i < kQueries; ++i) {
    control::PutRepeated(database_, kFirst + 2, TestResult(fmt::format("q{}", i), ahead - 1),
                         kLength);
  }
  PutResults(database_, {TestResult("q0", ahead, {{"192.0.2.1", 1'000}})}, ahead);
  time_.RunFor(kLength);
  ASSERT_EQ(Stored(delivery::kEventLog.keys.From(ahead)).size(), 1);
  const Window present = Now();
  EXPECT_EQ(Read().WindowsAhead(present), ahead + 1 - present);

  EXPECT_GT(RewindTo(present), 2);
  EXPECT_EQ(Read().WindowsAhead(present), 0);
  EXPECT_EQ(Stored(store::kResults.From(0)).size(), kQueries);
  EXPECT_TRUE(Stored(delivery::kEventLog.keys.From(0)).empty());
  const store::Cursors cursors = control::TestCursors(database_);
  EXPECT_EQ(cursors.settled, kFirst + 2);
  for (const auto& [query, cursor] : cursors.by_query) EXPECT_EQ(cursor.last, kFirst + 1) << query;
  const allocate::Allocation plan = *Latest()->plan;
  EXPECT_EQ(plan.from, present + 1);
  EXPECT_EQ(control::FindQuery(plan, "added")->first_window, present + 1);
  const allocate::AllocatedQuery* removed = control::FindQuery(plan, "removed");
  EXPECT_TRUE(removed == nullptr || removed->last_window == present);
  EXPECT_EQ(plan.DrainedIn(present + 1).size(), 1);

  // The alert that began in the future ends, and another begins.
  for (Window window = kFirst + 2; window < kFirst + 9; ++window) {
    PutResults(database_, {TestResult("q0", window, {{"192.0.2.2", 1'000}})}, window);
  }
  time_.RunFor(2 * kLength);
  std::vector<std::string> events;
  for (const store::Entry& entry : Stored(delivery::kEventLog.keys.From(0))) {
    std::ranges::copy(delivery::kEventLog.Decode(entry).value().lines, std::back_inserter(events));
  }
  using testing::AllOf, testing::HasSubstr;
  EXPECT_THAT(events,
              testing::UnorderedElementsAre(AllOf(HasSubstr("\"start\","), HasSubstr("192.0.2.2")),
                                            AllOf(HasSubstr("\"end\","), HasSubstr("192.0.2.1"))));
}

TEST_F(RewindTest, WorksAfterThePastHasExpired) {
  cluster_.config.retention = 2 * kLength;
  Start();
  BootAll(kLeap);
  Add("q");
  for (int i = 0; i < 30; ++i) {
    PutResults(database_, {TestResult("q", Now() + kLeap)}, Now() + kLeap);
    time_.RunFor(kLength);
  }
  const Window present = Now();
  ASSERT_GT(Read().heads.front().from, present);
  RewindTo(present);
  EXPECT_EQ(control::TestCursors(database_).floor, present);
  EXPECT_EQ(Latest()->head.from, present);
  EXPECT_EQ(control::FindQuery(*Latest()->plan, "q")->first_window, present + 1);
}

TEST_F(RewindTest, AStepFailsIfAResultCameAfterItsReading) {
  Start();
  const RewindStep step = NextStep(Now());
  PutResults(database_, {TestResult("q", Now() + kLeap)});
  EXPECT_FALSE(Apply(step));
}

}  // namespace
}  // namespace needlepoint::planner
