// Notices at the planners. sim/early_alerts_test.cc has the stream nodes too.
#include <gmock/gmock.h>

#include "archive/segment.h"
#include "base/known_bug.h"
#include "planner/test_planners.h"

namespace needlepoint::delivery {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Counted = std::map<std::string, int64_t>;

class NoticeTest : public planner::PlannersTest {
 protected:
  void SetUp() override {
    Start();
    Change(control::TestChange(control::TestSource("q")));
    Commit(1, {});
  }

  query::Result ResultOf(Window offset, const Counted& rows, bool in_doubt = false) const {
    query::Result result = control::TestResult("q", kFirst + offset, rows);
    if (in_doubt) result.affected = {{}};
    result.start = result.window * kLength;
    result.labels = labels_;
    return result;
  }
  void Commit(const query::Result& result) {
    time_.RunUntil(std::max(time_.Now(), (result.window + 1) * kLength + 2 * kSecond));
    control::PutResults(database_, {result}, result.window + 1);
    time_.RunFor(100 * kMillisecond);
  }
  void Commit(Window offset, const Counted& rows) { Commit(ResultOf(offset, rows)); }
  void CommitWithout(Window offset, const std::vector<std::string>& switches,
                     const Counted& rows = {}) {
    query::Result result = ResultOf(offset, rows, true);
    result.affected[0].reason = query::Reason::kSwitchMissing;
    result.affected[0].switches = switches;
    result.suspects = result.rows;
    result.suspects_complete = true;
    Commit(result);
  }
  void Notify(const query::Result& proved) {
    time_.RunUntil(std::max(time_.Now(), (proved.window + 1) * kLength));
    const store::Notice notice{proved.window, "q", query::FormatResult(proved)};
    ASSERT_TRUE(database_.Apply({.then = {store::PutNotice(notice, ++seeds_).value()}}).ok());
    time_.RunFor(100 * kMillisecond);
  }
  void Notify(Window offset, const Counted& rows) { Notify(ResultOf(offset, rows, true)); }

  std::vector<SharedRecord> Records() {
    std::vector<SharedRecord> records;
    for (const store::Entry& entry : Stored(kEventLog.keys.From(0)))
      records.push_back(std::make_shared<Record>(kEventLog.Decode(entry).value()));
    return records;
  }
  std::vector<Json> Events() {
    std::vector<Json> events;
    for (const SharedRecord& record : Records()) {
      for (const std::string& line : record->lines) events.push_back(Json::parse(line));
    }
    return events;
  }
  std::vector<std::string> Story() {
    std::vector<std::string> story;
    for (const Json& event : Events()) {
      story.push_back(fmt::format("{} {}", event.value<std::string>("reason", event["event"]),
                                  event["window"].get<Window>() - kFirst));
      if (event.contains("early")) story.back() += " early";
      if (event["certainty"] != "certain") story.back() += " suspected";
    }
    return story;
  }

  static Counted Hosts(uint32_t first, uint32_t count) {
    Counted rows;
    for (uint32_t i = first; i < first + count; ++i) rows[FormatPrefix(Prefix::V4(i))] = 1;
    return rows;
  }

