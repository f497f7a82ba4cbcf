#include "timeline/board.h"

#include <gmock/gmock.h>

#include "protocol/codec.h"
#include "timeline/seal_log.h"

namespace needlepoint::timeline {
namespace {

using protocol::Role;
using testing::ElementsAre;

class BoardTest : public testing::Test {
 protected:
  static constexpr Nanos kLength = 3 * kSecond;

  BoardTest() { board_.Advance(1'000 * kLength); }

  void Seal(uint32_t index, protocol::SealTimes seal) {
    board_.Hear({Role::kSwitch, index}, protocol::WatchPlans{.seals = {{seal}}});
  }

  std::vector<Window> finals_;
  Board board_{kLength,
               [this](const WindowRecords& records) { finals_.push_back(records.window); }};
};

TEST_F(BoardTest, AWindowIsFinalOnceWhenItsReportsAreDue) {
  Seal(0, {.window = 1'000});
  board_.Advance(1'003 * kLength + kReportingTime - 1);
  EXPECT_FALSE(board_.IsFinal(1'000));
  board_.Advance(1'003 * kLength + kReportingTime);
  Seal(1, {.window = 1'000});
  board_.Advance(1'010 * kLength);
  EXPECT_THAT(finals_, ElementsAre(1'000));
  EXPECT_EQ(board_.Find(1'000)->seals.size(), 2);
  board_.Advance((1'001 + kDetailedWindows) * kLength);
  EXPECT_EQ(board_.Find(1'000), nullptr);
}

TEST_F(BoardTest, ASwitchSpeaksOnlyOfItselfAndOfThePresent) {
  for (const Window window : {Window{999}, Window{1'002}, kNever, INT64_MIN}) {
    Seal(0, {.window = window});
    EXPECT_EQ(board_.Find(window), nullptr);
  }
  Seal(0, {.window = 1'000, .switch_index = 7, .sealed = INT64_MIN});
  board_.Hear({Role::kSwitch, 0}, protocol::TimelineReport{.seals = {{1'000, 8}}});
  ASSERT_THAT(board_.Find(1'000)->seals, ElementsAre(testing::Key(0)));
  EXPECT_GT(board_.Find(1'000)->seals.at(0).sealed, INT64_MIN / 1'000);
}

TEST_F(BoardTest, ALargeClusterKeepsFewerWindowsAndLosesNoFinalOne) {
  constexpr size_t kEach = kMostRecords / 2;
  for (Window window = 1'000; window < 1'004; ++window) {
    board_.Advance((window + 1) * kLength);
    protocol::UsageReport usage{.window = window, .timeline = protocol::TimelineReport{}};
    usage.timeline->commits.assign(window < 1'003 ? kEach : 3 * kEach, {.window = window});
    board_.Hear({Role::kStream, 0}, usage);
  }
  EXPECT_THAT(finals_, ElementsAre(1'000, 1'001, 1'002));
  EXPECT_EQ(board_.Find(1'002), nullptr);
  EXPECT_EQ(board_.Find(1'003)->size(), kMostRecords);
}

TEST_F(BoardTest, ItGoesOnAfterTheTimeIsSetBack) {
  Seal(0, {.window = 1'000});
  board_.Advance(500 * kLength);
  EXPECT_EQ(board_.Find(1'000), nullptr);
  Seal(0, {.window = 500});
  board_.Advance(510 * kLength);
  EXPECT_THAT(finals_, ElementsAre(500));
}

TEST(SealLog, TellsEachPlannerOnceInAFewBytes) {
  SealLog log;
  int64_t first = 0;
  int64_t second = 0;
  log.Add({.window = 600'000'000}, 9 * kSecond);
  EXPECT_EQ(log.TakeNews(first).value()[0].cpu, 0);
  EXPECT_FALSE(log.TakeNews(first));
  log.Add({600'000'001, 0, 2 * kSecond, 2 * kSecond, 60'000'000, true, kSecond, kSecond},
          15 * kSecond);
  const auto news = log.TakeNews(first);
  EXPECT_EQ(news.value().at(0).cpu, 6 * kSecond);
  EXPECT_LE(protocol::EncodeMessage(protocol::WatchPlans{.seals = news}).size(), 50);
  for (int i = 0; i < 1'000; ++i) log.Add({.window = i}, 0);
  EXPECT_THAT(log.TakeNews(second).value(), testing::SizeIs(testing::Lt(100)));
}

}  // namespace
}  // namespace needlepoint::timeline
