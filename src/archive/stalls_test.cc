// What the history survives when disks, alerts or other planners do not do their part.
#include "archive/test_archives.h"

namespace needlepoint::archive {
namespace {

class StallsTest : public ArchivesTest {};

TEST_F(StallsTest, NothingIsLostWhileEveryDiskHangs) {
  max_bytes_ = 20'000;
  Start();
  Play(20);
  for (auto& planner : planners_) {
    planner->environment.SetLaneTime(kWritingLane, 150 * kLength);
    planner->environment.OffloadApart(
        kWritingLane, [] {}, [] {});
    planner->environment.SetLaneTime(kWritingLane, 0);
  }
  Play(140);
  ASSERT_GT(Floor(), kFirst + 60);
  EXPECT_THAT(Problems(), testing::HasSubstr("does not answer"));
  Play(30);
  for (const int planner : {0, 1, 2}) Restart(planner);
  Play(3);
  ExpectWholeAt(0);
  EXPECT_EQ(Problems(), "");
}

TEST_F(StallsTest, NoResultIsLostWhileTheAlertsStandStill) {
  max_bytes_ = 20'000;
  Start();
  Play(20);
  const std::string cursor = Stored({delivery::kAlertCursorKey}).at(0).value;
  ASSERT_TRUE(database_.Apply({.then = {store::Put(delivery::kAlertCursorKey, "damaged")}}).ok());
  Play(200);
  ASSERT_GT(Floor(), kFirst + 100);
  ASSERT_TRUE(database_.Apply({.then = {store::Put(delivery::kAlertCursorKey, cursor)}}).ok());
  Play(30);
  ExpectWholeAt(0);
}

TEST_F(StallsTest, ALowerKeepHasItsGraceBesideAPlannerOfTheLastRelease) {
  Start();
  Play(60);
  for (const Nanos keep : {kLength, Config().history_keep}) {
    cluster_.config.history_keep = keep;
    for (const int planner : {0, 1}) Restart(planner);
    Play(2);
    // Such a planner writes back only the fields that it knows.
    const auto lineage = nlohmann::json::parse(Stored({"archive/lineage"}).at(0).value);
    nlohmann::json known;
    for (const char* field : {"format", "id", "epoch", "start", "earlier"})
      known[field] = lineage.at(field);
    ASSERT_TRUE(database_.Apply({.then = {store::Put("archive/lineage", known.dump())}}).ok());
    Play(25);
  }
  ExpectWholeAt(0);
}

TEST(ArchiveDisk, LeavesTheStoreItsQuotaAndRoomToStart) {
  constexpr uint64_t kGiB = 1 << 30;
  EXPECT_EQ(BytesToLeaveFree(1'000 * kGiB, 8 * kGiB), 8 * kGiB);
  EXPECT_EQ(BytesToLeaveFree(20 * kGiB, 8 * kGiB), 2 * kGiB);
  EXPECT_GT(BytesToLeaveFree(20 * kGiB, 64 << 20), 192 << 20);
}

}  // namespace
}  // namespace needlepoint::archive
