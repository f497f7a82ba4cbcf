#include "planner/test_planners.h"

namespace needlepoint::control {
namespace {

using allocate::Verdict;
using testing::ElementsAre;
using Kind = Verdict::Kind;

constexpr const char* kUsesPrevious =
    "query fresh { let now = packets | reduce n = count() by ip.dst | filter n > 9; "
    "now | anti join previous(now) on ip.dst }";

// Always has a new layout, the same one, unless a long query waits for the room that the last one
// asked for. Counts the queries q... that it has to price.
class EagerPlanner : public allocate::Planner {
 public:
  explicit EagerPlanner(const runtime::Cluster& cluster,
                        std::shared_ptr<size_t> priced = std::make_shared<size_t>())
      : real_(TestPlanner(cluster)), priced_(std::move(priced)) {}
  allocate::Decision Start(const std::vector<query::Query>& queries, Window from,
                           uint64_t secret) override {
    return real_->Start(queries, from, secret);
  }
  allocate::Decision StartWith(const plan::Members& members,
                               const std::vector<query::Query>& queries, Window from,
                               uint64_t secret) override {
    return real_->StartWith(members, queries, from, secret);
  }
  absl::StatusOr<allocate::Allocation> ChangeMembers(allocate::Allocation plan,
                                                     plan::Members members, Window from) override {
    return real_->ChangeMembers(std::move(plan), std::move(members), from);
  }
  absl::StatusOr<allocate::Allocation> Resume(allocate::Allocation former) override {
    return real_->Resume(std::move(former));
  }
  allocate::Decision Admit(const allocate::Allocation& plan,
                           const std::vector<allocate::Change>& changes, Window from) override {
    for (const auto& change : changes)
      *priced_ += change.name.starts_with("q") && !change.draft ? 1 : 0;
    return real_->Admit(plan, changes, from);
  }
  void Observe(const std::string&, int64_t, Window, const fetch::Usage&) override {}
  std::optional<allocate::Allocation> Replan(const allocate::Allocation& plan) override {
    if (std::ranges::any_of(plan.queries, &allocate::AllocatedQuery::outgrown)) return std::nullopt;
    allocate::Allocation layout = plan;
    for (auto& query : layout.queries) query.outgrown = query.split.period.IsLong();
    return layout;
  }
  std::string Explain(const allocate::Allocation&, const allocate::AllocatedQuery&) override {
    return "";
  }

