#include "base/compress.h"
#include "base/wire.h"
#include "control/former_plan.h"
#include "planner/test_planners.h"
#include "query/compile.h"
#include "store/keys.h"
#include "store/plan_follower.h"

namespace needlepoint::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

std::string EncodeAsFormer(const allocate::Allocation& plan) {
  former::Plan<false> stored{
      .from = plan.from,
      .spare_cut = plan.queries.empty() ? uint8_t{0} : plan.queries[0].taps.at(0).cut};
  for (const allocate::AllocatedQuery& query : plan.queries) {
    CarryQuery(query, stored.queries.emplace_back());
    for (size_t i = 0; i < query.taps.size(); ++i) {
      const split::Source& source = query.taps[i].source;
      former::Tap<false>& tap = stored.queries.back().taps[i];
      CarryShape(source.shape, tap.shape);
      tap.scope_field = source.scope_field;
      tap.scope = source.scope;
    }
  }
  return wire::Encode(stored);
}

// How each version counts, and with what room.
std::vector<std::string> FormsIn(const allocate::Allocation& plan) {
  std::vector<std::string> forms;
  for (const allocate::AllocatedQuery& query : plan.queries) {
    const allocate::Tap& tap = query.taps.at(0);
    forms.push_back(fmt::format("{} {}: kind {}, {} cells, coarseness {}, {} tuples, fallback {}",
                                query.name, query.version, static_cast<int>(tap.source.shape.kind),
                                tap.need.cells, query.coarseness, query.reservation,
                                query.fallback.has_value()));
  }
  return forms;
}

class RebuilderTest : public planner::PlannersTest {
 protected:
  void SetUp() override {
    Start();
    for (const char* name : {"kept", "replaced", "removed"}) Change(TestChange(TestSource(name)));
    time_.RunFor(2 * kLength);
    Change(TestChange(R"(query replaced { let now = packets | reduce n = count();
                                          previous(now) })"));
    Change({"removed"});
    time_.RunFor(kLength);
    allocate::Change brief = TestChange(TestSource("brief"));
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
      head.erase("state_layout");
      Write(store::Put(entry.key, head.dump()));
    }
    for (const store::Entry& entry : Stored(store::PlanBodies())) {
      if (entry.key.find("/catalog/") == std::string::npos) Write(store::Put(entry.key, "other"));
    }
  }
  // As 0.5.0 leaves it, apart from the programs, which nothing reads.
  void MakeFormer() {
    for (const store::Entry& entry : Stored(store::PlanHeads())) {
      const store::PlanHead old = store::ParsePlanHead(entry).value();
      const auto stored =
          Await<Snapshot>([&](auto done) { LoadSnapshot(store_, environment_, old, done); });
      const std::string part = EncodeAsFormer(*stored.value().plan);
      nlohmann::json head = nlohmann::json::parse(entry.value);
      head["layout"] = former::kLayoutOf050;
      head.erase("state_layout");
      head["queries_bytes"] = part.size();
      Write(store::Put(entry.key, head.dump()));
      Write(store::Put(old.body + "queries/" + store::Padded(0), Compress(part)));
    }
  }
  void Write(store::Operation put) { ASSERT_TRUE(database_.Apply({.then = {put}}).ok()); }

  // What each plan really runs, by its first window.
  std::map<Window, std::string> Catalogs() {
    std::map<Window, std::string> catalogs;
    for (const store::Entry& entry : Stored(store::PlanHeads())) {
      const store::PlanHead head = store::ParsePlanHead(entry).value();
      const auto stored =
          Await<Snapshot>([&](auto done) { LoadSnapshot(store_, environment_, head, done); });
      if (!stored.ok()) continue;
      catalogs[head.from] =
          store::FormatCatalog(MakeCatalog(*stored->plan, stored->catalog.last_versions));
    }
    return catalogs;
  }

  runtime::VirtualEnvironment environment_{time_};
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
  EXPECT_EQ(Stored(store::PlanBodies()).size(), 4 * before_.size());
  const Window latest = before_.rbegin()->first;
  ASSERT_NE(follower.At(latest), nullptr);
  EXPECT_FALSE(follower.At(latest)->program.views.empty());
  EXPECT_TRUE(database_.Apply({{follower.Guard(latest)}})->succeeded);
  EXPECT_TRUE(FindQuery(*Latest()->plan, "brief")->expires);
  EXPECT_EQ(Change(TestChange(TestSource("kept"))).kind, allocate::Verdict::Kind::kUnchanged);
  EXPECT_EQ(Change(TestChange(TestSource("removed"))).version, 2);
}

