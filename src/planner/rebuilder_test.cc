#include "planner/test_planners.h"
#include "store/plan_follower.h"

namespace needlepoint::planner {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

class RebuilderTest : public PlannersTest {
 protected:
  void SetUp() override {
    Start();
    for (const char* name : {"kept", "replaced", "removed"}) Change(TestChange(TestSource(name)));
    time_.RunFor(2 * kLength);
    Change(TestChange(R"(query replaced { let now = packets | reduce n = count();
                                          previous(now) })"));
    Change({"removed"});
    time_.RunFor(kLength);
    planning::Change brief = TestChange(TestSource("brief"));
    brief.windows = 50;
    ASSERT_TRUE(Submit({.changes = {brief}, .drain = {"fra-1"}}).ok());
    before_ = Catalogs();
    for (auto& planner : planners_) planner.reset();
  }

  // As another release leaves it: only the heads and the catalogs can be read.
  void MakeForeign() {
    for (const store::Entry& entry : Stored(store::PlanHeads())) {
      nlohmann::json head = nlohmann::json::parse(entry.value);
      head["layout"] = store::PlanLayout() + 1;
      Write(store::Put(entry.key, head.dump()));
    }
    for (const store::Entry& entry : Stored(store::PlanBodies())) {
      if (entry.key.find("/catalog/") == std::string::npos) Write(store::Put(entry.key, "other"));
    }
  }
  void Write(store::Operation put) { ASSERT_TRUE(database_.Apply({.then = {put}}).ok()); }

  // What each plan really runs, by its first window.
  std::map<Window, std::string> Catalogs() {
    std::map<Window, std::string> catalogs;
    for (const store::Entry& entry : Stored(store::PlanHeads())) {
      const store::PlanHead head = store::ParsePlanHead(entry).value();
      const auto stored = Await<store::StoredPlan>([&](auto done) {
        store::LoadPlan(store_, environment_, head, store::PlanParts::kWithCatalog, done);
      });
      if (!stored.ok()) continue;
      catalogs[head.from] =
          store::FormatCatalog(store::MakeCatalog(*stored->plan, stored->catalog.last_versions));
    }
    return catalogs;
  }

  net::VirtualEnvironment environment_{time_};
  store::MemoryStore store_{environment_, database_};
  std::map<Window, std::string> before_;
};

TEST_F(RebuilderTest, KeepsNamesVersionsAndWindowsInEveryPlan) {
  ASSERT_GE(before_.size(), 3);
  MakeForeign();
  ASSERT_TRUE(Catalogs().empty());
  store::PlanFollower follower(store_, environment_, store::PlanParts::kWhole, [] {});
  follower.Start();
  for (uint32_t i = 0; i < planners_.size(); ++i) Restart(i);
  time_.RunFor(10 * kBeat);

  EXPECT_EQ(Catalogs(), before_);
  EXPECT_EQ(Stored(store::PlanBodies()).size(), 3 * before_.size());
  const Window latest = before_.rbegin()->first;
  ASSERT_NE(follower.At(latest), nullptr);
  EXPECT_FALSE(follower.At(latest)->program.views.empty());
  EXPECT_TRUE(database_.Apply({{follower.Guard(latest)}})->succeeded);
  EXPECT_TRUE(FindQuery(*Latest()->plan, "brief")->expires);
  EXPECT_EQ(Change(TestChange(TestSource("kept"))).kind, planning::Verdict::Kind::kUnchanged);
  EXPECT_EQ(Change(TestChange(TestSource("removed"))).version, 2);
}

TEST_F(RebuilderTest, StartsOverAfterALostReply) {
  MakeForeign();
  Restart(0);
  planners_[0]->store.lose_reply_to = store::PlanHeads().first;
  time_.RunFor(10 * kBeat);
  EXPECT_TRUE(planners_[0]->store.lose_reply_to.empty());
  EXPECT_EQ(Catalogs(), before_);
}

TEST_F(RebuilderTest, KeepsTheTextOfAQueryThatNoLongerFits) {
  MakeForeign();
  cluster_.config.budget = 1;
  Restart(0);
  time_.RunFor(10 * kBeat);
  const store::Catalog catalog = Latest()->catalog;
  ASSERT_THAT(catalog.failed, ElementsAre(Key("kept"), Key("replaced")));
  EXPECT_EQ(catalog.failed.at("kept").text, TestChange(TestSource("kept")).query->text);
  EXPECT_THAT(catalog.failed.at("kept").why, HasSubstr("no longer fits"));
  EXPECT_EQ(catalog.failed.at("replaced").version, 2);
}

TEST_F(RebuilderTest, QueriesThatWereRemovedTakeNoRoomFromRunningOnes) {
  Restart(0);
  ASSERT_LT(FillUp("old"), kFillers);
  time_.RunFor(2 * kLength);
  ASSERT_TRUE(Submit({.prune = true}).ok());
  Request request;
  for (int i = 0; i < 20; ++i) request.changes.push_back(Filler("running", i));
  ASSERT_TRUE(Submit(request).ok());
  const std::vector<store::Catalog::Query> running = Latest()->catalog.queries;
  planners_[0].reset();
  MakeForeign();
  Restart(0);
  time_.RunFor(10 * kBeat);
  EXPECT_THAT(Latest()->catalog.failed, testing::IsEmpty());
  EXPECT_EQ(Latest()->catalog.queries, running);
}

class EndingQueryTest : public RebuilderTest {
 protected:
  // A first plan that is full, of which some queries are to end later.
  void SetUp() override {
    std::vector<query::Query> queries;
    for (int i = 0; i < kFillers; ++i) queries.push_back(*Filler("q", i).query);
    const planning::Plan full = make_planner_(cluster_)->Start(queries, kFirst, 1).plan;
    ASSERT_LT(full.queries.size(), kFillers);
    Start();
    time_.RunFor(kBeat);
    const store::PlanHead head = Latest()->head;
    const store::Publication first = store::PreparePlan(full, store::MakeCatalog(full), &head, 1);
    ASSERT_TRUE(Await<store::TxnResult>([&](auto done) { Publish(store_, first, done); }).ok());
    for (size_t i = 0; i < full.queries.size(); i += 3) {
      ending_.changes.push_back({full.queries[i].name});
    }
  }

