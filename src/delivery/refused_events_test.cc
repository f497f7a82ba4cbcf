#include "delivery/refused_events.h"

#include <gmock/gmock.h>

namespace needlepoint::delivery {
namespace {

using testing::Pointee;

const std::string kRefusedStart = R"({"event":"start","id":"a"})";
const std::string kRefusedEnd = R"({"event":"end","id":"a"})";

TEST(RefusedEventsTest, OneThatIsStillRefusedAfterAWeekIsGivenUp) {
  RefusedEvents refused;
  refused.NoteRefused(kRefusedStart, 0);
  for (const int late : {0, 1}) {
    refused.BeginRound();
    ASSERT_THAT(refused.Next(""), Pointee(kRefusedStart));
    EXPECT_EQ(refused.NoteRefused(kRefusedStart, kRefusedEventLife + late), late);
  }
  EXPECT_TRUE(refused.kept().empty());
}

TEST(RefusedEventsTest, AReceiverThatWasAwayIsOfferedTheEarlierEventAgain) {
  RefusedEvents refused;
  refused.NoteRefused(kRefusedStart, 0);
  ASSERT_THAT(refused.Next(kRefusedEnd), Pointee(kRefusedStart));
  refused.NoteRefused(kRefusedStart, 0);
  ASSERT_EQ(refused.Next(kRefusedEnd), nullptr);
  refused.NoteFailure();
  EXPECT_THAT(refused.Next(kRefusedEnd), Pointee(kRefusedStart));
}

TEST(RefusedEventsTest, ATryOfAnAlertEndsAfterTwoRefusalsAndLosesNothing) {
  RefusedEvents refused;
  std::vector<std::string> lines(50);
  for (size_t i = 0; i < lines.size(); ++i) {
    lines[i] = R"({"event":"update","id":"a","window":)" + std::to_string(i) + "}";
    refused.NoteRefused(lines[i], 0);
  }
  const auto post = [&](bool is_taken) {
    std::vector<std::string> posted;
    while (const std::string* line = refused.Next(kRefusedEnd)) {
      posted.push_back(*line);
      is_taken ? refused.NoteTaken(posted.back()) : refused.NoteRefused(posted.back(), 0);
    }
    return posted;
  };
  EXPECT_THAT(post(false), testing::ElementsAre(lines.front(), lines.back()));
  refused.BeginRound();
  EXPECT_EQ(post(true), lines);
}

}  // namespace
}  // namespace needlepoint::delivery
