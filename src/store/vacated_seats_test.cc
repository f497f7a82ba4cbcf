#include "store/vacated_seats.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "runtime/virtual_time.h"
#include "store/memory_store.h"

namespace needlepoint::store {
namespace {

class VacatedSeatsTest : public testing::Test {
 protected:
  using Seats = std::vector<plan::Member>;  // Of one switch.

  // Whether a node that starts on that host, and sees those plans, ignores id 0 in window 150.
  bool Ignores(MemoryDatabase& database, const std::string& host, const std::vector<Seats>& plans) {
    runtime::VirtualEnvironment environment(time_);
    MemoryStore store(environment, database);
    VacatedSeats vacated(store, environment, folder_.path() / host / "file");
    for (const Seats& seats : plans) {
      plan::Members members{.switches = seats};
      members.topology.switches.resize(seats.size(), {"a"});
      vacated.Note(members);
    }
    time_.RunFor(kSecond);
    EXPECT_FALSE(vacated.HadLeft(0, 50));
    return vacated.HadLeft(0, 150);
  }

  const Seats backup_ = {{"old:1"}};
  const Seats moved_ = {{"old:1", {{0, 99}}}, {"new:1", {{100}}}};
  TemporaryFolder folder_;
  runtime::VirtualTime time_{0};
  MemoryDatabase live_;
  MemoryDatabase restored_;
};

TEST_F(VacatedSeatsTest, OneNodeThatSawTheMoveTellsTheOthers) {
  EXPECT_FALSE(Ignores(live_, "x", {backup_, moved_}));
  EXPECT_TRUE(Ignores(restored_, "x", {}));
  EXPECT_TRUE(Ignores(restored_, "x", {backup_}));
  EXPECT_TRUE(Ignores(restored_, "new", {backup_}));
}

TEST_F(VacatedSeatsTest, NothingShowsAMoveOfWhichNoDiskIsLeft) {
  Ignores(live_, "x", {backup_, moved_});
  EXPECT_FALSE(Ignores(restored_, "new", {backup_}));
}

TEST_F(VacatedSeatsTest, TheWindowsUntilTheMoveIsMadeAgainStayUncounted) {
  Ignores(live_, "x", {moved_});
  for (const char* address : {"new:1", "old:1"})
    EXPECT_TRUE(Ignores(restored_, "x", {backup_, {{"old:1", {{0, 199}}}, {address, {{200}}}}}));
}

TEST_F(VacatedSeatsTest, AnOldHostThatJoinsAnewIsNotCounted) {
  Ignores(live_, "x", {{}, moved_});
  const Seats joined = {{"old:1", {{120}}}};
  EXPECT_TRUE(Ignores(restored_, "x", {{}, joined}));
  EXPECT_TRUE(Ignores(restored_, "new", {joined}));
}

TEST_F(VacatedSeatsTest, ASwitchThatJoinsAnewAtItsNewHostCanMoveBack) {
  Ignores(live_, "x", {{}, moved_});
  EXPECT_FALSE(Ignores(restored_, "x", {{}, {{"new:1", {{120}}}}}));
  EXPECT_FALSE(Ignores(restored_, "x", {{{"old:1", {{130}}}, {"new:1", {{120, 129}}}}}));
}

TEST_F(VacatedSeatsTest, AMoveToAFormerSpareIsCountedOnlyIfItWasRequested) {
  Ignores(live_, "x",
          {moved_, {{"old:1", {{0, 99}}}, {"new:1", {{100, 119}}}, {"old:1", {{120}}}}});
  EXPECT_FALSE(Ignores(restored_, "x", {backup_}));
  Seats again = {{"new:1", {{140}}}, {"old:1", {{0, 139}}}};
  EXPECT_TRUE(Ignores(restored_, "x", {again}));
  again[0].requested_from = 140;
  EXPECT_FALSE(Ignores(restored_, "x", {again}));
}

TEST_F(VacatedSeatsTest, ARequestFromBeforeTheBackupVouchesForNothing) {
  Seats backup = backup_;
  backup[0].requested_from = 0;
  Ignores(live_, "x", {backup, moved_});
  EXPECT_TRUE(Ignores(restored_, "x", {backup}));
}

TEST_F(VacatedSeatsTest, ASwitchThatHadMovedBackIsCounted) {
  Ignores(live_, "x",
          {moved_, {{"old:1", {{0, 99}}}, {"new:1", {{100, 119}}}, {"old:1", {{120}}}}});
  EXPECT_FALSE(Ignores(restored_, "x", {backup_}));
}

TEST_F(VacatedSeatsTest, NeitherARemovalNorAnotherSiteIsAMove) {
  Ignores(live_, "x", {{{"old:1", {{0, 99}}}}, {{"old:1", {{0, 99}}}, {"old:1", {{100}}}}});
  EXPECT_FALSE(Ignores(restored_, "x", {backup_}));
}

}  // namespace
}  // namespace needlepoint::store
