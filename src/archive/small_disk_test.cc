// `[history] keep` may ask for more than the disks hold.
#include "archive/test_archives.h"
#include "base/known_bug.h"

namespace needlepoint::archive {
namespace {

class DiskOfThreeSegments : public MemoryDisk {
 public:
  absl::Status Write(const std::string& name, std::string_view bytes) override {
    full = name.ends_with(kSegmentSuffix) && files.size() == 3;
    return MemoryDisk::Write(name, bytes);
  }
};

// It refuses the first segment, and takes all the later ones.
class DiskForSmallSegments : public MemoryDisk {
 public:
  absl::Status Write(const std::string& name, std::string_view bytes) override {
    if (too_large_.empty() && name.ends_with(kSegmentSuffix)) too_large_ = name;
    full = !has_room && name == too_large_;
    return MemoryDisk::Write(name, bytes);
  }

  bool has_room = false;

 private:
  std::string too_large_;
};

using SmallDiskTest = ArchivesTest;

TEST_F(SmallDiskTest, KnownBugNewResultsAreStillArchived) {
  for (auto& disk : disks_) disk = std::make_shared<DiskOfThreeSegments>();
  Start();
  Play(25);
  ASSERT_FALSE(DiskOf(0).files.empty());
  ASSERT_FALSE(Node().archiver().standing().disk_failing);
  Play(40);
  KNOWN_BUG(EXPECT_FALSE(Node().archiver().standing().disk_failing));
}

TEST_F(SmallDiskTest, ARefusedSegmentIsWrittenOnceThereIsRoomThoughALaterOneFitted) {
  for (auto& disk : disks_) disk = std::make_shared<DiskForSmallSegments>();
  Start();
  Play(45);
  ASSERT_FALSE(DiskOf(0).files.empty());
  ASSERT_FALSE(Node().archive().InMemory().empty());
  EXPECT_TRUE(Node().archiver().standing().disk_failing);
  for (auto& disk : disks_) static_cast<DiskForSmallSegments&>(*disk).has_room = true;
  Play(3);
  EXPECT_TRUE(Node().archive().InMemory().empty());
  EXPECT_FALSE(Node().archiver().standing().disk_failing);
  ExpectWholeAt(0);
}

}  // namespace
}  // namespace needlepoint::archive
