#include <random>

#include "base/known_bug.h"
#include "control/token_book.h"
#include "planner/test_planners.h"

namespace needlepoint::delivery {
namespace {

using testing::ElementsAre;

const std::map<std::string, int64_t> kOneVictim = {{"192.0.2.7", 1'000}};

class AlerterTest : public planner::PlannersTest {
 protected:
  void Commit(Window window, const std::map<std::string, int64_t>& rows) {
    time_.RunUntil((window + 1) * kLength);
    control::PutResults(database_, {control::TestResult("q", window, rows)}, window);
  }
  std::vector<Json> Events() {
    time_.RunFor(10 * kLength);
    std::vector<Json> events;
    for (const store::Entry& entry : Stored(kEventLog.keys.From(0))) {
      const Record record = kEventLog.Decode(entry).value();
      for (const std::string& line : record.lines)
        events.push_back(Json::parse(record.long_labels.RestoreIn(line)));
    }
    return events;
  }
  // Each event's reason or kind, and its window.
  std::vector<std::string> Story() {
    std::vector<std::string> story;
    for (const Json& event : Events()) {
      story.push_back(fmt::format("{} {}", event.value<std::string>("reason", event["event"]),
                                  event["window"].get<Window>() - kFirst));
    }
    return story;
  }
};

TEST_F(AlerterTest, TheLongWindowsThatAReplaySkipsCountAsAbsence) {
  cluster_.timeline.stretches = {
      {kFirst, kFirst + 3}, {kFirst + 7, kFirst + 7}, {kFirst + 21, kNever}};
  Start();
  Change(control::TestChange(control::TestSource("q")));
  for (const Window window : {kFirst + 3, kFirst + 7, kFirst + 23}) {
    time_.RunUntil((window + 1) * kLength);
    query::Result result = control::TestResult("q", window, kOneVictim);
    result.length = 4 * kLength;
    control::PutResults(database_, {result}, window);
  }
  EXPECT_THAT(Story(), ElementsAre("start 3", "cleared 23", "start 23"));
}

TEST_F(AlerterTest, StoresEachEventOnceThroughCrashesPausesAndLostReplies) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  int writes = 0;
  const auto count = std::make_shared<store::MemoryDatabase::Listener>(
      [&](const store::Entry& entry) { writes += entry.key.starts_with("events/") ? 1 : 0; });
  database_.Listen(count);
  planners_[0]->store.lose_reply_to = "events/";
  for (Window window = kFirst + 1; window < kFirst + 20; ++window) {
    Commit(window, window < kFirst + 12 ? kOneVictim : decltype(kOneVictim){});
    if (window == kFirst + 4) Restart(0), Restart(1), Restart(2);
    if (window == kFirst + 12) planners_[0]->environment.Pause();
    if (window == kFirst + 16) planners_[0]->environment.Resume();
  }
  EXPECT_THAT(Story(), ElementsAre("start 1", "cleared 13"));
  EXPECT_EQ(writes, 2);
}

TEST_F(AlerterTest, AGroupsPeakAndLastValuesOutlastEveryPlanner) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  Window window = kFirst;
  for (const int64_t n : {100, 190, 120, 110, 0, 0}) {
    query::Result result = control::TestResult("q", ++window, {{"192.0.2.7", n}, {"192.0.2.8", 1}});
    result.labels = {{"group_alerts_by", "ip.dst/24"}};
    if (n == 0) result.rows.clear();
    time_.RunUntil((window + 1) * kLength);
    control::PutResults(database_, {result}, window);
    time_.RunFor(10 * kLength);
    for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  }
  ASSERT_THAT(Story(), ElementsAre("start 1", "cleared 6"));
  const Json end = Events().back();
  EXPECT_EQ(end["peak"].begin().value(), 191);
  EXPECT_EQ(end["values"].begin().value(), 111);
  EXPECT_EQ(end["last_window"], kFirst + 4);
}

TEST_F(AlerterTest, ABacklogOfOneAttackTakesFewWrites) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  time_.RunUntil((kFirst + 61) * kLength);
  int writes = 0;
  const auto count = std::make_shared<store::MemoryDatabase::Listener>(
      [&](const store::Entry& entry) { writes += entry.key == "alerts/state/q" ? 1 : 0; });
  database_.Listen(count);
  std::vector<query::Result> results;
  for (Window window = kFirst + 1; window <= kFirst + 60; ++window)
    results.push_back(control::TestResult("q", window, kOneVictim));
  control::PutBundle(database_, results);
  EXPECT_THAT(Story(), ElementsAre("start 1"));
  EXPECT_EQ(writes, 1);
}

TEST_F(AlerterTest, KnownBugOneMoreAlertDoesNotStoreTheOthersAgain) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  size_t bytes = 0;
  const auto count =
      std::make_shared<store::MemoryDatabase::Listener>([&](const store::Entry& entry) {
        bytes += entry.key.starts_with("alerts/state/") ? entry.value.size() : 0;
      });
  database_.Listen(count);
  std::map<std::string, int64_t> victims;
  for (int i = 0; i < 500; ++i) victims[fmt::format("10.0.{}.{}", i / 100, i % 100)] = 1'000 + i;
  Commit(kFirst + 1, victims);
  time_.RunFor(kLength);
  const size_t of_all = std::exchange(bytes, 0);
  victims["192.0.2.7"] = 1'000;
  Commit(kFirst + 2, victims);
  ASSERT_EQ(Events().size(), 501);
  ASSERT_GT(of_all, 0);
  KNOWN_BUG(EXPECT_LT(bytes, of_all / 2));
}

