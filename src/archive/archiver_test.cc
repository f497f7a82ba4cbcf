#include "archive/test_archives.h"
#include "base/known_bug.h"
#include "base/time_format.h"
#include "control/packed_record.h"
#include "planner/archived_ends.h"
#include "planner/rewind.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::archive {
namespace {

using testing::HasSubstr;

TEST_F(ArchivesTest, EachResultOfABundleIsReadFromTheStoreAndThenFromTheArchive) {
  Start();
  Play(5);
  CatchUp(70);
  for (const Window windows : {1, 45}) {
    Play(windows);
    EXPECT_EQ(History(0, "a", kFirst + 30, kFirst + 32).value(),
              Committed("a", kFirst + 30, kFirst + 32));
  }
  ASSERT_GT(Floor(), kFirst + 75);
  for (const int planner : {0, 1, 2}) ExpectWholeAt(planner);
}

TEST_F(ArchivesTest, WhatLeavesTheStoreIsReadAtEveryPlanner) {
  Start();
  Play(25);
  time_.RunFor(9'000 * kLength);
  Leap(9'000);
  Play(45);
  ASSERT_GT(Floor(), next_ - 3 * kRetained);
  ASSERT_GT(Committed("").size(), 20);
  for (const int planner : {0, 1, 2}) ExpectWholeAt(planner);
  Leap(50);
  for (const Window first :
       {kFirst + 3, kFirst + 24, kFirst + 500, Floor() - 1, next_ - 20, next_}) {
    EXPECT_EQ(History(0, "a", first, first + 2).value(), Committed("a", first, first + 2));
    EXPECT_EQ(History(0, "", first, first + 9).value(), Committed("", first, first + 9));
  }
  EXPECT_EQ(History(0, "never").value(), Lines{});
  EXPECT_EQ(Problems(), "");
}

TEST_F(ArchivesTest, ARepeatedResultIsFoundInALaterSegmentThanItsWindow) {
  Start();
  Play(5);
  control::PutRepeated(database_, next_, RandomResult("a", next_ + 39), kLength);
  for (; next_ < kFirst + 45; ++next_) {
    time_.RunFor(kLength);
    control::PutResults(database_, {RandomResult("b", next_)}, next_ + 1);
    ASSERT_EQ(History(0, "a", kFirst + 7, kFirst + 7).value(),
              Committed("a", kFirst + 7, kFirst + 7));
  }
  Play(30);
  EXPECT_EQ(History(0, "a", kFirst, kFirst + 7).value(), Committed("a", kFirst, kFirst + 7));
  ExpectWholeAt(0);
}

TEST_F(ArchivesTest, ALongQuerysStretchHasOnlyItsOwnWindowsAndAgesNoHistory) {
  constexpr int64_t kPeriod = 5;
  cluster_.config.history_keep = 100 * kLength;
  Start();
  Play(10);
  const Window first = next_ + kPeriod - 1;
  time_.RunFor(1'000 * kLength);
  control::PutRepeated(database_, first, RandomResult("a", next_ + 999), kLength, kPeriod);
  control::PutRepeated(database_, next_, RandomResult("b", next_ + 999), kLength);
  next_ += 1'000;
  for (const Window windows : {1, 45}) {
    Play(windows);
    const std::string start = FormatInstant((first + 1) * kLength);
    EXPECT_THAT(History(0, "a", first + 1, first + 2 * kPeriod - 1).value(),
                testing::ElementsAre(
                    HasSubstr(fmt::format(R"("window":{},"start":"{}")", first + kPeriod, start))));
    ExpectWholeAt(0);
  }
  EXPECT_GT(Floor(), first + 1'000);
  EXPECT_EQ(Committed("a").size(), 10 + 1'000 / kPeriod + 46);
}

TEST_F(ArchivesTest, AStoreFromBeforeTheArchiveIsKeptFromItsFloor) {
  const auto disks = std::exchange(disks_, {});
  Start();
  Play(30);
  const Window floor = Floor();
  ASSERT_GT(floor, kFirst);
  disks_ = disks;
  for (const int planner : {0, 1, 2}) Restart(planner);
  Play(40);
  ASSERT_GT(Floor(), floor + kRetained);
  EXPECT_EQ(History(0, "a").value(), Committed("a", floor));
  EXPECT_TRUE(lost_.empty());
}

TEST_F(ArchivesTest, TheStoreKeepsWhatOnlyOnePlannerHasArchived) {
  DiskOf(1).full = DiskOf(2).full = true;
  Start();
  Play(60);
  EXPECT_EQ(Floor(), 0);
  EXPECT_THAT(Problems(0),
              HasSubstr("Too few planners have archived the results from 1970-01-01T00:50:00Z"));
  EXPECT_THAT(Problems(1), HasSubstr("Planner 1 cannot archive: the disk is full"));
  DiskOf(1).full = false;
  Play(10);
  EXPECT_GT(Floor(), kFirst + 40);
  EXPECT_EQ(Problems(0) + Problems(1), "");
  ExpectWholeAt(1);
}

TEST_F(ArchivesTest, TheStoreKeepsWhatOnlyOneZoneHasArchived) {
  cluster_.planner_zones = {"a", "a", "b"};
  DiskOf(2).full = true;
  Start();
  Play(60);
  EXPECT_EQ(Floor(), 0);
  DiskOf(2).full = false;
  Play(10);
  EXPECT_GT(Floor(), kFirst + 40);
}

TEST_F(ArchivesTest, AnOnlyPlannersCopyIsEnough) {
  cluster_.config.planner_nodes = 1;
  control::PutFirstPlan(database_, cluster_);
  Restart(0);
  Play(60);
  EXPECT_GT(Floor(), kFirst + 30);
  EXPECT_EQ(Problems(), "");
  ExpectWholeAt(0);
}

TEST_F(ArchivesTest, TheLossOfOldHistoryIsAnAlarmToo) {
  cluster_.config.planner_nodes = 1;
  control::PutFirstPlan(database_, cluster_);
  Restart(0);
  Play(120);
  ASSERT_EQ(Problems(), "");
  auto& files = DiskOf(0).files;
  files.erase(std::ranges::find_if(
      files, [](const auto& file) { return file.first.ends_with(kSegmentSuffix); }));
  std::string problems;
  for (int window = 0; window < 15; ++window) {
    Play(1);
    problems += Problems();
  }
  EXPECT_THAT(problems, HasSubstr("has a gap"));
}

TEST_F(ArchivesTest, AStoreThatNeedsRoomLeavesAGapThatIsNamed) {
  max_bytes_ = 20'000;
  Start();
  Play(30);
  for (const int planner : {0, 1, 2}) DiskOf(planner).full = true;
  Play(100);
  ASSERT_GT(Floor(), kFirst + 50);
  for (const int planner : {0, 1, 2}) Restart(planner);  // They lose what is in their memory.
  Play(2);
  EXPECT_THAT(Problems(), HasSubstr("has a gap"));
  for (const int planner : {0, 1, 2}) DiskOf(planner).full = false;
  Play(30);
  const Lines lines = History(0, "a").value();
  ASSERT_EQ(interval_count(lost_), 1);
  Lines expected = Committed("a", 0, lower(lost_) - 1);
  EXPECT_GE(expected.size(), 20);
  std::ranges::copy(Committed("a", upper(lost_)), std::back_inserter(expected));
  EXPECT_EQ(lines, expected);
  EXPECT_EQ(Node().archiver().standing().lost, length(lost_));
  Watcher watcher;
  EXPECT_TRUE(absl::IsOutOfRange(Watch(0, watcher)));
  EXPECT_EQ(Problems(), "");
}

TEST_F(ArchivesTest, NothingIsLostWhileNoPlannerCanArchive) {
  max_bytes_ = 20'000;
  for (const int planner : {0, 1, 2}) DiskOf(planner).full = true;
  Start();
  Play(100);
  ASSERT_GT(Floor(), kFirst + 20);
  EXPECT_EQ(Node().archiver().standing().lost, 0);
  EXPECT_THAT(Problems(), HasSubstr("only in the planners' memory"));
  ExpectWholeAt(0);
  for (const int planner : {0, 1, 2}) {
    Restart(planner);
    Play(3);
  }
  for (const int planner : {0, 1, 2}) DiskOf(planner).full = false;
  Play(3);
  for (const int planner : {0, 1, 2}) Restart(planner);
  Play(3);
  ExpectWholeAt(1);
  EXPECT_EQ(Problems(), "");
}

TEST_F(ArchivesTest, KnownBugNothingIsLostIfAllRestartWhileNoneCanArchive) {
  max_bytes_ = 20'000;
  for (const int planner : {0, 1, 2}) DiskOf(planner).full = true;
  Start();
  Play(100);
  for (const int planner : {0, 1, 2}) Restart(planner);
  Play(2);
  KNOWN_BUG(EXPECT_EQ(Node().archiver().standing().lost, 0));
}

TEST_F(ArchivesTest, APlannerSpendsNoMemoryOnWhatAnothersDiskHas) {
  DiskOf(0).full = true;
  Start();
  Play(100);
  EXPECT_LE(length(Node().archive().InMemory() & Span(kFirst, kNever)), 2 * kRetained);
  EXPECT_THAT(Problems(), HasSubstr("cannot archive"));
}

TEST(BufferedDisk, HoldsNoMoreThanItsLimit) {
  const auto disk = std::make_shared<MemoryDisk>();
  BufferedDisk buffered(disk, 5);
  EXPECT_TRUE(buffered.Buffer("a.segment", "123"));
  EXPECT_FALSE(buffered.Buffer("b.segment", "456"));
  EXPECT_EQ(buffered.Flush(), absl::OkStatus());
  EXPECT_EQ(disk->files.at("a.segment"), "123");
  EXPECT_TRUE(buffered.Buffer("b.segment", "456"));
}

TEST_F(ArchivesTest, AGapIsNamedForTheEarlierWindowsOfABundleThatItTook) {
  Start();
  Play(5);
  const Window first = next_;
  const Window last = first + 39;
  std::vector<query::Result> bundle;
  for (Window window = first; window <= last; ++window) bundle.push_back(RandomResult("a", window));
  control::PutBundle(database_, bundle);
  for (; next_ <= last; ++next_) {
    time_.RunFor(kLength);
    control::PutResults(database_, {RandomResult("b", next_)}, next_ + 1);
  }
  Play(45);
  for (const int planner : {0, 1, 2}) {
    std::erase_if(DiskOf(planner).files, [&](const auto& file) {
      const SegmentId id = SegmentId::Parse(file.first).value();
      return id.first <= last && last < id.end;
    });
  }
  Play(15);
  EXPECT_EQ(History(0, "a", kFirst, first + 2).value(), Committed("a", kFirst, first - 1));
  EXPECT_EQ(lost_, Windows(Span(first, first + 3)));
  EXPECT_EQ(History(0, "b", kFirst, first + 2).value(), Committed("b", kFirst, first + 2));
  EXPECT_TRUE(lost_.empty());
}

TEST_F(ArchivesTest, AnOutputSkipsOnlyTheWindowsThatAreLost) {
  Start();
  Play(3);
  Watcher watcher;
  ASSERT_EQ(Watch(0, watcher), absl::OkStatus());
  Play(60);
  const std::string name = std::next(DiskOf(0).files.begin(), 3)->first;
  const SegmentId lost = SegmentId::Parse(name).value();
  for (const int planner : {0, 1, 2}) {
    ASSERT_EQ(DiskOf(planner).files.erase(name), 1);
    Restart(planner);
  }
  Play(2);
  int gaps = 0;
  on_gap_ = [&](const absl::Status&) { ++gaps; };
  ASSERT_EQ(Watch(0, watcher), absl::OkStatus());
  Lines expected = Committed("a", 0, lost.first - 1);
  std::ranges::copy(Committed("a", lost.end), std::back_inserter(expected));
  EXPECT_EQ(watcher.lines["a"], expected);
  EXPECT_EQ(gaps, 1);
}

TEST_F(ArchivesTest, LargeResultsAreArchivedBeforeTheyCrowdTheStore) {
  cluster_.config.retention = 3'600 * kSecond;
  max_bytes_ = 20'000;
  Start();
  Play(80);
  ASSERT_GT(Floor(), kFirst + 20);
  ExpectWholeAt(0);
}

TEST_F(ArchivesTest, APlannerWithAnEmptyDiskAnswersOnlyOnceItHasCaughtUp) {
  most_rows_ = 30'000;
  Start();
  Play(8);
  most_rows_ = 1;
  Play(30);
  ASSERT_TRUE(std::ranges::any_of(
      DiskOf(1).files, [](const auto& file) { return file.second.size() > kPartBytes; }));
  planners_ = {};
  DiskOf(0).files.clear();
  Restart(0);
  Play(10);
  EXPECT_THAT(History(0, "a").status().ToString(), HasSubstr("from planner 1 or 2"));
  Watcher watcher;
  EXPECT_TRUE(absl::IsUnavailable(Watch(0, watcher)));
  Restart(1);
  Play(10);
  ExpectWholeAt(0);
}

TEST_F(ArchivesTest, ADamagedFileIsCopiedAgainThoughNobodyReadsIt) {
  Start();
  Play(40);
  const std::string name = DiskOf(0).files.begin()->first;
  DiskOf(0).files[name].back() ^= 1;
  time_.RunFor(900 * kSecond);
  planners_[1].reset();
  planners_[2].reset();
  ExpectWholeAt(0);
}

TEST_F(ArchivesTest, ADamagedLastCopyHoldsUpNoOtherWindowsCopying) {
  cluster_.config.retention = kLength;
  Start();
  Play(150);
  time_.RunFor(kLength);
  ASSERT_GT(DiskOf(1).files.size(), 100);
  auto& [name, bytes] = *std::next(DiskOf(1).files.begin(), 90);
  const SegmentId damaged = SegmentId::Parse(name).value();
  bytes.back() ^= 1;
  planners_[2].reset();
  DiskOf(0).files.clear();
  Restart(0);
  Play(5);
  planners_[1].reset();
  const absl::StatusOr<Lines> older = History(0, "", 0, damaged.first - 1);
  ASSERT_EQ(older.status(), absl::OkStatus());
  EXPECT_EQ(*older, Committed("", 0, damaged.first - 1));
}

TEST_F(ArchivesTest, HistoryAgesByTheWindowsCountedAndNotByAnyClock) {
  constexpr Window kLeap = 5'000;
  cluster_.config.history_keep = 100 * kLength;
  Start();
  Play(30);
  for (const int i : {0, 1, 2}) {
    clock_errors_[i] = switch_clock_errors_[i] = kLeap * kLength;
    Restart(i);
  }
  Leap(kLeap);
  Play(65);
  ASSERT_GT(Floor(), kFirst + kLeap);
  ExpectWholeAt(0);
  Play(150);
  const Lines kept = History(1, "a").value();
  EXPECT_THAT(kept.size(), testing::AllOf(testing::Ge(100), testing::Le(100 + 2 * kRetained)));
  EXPECT_EQ(kept, Committed("a", next_ - std::ssize(kept)));
  EXPECT_TRUE(lost_.empty());
  EXPECT_LE(DiskOf(2).files.size(), 13);
}

TEST_F(ArchivesTest, OnePlannersSettingDeletesNoHistory) {
  Start();
  Play(60);
  cluster_.config.history_keep = kLength;
  Restart(0);
  Play(30);
  ExpectWholeAt(0);
  Restart(1);
  Play(5);
  EXPECT_LT(History(2, "a").value().size(), 3 * kRetained);
}

TEST_F(ArchivesTest, HistoryThatALowerKeepExpiredComesBack) {
  Start();
  Play(60);
  for (const Nanos keep : {kLength, 20 * kLength, Config().history_keep}) {
    cluster_.config.history_keep = keep;
    for (const int planner : {0, 1, 2}) Restart(planner);
    Play(25);
  }
  ExpectWholeAt(0);
  EXPECT_EQ(Problems(), "");
}

TEST_F(ArchivesTest, WhatALowerKeepExpiredIsDeletedAfterAWeekOrForItsRoom) {
  constexpr Window kWeek = kSecond * 3'600 * 24 * 7 / kLength;
  Start();
  Play(60);
  const std::string oldest = DiskOf(0).files.begin()->first;
  const std::string of_full_disk = DiskOf(1).files.begin()->first;
  cluster_.config.history_keep = kLength;
  for (const int planner : {0, 1, 2}) Restart(planner);
  DiskOf(1).full = true;
  Play(25);
  EXPECT_TRUE(DiskOf(0).files.contains(oldest));
  EXPECT_FALSE(DiskOf(1).files.contains(of_full_disk));
  for (const int i : {0, 1, 2}) {
    clock_errors_[i] = switch_clock_errors_[i] = kWeek * kLength;
    Restart(i);
  }
  Leap(kWeek);
  Play(25);
  EXPECT_FALSE(DiskOf(0).files.contains(oldest));
}

TEST_F(ArchivesTest, PlannersThatHaveNeverRunExpireNothing) {
  cluster_.config.planner_nodes = 1;
  control::PutFirstPlan(database_, cluster_);
  Restart(0);
  Play(60);
  cluster_.config.planner_nodes = 3;
  Restart(0);
  Play(5);
  ExpectWholeAt(0);
  for (const int planner : {1, 2}) Restart(planner);
  Play(15);
  ExpectWholeAt(2);
}

TEST_F(ArchivesTest, KeepingNothingLeavesOnlyTheRetention) {
  cluster_.config.history_keep = 0;
  Start();
  Play(60);
  EXPECT_GT(Floor(), kFirst + 40);
  EXPECT_EQ(History(0, "a").value(), Committed("a", Floor()));
  EXPECT_TRUE(lost_.empty() && DiskOf(0).files.empty() && Problems().empty());
}

TEST_F(ArchivesTest, TurningTheArchiveOffEndsItsAlarms) {
  DiskOf(0).full = true;
  Start();
  cluster_.config.history_keep = 0;
  Restart(0);
  Play(30);
  ASSERT_THAT(Problems(), HasSubstr("cannot archive"));
  Restart(1);
  Play(2);
  EXPECT_EQ(Problems(), "");
  EXPECT_FALSE(Node().archiver().standing().disk_failing);
}

TEST_F(ArchivesTest, ARecordThatCannotBeReadIsNamed) {
  Start();
  Play(5);
  *listener_ = [](const store::Entry&) {};
  const std::string key = store::kResults.Key(kFirst + 2, "a");
  ASSERT_TRUE(database_
                  .Apply({.then = {store::Put(key, "damaged"),
                                   delivery::kEventLog.settled.Put(next_ + 10)}})
                  .ok());
  Play(10);
  EXPECT_THAT(Node().StorageProblems(), testing::Contains(HasSubstr(key)));
}

class RestoredTest : public ArchivesTest {
 protected:
  using Log = decltype(results_);
  using Backup = std::tuple<store::MemoryDatabase, Log, Log, Window>;

  Backup TakeBackup() { return {database_, results_, events_, next_}; }

  // Planner 2 sleeps through it.
  void Restore(const Backup& backup) {
    const Window archived = upper(Node().archive().Held() + Span(0, 1));
    first_results_.insert(results_.begin(), results_.lower_bound({archived, ""}));
    for (const std::string& event : Committed("", 0, archived - 1)) all_events_.insert(event);
    planners_ = {};
    const Window present = next_;
    std::tie(database_, results_, events_, next_) = backup;
    ASSERT_TRUE(
        database_.Apply({.then = {store::Put(store::kEpochKey, std::to_string(++seeds_))}}).ok());
    if (old_planner_is_first_) WriteLineageAsLevel1();
    for (const int planner : {0, 1}) Restart(planner);
    Leap(present - next_);
    time_.RunFor(kSecond);
  }

  // Such a planner writes only the fields that it knows, and gives a new epoch its id.
  void WriteLineageAsLevel1() {
    auto lineage = nlohmann::json::parse(Stored({"archive/lineage"}).at(0).value);
    for (const char* field : {"undone", "undone_archived", "backed_up"}) lineage.erase(field);
    const std::string epoch = Stored({store::kEpochKey}).at(0).value;
    if (std::exchange(lineage["epoch"], epoch) != epoch) {
      const nlohmann::json ending = {{"window", Floor()}, {"carried_over", Lines{}}};
      lineage["earlier"].push_back({std::exchange(lineage["id"], ++seeds_), ending});
    }
    for (nlohmann::json& earlier : lineage["earlier"]) earlier[1].erase("discarded_from");
    ASSERT_TRUE(database_.Apply({.then = {store::Put("archive/lineage", lineage.dump())}}).ok());
  }

  // Watchers follow the restored store alone.
  void ExpectWhatWasFirstDelivered(int planner) {
    Log expected = first_results_;
    expected.insert(results_.begin(), results_.end());
    Lines lines;
    for (const auto& [key, stored] : expected) {
      if (key.second == "a") lines.push_back(stored[0]);
    }
    EXPECT_EQ(History(planner, "a").value(), lines);
    for (Window i = 0; i + 1 < std::ssize(lines); i += 7) {
      EXPECT_EQ(History(planner, "a", kFirst + i, kFirst + i + 1).value(),
                (Lines{lines[i], lines[i + 1]}));
    }
    std::set<std::string> events = all_events_;
    for (const std::string& event : Committed("")) events.insert(event);
    Lines found = History(planner, "").value();
    std::ranges::sort(found);
    EXPECT_EQ(found, Lines(events.begin(), events.end()));
    Watcher watcher;
    EXPECT_EQ(Watch(planner, watcher), absl::OkStatus());
    EXPECT_TRUE(watcher.lines == (LinesByQuery{{"a", Committed("a")}, {"b", Committed("b")}}));
  }

  Log first_results_;
  std::set<std::string> all_events_;
  bool old_planner_is_first_ = false;
};

TEST_F(RestoredTest, APlannerOfTheLastReleaseHidesNothingThatWasUndone) {
  Start();
  Play(45);
  for (const bool is_first : {true, false, true}) {
    old_planner_is_first_ = is_first;
    const Backup backup = TakeBackup();
    Play(40);
    Restore(backup);
    ExpectWhatWasFirstDelivered(0);
    WriteLineageAsLevel1();
    Play(50);
    ExpectWhatWasFirstDelivered(1);
  }
}

TEST_F(RestoredTest, KnownBugNorDoesItWithABackupThatItsReleaseTook) {
  Start();
  Play(45);
  Backup backup = TakeBackup();
  ASSERT_TRUE(std::get<0>(backup).Apply({.then = {store::Delete({"archive/whole-lineage"})}}).ok());
  const Window undone = next_ + 5;
  Play(40);
  const Lines delivered = Committed("a", undone, undone);
  old_planner_is_first_ = true;
  Restore(backup);
  const Lines found = History(0, "a", undone, undone).value();
  KNOWN_BUG(EXPECT_EQ(found, delivered));
}

TEST_F(RestoredTest, WhatWasArchivedSinceTheBackupStaysInTheHistory) {
  Start();
  Play(45);
  for (int restores = 0; restores < 2; ++restores) {
    const Backup backup = TakeBackup();
    Play(40);
    Restore(backup);
    ExpectWhatWasFirstDelivered(0);
    Play(50);
  }
  Restart(2);
  Play(5);
  for (const int planner : {0, 1, 2}) ExpectWhatWasFirstDelivered(planner);
}

TEST_F(RestoredTest, OneBackupIsRestoredTwiceAndThenADiskIsLost) {
  Start();
  Play(45);
  const Backup backup = TakeBackup();
  for (int restores = 0; restores < 2; ++restores) {
    Play(40);
    Restore(backup);
  }
  DiskOf(2).files.clear();
  Restart(2);
  Play(30);
  planners_[0].reset();
  planners_[1].reset();
  ExpectWhatWasFirstDelivered(2);
}

TEST_F(RestoredTest, AWindowForWhichTheQueryHadNoResultAtTheTimeHasItsNewOne) {
  Start();
  Play(25);
  const Backup backup = TakeBackup();
  for (int pauses = 0; pauses < 2; ++pauses) {
    Play(12);
    for (const Window end = next_ + 25; next_ < end; ++next_) {
      time_.RunFor(kLength);
      control::PutResults(database_, {RandomResult("b", next_)}, next_ + 1);
    }
  }
  Restore(backup);
  ExpectWhatWasFirstDelivered(0);
  Play(40);
  ExpectWhatWasFirstDelivered(1);
}

TEST_F(RestoredTest, EachAlertThatBeganSinceTheBackupEndsOnce) {
  Start();
  Play(15);
  const Backup backup = TakeBackup();
  Play(40);
  const Window since = next_++;
  for (const char* name : {"a", "b", "added"}) {
    control::PutResults(database_, {control::TestResult(name, since, {{"192.0.2.1", 1'000}})});
  }
  time_.RunFor(2 * kSecond);
  std::multiset<std::string> started;
  for (const std::string& line : Committed("", since)) {
    if (const auto event = nlohmann::json::parse(line); event["event"] == "start")
      started.insert(event["id"].dump());
  }
  ASSERT_EQ(started.size(), 3);
  Restore(backup);
  Play(15);
  std::multiset<std::string> ended;
  for (const std::string& line : Committed("", since)) {
    const auto event = nlohmann::json::parse(line);
    if (event.value("reason", "") == "restored" && event["since_window"] == since)
      ended.insert(event["id"].dump());
  }
  EXPECT_EQ(ended, started);
}

TEST_F(RestoredTest, AnAlertOfTheStoresLastMomentEndsToo) {
  Start();
  Play(15);
  const Backup backup = TakeBackup();
  Play(40);
  const Window since = next_++;
  for (auto& planner : planners_) planner->store.cut_off = !planner->node.leadership().Leading();
  for (const char* name : {"a", "b", "added"}) {
    control::PutResults(database_, {control::TestResult(name, since, {{"192.0.2.1", 1'000}})});
    time_.RunFor(10 * kMillisecond);
  }
  Restore(backup);
  Play(15);
  EXPECT_THAT(Committed("", since),
              testing::Contains(AllOf(HasSubstr("192.0.2.1"), HasSubstr("restored"))).Times(3));
}

// The parameter is the number of windows between the attack and the restore.
class EndedBeforeRestoreTest : public RestoredTest, public testing::WithParamInterface<Window> {
 protected:
  static Lines OfVictim(Lines events) {
    std::erase_if(events, [](const std::string& line) {
      return line.find("192.0.2.1") == std::string::npos;
    });
    return events;
  }
};

TEST_P(EndedBeforeRestoreTest, AnAlertThatIsOpenInTheBackupOnlyRepeatsItsEnd) {
  Start();
  Change(control::TestChange(control::TestSource("a")));
  attacked_ = true;
  Play(5);
  const Backup backup = TakeBackup();
  const Window undone = next_;
  Play(10);
  attacked_ = false;
  while (!delivery::WindowOfEnd(OfVictim(Committed("")).back())) Play(1);
  const std::string end = OfVictim(Committed("")).back();
  Play(GetParam());
  Restore(backup);
  Play(30);
  EXPECT_THAT(OfVictim(Committed("", undone)), testing::ElementsAre(end));
  Lines past = OfVictim(History(0, "").value());
  std::erase_if(past, std::not_fn(delivery::WindowOfEnd));
  EXPECT_THAT(past, testing::ElementsAre(end));
}

TEST_F(EndedBeforeRestoreTest, AnEndIsNotForgottenBehindThousandsOfOthers) {
  cluster_.config.retention = 10 * kSegmentWindows * kLength;  // So nothing is archived early.
  Start();
  Change(control::TestChange(control::TestSource("a")));
  Change(control::TestChange(control::TestSource("b")));
  attacked_ = true;
  Play(5);
  const Backup backup = TakeBackup();
  const Window undone = next_;
  Play(5);
  attacked_ = false;
  while (!delivery::WindowOfEnd(OfVictim(Committed("")).back())) Play(1);
  const std::string end = OfVictim(Committed("")).back();
  for (int wave = 1; wave <= 9; ++wave) {
    std::map<std::string, int64_t> rows;
    for (int i = 0; i < 900; ++i) rows[fmt::format("10.{}.{}.{}", wave, i / 256, i % 256)] = 500;
    time_.RunFor(kLength);
    control::PutResults(database_, {control::TestResult("b", next_, rows)});
    control::PutResults(database_, {RandomResult("a", next_)}, next_ + 1);
    ++next_;
    Play(5);
  }
  const auto is_end = [](const std::string& one) { return delivery::WindowOfEnd(one).has_value(); };
  ASSERT_GE(std::ranges::count_if(Committed(""), is_end), 8'000);
  ASSERT_LE(upper(Node().archive().Held() + Span(0, 1)), undone);
  Restore(backup);
  Play(30);
  EXPECT_THAT(OfVictim(Committed("", undone)), testing::ElementsAre(end));
}

TEST_P(EndedBeforeRestoreTest, AnEndIsNotForgottenBehindMegabytesOfOthers) {
  cluster_.config.retention = 10 * kSegmentWindows * kLength;
  Start();
  Change(control::TestChange(control::TestSource("a")));
  attacked_ = true;
  Play(5);
  const Backup backup = TakeBackup();
  const Window undone = next_;
  Play(5);
  attacked_ = false;
  while (!delivery::WindowOfEnd(OfVictim(Committed("")).back())) Play(1);
  const std::string end = OfVictim(Committed("")).back();
  for (int query = 0; query < 50; ++query) {  // Each is 100 kB when compressed.
    std::string other =
        fmt::format(R"({{"event":"end","window":{},"id":"0","labels":{{}},"key":")", next_);
    for (int i = 0; i < 150'000; ++i) other += static_cast<char>('a' + dice_.Below(26));
    const std::string key = delivery::kEventLog.keys.Key(next_, fmt::format("c{}", query));
    ASSERT_TRUE(
        database_.Apply({.then = {store::Put(key, delivery::EncodeEvents({other + R"("})"}))}})
            .ok());
  }
  time_.RunFor(2 * kSecond);
  Play(GetParam() - 1);
  EXPECT_EQ(contains(Node().archive().Held(), undone), GetParam() > 1);
  Restore(backup);
  Play(30);
  EXPECT_THAT(OfVictim(Committed("", undone)), testing::ElementsAre(end));
}

INSTANTIATE_TEST_SUITE_P(, EndedBeforeRestoreTest, testing::Values(1, 40, 4 * kSegmentWindows));

TEST_F(RestoredTest, GoingBackToALaterBackupGivesItsOwnResults) {
  cluster_.config.retention = 60 * kLength;
  Start();
  Play(5);
  const Backup early = TakeBackup();
  Play(20);
  const Backup late = TakeBackup();
  const Lines delivered = Committed("a");
  Restore(early);
  Play(70);
  Restore(late);
  for (int turn = 0; turn < 2; ++turn) {
    Play(5 + 80 * turn);
    EXPECT_EQ(History(0, "a", kFirst, kFirst + 24).value(), delivered);
  }
}

TEST_F(RestoredTest, ABackupFromAfterARestoreKeepsTheResultsThatThisGave) {
  cluster_.config.retention = 60 * kLength;
  Start();
  Play(5);
  const Backup early = TakeBackup();
  Play(10);
  attacked_ = true;
  Restore(early);
  Play(5);
  const Backup late = TakeBackup();
  const Lines delivered = Committed("a");
  attacked_ = false;
  Restore(early);
  Play(70);
  Restore(late);
  Play(5);
  EXPECT_EQ(History(0, "a", kFirst, kFirst + 19).value(), delivered);
}

TEST_F(RestoredTest, ASecondAttackOnAVictimKeepsItsAlertThoughTheBackupHasTheFirstOnes) {
  Start();
  Change(control::TestChange(control::TestSource("a")));
  attacked_ = true;
  Play(5);
  const Backup backup = TakeBackup();
  attacked_ = false;
  Play(40);
  const Window second = next_;
  attacked_ = true;
  Play(3);
  Restore(backup);
  Play(15);
  attacked_ = false;
  const Window over = next_;
  Play(30);
  std::vector<Window> ended;
  for (const std::string& line : Committed("", second)) {
    const auto event = nlohmann::json::parse(line);
    if (event["event"] != "end" || line.find("192.0.2.1") == std::string::npos) continue;
    ended.push_back(event["since_window"]);
    EXPECT_EQ(event["window"] >= over, ended.back() == second);
  }
  EXPECT_THAT(ended, testing::ElementsAre(kFirst, second));
}

TEST_F(RestoredTest, AfterAnEditOfLabelsBothAlertsEndUnderTheirOwnAndANewOneStarts) {
  Start();
  Change(control::TestChange(control::TestSource("a")));
  labels_["team"] = "old";
  attacked_ = true;
  Play(5);
  const Backup backup = TakeBackup();
  attacked_ = false;
  Play(40);
  const Window second = next_;
  labels_["team"] = "new";
  attacked_ = true;
  Play(3);
  labels_["team"] = "old";
  Restore(backup);
  Play(15);
  attacked_ = false;
  const Window over = next_;
  Play(30);
  std::map<Window, Lines> courses;
  for (const std::string& line : Committed("", second)) {
    const auto event = nlohmann::json::parse(line);
    if (event["event"] == "update" || line.find("192.0.2.1") == std::string::npos) continue;
    const std::string what = event.value("reason", "start");
    courses[event["since_window"]].push_back(what + ' ' + event["labels"].value("team", ""));
    EXPECT_EQ(event["window"] >= over, what == "cleared" && event["since_window"] > kFirst);
  }
  EXPECT_THAT(courses, testing::ElementsAre(
                           testing::Pair(kFirst, Lines{"cleared old"}),
                           testing::Pair(second, Lines{"restored new"}),
                           testing::Pair(testing::Gt(second), Lines{"start old", "cleared old"})));
}

TEST_F(RestoredTest, ADrainThatBeganSinceTheBackupGetsAnEnd) {
  cluster_.config.drain_after = 3'600 * kSecond;
  Start();
  Play(5);
  const Backup backup = TakeBackup();
  Play(15);
  const delivery::QueryAlerts drained{.by_key = {{R"({"switch":"edge"})",
                                                  {.phase = delivery::Phase::kCertain,
                                                   .since = next_,
                                                   .announced = next_,
                                                   .values = "{}"}}}};
  ASSERT_TRUE(
      database_
          .Apply({.then = {store::Put(delivery::kDrainAlertsKey, control::PackRecord(drained))}})
          .ok());
  Restart(1);  // It then copies the open alerts.
  time_.RunFor(50 * kMillisecond);
  Restore(backup);
  Play(25);
  Lines ends = Committed("");
  std::erase_if(ends, [](const std::string& line) {
    return line.find("switch-drained") == std::string::npos;
  });
  EXPECT_THAT(ends, testing::ElementsAre(HasSubstr(R"("reason":"restored")")));
}

TEST_F(RestoredTest, APlannerThatWasDownEndsNoAlertAgain) {
  Start();
  Play(15);
  const Window since = next_++;
  control::PutResults(
      database_,
      {control::TestResult("a", since, {{"192.0.2.1", 1'000}}), RandomResult("b", since)}, next_);
  Play(1);
  planners_[2].reset();
  Play(150);
  const auto ends = [&] {
    return std::ranges::count_if(Committed(""), [](const std::string& line) {
      return line.find("192.0.2.1") != std::string::npos &&
             nlohmann::json::parse(line)["event"] == "end";
    });
  };
  ASSERT_EQ(ends(), 1);
  const Backup backup = TakeBackup();
  Play(5);
  Restore(backup);
  Restart(2);
  Play(45);
  EXPECT_EQ(ends(), 1);
}

TEST_F(RestoredTest, TheLossOfWhatWasUndoneIsCounted) {
  Start();
  Play(45);
  const Backup backup = TakeBackup();
  const Window undone = next_ + 15;
  Play(40);
  Restore(backup);
  Play(30);
  for (const int planner : {0, 1}) {
    const uint64_t lineage = Node(planner).archive().inventory().lineage.id;
    const auto has_it = [&](const auto& file) {
      const SegmentId id = SegmentId::Parse(file.first).value();
      return id.lineage != lineage && id.first <= undone && undone < id.end;
    };
    ASSERT_EQ(std::erase_if(DiskOf(planner).files, has_it), 1);
  }
  for (const int planner : {0, 1}) Restart(planner);
  Play(5);
  EXPECT_GT(Node().archiver().standing().lost, 0);
  EXPECT_THAT(Problems(), HasSubstr("a restore undid results"));
  for (const char* query : {"a", ""}) {
    ASSERT_EQ(History(0, query).status(), absl::OkStatus());
    EXPECT_TRUE(contains(lost_, undone));
    EXPECT_EQ(length(lost_), Node().archiver().standing().lost);
  }
}

TEST_F(RestoredTest, WhatWasDatedAfterTheRestoreHidesNoResult) {
  Start();
  Play(45);
  const Backup backup = TakeBackup();
  Leap(500);
  Play(15);
  next_ -= 500;
  Restore(backup);
  const Window first = next_ + 2;
  Play(30);
  EXPECT_EQ(History(0, "a", first).value(), Committed("a", first));
}

TEST_F(ArchivesTest, TheFilesOfAnotherStoreAreNeverDeleted) {
  const Segment foreign = MakeSegment(kFirst - 20, kFirst - 10, 77, kLength, {}, {});
  DiskOf(0).files[foreign.id.FileName()] = foreign.bytes;
  cluster_.config.history_keep = 0;
  Start();
  Play(60);
  EXPECT_EQ(DiskOf(0).files.size(), 1);
}

class DiscardTest : public ArchivesTest {
 protected:
  void Discard(Window present) {
    const control::SharedSnapshot latest = Latest();
    planners_ = {};
    for (bool done = false; !done;) {
      const auto dated =
          planner::Dated::Read(std::bind_front(&store::MemoryDatabase::Apply, &database_), present);
      const planner::RewindStep step = planner::Rewind(dated.value(), *latest, present, 9).value();
      for (const store::Txn& txn : step.writes.body) ASSERT_TRUE(database_.Apply(txn).ok());
      ASSERT_TRUE(database_.Apply(step.writes.commit).value().succeeded);
      done = step.is_last;
    }
    const std::string epoch = std::to_string(database_.revision());
    ASSERT_TRUE(database_.Apply({.then = {store::Put(store::kEpochKey, epoch)}}).ok());
    for (auto* log : {&results_, &events_}) log->erase(log->lower_bound({present, ""}), log->end());
    next_ = std::max(control::TestCursors(database_).by_query.at("a").last + 1, Floor());
    for (const int planner : {0, 1, 2}) Restart(planner);
    time_.RunFor(kSecond);
  }
};

TEST_F(DiscardTest, DiscardingTheFutureReachesTheArchive) {
  Start();
  Play(80);
  ASSERT_GT(Floor(), kFirst + 25 + kRetained);
  Discard(kFirst + 25);
  ExpectWholeAt(0);
  Play(70);
  ASSERT_GT(Floor(), kFirst + 25 + kRetained);
  ExpectWholeAt(1);
}

TEST_F(DiscardTest, AnAlertWhoseEndHasLeftTheStoreIsOpenedAgain) {
  Start();
  Change(control::TestChange(control::TestSource("a")));
  control::PutResults(database_, {control::TestResult("a", next_, {{"198.51.100.7", 1'000}}),
                                  control::TestResult("b", next_)});
  ++next_;
  Play(60);
  const Window present = kFirst + 1;
  for (const auto& [name, bytes] : DiskOf(0).files) {
    const Segment segment = CheckSegment(bytes).value();
    ASSERT_EQ(
        planner::ReopenArchivedAlerts(std::bind_front(&store::MemoryDatabase::Apply, &database_),
                                      segment, {segment.id.first, segment.id.end}, present),
        absl::OkStatus());
  }
  Discard(present);
  Play(20);
  Lines events = History(0, "").value();
  std::erase_if(events, [](const std::string& event) {
    return event.find("198.51.100.7") == std::string::npos;
  });
  EXPECT_THAT(events,
              testing::ElementsAre(HasSubstr(R"("event":"start")"), HasSubstr(R"("event":"end")")));
}

// The settled mark moves with `a`, so several segments end inside the bundle of `b`.
TEST_F(DiscardTest, ABundleInALaterSegmentKeepsItsEarlierWindowsTwiceOver) {
  Start();
  Play(5);
  std::vector<query::Result> bundle;
  for (Window at = next_; at < kFirst + 65; ++at) bundle.push_back(RandomResult("b", at));
  control::PutBundle(database_, bundle);
  for (; next_ < kFirst + 65; ++next_) {
    time_.RunFor(kLength);
    control::PutResults(database_, {RandomResult("a", next_)}, next_ + 1);
  }
  Play(45);
  for (const Window present : {kFirst + 25, kFirst + 15}) {
    Discard(present);
    ExpectWholeAt(0);
    Play(30);
  }
}

// Whether windows 5 to 44 are a stretch or a bundle; the store's floor; and the present.
class SpannedTest : public DiscardTest,
                    public testing::WithParamInterface<std::tuple<bool, Window, Window>> {};

TEST_P(SpannedTest, EarlierWindowsComeOnceAfterARestoreAndADiscard) {
  const auto [is_stretch, floor, present] = GetParam();
  cluster_.config.retention = 1'000 * kLength;
  Start();
  Play(5);
  is_stretch ? Leap(40) : CatchUp(40);
  Play(kSegmentWindows);
  store::Txn sweep{.then = {store::kFloor.Put(kFirst + floor)}};
  for (const store::WindowKeys& keys : {store::kResults, store::kRepeats, delivery::kEventLog.keys})
    sweep.then.push_back(store::Delete(keys.Before(kFirst + floor)));
  sweep.then.push_back(store::Put(store::kEpochKey, "restored"));
  ASSERT_TRUE(database_.Apply(sweep).ok());
  for (const int planner : {0, 1, 2}) Restart(planner);
  time_.RunFor(kSecond);
  ExpectWholeAt(0);

  Discard(kFirst + present);
  // Stream nodes write a stretch again, from the floor on.
  if (is_stretch && next_ < kFirst + present) Leap(kFirst + present - next_);
  ExpectWholeAt(0);
  DiskOf(1).files.clear();
  Play(20);
  ExpectWholeAt(1);
}

INSTANTIATE_TEST_SUITE_P(, SpannedTest,
                         testing::Combine(testing::Bool(), testing::Values(3, 25, 60),
                                          testing::Values(6, 25, 26, 44)));

}  // namespace
}  // namespace needlepoint::archive
