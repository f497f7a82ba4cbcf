#include "etcd/etcd_folder.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "net/trace_clock.h"

namespace needlepoint::etcd {
namespace {

namespace fs = std::filesystem;

class EtcdFolderTest : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(wal_); }

  const TemporaryFolder folder_;
  const EtcdOptions options_{
      .cluster_id = "ours", .members = std::vector<EtcdMember>(3), .folder = folder_.path()};
  const fs::path wal_ = options_.DataFolder() / "member" / "wal";
  const fs::path segment_ = wal_ / "0000000000000000-0000000000000000.wal";
};

TEST_F(EtcdFolderTest, ARestoreUnderAClockThatWasAheadPrecedesLaterChanges) {
  constexpr Nanos kAgo = 5 * kSecond;
  const Nanos began = net::WallNow() - kAgo;
  const Nanos since_boot = SinceBoot() - kAgo;
  ASSERT_TRUE(MarkRestored(options_, began, since_boot).ok());
  EXPECT_EQ(RestoredAt(options_).value().time, began);
  ASSERT_TRUE(MarkRestored(options_, began + 3'600 * kSecond, since_boot).ok());
  const Nanos corrected = RestoredAt(options_).value().time;
  EXPECT_LT(corrected, net::WallNow() - kAgo / 2);
  EXPECT_GT(corrected, began - 600 * kSecond);
}

TEST_F(EtcdFolderTest, ARestoreInAnEarlierBootMayPrecedeAnyChange) {
  const Nanos marked = net::WallNow() - SinceBoot() - 60 * kSecond;
  const std::string mark = fmt::format("{} 1 1 1 another-boot", marked);
  ASSERT_TRUE(ReplaceFile(options_.DataFolder() / "restored", mark).ok());
  EXPECT_EQ(RestoredAt(options_).value().time, 0);
  EXPECT_TRUE(RestoredAt(options_).value().is_guess);
}

// Root can read any file, but not a folder as a file, or a file as a folder.
TEST_F(EtcdFolderTest, ADiskThatCannotBeReadIsNotEmpty) {
  fs::create_directory(segment_);
  EXPECT_THROW(ReadDisk(options_), fs::filesystem_error);
  fs::remove_all(wal_);
  ASSERT_TRUE(ReplaceFile(wal_, "").ok());
  EXPECT_THROW(ReadDisk(options_), fs::filesystem_error);
}

TEST_F(EtcdFolderTest, ALogWithNoIntactRecordIsDamaged) {
  EXPECT_FALSE(ReadDisk(options_).log.damaged);
  ASSERT_TRUE(ReplaceFile(segment_, std::string(4'096, 'x')).ok());
  EXPECT_TRUE(ReadDisk(options_).log.damaged);
}

TEST_F(EtcdFolderTest, AStoreWithoutAMarkIsNotAdopted) {
  EXPECT_TRUE(absl::IsInvalidArgument(ClaimEtcdFolder(options_)));
  ASSERT_TRUE(ReplaceFile(folder_.path() / "cluster-id", "ours\r\n").ok());
  EXPECT_TRUE(ClaimEtcdFolder(options_).ok());
}

TEST_F(EtcdFolderTest, MarksAreReadBack) {
  ASSERT_TRUE(MarkRejoining(options_, LogEnd{3, 9}).ok());
  ASSERT_TRUE(MarkPartner(options_, 2).ok());
  EXPECT_EQ(ReadDisk(options_).copy_of, (LogEnd{3, 9}));
  EXPECT_EQ(ReadDisk(options_).partner, 2U);
  ASSERT_TRUE(MarkRejoining(options_, std::nullopt).ok());
  ASSERT_TRUE(MarkPartner(options_, std::nullopt).ok());
  const Disk disk = ReadDisk(options_);
  EXPECT_TRUE(disk.rejoining && !disk.copy_of && !disk.partner);
}

}  // namespace
}  // namespace needlepoint::etcd
