#include "base/dice.h"
#include "base/known_bug.h"
#include "planner/test_planners.h"

namespace needlepoint::delivery {
namespace {

class AlertBacklogTest : public planner::PlannersTest {
 protected:
  using Lines = std::vector<std::string>;

  void SetUp() override {
    Start();
    ASSERT_TRUE(Submit({.level = kAlertBacklogLevel}).ok());
    for (const char* name : {"large", "small"})
      Change(control::TestChange(control::TestSource(name)));
    time_.RunUntil((next_ + 1) * kLength);
  }

  // The results of both queries say the same.
  query::Result ResultOf(const std::string& name, Window window, bool attacked, bool is_large) {
    std::map<std::string, int64_t> rows;
    if (attacked) rows["192.0.2.7"] = 1'000;
    query::Result result = control::TestResult(name, window, rows);
    if (attacked && is_large) result.rows.resize(5'000, result.rows[0]);
    return result;
  }
  void Commit(bool attacked, bool is_large = true) {
    control::PutResults(
        database_,
        {ResultOf("large", next_, attacked, is_large), ResultOf("small", next_, attacked, false)},
        next_ + 1);
    ++next_;
    time_.RunFor(kLength);
  }
  void CommitBundles(const std::vector<bool>& attacked) {
    for (const std::string name : {"large", "small"}) {
      std::vector<query::Result> results;
      results.reserve(attacked.size());
      for (const bool one : attacked)
        results.push_back(ResultOf(name, next_ + std::ssize(results), one, name == "large"));
      control::PutBundle(database_, results);
    }
    next_ += std::ssize(attacked);
    time_.RunFor(std::ssize(attacked) * kLength);
  }
  void SetJudgingTime(Nanos time) {
    for (auto& planner : planners_) planner->environment.SetOffloadTime(time);
  }
  Lines StoryOf(const std::string& name) {
    Lines story;
    for (const store::Entry& entry : Stored(kEventLog.keys.From(0))) {
      const Record record = kEventLog.Decode(entry).value();
      for (const std::string& line : record.query == name ? record.lines : Lines()) {
        const Json event = Json::parse(line);
        story.push_back(fmt::format("{} {}", event.value<std::string>("reason", event["event"]),
                                    record.window - kFirst));
      }
    }
    return story;
  }
  Window Settled() { return DecodeSettled(Stored({kEventLog.settled.key})); }

  Window next_ = kFirst + 5;
};

TEST_F(AlertBacklogTest, LargeResultsDelayOnlyTheirOwnQuerysAlerts) {
  SetJudgingTime(10 * kLength);
  Commit(true);
  EXPECT_EQ(StoryOf("small"), Lines{"start 5"});
  for (const bool attacked : {true, true, true, false, false}) Commit(attacked);
  const Lines whole = {"start 5", "cleared 10"};
  EXPECT_EQ(StoryOf("small"), whole);
  EXPECT_EQ(StoryOf("large"), Lines{});
  EXPECT_LE(Settled(), kFirst + 5);
  time_.RunFor(120 * kLength);
  EXPECT_EQ(StoryOf("large"), whole);
}

// The feed unpacks results in their order, before the alerter can put any aside.
TEST_F(AlertBacklogTest, SoDoSmallOnesWithManyAlertsToStartOrToEnd) {
  constexpr uint32_t kVictims = 800;
  SetJudgingTime(kLength / 2);
  query::Result flooded = ResultOf("large", next_, false, false);
  for (uint32_t i = 0; i < kVictims; ++i) flooded.rows.push_back({Prefix::V4(i), 1});
  control::PutResults(database_, {flooded, ResultOf("small", next_, true, false)}, next_ + 1);
  ++next_;
  time_.RunFor(kLength / 4);
  EXPECT_EQ(StoryOf("small"), Lines{"start 5"});
  EXPECT_EQ(StoryOf("large"), Lines{});
  time_.RunFor(kLength);
  EXPECT_EQ(StoryOf("large"), Lines(kVictims, "start 5"));
  SetJudgingTime(10 * kLength);
  for (int i = 0; i < 2; ++i) Commit(false);
  EXPECT_EQ(StoryOf("small"), (Lines{"start 5", "cleared 7"}));
  EXPECT_EQ(StoryOf("large").size(), kVictims);
  time_.RunFor(30 * kLength);
  EXPECT_EQ(std::ranges::count(StoryOf("large"), "cleared 7"), kVictims);
}

TEST_F(AlertBacklogTest, KnownBugUnpackingALargeResultDelaysNoOtherQuerysAlerts) {
  SetJudgingTime(10 * kLength);
  query::Result large = ResultOf("large", next_, true, true);
  large.rows.resize(90'000, large.rows[0]);
  control::PutResults(database_, {large});
  control::PutResults(database_, {ResultOf("small", next_, true, false)}, next_ + 1);
  time_.RunFor(kLength);
  KNOWN_BUG(EXPECT_EQ(StoryOf("small"), Lines{"start 5"}));
  time_.RunFor(30 * kLength);
  EXPECT_EQ(StoryOf("small"), Lines{"start 5"});
}

TEST_F(AlertBacklogTest, EachEventComesOnceThroughRestartsBundlesAndGaps) {
  Dice dice(1);
  Window settled = 0;
  std::set<std::string> written;
  const auto listener =
      std::make_shared<store::MemoryDatabase::Listener>([&](const store::Entry& put) {
        const std::optional<store::ResultId> id = kEventLog.keys.Parse(put.key);
        EXPECT_TRUE(!id || (written.insert(put.key).second && id->window >= settled)) << put.key;
      });
  database_.Listen(listener);
  for (int turn = 0; turn < 120; ++turn) {
    if (dice.Percent(15)) Restart(dice.Below(3));
    if (dice.Percent(15)) planners_[dice.Below(3)]->store.lose_reply_to = "events/";
    SetJudgingTime(dice.Percent(50) ? kLength : 0);
    if (dice.Percent(10)) {
      ++next_;
      time_.RunFor(kLength);
    }
    dice.Percent(15) ? CommitBundles({dice.Percent(40), false, false, dice.Percent(60)})
                     : Commit(dice.Percent(40), dice.Percent(70));
    settled = Settled();
  }
  SetJudgingTime(0);
  for (int turn = 0; turn < 10; ++turn) Commit(false);
  EXPECT_GT(StoryOf("small").size(), 30);
  EXPECT_EQ(StoryOf("large"), StoryOf("small"));
  EXPECT_TRUE(Stored({kAlertBacklogKey}).empty());
  EXPECT_EQ(Settled(), next_);
}

// Enough queries with a thousand alerts each that their courses are saved in every other window.
class ManyAlertsTest : public AlertBacklogTest {
 protected:
  static constexpr int kQueries = 6;

  void SetUp() override {
    AlertBacklogTest::SetUp();
    for (int i = 0; i < kQueries; ++i)
      Change(control::TestChange(control::TestSource(fmt::format("flood{}", i))));
  }
  void Flood(int64_t packets) {
    std::vector<query::Result> results;
    for (int i = 0; i < kQueries; ++i) {
      results.push_back(control::TestResult(fmt::format("flood{}", i), next_));
      for (uint32_t victim = 0; victim < kMaxAlertsPerQuery && packets > 0; ++victim)
        results.back().rows.push_back({Prefix::V4(victim), packets});
    }
    control::PutResults(database_, results, next_ + 1);
    ++next_;
    time_.RunFor(kLength);
  }

  int state_writes_ = 0;
  const std::shared_ptr<store::MemoryDatabase::Listener> count_ =
      std::make_shared<store::MemoryDatabase::Listener>([this](const store::Entry& put) {
        state_writes_ += put.key.starts_with(kAlertStatePrefix) ? 1 : 0;
      });
};

TEST_F(ManyAlertsTest, TheyAreSavedLessOftenAndTheirPeaksOutlastEveryPlanner) {
  ASSERT_TRUE(Submit({.level = kUnsavedCoursesLevel}).ok());
  Flood(100);
  database_.Listen(count_);
  Flood(110);
  Flood(190);
  EXPECT_EQ(state_writes_, kQueries);
  const Window first_unsaved = AlertBacklog::Decode(Stored({kAlertBacklogKey}), 0)->Oldest();
  EXPECT_EQ(first_unsaved, next_ - 1);
  EXPECT_EQ(Settled(), next_);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  time_.RunFor(2 * kLength);
  Flood(0);
  Flood(0);
  int ends = 0;
  for (const store::Entry& entry : Stored(kEventLog.keys.From(kFirst + 6))) {
    const Record record = kEventLog.Decode(entry).value();
    EXPECT_EQ(record.lines.size(), kMaxAlertsPerQuery);
    const Json end = Json::parse(record.lines.at(0));
    EXPECT_EQ(end["reason"], "cleared");
    EXPECT_EQ(end["peak"].begin().value(), 190);
    EXPECT_EQ(end["last_window"], next_ - 3);
    ++ends;
  }
  EXPECT_EQ(ends, kQueries);
  EXPECT_TRUE(Stored({kAlertBacklogKey}).empty());
}

TEST_F(ManyAlertsTest, AllAreSavedWhileAnEarlierReleaseMayTakeTheLead) {
  Flood(100);
  database_.Listen(count_);
  Flood(110);
  EXPECT_EQ(state_writes_, kQueries);
}

TEST_F(AlertBacklogTest, AfterAnOutageAQuerysResultsAreJudgedTogether) {
  for (auto& planner : planners_) planner.reset();
  for (int window = 0; window < 30; ++window) {
    query::Result result = ResultOf("large", next_, false, false);
    for (uint32_t i = 0; i < 400; ++i) result.rows.push_back({Prefix::V4(i), 100 + window});
    control::PutResults(database_, {result}, next_ + 1);
    ++next_;
  }
  time_.RunFor(30 * kLength);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  SetJudgingTime(kSecond);
  time_.RunFor(15 * kSecond);
  EXPECT_EQ(Settled(), next_);
  EXPECT_EQ(StoryOf("large"), Lines(400, "start 5"));
}

}  // namespace
}  // namespace needlepoint::delivery
