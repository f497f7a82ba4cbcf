#include "api/board_feeder.h"

#include "planner/test_planners.h"

namespace needlepoint::api {
namespace {

class BoardFeederTest : public planner::PlannersTest {
 protected:
  static delivery::SharedRecord RecordOf(const std::string& query, Window window, uint32_t rows) {
    query::Result result = control::TestResult(query, window);
    for (uint32_t i = 0; i < rows; ++i) result.rows.push_back({Prefix::V4(i), 1});
    return std::make_shared<const delivery::Record>(
        delivery::Record{.window = window, .query = query, .lines = {query::FormatResult(result)}});
  }
};

TEST_F(BoardFeederTest, ALargeResultHoldsUpNeitherTheLoopNorSmallOnes) {
  Start();
  time_.RunFor(kLength);
  ResultBoard board;
  BoardFeeder feeder(Node().context(), board);
  feeder.NoteEarlier(RecordOf("a", kFirst - 1, 10'000));
  feeder.Note(RecordOf("a", kFirst, 10'000));
  feeder.Note(RecordOf("a", kFirst + 1, 1));
  size_t entered = 0;
  feeder.WhenEntered([&] { entered = board.queries.at("a").recent.size(); });
  EXPECT_EQ(board.exact, 1);

  time_.RunFor(kLength);
  EXPECT_EQ(entered, 3);
  EXPECT_EQ(board.exact, 2);
  EXPECT_EQ(board.queries.at("a").latest.rows, 1);
}

TEST(ResultBoard, ASwitchThatOnlyALongWindowLacksIsNotMissingNow) {
  ResultBoard board;
  const auto note = [&](const char* query, Window window, Nanos length, const char* missing) {
    const delivery::Record record{.window = window, .query = query};
    board.Note({.record = std::make_shared<delivery::Record>(record),
                .length = length,
                .missing = {missing}},
               3 * kSecond);
  };
  note("long", 19, 60 * kSecond, "a");
  EXPECT_EQ(board.MissingSwitches(), std::vector<std::string>{"a"});
  note("short", 38, 0, "b");
  note("long", 39, 60 * kSecond, "a");
  EXPECT_EQ(board.MissingSwitches(), std::vector<std::string>{"b"});
}

}  // namespace
}  // namespace needlepoint::api
