// Holds every answer to what was committed, while planners and their disks fail.
#include "archive/test_archives.h"

namespace needlepoint::archive {
namespace {

class ArchiveFaultTest : public ArchivesTest, public testing::WithParamInterface<int> {
 protected:
  // Only one disk is lost at a time: the next goes when the last has caught up. This looks at the
  // disk itself, and not at what its planner claims.
  bool IsMended() {
    if (!struck_) return true;
    Windows lacking(Span(0, std::max(Floor(), struck_at_)));
    for (const auto& [name, bytes] : DiskOf(*struck_).files) {
      const SegmentId id = SegmentId::Parse(name).value();
      lacking -= Span(id.first, id.end);
    }
    return lacking.empty();
  }

  void ReplaceDisk(int planner, const std::map<std::string, std::string>& files) {
    if (planner != struck_ && !IsMended()) return;
    struck_ = planner;
    struck_at_ = next_;
    DiskOf(planner).files = files;
    if (dice_.Percent(70)) planners_[planner].reset();  // Or else the files go under its feet.
  }

  void Strike(int planner) {
    Process* process = planners_[planner].get();
    switch (dice_.Below(10)) {
      case 0:
        return planners_[planner].reset();
      case 1:
        return ReplaceDisk(planner, {});
      case 2:
        return ReplaceDisk(planner, old_disks_[planner].files);
      case 3:
        old_disks_[planner] = DiskOf(planner);
        return;
      case 4:
        DiskOf(planner).full = true;
        return;
      case 5:
        if (process != nullptr) process->environment.Pause();
        return;
      case 6:
        if (process != nullptr) process->store.cut_off = true;
        return;
      case 7:
        if (process != nullptr) process->store.lose_reply_to = "archive/";
        return;
      case 8:
        if (process != nullptr) process->environment.SetLaneTime(kWritingLane, 4 * kSecond);
        return;
      default:
        const Window stop = dice_.Between(2, 60);
        time_.RunFor(stop * kLength);
        Leap(stop);
    }
  }

  void Heal(int planner) {
    DiskOf(planner).full = false;
    if (!planners_[planner]) return Restart(planner);
    planners_[planner]->environment.Resume();
    planners_[planner]->environment.SetLaneTime(kWritingLane, 0);
    planners_[planner]->store.cut_off = false;
  }

  // A planner may fail to answer, but may not answer wrongly, or say that anything is gone.
  void Ask(int planner) {
    if (!planners_[planner]) return;
    const std::string query = std::array{"a", "b", ""}[dice_.Below(3)];
    const Window first = dice_.Between(kFirst, next_);
    // The latest windows' events may be yet to come.
    const Window last = std::min(
        dice_.Between(first, next_),
        query.empty() ? delivery::DecodeSettled(Stored({delivery::kEventLog.settled.key})) - 1
                      : kNever);
    if (const absl::StatusOr<Lines> lines = History(planner, query, first, last); lines.ok()) {
      ASSERT_TRUE(*lines == Committed(query, first, last) && lost_.empty())
          << query << " from " << first << " to " << last;
      answers_from_archives_ += first < Floor();
    }
    ASSERT_FALSE(absl::IsOutOfRange(Watch(planner, watcher_, dice_.Between(0, 4))));
  }

  std::optional<int> struck_;
  Window struck_at_ = 0;
  std::array<MemoryDisk, 3> old_disks_;
  Watcher watcher_;
  int answers_from_archives_ = 0;
};

TEST_P(ArchiveFaultTest, NothingCommittedIsLostOrChanged) {
  dice_ = Dice(GetParam());
  const auto any = [this] { return static_cast<int>(dice_.Below(3)); };
  Start();
  lossy_ = true;
  for (int turn = 0; turn < 120; ++turn) {
    Strike(any());
    Play(dice_.Between(1, 6));
    Heal(any());
    ASSERT_NO_FATAL_FAILURE(Ask(any()));
  }
  lossy_ = false;
  for (const int planner : {0, 1, 2}) Heal(planner);
  Play(40);
  EXPECT_GT(answers_from_archives_, 5);
  EXPECT_TRUE(IsMended());
  for (const int planner : {0, 1, 2}) {
    ExpectWholeAt(planner, watcher_);
    EXPECT_EQ(Problems(planner), "");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveFaultTest, testing::Range(1, 41));

}  // namespace
}  // namespace needlepoint::archive