TEST_F(RebuilderTest, KeepsAQueryWhoseNumbersMayNoLongerBeTypedSo) {
  Restart(0);
  const query::SourceFile old{
      "old", "query old { packets | filter tcp.dstport == 080 | reduce n = count() }"};
  Change({"old", query::CompileStored(old).value().at(0)});
  planners_[0].reset();
  MakeForeign();
  Restart(0);
  time_.RunFor(10 * kBeat);
  EXPECT_TRUE(Latest()->catalog.failed.empty());
  EXPECT_NE(FindQuery(*Latest()->plan, "old"), nullptr);
}

TEST_F(RebuilderTest, StartsOverAfterALostReply) {
  MakeForeign();
  Restart(0);
  planners_[0]->store.lose_reply_to = store::PlanHeads().first;
  time_.RunFor(10 * kBeat);
  EXPECT_TRUE(planners_[0]->store.lose_reply_to.empty());
  EXPECT_EQ(Catalogs(), before_);
}

TEST_F(RebuilderTest, ResumesEveryPlanOfTheFormerReleaseAlsoAfterALostReply) {
  MakeFormer();
  ASSERT_TRUE(Catalogs().empty());
  cluster_.config.budget = 1;  // Planned afresh, no query would fit.
  Restart(0);
  planners_[0]->store.lose_reply_to = store::PlanHeads().first;
  time_.RunFor(10 * kBeat);
  EXPECT_TRUE(planners_[0]->store.lose_reply_to.empty());
  EXPECT_EQ(Catalogs(), before_);
  EXPECT_TRUE(FindQuery(*Latest()->plan, "brief")->expires);
  EXPECT_EQ(Change(TestChange(TestSource("kept"))).kind, allocate::Verdict::Kind::kUnchanged);
}

TEST_F(RebuilderTest, PlansAfreshIfTheFormerPlansAreDamaged) {
  MakeFormer();
  for (const store::Entry& entry : Stored(store::PlanBodies())) {
    if (entry.key.find("/queries/") != std::string::npos) Write(store::Put(entry.key, "other"));
  }
  Restart(0);
  time_.RunFor(10 * kBeat);
  EXPECT_EQ(Catalogs(), before_);
}