  const std::string victim_ = "192.0.2.7";
  std::map<std::string, std::string> labels_;
};

TEST_F(NoticeTest, StartsAnAlertAndItsResultAddsOnlyThePeak) {
  Notify(2, {{victim_, 100}});
  ASSERT_THAT(Story(), ElementsAre("start 2 early"));
  EXPECT_EQ(Events()[0]["exact"], false);
  EXPECT_EQ(Events()[0]["peak_exact"], false);
  Notify(2, {{victim_, 500}});
  Commit(2, {{victim_, 900}});
  Commit(3, {});
  Commit(4, {});
  ASSERT_THAT(Story(), ElementsAre("start 2 early", "cleared 4"));
  const Json end = Events()[1];
  EXPECT_EQ(end["id"], Events()[0]["id"]);
  EXPECT_EQ(end["peak"]["n"], 900);
  EXPECT_EQ(end["peak_exact"], true);
  EXPECT_THAT(Stored(store::kNotices.From(0)), IsEmpty());
}

TEST_F(NoticeTest, TheNextWindowUpdatesALowerBoundThatHasDoubled) {
  Notify(2, {{victim_, 100}});
  Commit(2, {{victim_, 900}});
  Commit(3, {{victim_, 900}});
  EXPECT_THAT(Story(), ElementsAre("start 2 early", "update 3"));
}

TEST_F(NoticeTest, MakesASuspectedAlertCertainAndASuspectInItsResultChangesNothing) {
  query::Result suspects = ResultOf(2, {}, true);
  suspects.suspects = ResultOf(2, {{victim_, 100}}).rows;
  suspects.suspects_over_threshold = true;
  suspects.affected[0].keys["ip.dst"] = Value(*ParsePrefix(victim_));
  Commit(suspects);
  Notify(3, {{victim_, 100}});
  ++suspects.window;
  suspects.suspects = ResultOf(3, {{victim_, 900}}).rows;
  Commit(suspects);
  EXPECT_THAT(Story(), ElementsAre("start 2 suspected", "update 3 early"));
}

TEST_F(NoticeTest, ItsWindowNeverEndsTheAlert) {
  cluster_.config.alert_end_hold = 0;
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  Commit(2, {});
  Commit(3, {});
  Notify(4, {{victim_, 100}});
  Commit(4, {});
  Commit(5, {});
  EXPECT_THAT(Story(), ElementsAre("start 4 early", "cleared 5"));
}

TEST_F(NoticeTest, WaitsForTheResultBeforeIt) {
  Commit(2, {{victim_, 100}});
  Commit(3, {});
  Notify(5, {{victim_, 100}});
  ASSERT_THAT(Story(), ElementsAre("start 2"));
  Commit(4, {});
  EXPECT_THAT(Story(), ElementsAre("start 2", "cleared 4", "start 5 early"));
}

TEST_F(NoticeTest, OneThatComesAfterItsResultIsIgnoredByEveryLeader) {
  control::PutResults(database_, {ResultOf(2, {}, true)}, kFirst + 2);
  time_.RunFor(100 * kMillisecond);
  Notify(2, {{victim_, 100}});
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  time_.RunFor(2 * kLength);
  EXPECT_THAT(Story(), IsEmpty());
}

TEST_F(NoticeTest, StartsAnAlertOnceThroughALostReplyAndCrashes) {
  for (const auto& planner : planners_) planner->store.lose_reply_to = "events/";
  Notify(2, {{victim_, 100}});
  time_.RunFor(kSecond);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  time_.RunFor(kLength);
  Commit(2, {{victim_, 900}});
  time_.RunFor(2 * kLength);
  EXPECT_THAT(Story(), ElementsAre("start 2 early"));
}

TEST_F(NoticeTest, ANewLeaderTakesOneThatWaited) {
  for (auto& planner : planners_) planner.reset();
  Notify(2, {{victim_, 100}});
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  time_.RunFor(2 * kLength);
  EXPECT_THAT(Story(), ElementsAre("start 2 early"));
}

TEST_F(NoticeTest, OneOfANewVersionLeavesOpenAlertsToItsResult) {
  Commit(2, {{victim_, 100}});
  labels_ = {{"customer", "acme"}};
  query::Result next = ResultOf(3, {{"192.0.2.8", 100}}, true);
  ++next.version;
  Notify(next);
  Commit(next);
  EXPECT_THAT(Story(), ElementsAre("start 2", "relabelled 3", "start 3"));
}

TEST_F(NoticeTest, StartsAGroupsAlert) {
  labels_ = {{"group_alerts_by", "ip.dst/24"}};
  Notify(2, {{victim_, 100}, {"192.0.2.8", 50}});
  Commit(2, {{victim_, 900}, {"192.0.2.8", 50}, {"192.0.2.9", 50}});
  ASSERT_THAT(Story(), ElementsAre("start 2 early"));
  EXPECT_EQ(Events()[0]["values"], Json::parse(R"({"n":150,"rows_in_group":2})"));
}

TEST_F(NoticeTest, TheNextWindowTellsOfTheVictimsThatAGroupsNoticeLacked) {
  labels_ = {{"group_alerts_by", ""}};
  Notify(2, {{victim_, 100}});
  Notify(2, {{"198.51.100.7", 100}});
  Commit(ResultOf(2, {{victim_, 900}, {"203.0.113.9", 900}}, true));
  Commit(3, {});
  ASSERT_THAT(Story(), ElementsAre("start 2 early", "update 3"));
  EXPECT_EQ(Events()[1]["prefixes"]["ip.dst"],
            Json({"192.0.2.7/32", "198.51.100.7/32", "203.0.113.9/32"}));
  EXPECT_EQ(Events()[1]["values"]["n"], 1'800);
}

TEST_F(NoticeTest, AResultThatItPassesAddsItsPeakAndItsWindow) {
  Notify(3, {{victim_, 100}});
  ASSERT_THAT(Story(), ElementsAre("start 3 early"));
  Commit(2, {{victim_, 9'000}});
  Commit(3, {{victim_, 150}});
  Commit(4, {});
  Commit(5, {});
  ASSERT_THAT(Story(), ElementsAre("start 3 early", "cleared 5"));
  const Json end = Events()[1];
  EXPECT_EQ(end["id"], Events()[0]["id"]);
  EXPECT_EQ(end["peak"]["n"], 9'000);
  EXPECT_EQ(end["peak_exact"], true);
  EXPECT_EQ(end["since_window"], kFirst + 2);
}

TEST_F(NoticeTest, AnAlertOutlastsTheSwitchThatProvedItButNoOlderOutage) {
  CommitWithout(2, {"old"});
  Notify(3, {{victim_, 100}});
  for (Window offset = 3; offset < 8; ++offset) CommitWithout(offset, {"new", "old"});
  EXPECT_THAT(Story(), ElementsAre("start 3 early"));
  CommitWithout(8, {"old"});
  CommitWithout(9, {"old"});
  EXPECT_THAT(Story(), ElementsAre("start 3 early", "no_longer_seen 9"));
}

TEST_F(NoticeTest, ARefutedSuspicionEndsBesideAnOlderOutageAlsoUnderANewLeader) {
  const auto suspect = [this](Window offset) {
    query::Result notice = ResultOf(offset, {{victim_, 100}}, true);
    notice.suspects = std::exchange(notice.rows, {});
    notice.suspects_over_threshold = true;
    Notify(notice);
    CommitWithout(offset, {"old"});
    CommitWithout(offset + 1, {"old"});
  };
  CommitWithout(2, {"old"});
  suspect(3);
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  time_.RunFor(2 * kLength);
  suspect(5);
  EXPECT_THAT(Story(), ElementsAre("start 2 early suspected", "no_longer_suspected 4 suspected",
                                   "start 4 early suspected", "no_longer_suspected 6 suspected"));
}

TEST_F(NoticeTest, AnAlertThatItsResultStartsOutlastsASwitchThatFailedInThatWindow) {
  CommitWithout(2, {"new"}, {{victim_, 100}});
  for (Window offset = 3; offset < 7; ++offset) CommitWithout(offset, {"new"});
  EXPECT_THAT(Story(), ElementsAre("start 2"));
}

// The history finds an event by its record's window.
TEST_F(NoticeTest, KnownBugASuspicionIsFiledUnderTheWindowThatItNames) {
  query::Result notice = ResultOf(2, {{victim_, 100}}, true);
  notice.suspects = std::exchange(notice.rows, {});
  notice.suspects_over_threshold = true;
  Notify(notice);
  ASSERT_THAT(Story(), ElementsAre("start 1 early suspected"));
  KNOWN_BUG(EXPECT_EQ(Records()[0]->window, kFirst + 1));
}

TEST_F(NoticeTest, KeepsToTheLimitAndItsResultDisplacesNoneOfItsAlerts) {
  Notify(2, Hosts(0, kMaxAlertsPerQuery + 10));
  ASSERT_EQ(Events().size(), kMaxAlertsPerQuery);
  Commit(ResultOf(2, Hosts(5'000, 20), true));
  ASSERT_EQ(Events().size(), kMaxAlertsPerQuery + 1);
  EXPECT_EQ(Events().back()["values"]["rows_without_alert"], 20);
}

TEST_F(NoticeTest, AReaderResumesAfterAnyEventAndTheArchiveKeepsTheirOrder) {
  Notify(2, {{"192.0.2.9", 100}});
  Notify(2, {{"192.0.2.8", 100}});
  Commit(2, {{victim_, 100}, {"192.0.2.8", 100}, {"192.0.2.9", 100}});
  ASSERT_THAT(Story(), ElementsAre("start 2 early", "start 2 early", "start 2"));
  for (const bool from_store : {false, true}) {
    Subscription::Options options{.from = kFirst, .queries = {"q"}};
    if (from_store) Restart(2);
    for (const Json& event : Events()) {
      const auto reader = Await<std::shared_ptr<Subscription>>([&](auto done) {
                            Subscription::Open(Node(2).events(), options, done);
                          }).value();
      Subscription::Page page;
      for (int tries = 0; page.empty() && tries < 10; ++tries)
        page = Await<Subscription::Page>([&](auto done) { reader->Next(done); }).value();
      EXPECT_EQ(Json::parse(page.at(0).line()), event);
      options.position = Position::Parse(page[0].after.ToString()).value();
    }
  }
  const std::vector<SharedRecord> stored = Records();
  const archive::Segment segment = archive::MakeSegment(kFirst, kFirst + 3, 0, kLength, {}, stored);
  const Batch archived = archive::EventsOf(segment, kFirst, kFirst + 3).value();
  const auto whole = [](const SharedRecord& one) {
    return std::tie(one->query, one->Name(), one->revision, one->lines);
  };
  EXPECT_TRUE(std::ranges::equal(archived.records, stored, {}, whole, whole));
}

}  // namespace
}  // namespace needlepoint::delivery
