// What the history survives when disks, alerts or other planners do not do their part.
#include "archive/begun_by.h"
#include "archive/test_archives.h"
#include "base/file.h"
#include "base/time_format.h"
#include "net/test_users.h"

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

TEST_F(StallsTest, PlannersThatHaveJustStartedSayThatOneCopyIsLeft) {
  Start();
  Play(40);
  for (const int planner : {1, 2}) {
    DiskOf(planner).files.clear();
    DiskOf(planner).full = true;
  }
  for (const int planner : {0, 1, 2}) Restart(planner);
  Play(2);
  EXPECT_THAT(Problems(), testing::HasSubstr("Too few planners"));
}

TEST(BegunBy, NamesALaterLossThatMayHaveHeldTheCoveringResult) {
  const auto lost_beside = [](Window first, Window last) {
    HistoryPage page;
    page.lines = {
        fmt::format(R"({{"window":{},"start":"{}"}})", last, FormatInstant(first * kSecond))};
    page.lost += Span(1'900, 2'100);
    KeepBegunBy(1'500, /*events=*/false, kSecond, page);
    return length(page.lost);
  };
  EXPECT_EQ(lost_beside(0, 999), 200);
  EXPECT_EQ(lost_beside(1'400, 1'599), 0);
}

TEST(ArchiveDisk, ListsNoSegmentThatItMayNotRead) {
  if (!net::AsAnotherUser::Possible()) GTEST_SKIP() << "needs root";
  const TemporaryFolder folder;
  std::filesystem::permissions(folder.path(), std::filesystem::perms::all);
  ASSERT_TRUE(ReplaceFile(folder.path() / "open.segment", "").ok());
  std::filesystem::permissions(folder.path() / "open.segment", std::filesystem::perms::all);
  ASSERT_TRUE(ReplaceFile(folder.path() / "roots.segment", "", Readers::kOwner).ok());
  const net::AsAnotherUser user;
  if (!ReadFile(folder.path() / "open.segment", 1).ok()) GTEST_SKIP() << "needs a public TMPDIR";
  EXPECT_EQ(OpenFolder(folder.path(), 0)->List().value(), (Disk::Sizes{{"open.segment", 0}}));
}

TEST(ArchiveDisk, LeavesTheStoreItsQuotaAndRoomToStart) {
  constexpr uint64_t kGiB = 1 << 30;
  EXPECT_EQ(BytesToLeaveFree(1'000 * kGiB, 8 * kGiB, kGiB), 8 * kGiB);
  EXPECT_EQ(BytesToLeaveFree(20 * kGiB, 8 * kGiB, kGiB), 2 * kGiB);
  EXPECT_GT(BytesToLeaveFree(20 * kGiB, 64 << 20, kGiB), 192 << 20);
}

TEST(ArchiveDisk, ASmallArchiveLeavesNineTenthsOfTheRoomAndRoomToStart) {
  constexpr uint64_t kGiB = 1 << 30;
  EXPECT_EQ(BytesToLeaveFree(1'000 * kGiB, 8 * kGiB, 300 << 20), uint64_t{2'700} << 20);
  EXPECT_GT(BytesToLeaveFree(1'000 * kGiB, 8 * kGiB, 0), 192 << 20);
}

}  // namespace
}  // namespace needlepoint::archive
