#include "deploy/history_folder.h"

#include <gtest/gtest.h>

#include "base/file.h"

namespace needlepoint::deploy {
namespace {

class HistoryFolderTest : public testing::Test {
 protected:
  HistoryFolderTest() {
    for (const uint16_t port : {1, 2, 3}) cluster_.planners.push_back({{"127.0.0.1", port}});
  }

  HistoryFolder Find(uint32_t planner) {
    return HistoryFolder::Find(cluster_, planner, dir_.path()).value();
  }
  std::string Start(uint32_t planner) {
    const HistoryFolder folder = Find(planner);
    EXPECT_EQ(folder.Mark(), absl::OkStatus());
    return folder.path.filename();
  }

  TemporaryFolder dir_;
  ClusterFile cluster_{.id = "real"};
};

TEST_F(HistoryFolderTest, AnotherClustersIsRefusedAndNeverCleared) {
  Start(0);
  const ClusterFile trial{.id = "trial", .planners = cluster_.planners};
  ClearHistoryFolders(trial, {0}, dir_.path());
  EXPECT_TRUE(absl::IsInvalidArgument(HistoryFolder::Find(trial, 0, dir_.path()).status()));
  ClearHistoryFolders(cluster_, {}, dir_.path());
  EXPECT_TRUE(std::filesystem::is_empty(dir_.path()));
}

TEST_F(HistoryFolderTest, ADamagedMarkLeavesItToTheStoreWhoseItIs) {
  const HistoryFolder folder = Find(0);
  Start(0);
  ASSERT_TRUE(ReplaceFile(folder.path / "old.segment", "").ok());
  std::string flipped = folder.mark;
  flipped[flipped.find("real")] ^= 4;
  for (const std::string& mark : {flipped, std::string()}) {
    ASSERT_TRUE(ReplaceFile(folder.path / "owner", mark).ok());
    const auto found = HistoryFolder::Find(cluster_, 0, dir_.path());
    ASSERT_EQ(found.status(), absl::OkStatus());
    EXPECT_EQ(found->path, folder.path);
    EXPECT_TRUE(found->in_doubt);
  }
}

TEST_F(HistoryFolderTest, ItFollowsItsPlannerThroughTheClusterFile) {
  EXPECT_EQ(Start(1), "history-1");
  cluster_.planners.erase(cluster_.planners.begin());
  EXPECT_EQ(Start(1), "history-3");
  EXPECT_EQ(Start(0), "history-1");
}

TEST_F(HistoryFolderTest, TwoOnOneHostAreInOnePlace) {
  cluster_.planners[2].address.host = "other";
  const std::vector<std::string> places = ArchivePlaces(cluster_);
  EXPECT_EQ(places.at(0), places.at(1));
  EXPECT_NE(places.at(0), places.at(2));
}

TEST_F(HistoryFolderTest, APlannerKeepsItAtANewAddress) {
  Start(2);
  cluster_.planners[2].address.port = 9;
  EXPECT_EQ(Start(0), "history-0");
  EXPECT_EQ(Start(2), "history-2");
}

TEST_F(HistoryFolderTest, OneWithoutAMarkIsTakenOverOnlyIfItsPlannerCannotRunHere) {
  ASSERT_TRUE(MakeFolder(dir_.path() / "history-2").ok());
  ASSERT_TRUE(ReplaceFile(dir_.path() / "history-2" / "old.segment", "").ok());
  EXPECT_EQ(Find(1).path.filename(), "history-1");
  cluster_.planners.erase(cluster_.planners.begin());
  EXPECT_EQ(Find(1).path.filename(), "history-2");
  EXPECT_TRUE(Find(1).in_doubt);
}

}  // namespace
}  // namespace needlepoint::deploy
