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

}  // namespace
}  // namespace needlepoint::delivery
