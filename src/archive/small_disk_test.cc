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

}  // namespace
}  // namespace needlepoint::archive