TEST_F(AlerterTest, KnownBugOneSlowSwitchRaisesOneAlertAtMost) {
  Start();
  const std::array names = {"a", "b", "c", "d", "e"};
  control::Request request;
  for (const char* name : names)
    request.changes.push_back(control::TestChange(control::TestSource(name)));
  ASSERT_TRUE(Submit(request).ok());
  for (Window window = kFirst + 1; window <= kFirst + 3; ++window) {
    std::vector<query::Result> results;
    for (const char* name : names) {
      query::Result& result =
          results.emplace_back(control::TestResult(name, window, {}, {"0.0.0.0/0"}));
      result.affected[0].reason = query::Reason::kSwitchMissing;
      result.affected[0].switches = {"ams-1"};
      result.suspects_cut_short = true;
    }
    time_.RunUntil((window + 1) * kLength);
    control::PutResults(database_, results, window);
  }
  KNOWN_BUG(EXPECT_THAT(Story(), testing::SizeIs(testing::Le(1))));
}

TEST_F(AlerterTest, AnAlertOutlastsALongVersionThatIsGoneWhenItsResultIsRead) {
  Start();
  const auto replace = [this](const char* every) {
    Change(control::TestChange(fmt::format(
        "query q {} {{ packets | reduce n = count() by ip.dst | filter n > 9 }}", every)));
  };
  replace("");
  const Window last = Period{4}.LastOf(kFirst + 12);
  for (Window window = kFirst + 1; window <= last - 4; ++window) Commit(window, kOneVictim);
  replace("every 12s");
  time_.RunFor(12 * kLength);
  replace("");
  time_.RunFor(12 * kLength);
  Change(control::TestChange(control::TestSource("other")));
  query::Result result = control::TestResult("q", last, kOneVictim);
  result.version = 2;
  result.length = 4 * kLength;
  control::PutResults(database_, {result}, last);
  EXPECT_THAT(Story(), ElementsAre("start 1"));
}

TEST_F(AlerterTest, AnAlertOutlastsTheWindowsOfARepeatedResult) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  Commit(kFirst + 1, kOneVictim);
  time_.RunFor(2 * control::kBeat);
  for (auto& planner : planners_) planner.reset();
  control::PutRepeated(database_, kFirst + 2,
                       control::TestResult("q", kFirst + 99, {}, {"0.0.0.0/0"}), kLength);
  Commit(kFirst + 100, kOneVictim);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  EXPECT_THAT(Story(), ElementsAre("start 1"));

  control::PutRepeated(database_, kFirst + 101,
                       control::TestResult("q", kFirst + 199, {}, {"0.0.0.0/0"}), kLength);
  for (Window window = kFirst + 200; window < kFirst + 203; ++window) Commit(window, {});
  EXPECT_THAT(Story(), ElementsAre("start 1", "cleared 201"));
}

