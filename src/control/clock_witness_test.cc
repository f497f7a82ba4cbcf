// A cold start: the store and planners are up, and no switch or stream node is.
#include "planner/test_planners.h"

namespace needlepoint::control {
namespace {

constexpr Nanos kHour = 3'600 * kSecond;

class ColdStartTest : public planner::PlannersTest {
 protected:
  ColdStartTest() { Start(); }
  void SetClockError(int planner, Nanos error) {
    planners_[planner]->environment.SetClockError(error);
  }
  absl::StatusOr<Answer> Add(const std::string& name, int planner) {
    return Submit({.changes = {TestChange(TestSource(name))}}, planner);
  }
};

TEST_F(ColdStartTest, APlannerThatIsAheadOfTheOthersSchedulesNothing) {
  SetClockError(0, kHour);
  EXPECT_TRUE(absl::IsUnavailable(Add("a", 0).status()));
  planners_[2].reset();
  EXPECT_TRUE(absl::IsUnavailable(Add("a", 0).status()));
  EXPECT_LE(Add("b", 1).value().from, kFirst + 2);
}

TEST_F(ColdStartTest, OnePlannerThatIsBehindDoesNotStopChanges) {
  SetClockError(0, -kHour / 2);
  EXPECT_LE(Add("a", 1).value().from, kFirst + 2);
  planners_[2].reset();
  EXPECT_LE(Add("b", 0).value().from, kFirst + 2);
}

TEST_F(ColdStartTest, ResultsCountForMoreThanOtherPlanners) {
  SetClockError(1, -kHour / 2);
  SetClockError(2, -kHour / 2);
  Node().Receive({protocol::Role::kStream}, protocol::UsageReport{kFirst}, 0);
  EXPECT_LE(Add("a", 0).value().from, kFirst + 2);
}

TEST_F(ColdStartTest, APlannerThatIsAloneTakesChanges) {
  planners_[1].reset();
  planners_[2].reset();
  EXPECT_LE(Add("a", 0).value().from, kFirst + 2);
}

TEST_F(ColdStartTest, KnownBugARightPlannerTakesChangesBesideOneSlowOne) {
  SetClockError(0, -kHour / 2);
  planners_[2].reset();
  EXPECT_TRUE(Add("a", 1).ok());
}

TEST_F(ColdStartTest, KnownBugAFastPlannerThatWasAlonePutsOffNoLaterChange) {
  planners_[1].reset();
  planners_[2].reset();
  SetClockError(0, kHour);
  Add("a", 0).IgnoreError();
  SetClockError(0, 0);
  EXPECT_LE(Add("b", 0).value().from, kFirst + 2);
}

}  // namespace
}  // namespace needlepoint::control
