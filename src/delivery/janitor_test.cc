#include "base/known_bug.h"
#include "planner/test_planners.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::delivery {
namespace {

class JanitorTest : public planner::PlannersTest {
 protected:
  // A change and a result in each window. Windows from `stuck` on never settle.
  void Play(Window windows, Window stuck = kNever) {
    for (Window window = kFirst; window < kFirst + windows; ++window) {
      Change(control::TestChange(control::TestSource("q", static_cast<int>(window))));
      time_.RunUntil((window + 1) * kLength);
      control::PutResults(database_, {control::TestResult("q", window, {{"192.0.2.1", 1'000}})},
                          std::min(window, stuck));
    }
    time_.RunFor(2 * kSweepInterval);
  }
  // With no recent leap of the time, which would put off all expiry.
  void StartIn(Window window) {
    time_.RunUntil(window * kLength);
    ASSERT_TRUE(database_.Apply({.then = {timekeeping::StoredTime{time_.Now()}.Put()}}).ok());
    Start();
  }
  Window OldestResult() {
    return store::kResults.Parse(Stored(store::kResults.From(0))[0].key)->window;
  }
  size_t ResultBytes() {
    size_t bytes = 0;
    for (const store::Entry& entry : Stored(store::kResults.From(0))) {
      bytes += entry.key.size() + entry.value.size();
    }
    return bytes;
  }
  Window OldestPlan() { return store::ParsePlanHead(Stored(store::PlanHeads())[0])->from; }
};

TEST_F(JanitorTest, KeepsTheRetentionAndLittleMore) {
  cluster_.config.retention = 20 * kLength;
  Start();
  const store::Revision early = database_.revision();
  Play(60);
  EXPECT_EQ(OldestResult(), kFirst + 59 - 20);
  EXPECT_TRUE(Stored(kEventLog.keys.From(0)).empty());
  EXPECT_GT(OldestPlan(), kFirst + 40);
  constexpr size_t kKeysPerBody = 6;  // Four parts, and patches of two.
  EXPECT_EQ(Stored(store::PlanBodies()).size(), kKeysPerBody * Stored(store::PlanHeads()).size());
  EXPECT_TRUE(absl::IsOutOfRange(database_.ChangesAfter(store::PlanHeads(), early).status()));
}

TEST_F(JanitorTest, KeepsAllThatAnUncommittedWindowNeeds) {
  cluster_.config.retention = kLength;
  Start();
  Play(60, kFirst + 30);
  EXPECT_EQ(OldestResult(), kFirst + 29);
  EXPECT_LE(OldestPlan(), kFirst + 30 - 8);
}

TEST_F(JanitorTest, AClockThatLeapsDeletesNothing) {
  Start();
  Play(10);
  planners_[0]->environment.SetClockError(100 * cluster_.config.retention);
  time_.RunFor(4 * kSweepInterval);
  EXPECT_EQ(OldestResult(), kFirst);
}

TEST_F(JanitorTest, ResultsThatAreDatedFarAheadDeleteNothing) {
  Start();
  Play(10);
  const Window ahead = kFirst + 3 * cluster_.config.retention / kLength;
  control::PutResults(database_, {control::TestResult("q", ahead)}, ahead);
  time_.RunFor(4 * kSweepInterval);
  EXPECT_EQ(OldestResult(), kFirst);
}

TEST_F(JanitorTest, ABootWithEveryClockAheadAgesNoResult) {
  constexpr Window kLeap = 10'000;
  cluster_.config.retention = 40 * kLength;
  Start();
  Play(10);
  for (uint32_t i = 0; i < planners_.size(); ++i) {
    clock_errors_[i] = switch_clock_errors_[i] = kLeap * kLength;
    Restart(i);
  }
  const auto play_until = [&](Window end) {
    for (Window window = time_.Now() / kLength; window < end; ++window) {
      time_.RunUntil((window + 1) * kLength);
      control::PutResults(database_, {control::TestResult("q", window + kLeap)}, window + kLeap);
    }
  };
  play_until(kFirst + 40);
  EXPECT_EQ(OldestResult(), kFirst);
  play_until(kFirst + 60);
  EXPECT_GT(OldestResult(), kFirst + kLeap);
}

// As after an upgrade from a release that stored no time.
TEST_F(JanitorTest, AFirstBootWithEveryClockAheadAgesNoResult) {
  constexpr Window kLeap = 10'000;
  cluster_.config.retention = 40 * kLength;
  for (uint32_t i = 0; i < planners_.size(); ++i)
    clock_errors_[i] = switch_clock_errors_[i] = kLeap * kLength;
  Start();
  control::PutResults(database_, {control::TestResult("q", kFirst)}, kFirst);
  for (Window window = kFirst; window < kFirst + 30; ++window) {
    time_.RunUntil((window + 1) * kLength);
    control::PutResults(database_, {control::TestResult("q", window + kLeap)}, window + kLeap);
  }
  EXPECT_EQ(OldestResult(), kFirst);
}

class IdleJanitorTest : public JanitorTest {
 protected:
  void SetUp() override {
    cluster_.config.retention = 20 * kLength;
    Start();
    Play(10);
  }

  void Idle(Window windows) { time_.RunFor(windows * kLength); }

  void RemoveTheQuery() {
    const Window end = Change({"q"}).first_window;
    time_.RunUntil(end * kLength);
    for (Window window = kFirst + 10; window < end; ++window) {
      control::PutResults(database_, {control::TestResult("q", window)}, window + 1);
    }
  }
};

TEST_F(IdleJanitorTest, ResultsExpireThoughNoQueryIsLeft) {
  RemoveTheQuery();
  Idle(1);
  EXPECT_EQ(OldestResult(), kFirst);
  Idle(14);
  EXPECT_LE(std::abs(time_.Now() / kLength - 22 - OldestResult()), 2);
  Idle(10);
  EXPECT_TRUE(Stored(store::kResults.From(0)).empty());
}

TEST_F(IdleJanitorTest, NothingExpiresWhileResultsAreOwed) {
  Idle(40);
  EXPECT_EQ(OldestResult(), kFirst);
}

TEST_F(IdleJanitorTest, AClockThatLeapsDeletesNothing) {
  RemoveTheQuery();
  for (auto& planner : planners_) planner->environment.SetClockError(1'000 * kLength);
  Idle(4);
  EXPECT_EQ(OldestResult(), kFirst);
}

TEST_F(JanitorTest, ShortensTheRetentionRatherThanFillTheStore) {
  max_bytes_ = 2'000;
  Start();
  Play(60);
  EXPECT_LE(ResultBytes(), max_bytes_);
  EXPECT_GT(ResultBytes(), max_bytes_ / 2);
}

TEST_F(JanitorTest, AlertsThatLagDoNotFillTheStoreAndGoOnFromWhatIsKept) {
  max_bytes_ = 2'000;
  Start();
  Change(control::TestChange(control::TestSource("q")));
  const auto play = [&](Window first, Window end, const std::map<std::string, int64_t>& rows) {
    for (Window window = kFirst + first; window < kFirst + end; ++window) {
      time_.RunUntil((window + 1) * kLength);
      control::PutResults(database_, {control::TestResult("q", window, rows)}, window);
    }
    time_.RunFor(2 * kSweepInterval);
  };
  play(1, 3, {{"192.0.2.1", 1'000}});
  const std::string cursor = Stored({kAlertCursorKey}).at(0).value;
  database_.Apply({.then = {store::Put(kAlertCursorKey, "damaged")}}).IgnoreError();
  play(3, 60, {{"192.0.2.1", 1'000}});
  EXPECT_LE(ResultBytes(), max_bytes_);

  database_.Apply({.then = {store::Put(kAlertCursorKey, cursor)}}).IgnoreError();
  play(60, 63, {});
  const std::vector<store::Entry> events = Stored(kEventLog.keys.From(0));
  ASSERT_EQ(events.size(), 1);
  EXPECT_THAT(kEventLog.Decode(events[0])->lines,
              testing::ElementsAre(testing::HasSubstr("cleared")));
}

TEST_F(JanitorTest, KnownBugAnAttackWhileTheAlertsStandStillAtTheCapRaisesOne) {
  max_bytes_ = 2'000;
  Start();
  Change(control::TestChange(control::TestSource("q")));
  const auto play = [&](Window first, Window end, const char* victim) {
    for (Window window = kFirst + first; window < kFirst + end; ++window) {
      time_.RunUntil((window + 1) * kLength);
      control::PutResults(database_, {control::TestResult("q", window, {{victim, 1'000}})}, window);
    }
    time_.RunFor(2 * kSweepInterval);
  };
  play(1, 3, "192.0.2.1");
  std::string events;
  const auto listener =
      std::make_shared<store::MemoryDatabase::Listener>([&](const store::Entry& put) {
        if (!kEventLog.keys.Parse(put.key)) return;
        const Record record = kEventLog.Decode(put).value();
        for (const std::string& line : record.lines) events += line;
      });
  database_.Listen(listener);
  const std::string cursor = Stored({kAlertCursorKey}).at(0).value;
  database_.Apply({.then = {store::Put(kAlertCursorKey, "damaged")}}).IgnoreError();
  play(3, 6, "192.0.2.2");
  play(6, 60, "192.0.2.3");
  database_.Apply({.then = {store::Put(kAlertCursorKey, cursor)}}).IgnoreError();
  play(60, 63, "192.0.2.3");
  ASSERT_THAT(events, testing::HasSubstr("192.0.2.3"));
  KNOWN_BUG(EXPECT_THAT(events, testing::HasSubstr("192.0.2.2")));
}

TEST_F(JanitorTest, TheCapWaitsForAlertsThatCatchUp) {
  max_bytes_ = 2'000;
  Start();
  Play(2);
  for (auto& planner : planners_) planner->store.waits_lag = 4 * kSweepInterval;
  time_.RunFor(kSweepInterval);
  int events = 0;
  const auto listener = std::make_shared<store::MemoryDatabase::Listener>(
      [&](const store::Entry& put) { events += kEventLog.keys.Parse(put.key) ? 1 : 0; });
  database_.Listen(listener);
  control::PutResults(database_, {control::TestResult("r", kFirst + 2, {{"192.0.2.9", 1'000}})});
  for (Window window = kFirst + 2; window < kFirst + 60; ++window) {
    control::PutResults(database_, {control::TestResult("q", window, {{"192.0.2.1", 1'000}})},
                        window);
  }
  time_.RunFor(2 * kSweepInterval);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  time_.RunFor(4 * kSweepInterval);
  EXPECT_EQ(events, 2);  // The start and the end of the alert of `r`.
  EXPECT_LE(ResultBytes(), max_bytes_);
}

TEST_F(JanitorTest, ADamagedPlanIsNamedAndStopsNoDeletion) {
  cluster_.config.retention = 20 * kLength;
  const std::string key = store::PlanHeadKey(kFirst - 1);
  Start();
  const store::Entry first = Stored(store::PlanHeads()).at(0);
  ASSERT_TRUE(
      database_.Apply({.then = {store::Put(key, "damaged"), store::Put(first.key, first.value)}})
          .ok());
  time_.RunFor(2 * kSweepInterval);
  EXPECT_THAT(Node().StorageProblems(), testing::ElementsAre(testing::HasSubstr(key)));
  Play(60);
  EXPECT_EQ(OldestResult(), kFirst + 59 - 20);
  EXPECT_TRUE(Stored({key}).empty() && Node().StorageProblems().empty());
}

TEST_F(JanitorTest, ASweepThatFailsIsNamedAndStillCompacts) {
  Start();
  const store::Revision early = database_.revision();
  ASSERT_TRUE(database_.Apply({.then = {store::Put(store::kFloor.key, "damaged")}}).ok());
  time_.RunFor(6 * kSweepInterval);
  EXPECT_THAT(Node().StorageProblems(), testing::Contains(testing::HasSubstr("floor")));
  EXPECT_TRUE(absl::IsOutOfRange(database_.ChangesAfter(store::PlanHeads(), early).status()));
}

TEST_F(JanitorTest, ACrowdedStoreGetsBackTheRowsThatARemovedQueryKept) {
  Start();
  constexpr Window kWindows = 6'000;  // More keys than one sweep reads.
  for (const char* name : {"gone", "stays"}) {
    Change(control::TestChange(fmt::format(
        "query {} {{ let busy = packets | reduce n = count() by ip.dst | filter n > 100; "
        "busy | anti join earlier(busy, 5h, 1m) on ip.dst }}",
        name)));
    for (Window window = kFirst; window < kFirst + kWindows; ++window) {
      ASSERT_TRUE(
          database_.Apply({.then = {store::Put(store::kKeptRows.Key(window + kWindows, name), "")}})
              .ok());
    }
  }
  const Window end = Change({"gone"}).first_window;
  ASSERT_TRUE(
      database_.Apply({.then = {store::Put(store::kCrowdedKey, ""), store::kSettled.Put(end)}})
          .ok());
  time_.RunFor(4 * kSweepInterval);
  const std::vector<store::Entry> left = Stored(store::kKeptRows.From(0));
  EXPECT_EQ(left.size(), kWindows);
  EXPECT_TRUE(
      std::ranges::all_of(left, [](const auto& one) { return one.key.ends_with("stays"); }));
}

TEST_F(JanitorTest, CountsWhatWasStoredBeforeItStarted) {
  Start();
  for (auto& planner : planners_) planner.reset();
  const auto put = [&](Window window) {
    for (int query = 0; query < 150; ++query) {
      control::PutResults(database_, {control::TestResult(fmt::format("q{}", query), window)},
                          window);
    }
  };
  for (Window window = kFirst; window < kFirst + 20; ++window) put(window);
  max_bytes_ = ResultBytes() / 2;
  Restart(0);
  time_.RunFor(control::kBeat);
  put(kFirst + 20);
  time_.RunFor(4 * kSweepInterval);
  EXPECT_LE(ResultBytes(), max_bytes_);
  EXPECT_GT(ResultBytes(), max_bytes_ * 3 / 4);
}

TEST_F(JanitorTest, ReceiptsOutliveAnyRetryAndThenGo) {
  Start();
  Change({"q"});
  time_.RunFor((kReceiptLifeSweeps - 2) * kSweepInterval);
  EXPECT_EQ(Stored(control::Receipts()).size(), 1);
  time_.RunFor(5 * kSweepInterval);
  EXPECT_TRUE(Stored(control::Receipts()).empty());
}

TEST_F(JanitorTest, ReceiptsLastAsLongInRealTimeInAFastReplay) {
  cluster_.speed = 3;
  Start();
  Change({"q"});
  time_.RunFor(3 * (kReceiptLifeSweeps - 2) * kSweepInterval);
  EXPECT_EQ(Stored(control::Receipts()).size(), 1);
  time_.RunFor(3 * 5 * kSweepInterval);
  EXPECT_TRUE(Stored(control::Receipts()).empty());
}

TEST_F(JanitorTest, AnIdLastsItsTenMinutesWheneverItComesBetweenSweeps) {
  Start();
  time_.RunFor(kSweepInterval - 3 * control::kBeat / 2);
  const control::Request request{"id", {control::TestChange(control::TestSource("q"))}};
  ASSERT_TRUE(Submit(request).ok());
  Change({"q"});
  time_.RunFor(599 * kSecond);
  EXPECT_EQ(Submit(request, 1).value().verdicts.at(0).version, 1);
}

TEST_F(JanitorTest, ARequestThatOutlastsItsReceiptIsNotMadeAgain) {
  Start();
  time_.RunFor(2 * control::kBeat);
  const control::Request request{"id", {control::TestChange(control::TestSource("q"))}};
  absl::Status late = absl::UnknownError("no answer");
  planners_[1]->environment.next_work_takes = 1'000 * kSecond;
  Node(1).Submit(request, [&](const auto& answer) { late = answer.status(); });
  ASSERT_TRUE(Submit(request, 2).ok());
  ASSERT_EQ(Change(control::TestChange(control::TestSource("q", 200)), 2).version, 2);
  time_.RunFor(1'010 * kSecond);
  EXPECT_TRUE(absl::IsUnavailable(late)) << late;
  EXPECT_EQ(control::FindQuery(*Latest()->plan, "q")->version, 2);
  EXPECT_EQ(Change({"q"}, 1).kind, allocate::Verdict::Kind::kRemoved);
}

TEST_F(JanitorTest, TheWindowsThatAReplaySkipsUseUpNoRetention) {
  cluster_.config.retention = 20 * kLength;
  cluster_.timeline = {{{kFirst, kFirst + 9}, {kFirst + 5'000}}};
  StartIn(kFirst + 5'016);
  Change(control::TestChange(control::TestSource("q")));
  for (const Window window : {kFirst, kFirst + 4, kFirst + 5, kFirst + 5'015}) {
    control::PutResults(database_, {control::TestResult("q", window)}, window);
  }
  time_.RunFor(4 * kSweepInterval);
  EXPECT_EQ(OldestResult(), kFirst + 5);
}

TEST_F(JanitorTest, DeletionPassesALongStopAtOnce) {
  constexpr Window kLater = kFirst + 1'000'000;
  cluster_.config.retention = 20 * kLength;
  StartIn(kLater + 31);
  for (const Window window : {kFirst, kLater, kLater + 30}) {
    control::PutResults(database_, {control::TestResult("q", window)}, window);
  }
  time_.RunFor(6 * kSweepInterval);
  EXPECT_EQ(OldestResult(), kLater + 30);
}

TEST_F(JanitorTest, AStretchIsKeptFromBeforeItsFirstWindowForAsLongAsItsLast) {
  constexpr Window kLater = kFirst + 10'000;
  cluster_.config.retention = 20 * kLength;
  StartIn(kLater + 31);
  Change(control::TestChange(control::TestSource("q")));
  const auto floor_after = [&](Window window) {
    control::PutResults(database_, {control::TestResult("q", window)}, window);
    time_.RunFor(6 * kSweepInterval);
    return store::WindowMark::Decode(Stored({store::kFloor.key})).value();
  };
  control::PutResults(
      database_, {control::TestResult("q", kFirst - 100), control::TestResult("r", kFirst - 100)},
      0);
  for (const char* query : {"q", "r"}) {
    control::PutRepeated(database_, kFirst, control::TestResult(query, kLater), kLength);
  }
  EXPECT_EQ(floor_after(kLater + 5), kFirst - 15);
  EXPECT_EQ(floor_after(kLater + 30), kLater + 10);
}

TEST_F(JanitorTest, AStretchThatIsShorterThanTheRetentionUsesUpNoneOfIt) {
  cluster_.config.retention = 60 * kLength;
  StartIn(kFirst + 100);
  Change(control::TestChange(control::TestSource("q")));
  control::PutResults(
      database_, {control::TestResult("q", kFirst - 100), control::TestResult("r", kFirst - 100)},
      0);
  control::PutRepeated(database_, kFirst, control::TestResult("q", kFirst + 45), kLength);
  control::PutRepeated(database_, kFirst + 5, control::TestResult("r", kFirst + 50), kLength);
  control::PutResults(database_, {control::TestResult("q", kFirst + 55)}, kFirst + 55);
  time_.RunFor(6 * kSweepInterval);
  EXPECT_EQ(store::WindowMark::Decode(Stored({store::kFloor.key})).value(), kFirst - 55);
}

TEST_F(JanitorTest, WeighsMoreWindowsThanItCanTellApart) {
  runtime::VirtualEnvironment environment(time_);
  store::MemoryStore store(environment, database_);
  const control::Context context{cluster_, 0, environment, store};
  Scales scales(context);
  constexpr Window kWindows = 500'000;
  for (Window window = 0; window < kWindows; ++window) {
    scales.WeighResult({.window = window, .stored_bytes = 1});
  }
  Window bytes = 0;
  for (const auto& [window, weight] : scales.bytes()) {
    ASSERT_EQ(bytes += static_cast<Window>(weight), window + 1);
    ASSERT_LT(weight, kWindows / 1'000);
  }
  EXPECT_EQ(bytes, kWindows);
  EXPECT_LE(scales.bytes().size(), kWindows / 5);
}

TEST_F(JanitorTest, ACrowdedStoreTakesNoNewQueryAndLetsResultsFollowTheSweeps) {
  Start();
  Play(10);
  EXPECT_TRUE(Stored({store::kSwept.key}).empty());
  ASSERT_TRUE(database_.Apply({.then = {store::Put(store::kCrowdedKey, "")}}).ok());
  time_.RunFor(2 * kSweepInterval);
  EXPECT_EQ(store::WindowMark::Decode(Stored({store::kSwept.key})).value(), kFirst + 9);
  EXPECT_TRUE(absl::IsUnavailable(
      Submit({.changes = {control::TestChange(control::TestSource("r"))}}).status()));
  EXPECT_EQ(Change({"q"}).kind, allocate::Verdict::Kind::kRemoved);
}

TEST_F(JanitorTest, KeepsToTheCapWhileItWeighsOlderResults) {
  Start();
  for (auto& planner : planners_) planner.reset();
  const auto put = [&](Window window) {
    control::PutResults(database_, {control::TestResult("q", window)}, window);
  };
  for (Window window = kFirst; window < kFirst + 10'000; ++window) put(window);
  cluster_.config.retention = 20'000 * kLength;
  max_bytes_ = ResultBytes() * 9 / 10;
  Restart(0);
  time_.RunFor(control::kBeat);
  put(kFirst + 10'000);
  time_.RunFor(2 * kSweepInterval + 2 * control::kBeat);
  EXPECT_LE(ResultBytes(), max_bytes_);
}

TEST_F(JanitorTest, ANewLeaderTakesTheStoredWeightsAndNeedsNoNewResult) {
  Start();
  for (Window window = kFirst; window < kFirst + 100; ++window) {
    std::vector<query::Result> results;
    for (int i = 0; i < 40; ++i)
      results.push_back(control::TestResult(fmt::format("q{}", i), window));
    control::PutResults(database_, results, window);
  }
  time_.RunFor(4 * kSweepInterval);
  for (auto& planner : planners_) planner.reset();
  size_t stored = 0;
  for (const store::Entry& entry : Stored(kWeights.From(0))) stored += std::stoul(entry.value);
  EXPECT_NEAR(stored, ResultBytes(), ResultBytes() / 50.0);

  // Only the stored weight says that the cap is passed.
  max_bytes_ = 2 * ResultBytes();
  const store::Operation heavy = store::Put(kWeights.Key(kFirst + 50, "all"), "1000000000");
  ASSERT_TRUE(database_.Apply({.then = {heavy}}).ok());
  Restart(0);
  time_.RunFor(3 * kSweepInterval);
  EXPECT_EQ(OldestResult(), kFirst + 51);
  EXPECT_TRUE(Stored(kWeights.Before(kFirst + 51)).empty());
}

TEST_F(JanitorTest, WeighsAnHourOfOlderResultsInItsFirstSweeps) {
  Start();
  for (auto& planner : planners_) planner.reset();
  const auto put = [&](Window window) {
    control::PutResults(database_, {control::TestResult("q", window)}, window);
  };
  for (Window window = kFirst; window < kFirst + 1'100; ++window) put(window);
  max_bytes_ = ResultBytes() * 9 / 10;
  Restart(0);
  time_.RunFor(control::kBeat);
  put(kFirst + 1'100);
  time_.RunFor(2 * kSweepInterval + 2 * control::kBeat);
  EXPECT_LE(ResultBytes(), max_bytes_);
}

}  // namespace
}  // namespace needlepoint::delivery