TEST_F(AlerterTest, EachWindowOfABundleIsJudgedBeforeItsEventsCountAsSettled) {
  constexpr int kQueries = 5;
  Start();
  for (int i = 0; i < kQueries; ++i)
    Change(control::TestChange(control::TestSource(fmt::format("q{}", i))));
  for (auto& planner : planners_) planner.reset();
  time_.RunUntil((kFirst + 61) * kLength);
  for (int i = 0; i < kQueries; ++i) {
    std::vector<query::Result> results;
    for (Window window = kFirst + 10; window <= kFirst + 60; ++window) {
      const bool attacked = window == kFirst + 20;
      results.push_back(control::TestResult(fmt::format("q{}", i), window,
                                            attacked ? kOneVictim : decltype(kOneVictim){}));
    }
    control::PutBundle(database_, results);
  }
  ASSERT_TRUE(database_.Apply({.then = {store::kSettled.Put(kFirst + 61)}}).ok());
  Window settled = 0;
  store::Entry mark;  // It takes effect after its own transaction.
  const auto check =
      std::make_shared<store::MemoryDatabase::Listener>([&](const store::Entry& entry) {
        if (mark.modified > 0 && mark.modified < entry.modified) settled = DecodeSettled({mark});
        if (entry.key == kEventLog.settled.key) mark = entry;
        const auto id = kEventLog.keys.Parse(entry.key);
        EXPECT_TRUE(!id || id->window >= settled) << entry.key;
      });
  database_.Listen(check);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  const std::vector<std::string> story = Story();
  EXPECT_EQ(std::ranges::count(story, "start 20"), kQueries);
  EXPECT_EQ(std::ranges::count(story, "cleared 22"), kQueries);
  EXPECT_EQ(DecodeSettled({mark}), kFirst + 61);
}

TEST_F(AlerterTest, RemovingAQueryEndsItsAlerts) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  Commit(kFirst + 1, kOneVictim);
  ASSERT_EQ(Change({"q"}).first_window, kFirst + 3);
  Commit(kFirst + 2, kOneVictim);
  EXPECT_THAT(Story(), ElementsAre("start 1", "query_removed 3"));
}

TEST_F(AlerterTest, TheLastQuerysAlertsEndOnlyAfterItsLateResults) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  Commit(kFirst + 1, kOneVictim);
  ASSERT_EQ(Change({"q"}).first_window, kFirst + 3);
  time_.RunFor(2 * kLength);
  ASSERT_TRUE(Submit({.drain = {"ams-1"}}).ok());  // A later plan, which says nothing of the query.
  EXPECT_THAT(Story(), ElementsAre("start 1"));
  control::PutResults(database_, {control::TestResult("q", kFirst + 2, kOneVictim)}, kFirst + 3);
  EXPECT_THAT(Story(), ElementsAre("start 1", "query_removed 3"));
}

TEST_F(AlerterTest, AQueryThatComesBackBeginsNewAlertsEvenIfNoPlannerSawItGo) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  Commit(kFirst + 1, kOneVictim);
  Commit(kFirst + 2, kOneVictim);
  time_.RunFor(2 * control::kBeat);
  for (auto& planner : planners_) planner.reset();
  Commit(kFirst + 4, kOneVictim);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  EXPECT_THAT(Story(), ElementsAre("start 1", "query_removed 3", "start 4"));
}

TEST_F(AlerterTest, ANewQuerysAlertsOutlastTheLeaderWhileOtherResultsAreLate) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  control::PutResults(database_, {control::TestResult("q", kFirst + 1, kOneVictim)}, kFirst);
  time_.RunFor(2 * control::kBeat);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  Commit(kFirst + 2, kOneVictim);
  EXPECT_THAT(Story(), ElementsAre("start 1"));
}

TEST_F(AlerterTest, ALossThatIsSkippedClearsNoAlert) {
  cluster_.timeline = {{{kFirst, kFirst + 1}, {kFirst + 5}}, {{kFirst + 2, kFirst + 4}}};
  Start();
  Change(control::TestChange(control::TestSource("q")));
  for (const Window window : {kFirst + 1, kFirst + 5, kFirst + 6}) Commit(window, kOneVictim);
  EXPECT_THAT(Story(), ElementsAre("start 1"));
}

