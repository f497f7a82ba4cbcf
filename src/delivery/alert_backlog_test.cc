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

}  // namespace
}  // namespace needlepoint::delivery
