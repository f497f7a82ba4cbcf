// Which window a change gets while clocks are wrong.
#include "planner/test_planners.h"

namespace needlepoint::planner {
namespace {

constexpr Nanos kHour = 3'600 * kSecond;

class TimeKeeperTest : public PlannersTest {
 protected:
  absl::StatusOr<control::Answer> Add(const std::string& name, int planner) {
    return Submit({.changes = {control::TestChange(control::TestSource(name))}}, planner);
  }
  void ExpectStartsSoon(const std::string& name, int planner) {
    const absl::StatusOr<control::Answer> answer = Add(name, planner);
    ASSERT_TRUE(answer.ok()) << answer.status();
    EXPECT_THAT(answer->from - time_.Now() / kLength, testing::AnyOf(1, 2));
  }
  void ExpectRefused(const std::string& name, int planner) {
    EXPECT_TRUE(absl::IsUnavailable(Add(name, planner).status()));
  }
  void Boot(uint32_t planner, Nanos clock_error) {
    clock_errors_[planner] = clock_error;
    Restart(planner);
  }
};

TEST_F(TimeKeeperTest, APlannersOwnClockDoesNotMatter) {
  clock_errors_ = {kHour, -kHour / 2, 0};
  Start();
  time_.RunFor(10 * kLength);
  planners_[2]->environment.SetClockError(kHour);
  for (int i = 0; i < 3; ++i) ExpectStartsSoon(fmt::format("q{}", i), i);
}

TEST_F(TimeKeeperTest, OneSwitchThatSharesItsErrorDoesNotVouchForAClock) {
  clock_errors_[0] = switch_clock_errors_[0] = kHour;
  silent_switches_ = {1};
  Start();
  time_.RunFor(kLength);
  ExpectRefused("a", 0);
  silent_switches_.clear();
  ExpectRefused("a", 0);
}

TEST_F(TimeKeeperTest, DrainedSwitchesHaveNoSay) {
  Start();
  ASSERT_TRUE(Submit({.drain = {"ams-1", "fra-1"}}).ok());
  time_.RunFor(2 * kLength);
  switch_clock_errors_ = {{0, kHour}, {1, kHour}};
  Boot(1, kHour);
  time_.RunFor(2 * kLength);
  ExpectRefused("a", 1);
  ExpectStartsSoon("a", 0);
  EXPECT_TRUE(Submit({.undrain = {"fra-1"}}).ok());
}

TEST_F(TimeKeeperTest, AnOutageOfTheStoreIsNoSignThatThePlannersAreGone) {
  Start();
  time_.RunFor(2 * kLength + kSecond / 2);
  switch_clock_errors_ = {{0, kHour}, {1, kHour}};
  Boot(0, kHour);
  time_.RunFor(kLength);
  for (const auto& planner : planners_) planner->store.cut_off = true;
  time_.RunFor(kLength);
  planners_[0]->store.cut_off = false;
  time_.RunFor(kSecond / 3);
  for (const auto& planner : planners_) planner->store.cut_off = false;
  ExpectRefused("a", 0);
  ExpectStartsSoon("a", 1);
}

TEST_F(TimeKeeperTest, AStepPutsOffNoLaterChangeThoughNoSwitchEverAnswers) {
  silent_switches_ = {0, 1};
  Start();
  planners_[0]->environment.SetClockError(kHour);
  planners_[1]->environment.SetClockError(-kHour / 2);
  ExpectRefused("a", 0);
  ExpectStartsSoon("a", 2);
  planners_[1].reset();
  planners_[2].reset();
  ExpectRefused("b", 0);
  planners_[0]->environment.SetClockError(0);
  ExpectStartsSoon("b", 0);
}

// The store and planners are up, and no switch or stream node is.
class ColdStartTest : public TimeKeeperTest {
 protected:
  ColdStartTest() {
    silent_switches_ = {0, 1};
    Start();
    time_.RunFor(10 * kLength);
  }
};

TEST_F(ColdStartTest, APlannerThatIsAheadOfTheOthersSchedulesNothing) {
  Boot(0, kHour);
  ExpectRefused("a", 0);
  planners_[2].reset();
  time_.RunFor(kLength);
  ExpectRefused("a", 0);
  ExpectStartsSoon("b", 1);
}

TEST_F(ColdStartTest, ARightPlannerTakesChangesBesideOneSlowOne) {
  Boot(0, -kHour / 2);
  planners_[2].reset();
  ExpectRefused("a", 0);
  ExpectStartsSoon("a", 1);
}

TEST_F(ColdStartTest, APlannerThatIsAloneTakesChanges) {
  planners_[1].reset();
  planners_[2].reset();
  ExpectStartsSoon("a", 0);
}

TEST_F(ColdStartTest, AFastPlannerThatWasAlonePutsOffNoLaterChange) {
  planners_[1].reset();
  planners_[2].reset();
  Boot(0, kHour);
  Add("a", 0).IgnoreError();
  time_.RunFor(kLength);
  planners_[0]->environment.SetClockError(0);
  silent_switches_.clear();
  ExpectStartsSoon("b", 0);
}

TEST_F(ColdStartTest, AfterALongStopChangesWaitForMostSwitchesOrAnOperator) {
  for (auto& planner : planners_) planner.reset();
  time_.RunFor(kHour);
  Boot(0, 0);
  time_.RunFor(kLength);
  ExpectRefused("a", 0);
  EXPECT_THAT(Node().TimeProblem(), testing::HasSubstr("needlepoint set-time"));
  Node().Receive({protocol::Role::kSwitch}, protocol::SetTime{time_.Now()}, 0);
  Node().Receive({protocol::Role::kConductor}, protocol::SetTime{time_.Now() + kHour}, 0);
  ExpectRefused("a", 0);
  Node().Receive({protocol::Role::kConductor}, protocol::SetTime{time_.Now()}, 0);
  ExpectStartsSoon("a", 0);
  EXPECT_EQ(Node().TimeProblem(), "");
}

}  // namespace
}  // namespace needlepoint::planner