TEST_F(AlerterTest, ASilenceThatIsSkippedClearsAlerts) {
  cluster_.timeline = {{{kFirst, kFirst + 1}, {kFirst + 5}}};
  Start();
  Change(control::TestChange(control::TestSource("q")));
  for (const Window window : {kFirst + 1, kFirst + 5, kFirst + 6}) Commit(window, kOneVictim);
  EXPECT_THAT(Story(), ElementsAre("start 1", "cleared 5", "start 5"));
}

TEST_F(AlerterTest, ASilenceThatIsSkippedClearsNoAlertOnSilence) {
  cluster_.timeline = {{{kFirst, kFirst + 1}, {kFirst + 5}}};
  Start();
  Change(control::TestChange(R"(query q = silent_port({"ams-1"}, {1});)"));
  for (const Window window : {kFirst + 1, kFirst + 5, kFirst + 6}) Commit(window, kOneVictim);
  EXPECT_THAT(Story(), ElementsAre("start 1"));
}

TEST_F(AlerterTest, ALargeReportHoldsUpNoAlert) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  time_.RunFor(2 * kLength);
  query::Result report = control::TestResult("a_report", kFirst + 1);
  report.labels["alerts"] = "off";
  for (uint32_t i = 0; i < 20'000; ++i) report.rows.push_back({Prefix::V4(i), 1});
  planners_[0]->environment.SetOffloadTime(5 * kSecond);
  control::PutResults(database_, {report, control::TestResult("q", kFirst + 1, kOneVictim)});
  time_.RunFor(2 * control::kBeat);
  EXPECT_EQ(Stored(kEventLog.keys.From(0)).size(), 1);
}

TEST_F(AlerterTest, ALargeResultIsReadOffTheEventLoop) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  time_.RunFor(2 * kLength);
  query::Result result = control::TestResult("q", kFirst + 1);
  for (uint32_t i = 0; i < 20'000; ++i) result.rows.push_back({Prefix::V4(i), 1});
  planners_[0]->environment.next_work_takes = kMillisecond;
  control::PutResults(database_, {result});
  time_.RunFor(control::kBeat);
  EXPECT_EQ(planners_[0]->environment.next_work_takes, 0);
  EXPECT_EQ(Events().size(), kMaxAlertsPerQuery + 1);
}

TEST_F(AlerterTest, ALargeResultIsUnpackedOffTheEventLoop) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  time_.RunFor(2 * kLength);
  bool unpacked = false;
  Node().results().Observe([&](const SharedRecord& record) { unpacked |= record->IsLarge(); });
  query::Result result = control::TestResult("q", kFirst + 1);
  for (uint32_t i = 0; i < 80'000; ++i) result.rows.push_back({Prefix::V4(i), 1});
  result.labels["alerts"] = "off";
  planners_[0]->environment.SetLaneTime(2, 4 * control::kBeat);
  const auto expect_unpacked_late = [&] {
    time_.RunFor(control::kBeat);
    EXPECT_FALSE(unpacked);
    time_.RunFor(4 * control::kBeat);
    EXPECT_TRUE(std::exchange(unpacked, false));
  };
  control::PutResults(database_, {result});
  expect_unpacked_late();
  Restart(0);  // It must then read the result from the store.
  time_.RunFor(4 * control::kBeat);
  planners_[0]->environment.SetLaneTime(2, 4 * control::kBeat);
  ReadBatch(Node().results(), {}, kFirst, kFirst + 2, 1, [&](const absl::StatusOr<Batch>& read) {
    unpacked = read.value().records.size() == 1;
  });
  expect_unpacked_late();
}