 private:
  std::shared_ptr<allocate::Planner> real_;
  std::shared_ptr<size_t> priced_;
};

class SchedulerTest : public planner::PlannersTest {
 protected:
  void ReplanEagerly() {
    make_planner_ = [](const auto& cluster) { return std::make_shared<EagerPlanner>(cluster); };
  }
  std::vector<std::string> Standing(const store::Catalog& catalog) {
    std::vector<std::string> names;
    for (const auto& query : catalog.queries) {
      if (query.last_window == kNever)
        names.push_back(fmt::format("{}@{}", query.name, query.version));
    }
    std::ranges::sort(names);
    return names;
  }
  std::vector<std::string> Standing() { return Standing(Latest()->catalog); }
};

TEST_F(SchedulerTest, ALargeRequestIsNotPlannedOnceItsClientHasLeft) {
  const auto priced = std::make_shared<size_t>();
  make_planner_ = [&](const auto& cluster) {
    return std::make_shared<EagerPlanner>(cluster, priced);
  };
  Start();
  std::stop_source client;
  Request request{.client_left = client.get_token()};
  for (int i = 0; i < 20; ++i) request.changes.push_back(Filler("q", i));
  client.request_stop();
  for (const bool dry_run : {true, false}) {
    request.dry_run = dry_run;
    EXPECT_TRUE(absl::IsUnavailable(Submit(request).status()));
  }
  EXPECT_EQ(*priced, 0);
}

TEST_F(SchedulerTest, AChangeStartsAtTheNextBoundaryThatLeavesTimeToStage) {
  Start();
  EXPECT_EQ(Change(TestChange(TestSource("early"))).first_window, kFirst + 1);
  // The store may need that long to elect a leader, and a far switch to leave a lost member.
  time_.RunUntil((kFirst + 1) * kLength - 1'200 * kMillisecond);
  EXPECT_EQ(Change(TestChange(TestSource("late"))).first_window, kFirst + 2);
}

TEST_F(SchedulerTest, AScenariosChangeThatWouldReachSwitchesLateStartsAWindowLater) {
  Start();
  const auto schedule = [&](const std::string& name) {
    return Submit({.changes = {TestChange(TestSource(name))},
                   .window = kFirst + 2,
                   .may_start_late = true})
        .value()
        .from;
  };
  time_.RunUntil((kFirst + 2) * kLength - 2 * kSecond);
  EXPECT_EQ(schedule("early"), kFirst + 2);
  time_.RunUntil((kFirst + 2) * kLength - 300 * kMillisecond);
  EXPECT_EQ(schedule("late"), kFirst + 3);
}

TEST_F(SchedulerTest, AChangeScheduledFarAheadHoldsUpNoOther) {
  Start();
  Change(TestChange(TestSource("old")));
  Change(TestChange(TestSource("replaced")));
  const Window far = kFirst + 50;
  const Answer answer =
      Submit({.changes = {{"old"}, TestChange(TestSource("replaced", 5))}, .window = far}).value();
  EXPECT_EQ(answer.verdicts.at(0).first_window, far);
  EXPECT_EQ(answer.verdicts.at(1).first_window, far);
  time_.RunFor(kBeat);
  EXPECT_EQ(Change(TestChange(TestSource("urgent"))).first_window, kFirst + 2);
  std::vector<std::string> spans;
  for (const auto& query : Latest()->catalog.queries) {
    const Window last = std::min(query.last_window, kFirst + 99);
    spans.push_back(
        fmt::format("{} {}-{}", query.name, query.first_window - kFirst, last - kFirst));
  }
  EXPECT_THAT(spans, testing::UnorderedElementsAre("old 1-49", "replaced 1-49", "replaced 50-99",
                                                   "urgent 2-99"));
}

TEST_F(SchedulerTest, ASmallChangePassesALargeOneWhichIsPricedOnlyOnce) {
  const auto priced = std::make_shared<size_t>(0);
  make_planner_ = [&](const auto& cluster) {
    return std::make_shared<EagerPlanner>(cluster, priced);
  };
  Start();
  Request large{.id = "large"};
  for (int i = 0; i < 200; ++i) {
    large.changes.push_back(TestChange(TestSource(fmt::format("q{}", i), 1'000'000 + i)));
  }
  std::vector<std::string> answered;
  const auto submit = [&](int planner, const Request& request) {
    Node(planner).Submit(request, [&, id = request.id](const auto& answer) {
      EXPECT_EQ(answer.value().verdicts.back().kind, Kind::kAdmitted);
      answered.push_back(id);
    });
  };
  time_.RunFor(kBeat);
  planners_[0]->environment.next_work_takes = 5 * kSecond;
  submit(0, large);
  time_.RunFor(100 * kMillisecond);
  submit(0, {"here", {TestChange(TestSource("here"))}});
  submit(1, {"there", {TestChange(TestSource("there"))}});
  time_.RunFor(kSecond);
  EXPECT_THAT(answered, testing::UnorderedElementsAre("here", "there"));
  time_.RunFor(5 * kSecond);
  EXPECT_EQ(Standing().size(), 202);
  EXPECT_EQ(*priced, 200);
}

TEST_F(SchedulerTest, VersionsRiseAcrossReplacementRemovalAndRestart) {
  Start();
  EXPECT_EQ(Change(TestChange(TestSource("q"))).version, 1);
  EXPECT_EQ(Change(TestChange(TestSource("q")), 1).kind, Kind::kUnchanged);
  EXPECT_EQ(Change(TestChange(TestSource("q", 200)), 2).version, 2);
  EXPECT_EQ(Change({"q"}).kind, Kind::kRemoved);
  EXPECT_EQ(Change({"q"}).kind, Kind::kNotFound);
  time_.RunFor(10 * kLength);
  Restart(0);
  EXPECT_EQ(Change(TestChange(TestSource("q"))).version, 3);
}

TEST_F(SchedulerTest, ARetryAfterALostReplyGetsOneChangeAndTheSameAnswer) {
  Start();
  const Request request{"id", {TestChange(TestSource("q"))}};
  planners_[0]->store.lose_reply_to = "plans/head/";
  EXPECT_TRUE(absl::IsUnavailable(Submit(request).status()));
  Change(TestChange(TestSource("q", 200)));
  const Verdict verdict = Submit(request, 1).value().verdicts.at(0);
  EXPECT_EQ(verdict.kind, Kind::kAdmitted);
  EXPECT_EQ(verdict.version, 1);
  EXPECT_THAT(Standing(), ElementsAre("q@2"));
  EXPECT_TRUE(absl::IsInvalidArgument(Submit({"id", {{"q"}}}).status()));
}

TEST_F(SchedulerTest, ADelayedCopyOfARequestThatChangedNothingChangesNothing) {
  Start();
  const Request removal{"id", {{"q"}}};
  EXPECT_EQ(Submit(removal).value().verdicts[0].kind, Kind::kNotFound);
  Change(TestChange(TestSource("q")));
  EXPECT_EQ(Submit(removal, 1).value().verdicts[0].kind, Kind::kNotFound);
  EXPECT_THAT(Standing(), ElementsAre("q@1"));
}

TEST_F(SchedulerTest, ABurstAtThreePlannersIsCoalescedAndLosesNothing) {
  Start();
  int admitted = 0;
  for (int i = 0; i < 100; ++i) {
    const std::string name = fmt::format("q{}", i);
    Node(i % 3).Submit({name, {TestChange(TestSource(name, 1'000'000 + i))}},
                       [&](auto answer) { admitted += answer.value().verdicts.at(0).version; });
  }
  time_.RunFor(kSecond);
  EXPECT_EQ(admitted, 100);
  EXPECT_EQ(Standing().size(), 100);
  EXPECT_LE(Latest()->head.sequence, 4);
}

TEST_F(SchedulerTest, PlannersTakeTurnsSoNoPlanIsWrittenInVain) {
  Start();
  for (int i = 0; i < 3; ++i) {
    const std::string name = fmt::format("q{}", i);
    Node(i).Submit({name, {TestChange(TestSource(name))}}, [](auto answer) { answer.value(); });
  }
  time_.RunFor(2 * kSecond);
  EXPECT_EQ(Standing().size(), 3);
  std::set<std::string> bodies;
  for (const store::Entry& entry : Stored(store::PlanBodies())) {
    bodies.insert(entry.key.substr(0, entry.key.find('/', store::PlanBodies().first.size())));
  }
  EXPECT_EQ(bodies.size(), Stored(store::PlanHeads()).size());
}

TEST_F(SchedulerTest, APlannerThatIsOnlySlowKeepsItsTurn) {
  Start();
  Change(TestChange(TestSource("old")));
  time_.RunFor(2 * kBeat);
  planners_[0]->environment.next_work_takes = 2 * kSecond;
  Node(0).Submit({"slow", {{"old"}}}, [](auto) {});
  time_.RunFor(100 * kMillisecond);
  Change(TestChange(TestSource("q")), 1);
  EXPECT_THAT(Standing(), ElementsAre("q@1"));
}

TEST_F(SchedulerTest, APlannerThatDiesInItsTurnIsPassedOver) {
  Start();
  time_.RunFor(kBeat / 2);
  planners_[0]->environment.SetOffloadTime(60 * kMillisecond);
  Node(0).Submit({"lost", {TestChange(TestSource("lost"))}}, [](auto) {});
  time_.RunFor(100 * kMillisecond);
  planners_[0].reset();
  ASSERT_EQ(Stored(store::PrefixRange("planners/turns/")).size(), 1);
  EXPECT_EQ(Change(TestChange(TestSource("q")), 1).kind, Kind::kAdmitted);
  EXPECT_TRUE(Stored(store::PrefixRange("planners/turns/")).empty());
}

TEST_F(SchedulerTest, NothingIsAcknowledgedWithoutTheStore) {
  Start();
  planners_[0]->store.cut_off = true;
  EXPECT_TRUE(absl::IsUnavailable(Submit({.changes = {TestChange(TestSource("q"))}}).status()));
  EXPECT_TRUE(Latest(1)->plan->queries.empty());
}

TEST_F(SchedulerTest, AClockThatIsBehindCannotChangeACommittedWindow) {
  Start();
  PutResults(database_, {TestResult("other", kFirst + 500)});
  EXPECT_GT(Change(TestChange(TestSource("q"))).first_window, kFirst + 501);
}

TEST_F(SchedulerTest, PruningSparesQueriesThatExpireAndADryRunChangesNothing) {
  Start();
  allocate::Change expiring = TestChange(TestSource("brief"));
  expiring.windows = 5;
  ASSERT_TRUE(Submit({.changes = {TestChange(TestSource("old")), expiring}}).ok());
  Request apply{.changes = {TestChange(TestSource("new"))}, .prune = true, .dry_run = true};
  const Answer preview = Submit(apply).value();
  ASSERT_EQ(preview.verdicts.size(), 2);
  EXPECT_EQ(preview.verdicts[1].kind, Kind::kRemoved);
  EXPECT_FALSE(preview.explanations[0].empty());
  EXPECT_THAT(Standing(), ElementsAre("old@1"));
  apply.dry_run = false;
  ASSERT_TRUE(Submit(apply).ok());
  EXPECT_THAT(Standing(), ElementsAre("new@1"));
  EXPECT_EQ(FindQuery(*Latest()->plan, "brief")->last_window, kFirst + 5);
}

TEST_F(SchedulerTest, TheNamesThatQueryRunMakesUpAreNotRemembered) {
  Start();
  const std::string name = std::string(kRunNamePrefix) + std::string(2 * kRunNameBytes, 'f');
  allocate::Change expiring = TestChange(TestSource(name));
  expiring.windows = 5;
  EXPECT_EQ(Change(expiring).kind, Kind::kAdmitted);
  EXPECT_FALSE(Latest()->catalog.last_versions.contains(name));
}

TEST_F(SchedulerTest, AQueryThatExpiresDoesNotCountTheWindowsThatAReplaySkips) {
  cluster_.timeline = {{{kFirst, kFirst + 3}, {kFirst + 5'000}}};
  Start();
  allocate::Change expiring = TestChange(TestSource("q"));
  expiring.windows = 5;
  EXPECT_EQ(Change(expiring).first_window, kFirst + 1);
  EXPECT_EQ(FindQuery(*Latest()->plan, "q")->last_window, kFirst + 5'001);
}

TEST_F(SchedulerTest, AQueryThatExpiresCannotReplaceAStandingOne) {
  Start();
  Change(TestChange(TestSource("q")));
  allocate::Change expiring = TestChange(TestSource("q", 200));
  expiring.windows = 5;
  const Answer answer = Submit({.changes = {expiring, TestChange(TestSource("r"))}}).value();
  EXPECT_EQ(answer.verdicts.at(0).kind, Kind::kRefused);
  EXPECT_EQ(answer.verdicts.at(1).kind, Kind::kAdmitted);
  EXPECT_THAT(Standing(), ElementsAre("q@1", "r@1"));
}

TEST_F(SchedulerTest, ADrainOutlastsOtherChanges) {
  Start();
  EXPECT_TRUE(absl::IsInvalidArgument(Submit({.drain = {"nowhere"}}).status()));
  ASSERT_TRUE(Submit({.drain = {"fra-1"}}).ok());
  Change(TestChange(TestSource("q")), 1);
  EXPECT_THAT(Latest()->plan->DrainedIn(kNever), ElementsAre(1));
  EXPECT_THAT(Latest()->catalog.drains, ElementsAre(plan::Drain{"fra-1"}));
  ASSERT_TRUE(Submit({.undrain = {"fra-1"}}).ok());
  EXPECT_TRUE(Latest()->plan->drains.empty());
}

TEST_F(SchedulerTest, AScheduledQueryIsInstalledEarlyEnoughToAnswerInItsWindow) {
  cluster_.unpaced = true;
  Start();
  const Answer opening = Submit({.changes = {TestChange(kUsesPrevious)}, .window = kFirst}).value();
  EXPECT_EQ(opening.verdicts[0].first_window, kFirst);
  ASSERT_TRUE(Submit({.changes = {{"fresh"}}, .window = kFirst + 3}).ok());
  const Answer later =
      Submit({.changes = {TestChange(kUsesPrevious)}, .window = kFirst + 9}).value();
  EXPECT_EQ(later.from, kFirst + 8);
  EXPECT_EQ(later.verdicts[0].first_window, kFirst + 9);
}

TEST_F(SchedulerTest, AReplayReplansFourWindowsOnAndKeepsScheduledChanges) {
  cluster_.unpaced = true;
  ReplanEagerly();
  Start();
  const auto proceed = [&](Window window) {
    Node().Receive({protocol::Role::kConductor}, protocol::Proceed{window}, 0);
    time_.RunFor(kSecond);
    EXPECT_EQ(std::get<protocol::Done>(sent_.back()).window, window);
  };
  proceed(kFirst + 1);
  EXPECT_EQ(Latest()->head.from, kFirst + 1 + kReplayLead);
  ASSERT_TRUE(Submit({.changes = {TestChange(TestSource("q"))}, .window = kFirst + 20}).ok());
  proceed(kFirst + 2);
  EXPECT_EQ(FindQuery(*Latest()->plan, "q")->first_window, kFirst + 20);
}

TEST_F(SchedulerTest, AReplayRenewsNoLongTableInAWindowThatSwitchesMayHaveBegun) {
  cluster_.unpaced = true;
  ReplanEagerly();
  Start();
  Change(TestChange("query long every 24s { packets | reduce n = count() by ip.dst }"));
  for (Window window = kFirst; window < kFirst + 20; ++window) {
    const Window before = Latest()->head.from;
    Node().Receive({protocol::Role::kConductor}, protocol::Proceed{window}, 0);
    time_.RunFor(kSecond);
    const Window from = Latest()->head.from;
    EXPECT_TRUE(from == before || from == window + kReplayLead) << window;
  }
  EXPECT_GE(Latest()->head.from, kFirst + 16);
}

TEST_F(SchedulerTest, ALayoutOfAnOlderPlanTakesOnTheChangesMadeSince) {
  Start();
  for (const char* name : {"kept", "removed", "replaced"}) Change(TestChange(TestSource(name)));
  const allocate::Allocation layout = *Latest()->plan;
  time_.RunFor(2 * kLength);
  ASSERT_TRUE(Submit({.changes = {{"removed"},
                                  TestChange(TestSource("replaced", 5)),
                                  TestChange(kUsesPrevious)},
                      .drain = {"ams-1"}})
                  .ok());
  const SharedSnapshot base = Latest();
  const Revision revision = Rebase(*TestPlanner(cluster_), *base, layout, base->head.from + 1);
  ASSERT_TRUE(revision.plan);
  EXPECT_THAT(Standing(revision.catalog), ElementsAre("fresh@1", "kept@1", "replaced@2"));
  EXPECT_EQ(revision.plan->drains, std::vector<plan::Drain>{{"ams-1"}});
  for (const auto& query : revision.plan->queries) {
    EXPECT_EQ(query.first_window, FindQuery(*base->plan, query.name)->first_window);
  }
}

TEST_F(SchedulerTest, OnePlannerLeadsAndAnotherTakesOverItsReplanning) {
  ReplanEagerly();
  Start();
  time_.RunFor(10 * kSecond);
  EXPECT_TRUE(Node(0).leadership().Leading());
  EXPECT_FALSE(Node(1).leadership().Leading() || Node(2).leadership().Leading());
  planners_[0]->environment.Pause();
  time_.RunFor(6 * kSecond);
  planners_[0]->environment.Resume();
  time_.RunFor(2 * kSecond);
  for (int i = 0; i < 3; ++i) {
    Node(i).Receive({protocol::Role::kStream}, protocol::UsageReport{kFirst + 5}, 0);
  }
  time_.RunFor(kLength);
  EXPECT_EQ(Node(0).replans(), 0);
  EXPECT_EQ(Node(1).replans() + Node(2).replans(), 1);
}

}  // namespace
}  // namespace needlepoint::control
