#include "node/seat_memory.h"

#include <gtest/gtest.h>

#include "base/file.h"

namespace needlepoint::node {
namespace {

// The switch moves in window 50, after a backup.
class SeatMemoryTest : public testing::Test {
 protected:
  bool Notes(SeatMemory& memory, const std::string& address, const plan::Members& members,
             const std::string& epoch) {
    const Window from = members.switches.back().terms.back().first;
    return memory.Note({"cluster", "s", address}, members, from, 100, epoch).ok();
  }

  const plan::Members saved_{.topology = {.switches = {{"s", 0}}}, .switches = {{"old:1"}}};
  plan::Members moved_{.topology = {.switches = {{"s", 0}, {"s", 0}}},
                       .switches = {{"old:1", {{0, 49}}}, {"new:1", {{50}}}}};
  const TemporaryFolder dir_;
  SeatMemory memory_{dir_.path()};
  SeatMemory restarted_{dir_.path()};
};

TEST_F(SeatMemoryTest, TheNewHostAsksForItsPlaceBack) {
  EXPECT_TRUE(Notes(memory_, "new:1", saved_, "first"));
  EXPECT_FALSE(memory_.Returns());
  EXPECT_TRUE(Notes(memory_, "new:1", moved_, "first"));
  EXPECT_TRUE(Notes(memory_, "new:1", saved_, "second"));
  EXPECT_TRUE(memory_.Returns());
  EXPECT_TRUE(Notes(restarted_, "new:1", saved_, "second"));
  EXPECT_FALSE(restarted_.Returns());
}

TEST_F(SeatMemoryTest, TheOldHostStaysOutEvenAfterARestart) {
  EXPECT_TRUE(Notes(memory_, "old:1", moved_, "first"));
  EXPECT_FALSE(Notes(memory_, "old:1", saved_, "second"));
  EXPECT_FALSE(Notes(restarted_, "old:1", saved_, "second"));
}

TEST_F(SeatMemoryTest, TheOldProcessEndsThoughTheNewOneHasAlreadyReturned) {
  EXPECT_TRUE(Notes(memory_, "old:1", moved_, "first"));
  plan::Members returned = moved_;
  returned.switches = {{"old:1", {{0, 69}}}, {"new:1", {{70}}}};
  for (int asked = 0; asked < 2; ++asked) EXPECT_FALSE(Notes(memory_, "old:1", returned, "second"));
  EXPECT_TRUE(Notes(restarted_, "old:1", returned, "second"));
  EXPECT_FALSE(Notes(restarted_, "old:1", saved_, "third"));
}

TEST_F(SeatMemoryTest, TheOldHostGoesOnIfTheRestoredStoreKnowsOfTheMove) {
  EXPECT_TRUE(Notes(memory_, "old:1", moved_, "first"));
  EXPECT_TRUE(Notes(memory_, "old:1", moved_, "second"));
}

TEST_F(SeatMemoryTest, AMoveThatIsTakenBackBeforeItBeginsIsNoRestore) {
  EXPECT_TRUE(Notes(memory_, "old:1", moved_, "first"));
  EXPECT_TRUE(Notes(memory_, "old:1", saved_, "first"));
  EXPECT_TRUE(Notes(restarted_, "old:1", saved_, "second"));
}

TEST_F(SeatMemoryTest, AMoveBackIsRememberedInPlaceOfTheMoveAway) {
  EXPECT_TRUE(Notes(memory_, "old:1", moved_, "first"));
  plan::Members back = moved_;
  back.topology.switches.push_back({"s", 0});
  back.switches[1].terms = {{50, 69}};
  back.switches.push_back({"old:1", {{70}}});
  EXPECT_TRUE(Notes(memory_, "old:1", back, "first"));
  EXPECT_TRUE(Notes(memory_, "old:1", moved_, "second"));
  EXPECT_TRUE(memory_.Returns());
  EXPECT_TRUE(Notes(restarted_, "old:1", saved_, "third"));
}

}  // namespace
}  // namespace needlepoint::node
