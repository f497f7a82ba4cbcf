#include "planner/rewind.h"

#include "planner/test_planners.h"
#include "timekeeping/stored_time.h"

namespace needlepoint::planner {
namespace {

using control::PutResults;
using control::TestResult;

class RewindTest : public PlannersTest {
 protected:
  static constexpr Window kLeap = 2'400;

  Window Now() const { return time_.Now() / kLength; }
  void BootAll(Window ahead) {
    for (uint32_t i = 0; i < planners_.size(); ++i) {
      clock_errors_[i] = switch_clock_errors_[i] = ahead * kLength;
      Restart(i);
    }
    time_.RunFor(2 * kLength);
  }
  void Add(const std::string& name) { Change(control::TestChange(control::TestSource(name))); }
  Dated Read() {
    return Dated::Read(std::bind_front(&store::MemoryDatabase::Apply, &database_), Now()).value();
  }

  static auto Attacked(const std::string& query, Window window) {
    return TestResult(query, window, {{"192.0.2.1", 1'000}});
  }
  std::vector<std::string> Events() {
    std::vector<std::string> all;
    for (const store::Entry& entry : Stored(delivery::kEventLog.keys.From(0))) {
      std::ranges::copy(delivery::kEventLog.Decode(entry).value().lines, std::back_inserter(all));
    }
    return all;
  }
  // The queries that have open alerts.
  std::vector<std::string> Open() {
    const std::string prefix(delivery::kAlertStatePrefix);
    std::vector<std::string> queries;
    for (const store::Entry& entry : Stored(store::PrefixRange(prefix))) {
      queries.push_back(entry.key.substr(prefix.size()));
    }
    return queries;
  }

  RewindStep NextStep(Window present) {
    const control::SharedSnapshot latest = Latest();
    return Rewind(Read(), *latest, present, ++seeds_).value();
  }
  bool Apply(const RewindStep& step) {
    for (const store::Txn& txn : step.writes.body) EXPECT_TRUE(database_.Apply(txn).ok());
    return database_.Apply(step.writes.commit).value().succeeded;
  }
  // Returns the steps that it took.
  int RewindTo(Window present) {
    for (int steps = 1;; ++steps) {
      const RewindStep step = NextStep(present);
      EXPECT_TRUE(Apply(step));
      if (!step.is_last && steps < 10) continue;
      EXPECT_TRUE(database_.Apply({.then = {timekeeping::StoredTime{time_.Now()}.Put()}}).ok());
      BootAll(0);
      return steps;
    }
  }
};

TEST_F(RewindTest, KeepsThePastAndEveryChangeAndTakesBackTheFuture) {
  constexpr int kQueries = 150;  // More than one transaction takes.
  Start();
  Add("q0");
  Add("removed");
  time_.RunFor(3 * kLength);
  for (int i = 0; i < kQueries; ++i) {
    PutResults(database_, {TestResult(fmt::format("q{}", i), kFirst + 1)}, kFirst + 2);
  }
  BootAll(kLeap);
  Add("added");
  Change({"removed"});
  ASSERT_TRUE(Submit({.drain = {"ams-1"}}).ok());
  const Window ahead = Now() + kLeap;
  for (int i = 0; i < kQueries; ++i) {
    control::PutRepeated(database_, kFirst + 2, TestResult(fmt::format("q{}", i), ahead - 1),
                         kLength);
  }
  PutResults(database_, {TestResult("q0", ahead, {{"192.0.2.1", 1'000}})}, ahead);
  time_.RunFor(kLength);
  ASSERT_EQ(Stored(delivery::kEventLog.keys.From(ahead)).size(), 1);
  const Window present = Now();
  EXPECT_EQ(Read().WindowsAhead(present), ahead + 1 - present);

  EXPECT_GT(RewindTo(present), 2);
  EXPECT_EQ(Read().WindowsAhead(present), 0);
  EXPECT_EQ(Stored(store::kResults.From(0)).size(), kQueries);
  EXPECT_TRUE(Stored(delivery::kEventLog.keys.From(0)).empty());
  const store::Cursors cursors = control::TestCursors(database_);
  EXPECT_EQ(cursors.settled, kFirst + 2);
  for (const auto& [query, cursor] : cursors.by_query) EXPECT_EQ(cursor.last, kFirst + 1) << query;
  const allocate::Allocation plan = *Latest()->plan;
  EXPECT_EQ(plan.from, present + 1);
  EXPECT_EQ(control::FindQuery(plan, "added")->first_window, present + 1);
  const allocate::AllocatedQuery* removed = control::FindQuery(plan, "removed");
  EXPECT_TRUE(removed == nullptr || removed->last_window == present);
  EXPECT_EQ(plan.DrainedIn(present + 1).size(), 1);

  // The alert that began in the future ends, and another begins.
  for (Window window = kFirst + 2; window < kFirst + 9; ++window) {
    PutResults(database_, {TestResult("q0", window, {{"192.0.2.2", 1'000}})}, window);
  }
  time_.RunFor(2 * kLength);
  using testing::AllOf, testing::HasSubstr;
  EXPECT_THAT(Events(),
              testing::UnorderedElementsAre(AllOf(HasSubstr("\"start\","), HasSubstr("192.0.2.2")),
                                            AllOf(HasSubstr("\"end\","), HasSubstr("192.0.2.1"))));
}

TEST_F(RewindTest, AQueryThatWasEditedInTheFutureOwesEveryWindowSinceItsLastResult) {
  Start();
  Add("edited");
  time_.RunFor(3 * kLength);
  PutResults(database_, {TestResult("edited", kFirst + 1)}, kFirst + 2);
  BootAll(kLeap);
  Change(control::TestChange(control::TestSource("edited", 200)));
  time_.RunFor(5 * kLength);
  Add("added");
  time_.RunFor(30 * kLength);
  const Window ahead = Now() + kLeap - 1;
  control::PutRepeated(database_, kFirst + 2, TestResult("edited", ahead), kLength);
  PutResults(database_, {TestResult("added", ahead)}, ahead);
  time_.RunFor(2 * delivery::kSweepInterval);
  const Window present = Now();
  ASSERT_GT(Read().heads.front().from, present);

  RewindTo(present);
  const allocate::Allocation plan = *Latest()->plan;
  EXPECT_EQ(control::FindQuery(plan, "edited")->first_window, kFirst + 2);
  EXPECT_EQ(control::FindQuery(plan, "added")->first_window, present + 1);
}

TEST_F(RewindTest, APastAndFormerTablesOfTheFutureAreTakenBackToo) {
  Start();
  BootAll(kLeap);
  Add("q");
  const Window present = Now();
  control::Snapshot latest = *Latest();
  allocate::Allocation edited = *latest.plan;
  edited.queries.at(0).past = {1, present + kLeap - 10};
  edited.queries.at(0).former_tables = {{{present - 5}, {present + 5}, {present + kLeap - 1}}};
  latest.plan = std::make_shared<const allocate::Allocation>(edited);

  ASSERT_TRUE(Apply(Rewind(Read(), latest, present, ++seeds_).value()));
  RewindTo(present);
  const allocate::AllocatedQuery query = Latest()->plan->queries.at(0);
  EXPECT_EQ(query.past.value().first_window, present + 1);
  EXPECT_EQ(query.former_tables.value().size(), 2);
  EXPECT_EQ(query.former_tables.value().back().last, present);
}

TEST_F(RewindTest, AnAlertOfTheFutureLastsFromItsFirstTrueWindow) {
  Start();
  Add("q");
  time_.RunFor(2 * kLength);
  PutResults(database_, {TestResult("q", kFirst + 1)}, kFirst + 2);
  BootAll(kLeap);
  const Window ahead = Now() + kLeap - 1;
  control::PutRepeated(database_, kFirst + 2, TestResult("q", ahead - 1), kLength);
  PutResults(database_, {Attacked("q", ahead)}, ahead);
  time_.RunFor(kLength);
  RewindTo(Now());
  for (Window window = kFirst + 2; window < kFirst + 30; ++window) {
    PutResults(database_, {window < kFirst + 7 ? Attacked("q", window) : TestResult("q", window)},
               window);
  }
  time_.RunFor(kLength);
  ASSERT_FALSE(Events().empty());
  const auto end = nlohmann::json::parse(Events().back());
  EXPECT_EQ(end["since_window"], ahead);  // It is part of the id.
  EXPECT_EQ(end["duration_seconds"], 15) << end;
}

TEST_F(RewindTest, AnAlertOfTheFutureEndsWithItsQueryAndNoSooner) {
  Start();
  Add("kept");
  time_.RunFor(2 * kLength);
  PutResults(database_, {TestResult("kept", kFirst + 1)}, kFirst + 2);
  BootAll(kLeap);
  Add("added");
  allocate::Change brief = control::TestChange(control::TestSource("brief"));
  brief.windows = 50;
  Change(brief);
  time_.RunFor(3 * kLength);
  const Window ahead = Now() + kLeap - 1;
  control::PutRepeated(database_, kFirst + 2, TestResult("kept", ahead - 1), kLength);
  PutResults(database_, {Attacked("added", ahead), Attacked("brief", ahead)}, ahead);
  time_.RunFor(kLength);
  ASSERT_THAT(Open(), testing::ElementsAre("added", "brief"));

  const Window present = Now();
  RewindTo(present);
  for (Window window = kFirst + 2; window < present + 6; ++window) {
    time_.RunUntil(std::max(time_.Now(), (window + 1) * kLength));
    if (window > present) PutResults(database_, {Attacked("added", window)}, window);
    PutResults(database_, {TestResult("kept", window)}, window);
  }
  time_.RunFor(kLength);
  EXPECT_THAT(Open(), testing::ElementsAre("added"));
  EXPECT_THAT(Events(), testing::ElementsAre(testing::AllOf(testing::HasSubstr("\"end\","),
                                                            testing::HasSubstr("brief"))));
}

TEST_F(RewindTest, ABundleKeepsItsEarlierResultsAndTheyAreNotJudgedAgain) {
  constexpr int kQueries = 30;  // More than one step takes.
  Start();
  PutResults(database_, {TestResult("removed", kFirst)});
  const auto result = [](int query, Window window) {
    const std::string name = fmt::format("q{}", query);
    return window == kFirst + 3 ? Attacked(name, window) : TestResult(name, window);
  };
  for (int i = 0; i < kQueries; ++i) {
    std::vector<query::Result> results;
    for (Window window = kFirst + i; window < kFirst + 60; ++window)
      results.push_back(result(i, window));
    control::PutBundle(database_, results);
  }
  ASSERT_TRUE(database_.Apply({.then = {store::kSettled.Put(kFirst + 60)}}).ok());
  time_.RunUntil((kFirst + kQueries) * kLength);
  const store::Revision judged = database_.revision();
  const Window present = Now();
  RewindTo(present);
  for (int i = 0; i < kQueries; ++i) {
    const std::string name = result(i, 0).query;
    ASSERT_EQ(control::TestCursors(database_).by_query.at(name),
              (store::Cursor{kFirst + i, present - 1}));
    const auto kept = store::DecodeResult(Stored({store::kResults.Key(present - 1, name)}).at(0));
    for (Window window = kFirst + i; window < present; ++window) {
      EXPECT_EQ(kept.value().At(window).line, query::FormatResult(result(i, window)));
    }
  }
  // One query is left with two results, which make no bundle.
  EXPECT_EQ(Stored(store::kResults.From(kFirst + 1)).size(), kQueries + 1);
  EXPECT_EQ(Events().size(), 8);
  for (const store::Entry& entry : Stored(delivery::kEventLog.keys.From(0))) {
    EXPECT_LE(entry.modified, judged) << entry.key;
  }
}

class PastAlertTest : public RewindTest {
 protected:
  // An alert begins in true time and ends in the future, perhaps to begin again. After the repair,
  // its key stays away.
  void ExpectItsEndAfterTheRepair(bool begins_again) {
    Start();
    Add("q");
    time_.RunFor(2 * kLength);
    PutResults(database_, {Attacked("q", kFirst + 1)}, kFirst + 2);
    time_.RunFor(kLength);
    BootAll(kLeap);
    const Window ahead = Now() + kLeap - 10;
    control::PutRepeated(database_, kFirst + 2, Attacked("q", ahead - 1), kLength);
    for (Window window = ahead; window < ahead + 9; ++window) {
      PutResults(database_, {TestResult("q", window)}, window);
    }
    if (begins_again) PutResults(database_, {Attacked("q", ahead + 9)}, ahead + 9);
    time_.RunFor(kLength);
    ASSERT_THAT(Events(), testing::Contains(testing::HasSubstr("\"end\",")));

    RewindTo(Now());
    time_.RunFor(9 * kLength);
    for (Window window = kFirst + 2; window < Now(); ++window) {
      PutResults(database_, {TestResult("q", window)}, window);
    }
    time_.RunFor(kLength);
    const auto of_the_alert = [](const char* type) {
      return testing::AllOf(testing::HasSubstr(fmt::format("\"event\":\"{}\"", type)),
                            testing::HasSubstr(R"("key":{"ip.dst":"192.0.2.1"})"),
                            testing::HasSubstr(fmt::format("\"since_window\":{},", kFirst + 1)));
    };
    EXPECT_THAT(Events(), testing::IsSupersetOf({of_the_alert("start"), of_the_alert("end")}));
    EXPECT_TRUE(Open().empty());
  }
};

TEST_F(PastAlertTest, EndsAgainIfItsEndWasDiscarded) { ExpectItsEndAfterTheRepair(false); }

TEST_F(PastAlertTest, EndsAgainThoughItsKeyHasALaterAlert) { ExpectItsEndAfterTheRepair(true); }

TEST_F(RewindTest, ALongQuerysAlertIsOpenAgainIfItsEndWasDiscarded) {
  constexpr Period kLong{4};
  const auto put = [this](query::Result result) {
    result.version = 1;
    result.length = 4 * kLength;
    PutResults(database_, {result}, result.window + 1);
  };
  Start();
  Change(control::TestChange("query q every 12s { packets | reduce n = count() by ip.dst }"));
  Add("short");
  const Window first = control::FindQuery(*Latest()->plan, "q")->first_window;
  time_.RunUntil((first + 8) * kLength);
  Window window = kLong.LastOf(first);
  put(Attacked("q", window));
  time_.RunFor(kLength);
  BootAll(kLeap);
  const Window ahead = kLong.LastOf(Now() + kLeap - 20);
  for (Window next = window + 4; next < ahead; next += 4) put(Attacked("q", next));
  for (Window next = ahead; next < ahead + 16; next += 4) put(TestResult("q", next));
  time_.RunFor(kLength);
  ASSERT_THAT(Events(), testing::Contains(testing::HasSubstr("cleared")));

  time_.RunUntil((kLong.LastOf(Now()) + 2) * kLength);  // Inside a long window.
  const Window present = Now();
  RewindTo(present);
  time_.RunFor(12 * kLength);
  for (window = present; window < Now(); ++window) {
    PutResults(database_, {TestResult("short", window)}, window);
    if (window == kLong.LastOf(window)) put(Attacked("q", window));
  }
  time_.RunFor(kLength);
  EXPECT_THAT(Events(), testing::Each(testing::Not(testing::HasSubstr("\"end\","))));
  EXPECT_THAT(Open(), testing::ElementsAre("q"));
}

TEST_F(RewindTest, StatusAsksAgainIfTheRepairEndedOnceItHadSetTheTime) {
  Start();
  BootAll(kLeap);
  PutResults(database_, {TestResult("q", Now() + kLeap - 1)}, Now() + kLeap);
  time_.RunFor(kLength);
  EXPECT_EQ(Node().TimeProblem(), "");
  switch_clock_errors_.clear();
  planners_[0]->environment.SetClockError(0);
  Node().Receive({protocol::Role::kConductor}, protocol::SetTime{time_.Now()}, 0);
  time_.RunFor(kLength);
  EXPECT_THAT(Node().TimeProblem(), testing::HasSubstr("needlepoint set-time --discard"));
  RewindTo(Now());
  EXPECT_EQ(Node().TimeProblem(), "");
}

TEST_F(RewindTest, WorksAfterThePastHasExpired) {
  cluster_.config.retention = 2 * kLength;
  Start();
  BootAll(kLeap);
  Add("q");
  for (int i = 0; i < 30; ++i) {
    PutResults(database_, {TestResult("q", Now() + kLeap)}, Now() + kLeap);
    time_.RunFor(kLength);
  }
  const Window present = Now();
  ASSERT_GT(Read().heads.front().from, present);
  RewindTo(present);
  EXPECT_EQ(control::TestCursors(database_).floor, present);
  EXPECT_EQ(Latest()->head.from, present);
  EXPECT_EQ(control::FindQuery(*Latest()->plan, "q")->first_window, present + 1);
}

TEST_F(RewindTest, AStepFailsIfAResultCameAfterItsReading) {
  Start();
  const RewindStep step = NextStep(Now());
  PutResults(database_, {TestResult("q", Now() + kLeap)});
  EXPECT_FALSE(Apply(step));
}

TEST_F(RewindTest, DeletesOnlyTheKeptRowsOfDiscardedWindows) {
  const std::map<std::string, Window> reaches = {{"near", 10}, {"far", 150}};
  Start();
  for (const auto& [name, reach] : reaches) {
    Change(control::TestChange(
        fmt::format("query {} {{ let x = packets | reduce n = count() | filter n > 9; earlier(x, "
                    "{}ms, {}ms) }}",
                    name, reach * kLength / kMillisecond, kLength / kMillisecond)));
  }
  time_.RunFor(8 * kLength);
  const Window present = Now();
  std::set<std::string> past;
  for (const auto& [name, reach] : reaches) {
    PutResults(database_, {TestResult(name, present + 200)}, present - 5);
    for (Window window = present - 5; window <= present + 200; ++window) {
      const std::string key = store::kKeptRows.Key(window + reach, name);
      ASSERT_TRUE(database_.Apply({.then = {store::Put(key, "rows")}}).ok());
      if (window < present) past.insert(key);
    }
  }
  RewindTo(present);
  std::set<std::string> left;
  for (const store::Entry& entry : Stored(store::kKeptRows.From(0))) left.insert(entry.key);
  EXPECT_EQ(left, past);
}

}  // namespace
}  // namespace needlepoint::planner
