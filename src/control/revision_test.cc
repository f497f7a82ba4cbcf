#include "base/wire.h"
#include "control/last_versions.h"
#include "planner/test_planners.h"
#include "program/periods.h"

namespace needlepoint::control {
namespace {

using Kind = allocate::Verdict::Kind;

class RevisionTest : public planner::PlannersTest {
 protected:
  static allocate::Change OnPort(const std::string& name, int port, int64_t windows = 0) {
    allocate::Change change = TestChange(fmt::format(
        "query {} {{ packets | filter udp.dstport == {} | reduce n = count() by ip.dst }}", name,
        port));
    change.windows = windows;
    return change;
  }
  Window Now() { return Node().context().WindowAt(planners_[0]->environment.Now()); }
};

TEST_F(RevisionTest, TheNameOfAnExpiredQueryGetsItsNextVersion) {
  Start();
  EXPECT_EQ(Change(OnPort("q", 1, 1)).version, 1);
  time_.RunFor(5 * kLength);
  Change(OnPort("other", 3));
  EXPECT_EQ(Change(OnPort("q", 2)).version, 2);
}

TEST_F(RevisionTest, RemovedNamesDoNotPileUpAndNoneGetsAVersionTwice) {
  Start();
  Snapshot base = *Latest();
  for (size_t i = 0; i < kMaxRemovedNames; ++i)
    base.catalog.last_versions[fmt::format("old{}", i)] = 1;
  base.catalog.last_versions["edited"] = 7;
  const auto add = [&](const std::string& name) {
    return Revise(*TestPlanner(cluster_), base, {{.changes = {OnPort(name, 1)}}}, kFirst + 1,
                  false);
  };
  base.catalog = add("new").catalog;
  EXPECT_LE(base.catalog.last_versions.size(), kMaxRemovedNames);
  EXPECT_EQ(add("old5").answers.at(0).verdicts.at(0).version, 2);
  EXPECT_EQ(add("edited").answers.at(0).verdicts.at(0).version, 8);
}

TEST_F(RevisionTest, ALayoutNeverBringsBackAnotherTextOfTheSameVersion) {
  Start();
  Change(OnPort("q", 2));
  const SharedSnapshot base = Latest();
  const auto planner = TestPlanner(cluster_);
  const allocate::Allocation layout = planner->Start({*OnPort("q", 1).query}, kFirst, 1).plan;
  const Revision revision = Rebase(*planner, *base, layout, base->head.from + 1);
  ASSERT_TRUE(revision.plan);
  ASSERT_EQ(revision.plan->queries.size(), 1);
  EXPECT_EQ(revision.plan->queries[0].text, base->plan->queries.at(0).text);
}

TEST_F(RevisionTest, PruningMakesRoomForTheRequestsOwnQueries) {
  Start();
  ASSERT_LT(FillUp("old"), kFillers);
  const Answer answer = Submit({.changes = {Filler("new", 0)}, .prune = true}).value();
  EXPECT_EQ(answer.verdicts.at(0).name, "new0");
  EXPECT_EQ(answer.verdicts.at(0).kind, Kind::kAdmitted);
  EXPECT_EQ(answer.verdicts.at(1).kind, Kind::kRemoved);
}

TEST_F(RevisionTest, ACrowdedStoreTakesAPruneThatOnlyRemoves) {
  Start();
  ASSERT_TRUE(Submit({.changes = {OnPort("kept", 1), OnPort("old", 2)}}).ok());
  ASSERT_TRUE(database_.Apply({.then = {store::Put(store::kCrowdedKey, "")}}).ok());
  EXPECT_TRUE(
      absl::IsUnavailable(Submit({.changes = {OnPort("kept", 3)}, .prune = true}).status()));
  ASSERT_TRUE(Submit({.changes = {OnPort("kept", 1)}, .prune = true}).ok());
  EXPECT_EQ(FindQuery(*Latest()->plan, "old"), nullptr);
}

TEST_F(RevisionTest, ALayoutThatARelabelOvertookLeavesTheQueryItsRoom) {
  Start();
  const auto planner = TestPlanner(cluster_);
  const allocate::Allocation first =
      planner->Start({*TestChange(TestSource("q")).query}, kFirst, 1).plan;
  allocate::Allocation layout = first;
  layout.queries.at(0).taps.at(0).need.cells = 777;
  std::string text = TestSource("q");
  const allocate::Change relabel = TestChange(text.insert(text.find('{'), R"([team = "a"] )"));
  const Snapshot base{.plan = std::make_shared<const allocate::Allocation>(
                          planner->Admit(first, {relabel}, kFirst + 1).plan)};

  const allocate::Allocation plan = Rebase(*planner, base, layout, kFirst + 2).plan.value();
  ASSERT_EQ(plan.queries.size(), 1);
  const allocate::AllocatedQuery& query = plan.queries[0];
  EXPECT_EQ(query.version, 2);
  EXPECT_EQ(query.text, relabel.query->text);
  EXPECT_EQ(query.labels, relabel.query->labels);
  EXPECT_EQ(query.first_window, kFirst + 1);
  EXPECT_EQ(query.admission, 0);
  EXPECT_EQ(query.taps.at(0).need.cells, 777);
}

TEST_F(RevisionTest, AnOvertakenLayoutKeepsTheTablesThatALongPreviousReads) {
  Start();
  const auto planner = TestPlanner(cluster_);
  const allocate::Change change = TestChange(
      "query q every 12s { let x = packets | reduce n = count() by ip.dst; previous(x) }");
  allocate::Allocation layout = planner->Start({*change.query}, kFirst, 1).plan;
  layout.members.level = 2;
  allocate::Allocation latest = layout;
  latest.queries.at(0).outgrown = true;
  latest.queries[0].taps.at(0).need.cells = 50'000;
  const Window renewal = latest.queries[0].split.period.LastOf(kFirst + 8) + 1;
  latest = planner->Admit(latest, {}, renewal).plan;
  const allocate::AllocatedQuery& renewed = latest.queries.at(0);
  ASSERT_NE(wire::Encode(renewed.long_tables), wire::Encode(layout.queries[0].long_tables));

  const Snapshot base{.plan = std::make_shared<const allocate::Allocation>(latest)};
  const auto former = [&](const allocate::Allocation& older, Window from) {
    return wire::Encode(
        Rebase(*planner, base, older, from).plan.value().queries.at(0).former_tables);
  };
  const decltype(renewed.former_tables) expected =
      std::vector<plan::FormerTables>{{renewal + 3, program::Together(renewed.long_tables)}};
  EXPECT_TRUE(former(layout, renewal + 4) == wire::Encode(expected));
  EXPECT_TRUE(former(layout, renewal) == wire::Encode(renewed.former_tables));
  layout = latest;
  layout.queries[0].former_tables.reset();
  EXPECT_TRUE(former(layout, renewal + 1) == wire::Encode(renewed.former_tables));
}

TEST_F(RevisionTest, PruningTakesThePlaceOfALaterRemoval) {
  Start();
  Change(OnPort("old", 1));
  Change(OnPort("asked", 2, 50));
  ASSERT_TRUE(Submit({.changes = {{"old"}}, .window = kFirst + 50}).ok());
  const Answer answer = Submit({.prune = true}).value();
  ASSERT_EQ(answer.verdicts.size(), 1);
  EXPECT_EQ(answer.verdicts[0].name, "old");
  EXPECT_EQ(FindQuery(*Latest()->plan, "old"), nullptr);
}

TEST_F(RevisionTest, ASecondRemovalGivesTheWindowOfAnEarlierOne) {
  Start();
  Change(OnPort("old", 1));
  ASSERT_TRUE(Submit({.changes = {{"old"}}, .window = kFirst + 50}).ok());
  const Answer answer = Submit({.changes = {{"old"}}, .window = kFirst + 60}).value();
  EXPECT_EQ(answer.verdicts.at(0).first_window, kFirst + 50);
}

TEST_F(RevisionTest, AnIdCannotBeUsedAgainForOtherWindows) {
  Start();
  const Request first{.id = "one", .changes = {OnPort("q", 1)}, .window = kFirst + 50};
  ASSERT_TRUE(Submit(first).ok());
  EXPECT_TRUE(Submit(first).ok());
  EXPECT_FALSE(Submit({.id = "one", .changes = {OnPort("q", 1)}}).ok());
  EXPECT_FALSE(Submit({.id = "one", .changes = {OnPort("q", 1, 5)}, .window = kFirst + 50}).ok());
}

TEST_F(RevisionTest, AnIdDoesNotGiveOneTokenTheAnswerOfAnother) {
  Start();
  Request request{.id = "one", .changes = {{.name = "q"}}, .by = {.name = "alice"}};
  ASSERT_TRUE(Submit({.id = "add", .changes = {OnPort("q", 1)}}).ok());
  ASSERT_EQ(Submit(request).value().verdicts.at(0).kind, Kind::kRemoved);
  ASSERT_TRUE(Submit({.id = "again", .changes = {OnPort("q", 1)}}).ok());
  EXPECT_EQ(Submit(request).value().verdicts.at(0).kind, Kind::kRemoved);
  for (const Caller& other :
       {Caller{.name = "bob"}, Caller{.name = "alice", .label = "customer", .label_value = "b"}}) {
    request.by = other;
    EXPECT_THAT(Submit(request).status().ToString(), testing::HasSubstr("another token"));
  }
}

TEST_F(RevisionTest, AScheduledPruningWithNoRoomToWaitChangesNothing) {
  Start();
  FillUp("old");
  const store::Catalog before = Latest()->catalog;
  Request request{.changes = {Filler("new", 0)}, .prune = true, .window = kFirst + 50};
  const Answer answer = Submit(request).value();
  ASSERT_EQ(answer.verdicts.size(), before.queries.size() + 1);
  for (const allocate::Verdict& verdict : answer.verdicts) {
    EXPECT_EQ(verdict.kind, Kind::kRefused);
    EXPECT_THAT(verdict.why, testing::HasSubstr("without `window`"));
  }
  EXPECT_EQ(Latest()->catalog.queries, before.queries);
  request.window.reset();
  EXPECT_EQ(Submit(request).value().verdicts.at(0).kind, Kind::kAdmitted);
}

TEST_F(RevisionTest, AScheduledPruningWithRoomSwapsTheQueriesAtItsWindow) {
  Start();
  Change(OnPort("old", 1));
  ASSERT_TRUE(Submit({.changes = {OnPort("new", 2)}, .prune = true, .window = kFirst + 50}).ok());
  EXPECT_EQ(FindQuery(*Latest()->plan, "old")->last_window, kFirst + 49);
  EXPECT_EQ(FindQuery(*Latest()->plan, "new")->first_window, kFirst + 50);
}

TEST_F(RevisionTest, AQueryThatExpiresCannotCutShortAScheduledRemoval) {
  Start();
  Change(OnPort("q", 1));
  ASSERT_TRUE(Submit({.changes = {{"q"}}, .window = kFirst + 90}).ok());
  EXPECT_EQ(Change(OnPort("q", 2, 1)).kind, Kind::kRefused);
  time_.RunFor(90 * kLength);
  EXPECT_EQ(Change(OnPort("q", 2, 1)).kind, Kind::kAdmitted);
}

TEST_F(RevisionTest, ATextThatIsScheduledForLaterStartsNowWhenItIsAddedAgain) {
  Start();
  Change(OnPort("q", 1));
  const Request scheduled{.changes = {OnPort("q", 2)}, .window = kFirst + 90};
  ASSERT_TRUE(Submit(scheduled).ok());
  EXPECT_EQ(Submit(scheduled).value().verdicts.at(0).kind, Kind::kUnchanged);
  EXPECT_LE(Change(OnPort("q", 2)).first_window, kFirst + 2);
}

TEST_F(RevisionTest, AClockThatJumpsDuringPlanningPutsOffNoChange) {
  Start();
  Change(OnPort("q", 1));
  time_.RunFor(2 * kBeat);
  planners_[0]->environment.next_work_takes = 500 * kMillisecond;
  Window from = kNever;
  Node().Submit({"id", {{"q"}}}, [&](const auto& answer) { from = answer.value().from; });
  time_.RunFor(700 * kMillisecond);
  planners_[0]->environment.SetClockError(18'000 * kSecond);
  time_.RunFor(200 * kMillisecond);
  planners_[0]->environment.SetClockError(0);
  time_.RunFor(2 * kSecond);
  EXPECT_LE(from, Now() + 3);
}

TEST_F(RevisionTest, APauseDuringPlanningPutsOffNoChange) {
  Start();
  Change(OnPort("q", 1));
  time_.RunFor(2 * kBeat);
  planners_[0]->environment.next_work_takes = 60 * kSecond;
  Window from = kNever;
  Node().Submit({"id", {{"q"}}}, [&](const auto& answer) { from = answer.value().from; });
  time_.RunFor(62 * kSecond);
  EXPECT_LE(from, Now() + 3);
}

TEST_F(RevisionTest, TheLimitOnSchedulingCountsFromNow) {
  Start();
  ASSERT_TRUE(Submit({.drain = {"ams-1"}, .window = kFirst + 90}).ok());
  EXPECT_TRUE(
      absl::IsInvalidArgument(Submit({.undrain = {"ams-1"}, .window = kFirst + 180}).status()));
}

TEST_F(RevisionTest, AScheduledDrainHoldsUpNoOtherChange) {
  Start();
  ASSERT_TRUE(Submit({.drain = {"ams-1"}, .window = kFirst + 90}).ok());
  EXPECT_LE(Change(OnPort("urgent", 1)).first_window, kFirst + 3);
}

TEST_F(RevisionTest, AScheduledDrainCoversItsOwnWindowsUntilAnEarlierChangeReplacesIt) {
  Start();
  EXPECT_EQ(Submit({.drain = {"ams-1"}, .window = kFirst + 10}).value().from, kFirst + 10);
  ASSERT_TRUE(Submit({.undrain = {"ams-1"}, .window = kFirst + 20}).ok());
  ASSERT_TRUE(Submit({.drain = {"ams-1"}, .window = kFirst + 30}).ok());
  Change(OnPort("q", 1));
  const SharedSnapshot latest = Latest(1);
  EXPECT_EQ(latest->catalog.drains, latest->plan->drains);
  for (int i = 2; i < 40; ++i) {
    EXPECT_EQ(latest->plan->DrainedIn(kFirst + i).size(), i / 10 % 2) << i;
  }
  ASSERT_TRUE(Submit({.undrain = {"ams-1"}}).ok());
  EXPECT_TRUE(Latest()->plan->drains.empty());
}

TEST_F(RevisionTest, AQueryThatFitsIsAdmittedBehindManyThatDoNot) {
  Start();
  ASSERT_LT(FillUp("old"), kFillers);
  Request request;
  for (int i = 0; i < kFillers; ++i) request.changes.push_back(Filler("new", i));
  for (int port = 0; port < 200; ++port) {
    request.changes.push_back(TestChange(
        fmt::format("query t{0} {{ packets | filter udp.dstport == {0} | reduce n = count() by net "
                    "= prefix(ip.dst, {1}), src = prefix(ip.src, {2}) | filter n > 1000000 }}",
                    port, 32 - port % 20, 32 - port / 20)));
  }
  allocate::Change twin = Filler("old", 0);  // It needs no table of its own.
  twin.name = "twin";
  request.changes.push_back(twin);
  const allocate::Verdict in_batch = Submit(request).value().verdicts.back();
  ASSERT_NE(Change(twin).kind, Kind::kRefused);
  EXPECT_NE(in_batch.kind, Kind::kRefused) << in_batch.why;
}

}  // namespace
}  // namespace needlepoint::control