TEST_F(RebuilderTest, KeepsTheTextOfAQueryThatNoLongerFits) {
  MakeForeign();
  cluster_.config.budget = 1;
  Restart(0);
  time_.RunFor(10 * kBeat);
  const store::Catalog catalog = Latest()->catalog;
  ASSERT_THAT(catalog.failed, ElementsAre(Key("brief"), Key("kept"), Key("replaced")));
  EXPECT_NE(catalog.failed.at("brief").last_window, kNever);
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
    const allocate::Allocation full = make_planner_(cluster_)->Start(queries, kFirst, 1).plan;
    ASSERT_LT(full.queries.size(), kFillers);
    Start();
    time_.RunFor(kBeat);
    const store::Publication first = PrepareAllocation(full, MakeCatalog(full), Latest().get(), 1);
    ASSERT_TRUE(Await<store::TxnResult>([&](auto done) { Publish(store_, first, done); }).ok());
    for (size_t i = 0; i < full.queries.size(); i += 3) {
      ending_.changes.push_back({full.queries[i].name});
    }
  }

  void Upgrade(bool from_former = false) {
    before_ = Catalogs();
    for (auto& planner : planners_) planner.reset();
    from_former ? MakeFormer() : MakeForeign();
    Restart(0);
    time_.RunFor(10 * kBeat);
  }

  void Swap() {
    ending_.window.reset();
    ASSERT_TRUE(Submit(ending_).ok());
    time_.RunFor(3 * kLength);
    ASSERT_GT(FillUp("old"), 0);
    time_.RunFor(3 * kLength);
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

TEST_F(EndingQueryTest, ThoseThatTookItsPlaceStillFitAfterAnUpgrade) {
  Swap();
  const std::vector<std::string> forms = FormsIn(*Latest()->plan);
  Upgrade(/*from_former=*/true);
  EXPECT_EQ(Latest()->catalog.failed.size(), 0);
  EXPECT_EQ(FormsIn(*Latest()->plan), forms);
  EXPECT_TRUE(Catalogs() == before_);
}

TEST_F(EndingQueryTest, ThoseThatTookItsPlaceStillFitAfterAnUpgradeFromAnOlderRelease) {
  Swap();
  Upgrade();
  EXPECT_EQ(Latest()->catalog.failed.size(), 0);
}

TEST_F(EndingQueryTest, RunsUntilItsNextVersionBegins) {
  const SharedSnapshot latest = Latest();
  for (allocate::Change& change : ending_.changes) {
    std::string text = FindQuery(*latest->plan, change.name)->text;
    change = TestChange(text.insert(text.find('{'), R"([severity = "high"] )"));
  }
  ASSERT_TRUE(Submit(ending_).ok());
  ASSERT_EQ(FindQuery(*Latest()->plan, ending_.changes[0].name)->version, 2);
  Upgrade();
  EXPECT_TRUE(Catalogs() == before_);
}

TEST_F(EndingQueryTest, KeepsItsFormUntilItsEditBegins) {
  const SharedSnapshot latest = Latest();
  for (allocate::Change& change : ending_.changes) {
    std::string text = FindQuery(*latest->plan, change.name)->text;
    change = TestChange(text.replace(text.find("> 1"), 3, "> 2"));
  }
  ASSERT_TRUE(Submit(ending_).ok());
  const std::vector<std::string> forms = FormsIn(*Latest()->plan);
  ASSERT_GT(forms.size(), latest->plan->queries.size());
  Upgrade(/*from_former=*/true);
  EXPECT_EQ(FormsIn(*Latest()->plan), forms);
}

// The parameter says whether the former release wrote the plans.
class FailedQueryTest : public RebuilderTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr const char* kText = "query outdated { packets | frobnicate }";

  void SetUp() override {
    RebuilderTest::SetUp();
    Restart(0);
    allocate::Change outdated = TestChange(TestSource("outdated"));
    outdated.query->text = kText;
    Change(outdated);
    planners_[0].reset();
    GetParam() ? MakeFormer() : MakeForeign();
    Restart(0);
    time_.RunFor(10 * kBeat);
  }
};

TEST_P(FailedQueryTest, KeepsItsTextAndStopsNoOther) {
  EXPECT_EQ(Change(TestChange(TestSource("kept"))).kind, allocate::Verdict::Kind::kUnchanged);
  EXPECT_EQ(Change(TestChange(TestSource("added"))).kind, allocate::Verdict::Kind::kAdmitted);
  const SharedSnapshot latest = Latest();
  EXPECT_EQ(FindQuery(*latest->plan, "outdated"), nullptr);
  ASSERT_THAT(latest->catalog.failed, ElementsAre(Key("outdated")));
  EXPECT_EQ(latest->catalog.failed.at("outdated").text, kText);
  EXPECT_THAT(latest->catalog.failed.at("outdated").why, HasSubstr("frobnicate"));
}

TEST_P(FailedQueryTest, IsReplacedByItsNextVersionButNotByOneThatExpires) {
  allocate::Change mended = TestChange(TestSource("outdated"));
  mended.windows = 5;
  EXPECT_EQ(Change(mended).kind, allocate::Verdict::Kind::kRefused);
  EXPECT_EQ(Latest()->catalog.failed.size(), 1);
  mended.windows = 0;
  EXPECT_EQ(Change(mended).version, 2);
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

TEST_P(FailedQueryTest, CanBeRemoved) {
  EXPECT_EQ(Change({"outdated"}).kind, allocate::Verdict::Kind::kRemoved);
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

TEST_P(FailedQueryTest, CanBePruned) {
  ASSERT_TRUE(Submit({.changes = {TestChange(TestSource("kept"))}, .prune = true}).ok());
  EXPECT_TRUE(Latest()->catalog.failed.empty());
}

INSTANTIATE_TEST_SUITE_P(Releases, FailedQueryTest, testing::Bool());

}  // namespace
}  // namespace needlepoint::control