TEST_F(AlerterTest, AThousandEventsWithTheLongestLabelsAreStored) {
  Start();
  Change(control::TestChange(control::TestSource("q")));
  query::Result result = control::TestResult("q", kFirst + 1);
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (int i = 0; i < 16; ++i) {
    std::string& label = result.labels[fmt::format("note{}", i)];
    while (label.size() < 1'024) label += static_cast<char>(random() % 128);
  }
  for (uint32_t i = 0; i < kMaxAlertsPerQuery; ++i) result.rows.push_back({Prefix::V4(i), 1});
  control::PutResults(database_, {result});
  const std::vector<Json> events = Events();
  ASSERT_EQ(events.size(), kMaxAlertsPerQuery);
  EXPECT_EQ(events.back()["labels"], Json::parse(query::FormatResult(result))["labels"]);
}

class HandOverTest : public AlerterTest {
 protected:
  using Labels = std::map<std::string, std::string>;

  void SetUp() override {
    Start();
    Change(control::TestChange(control::TestSource("q")));
  }

  // As the next version, in the next window.
  void CommitWith(const Labels& labels, uint32_t victims = 1) {
    query::Result result = control::TestResult("q", kFirst + ++version_);
    result.version = version_;
    result.labels = labels;
    for (uint32_t i = 0; i < victims; ++i) result.rows.push_back({Prefix::V4(i), 1});
    time_.RunUntil((result.window + 1) * kLength);
    control::PutResults(database_, {result}, result.window);
    time_.RunFor(2 * control::kBeat);
  }

  // Each event's reason or kind, and its value of the label.
  std::vector<std::string> StoryOf(const std::string& label) {
    std::vector<std::string> story;
    for (const Json& event : Events()) {
      story.push_back(event.value<std::string>("reason", event["event"]) + ' ' +
                      event["labels"].value(label, "-"));
    }
    return story;
  }

  int64_t version_ = 0;
};

TEST_F(HandOverTest, AnAlertStaysWithItsCustomerAndOutlastsOtherLabels) {
  CommitWith({{"customer", "acme"}});
  CommitWith({{"customer", "acme"}, {"severity", "high"}});
  CommitWith({{"customer", "globex"}});
  CommitWith({{"customer", "zeta"}, {"alerts", "off"}});
  EXPECT_THAT(StoryOf("customer"), ElementsAre("start acme", "update acme", "relabelled acme",
                                               "start globex", "turned_off globex"));
}

TEST_F(HandOverTest, AnyLabelThatLimitsATokenHoldsItsAlerts) {
  CommitWith({});
  control::TokenBook tokens(Node(1).context());
  const control::Caller red{.name = "red", .sha256 = "1", .label = "team", .label_value = "red"};
  ASSERT_TRUE(Await<control::Token>([&](auto done) { tokens.Add(red, {}, done); }).ok());
  CommitWith({{"team", "red"}});
  CommitWith({{"team", "blue"}});
  EXPECT_THAT(StoryOf("team"),
              ElementsAre("start -", "relabelled -", "start red", "relabelled red", "start blue"));
}

TEST_F(HandOverTest, AnEventWithoutLabelsGetsNoneFromItsRecord) {
  CommitWith({{"team", "red"}, {"group_alerts_by", ""}});
  CommitWith({});
  EXPECT_THAT(StoryOf("team"), ElementsAre("start red", "regrouped red", "start -"));
}

TEST_F(HandOverTest, ARemovalEndsAlertsThoughTheNameIsBackAtOnce) {
  CommitWith({{"team", "red"}});
  const Window gone = Change({"q"}).first_window;
  ASSERT_EQ(Change(control::TestChange(control::TestSource("q"))).first_window, gone);
  CommitWith({{"team", "blue"}});
  EXPECT_THAT(StoryOf("team"), ElementsAre("start red", "query_removed red", "start blue"));
}

TEST_F(HandOverTest, AThousandAlertsWithTheLongestLabelsAreRelabelled) {
  ASSERT_TRUE(Submit({.level = 2}).ok());
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (const char* customer : {"acme", "globex"}) {
    Labels labels = {{"customer", customer}};
    for (int i = 0; i < 15 * 1'024; ++i)
      labels[fmt::format("note{}", i % 15)] += static_cast<char>(random() % 128);
    CommitWith(labels, kMaxAlertsPerQuery);
  }
  const std::vector<std::string> story = StoryOf("customer");
  for (const char* event : {"start acme", "relabelled acme", "start globex"})
    EXPECT_EQ(std::ranges::count(story, event), kMaxAlertsPerQuery) << event;
}

}  // namespace
}  // namespace needlepoint::delivery
