#include "timeline/run_timer.h"

#include <gmock/gmock.h>

namespace needlepoint::timeline {
namespace {

using testing::ElementsAre;

class RunTimerTest : public testing::Test {
 protected:
  void Ask(Nanos now, std::vector<uint32_t> switches) {
    timer_.BeginRound(now);
    for (const uint32_t index : switches) timer_.Asked(index);
    timer_.WaitForRound(now);
  }
  Waits End(Nanos now) {
    times_ = timer_.End(now);
    Waits waits;
    std::ranges::copy(times_.waits, waits.all.begin());
    return waits;
  }

  RunTimer timer_{-150, kNever};
  protocol::RunTimes times_;
};

TEST_F(RunTimerTest, SplitsEachRoundAtHalfItsAnswers) {
  Ask(-140, {0, 1, 2, 3});
  for (const auto& [now, index] : {std::pair(40, 2), {50, 0}, {60, 3}, {90, 1}})
    timer_.Heard(now, index);
  Ask(95, {});
  Ask(95, {2, 3});
  timer_.Heard(175, 2);
  timer_.Heard(185, 3);
  const Waits waits = End(187);
  EXPECT_EQ(waits[Wait::kFirstHalf], 50);
  EXPECT_EQ(waits[Wait::kLaterHalves], 80);
  EXPECT_EQ(waits[Wait::kOtherHalves], 40 + 10);
  EXPECT_EQ(waits[Wait::kComputing], 5 + 2);
  EXPECT_EQ(times_.asked, -140);
  EXPECT_EQ(times_.rounds, 2);
  EXPECT_EQ(times_.questions, 6);
  EXPECT_THAT(times_.first_answers, ElementsAre(50, 90, 90));
  EXPECT_THAT(times_.last, testing::Optional(testing::FieldsAre(1, 40, true)));
}

TEST_F(RunTimerTest, ASwitchThatNeverAnswersIsLast) {
  Ask(0, {0, 1, 2});
  timer_.Heard(40, 0);
  timer_.Heard(50, 1);
  timer_.WaitFor(600, Wait::kSlowSwitches);
  timer_.Blame(2'000, 2);
  EXPECT_EQ(End(2'000)[Wait::kSlowSwitches], 1'400);
  EXPECT_THAT(times_.first_answers, ElementsAre(50));
  EXPECT_THAT(times_.last, testing::Optional(testing::FieldsAre(2, 1'950, false)));
}

TEST_F(RunTimerTest, ASwitchIsNotBlamedForTheWaitForItsCredit) {
  Ask(0, {0, 1});
  timer_.WaitFor(0, Wait::kBudget);
  timer_.Heard(40, 0);
  timer_.WaitForRound(1'000);
  timer_.Heard(1'080, 1);
  EXPECT_EQ(End(1'080)[Wait::kBudget], 1'000);
  EXPECT_EQ(times_.last.value().behind, 80);
}

TEST_F(RunTimerTest, ALateStartCountsAndAClockThatStepsBackDoesNot) {
  timer_ = RunTimer(1'200, kNever);
  Ask(1'200, {0});
  timer_.Heard(900, 0);
  const Waits waits = End(1'300);
  EXPECT_EQ(waits[Wait::kStart], 1'200);
  EXPECT_EQ(waits[Wait::kFirstHalf], 0);
  EXPECT_EQ(waits[Wait::kComputing], 100);
}

}  // namespace
}  // namespace needlepoint::timeline