  void Upgrade() {
    before_ = Catalogs();
    for (auto& planner : planners_) planner.reset();
    MakeForeign();
    Restart(0);
    time_.RunFor(10 * kBeat);
  }

  Request ending_{.window = kFirst + 90};
};

TEST_F(EndingQueryTest, RunsOnInAFullCluster) {
  ASSERT_TRUE(Submit(ending_).ok());
  const size_t running = Latest()->plan->queries.size();
  Upgrade();
  ASSERT_EQ(Latest()->plan->queries.size(), running);
  EXPECT_TRUE(Catalogs() == before_);
}

TEST_F(EndingQueryTest, StillOwesItsLastWindows) {
  ending_.window.reset();
  time_.RunFor(2 * kLength);
  ASSERT_TRUE(Submit(ending_).ok());
  Upgrade();
  EXPECT_TRUE(Catalogs() == before_);
}

TEST_F(EndingQueryTest, KnownBugThoseThatTookItsPlaceStillFitAfterAnUpgrade) {
  ending_.window.reset();
  ASSERT_TRUE(Submit(ending_).ok());
  time_.RunFor(3 * kLength);
  ASSERT_GT(FillUp("old"), 0);
  time_.RunFor(3 * kLength);
  Upgrade();
  EXPECT_EQ(Latest()->catalog.failed.size(), 0);
}

TEST_F(EndingQueryTest, RunsUntilItsNextVersionBegins) {
  const SharedSnapshot latest = Latest();
  for (planning::Change& change : ending_.changes) {
    std::string text = FindQuery(*latest->plan, change.name)->text;
    change = TestChange(text.insert(text.find('{'), R"([severity = "high"] )"));
  }
  ASSERT_TRUE(Submit(ending_).ok());
  ASSERT_EQ(FindQuery(*Latest()->plan, ending_.changes[0].name)->version, 2);
  Upgrade();
  EXPECT_TRUE(Catalogs() == before_);
}

class FailedQueryTest : public RebuilderTest {
 protected:
  static constexpr const char* kText = "query outdated { packets | frobnicate }";

  void SetUp() override {
    RebuilderTest::SetUp();
    Restart(0);
    planning::Change outdated = TestChange(TestSource("outdated"));
    outdated.query->text = kText;
    Change(outdated);
    planners_[0].reset();
    MakeForeign();
    Restart(0);
    time_.RunFor(10 * kBeat);
  }
};

TEST_F(FailedQueryTest, KeepsItsTextAndStopsNoOther) {
  EXPECT_EQ(Change(TestChange(TestSource("kept"))).kind, planning::Verdict::Kind::kUnchanged);
  EXPECT_EQ(Change(TestChange(TestSource("added"))).kind, planning::Verdict::Kind::kAdmitted);
  const SharedSnapshot latest = Latest();
  EXPECT_EQ(FindQuery(*latest->plan, "outdated"), nullptr);
  ASSERT_THAT(latest->catalog.failed, ElementsAre(Key("outdated")));
  EXPECT_EQ(latest->catalog.failed.at("outdated").text, kText);
  EXPECT_THAT(latest->catalog.failed.at("outdated").why, HasSubstr("frobnicate"));
}

TEST_F(FailedQueryTest, IsReplacedByItsNextVersionButNotByOneThatExpires) {
  planning::Change mended = TestChange(TestSource("outdated"));
  mended.windows = 5;
  EXPECT_EQ(Change(mended).kind, planning::Verdict::Kind::kRefused);
  EXPECT_EQ(Latest()->catalog.failed.size(), 1);
  mended.windows = 0;
  EXPECT_EQ(Change(mended).version, 2);
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

TEST_F(FailedQueryTest, CanBeRemoved) {
  EXPECT_EQ(Change({"outdated"}).kind, planning::Verdict::Kind::kRemoved);
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

TEST_F(FailedQueryTest, CanBePruned) {
  ASSERT_TRUE(Submit({.changes = {TestChange(TestSource("kept"))}, .prune = true}).ok());
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

}  // namespace
}  // namespace needlepoint::planner
