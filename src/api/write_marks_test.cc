#include "api/write_marks.h"

#include <gtest/gtest.h>

namespace needlepoint::api {
namespace {

// In second N, the row of window N is written, which was committed at revision N + 1.
class WriteMarksTest : public testing::Test {
 protected:
  void WriteUntil(int64_t end, int64_t step = 1) {
    for (; next_ < end; next_ += step) {
      marks_.Note({.low = next_, .done = next_, .through = next_ + 1, .window = next_},
                  {std::to_string(next_)}, next_ * kSecond);
    }
  }

  // As a new leader finds it, if the database has the rows from `first` and before `end`.
  std::optional<delivery::Position> RewindFor(int64_t first, int64_t end) const {
    WriteMarks recalled = WriteMarks::Parse(marks_.ToString());
    const auto has_row = [=](const WriteMarks::RowKey& key) {
      return std::stol(key[0]) >= first && std::stol(key[0]) < end;
    };
    EXPECT_EQ(recalled.Check(has_row, next_ * kSecond), absl::OkStatus());
    return recalled.TakeRewind();
  }

  WriteMarks marks_;
  int64_t next_ = 0;
};

TEST_F(WriteMarksTest, AllThatWasLostIsWrittenAgainAndNotMuchMore) {
  WriteUntil(100'000);
  EXPECT_LT(marks_.ToString().size(), 1'000);
  for (const int64_t lost : {1, 2, 9, 60, 700, 5'000}) {
    const delivery::Position rewind = RewindFor(0, next_ - lost).value_or(delivery::Position{});
    EXPECT_LE(rewind.done, next_ - lost);
    EXPECT_LE(rewind.Oldest(), next_ - lost);
    EXPECT_GE(rewind.done, next_ - 4 * lost - 11) << lost;
  }
}

TEST_F(WriteMarksTest, TheVeryFirstRowCanBeLost) {
  next_ = 50;
  WriteUntil(51);
  EXPECT_EQ(RewindFor(0, 0).value_or(delivery::Position{}).done, 50);
}

TEST_F(WriteMarksTest, OldRowsMayBeDeleted) {
  WriteUntil(100'000, 10);
  EXPECT_FALSE(RewindFor(99'900, kNever).has_value());
  EXPECT_GE(RewindFor(0, 0).value_or(delivery::Position{}).done, next_ - 3'600);
  next_ += 4'000;
  EXPECT_FALSE(RewindFor(0, 0).has_value());
}

TEST_F(WriteMarksTest, WhatAnEarlierReleaseNotedGivesNoMarks) {
  for (const char* text : {"", "allowed", "[[1]]"})
    EXPECT_EQ(WriteMarks::Parse(text).ToString(), "[]");
}

}  // namespace
}  // namespace needlepoint::api
