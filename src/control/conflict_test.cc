#include "base/known_bug.h"
#include "planner/test_planners.h"

namespace needlepoint::control {
namespace {

class ConflictTest : public planner::PlannersTest {
 protected:
  void SetUp() override {
    Start();
    Change(Edit(1));
  }

  static allocate::Change Edit(int threshold) { return TestChange(TestSource("q", threshold)); }
  std::string ConflictOf(Request request) { return Submit(std::move(request)).value().conflict; }
  int64_t Version() { return FindQuery(*Latest()->plan, "q")->version; }
};

TEST_F(ConflictTest, AStaleVersionStopsTheWholeRequest) {
  EXPECT_EQ(ConflictOf({.changes = {Edit(2)}, .replaces = {{"q", 1}}}), "");
  const store::Revision published = Latest()->head.published;
  for (const bool dry_run : {true, false}) {
    EXPECT_EQ(ConflictOf({.changes = {TestChange(TestSource("other")), Edit(3)},
                          .drain = {"ams-1"},
                          .dry_run = dry_run,
                          .replaces = {{"q", 1}}}),
              "q is at version 2, not 1");
  }
  EXPECT_EQ(ConflictOf({.changes = {{"q"}}, .replaces = {{"q", 1}}}), "q is at version 2, not 1");
  EXPECT_EQ(Latest()->head.published, published);
}

TEST_F(ConflictTest, AnothersVersionIsOverwrittenOnlyOnPurpose) {
  const Caller ann{"ann"};
  const Caller job{"job"};
  const allocate::Change own = TestChange(TestSource("own"));
  EXPECT_EQ(ConflictOf({.changes = {Edit(2)}, .by = job}), "");
  EXPECT_EQ(ConflictOf({.changes = {Edit(3)}, .by = job}), "");
  EXPECT_EQ(ConflictOf({.changes = {Edit(4)}, .replaces = {{"q", 3}}, .by = ann}), "");
  const store::Revision published = Latest()->head.published;
  const auto names_ann = testing::HasSubstr("ann wrote version 4 of q");
  EXPECT_THAT(ConflictOf({.changes = {own, Edit(3)}, .by = job}), names_ann);
  EXPECT_THAT(ConflictOf({.changes = {own}, .prune = true, .by = job}), names_ann);
  EXPECT_EQ(Latest()->head.published, published);
  EXPECT_EQ(ConflictOf({.changes = {own, Edit(4)}, .prune = true, .by = job}), "");
  EXPECT_EQ(ConflictOf({.changes = {Edit(5)}, .by = job, .overwrite = true}), "");
  EXPECT_EQ(Version(), 5);
  EXPECT_EQ(ConflictOf({.changes = {own}, .prune = true, .replaces = {{"q", 5}}, .by = ann}), "");
}

TEST_F(ConflictTest, ARefusedOverwriteCostsTheOthersOfItsBatchNothing) {
  ASSERT_EQ(ConflictOf({.changes = {Edit(2)}, .by = {"ann"}}), "");
  std::map<std::string, bool> made;
  for (const std::string name : {"first", "before", "q", "after"}) {
    Node().Submit({.id = name, .changes = {TestChange(TestSource(name, 7))}, .by = {"job"}},
                  [&made, name](const absl::StatusOr<Answer>& answer) {
                    made[name] = answer.value().conflict.empty();
                  });
  }
  time_.RunFor(kLength);
  EXPECT_EQ(made,
            (decltype(made){{"first", true}, {"before", true}, {"q", false}, {"after", true}}));
  EXPECT_EQ(Version(), 2);
}

TEST_F(ConflictTest, KnownBugAStaleCopyUnderASharedTokenOverwritesNoEdit) {
  ASSERT_EQ(ConflictOf({.changes = {Edit(2)}, .by = {"noc"}}), "");
  ASSERT_TRUE(Submit({.changes = {Edit(1)}, .by = {"noc"}}).ok());
  KNOWN_BUG(EXPECT_EQ(Version(), 2));
}

// The second request is the same bytes as an undo by the author of the first.
TEST_F(ConflictTest, PeopleWhoShareATokenAreOneAuthor) {
  for (const int threshold : {2, 1})
    EXPECT_EQ(ConflictOf({.changes = {Edit(threshold)}, .by = {"noc"}}), "");
  EXPECT_EQ(Version(), 3);
}

TEST_F(ConflictTest, ALargeRequestIsCheckedToo) {
  Request request{.changes = {Edit(2)}, .replaces = {{"q", 5}}};
  for (int i = 0; i < 20; ++i) request.changes.push_back(Filler("new", i));
  EXPECT_EQ(ConflictOf(request), "q is at version 1, not 5");
  EXPECT_EQ(Latest()->plan->queries.size(), 1);
}

TEST_F(ConflictTest, VersionZeroStandsForNoQuery) {
  EXPECT_EQ(ConflictOf({.changes = {Edit(2)}, .replaces = {{"q", 0}}}),
            "q exists already, at version 1");
  Change({"q"});
  EXPECT_EQ(ConflictOf({.changes = {Edit(2)}, .replaces = {{"q", 1}}}),
            "there is no query q, so no version 1");
  EXPECT_EQ(ConflictOf({.changes = {Edit(2)}, .replaces = {{"q", 0}}}), "");
}

TEST_F(ConflictTest, AnEditDoesNotCallOffAScheduledRemovalUnawares) {
  EXPECT_EQ(ConflictOf({.changes = {{"q"}}, .window = kFirst + 20, .replaces = {{"q", 1}}}), "");
  EXPECT_NE(ConflictOf({.changes = {Edit(2)}, .replaces = {{"q", 1}}}), "");
  EXPECT_EQ(ConflictOf({.changes = {Edit(2)}}), "");
}

TEST_F(ConflictTest, TheLevelWaitsForAMemberThatIsStillToLeave) {
  const NodeChange leaving{.role = protocol::Role::kSwitch, .id = "ams-1", .remove = true};
  EXPECT_EQ(ConflictOf({.window = kFirst + 10, .nodes = {leaving}}), "");
  EXPECT_NE(ConflictOf({.level = 2}), "");
  time_.RunFor(12 * kLength);
  EXPECT_EQ(ConflictOf({.level = 2}), "");
}

TEST_F(ConflictTest, AReceiptOfTheLastReleaseAnswersForARevisedTemplate) {
  const std::string text = "query slow = slow_connections();\n";
  const Request request{.id = "once", .changes = {TestChange(text)}};
  Request former = request;
  former.changes[0].query->text = text;
  EXPECT_EQ(ParseReceipt(request, FormatReceipt(former, {})).status(), absl::OkStatus());
}

TEST_F(ConflictTest, OfRivalsForOneVersionOnlyOneIsMade) {
  int made = 0;
  int refused = 0;
  for (int rival = 0; rival < 6; ++rival) {
    const auto count = [&](const absl::StatusOr<Answer>& answer) {
      ++(answer.value().conflict.empty() ? made : refused);
    };
    Node(rival % 3).Submit({.id = fmt::format("rival {}", rival),
                            .changes = {Edit(10 + rival)},
                            .replaces = {{"q", 1}}},
                           count);
  }
  const std::string beside = ConflictOf({.changes = {TestChange(TestSource("other"))}});
  time_.RunFor(2 * kLength);
  EXPECT_EQ(made, 1);
  EXPECT_EQ(refused, 5);
  EXPECT_EQ(Version(), 2);
  EXPECT_EQ(beside, "");
  EXPECT_NE(FindQuery(*Latest()->plan, "other"), nullptr);
}

TEST_F(ConflictTest, ARepeatGetsTheFirstAnswer) {
  const Request early{.id = "early", .changes = {Edit(3)}, .replaces = {{"q", 2}}};
  const Request right{
      .id = "right", .changes = {Edit(2)}, .window = kFirst + 4, .replaces = {{"q", 1}}};
  for (int copy = 0; copy < 2; ++copy) {
    EXPECT_EQ(ConflictOf(early), "q is at version 1, not 2");
    EXPECT_EQ(ConflictOf(right), "");
    time_.RunFor(6 * kLength);
  }
  EXPECT_EQ(Version(), 2);
  EXPECT_FALSE(Submit({.id = "early", .changes = {Edit(3)}}).ok());
}

TEST_F(ConflictTest, OnlyTheRequestsOwnQueriesCanBeNamed) {
  EXPECT_TRUE(
      absl::IsInvalidArgument(Submit({.changes = {Edit(2)}, .replaces = {{"p", 1}}}).status()));
}

TEST_F(ConflictTest, APruneDoesNotTellAnothersVersion) {
  const Caller red{.label = "team", .label_value = "red", .nets = {"all"}};
  const allocate::Change own = TestChange(TestSource(R"(own [team = "red"])"));
  for (const int64_t version : {0, 1, 9}) {
    EXPECT_EQ(
        ConflictOf({.changes = {own}, .prune = true, .replaces = {{"q", version}}, .by = red}),
        "q is the name of a query that lacks this token's label");
  }
}

TEST_F(ConflictTest, NoKindOfChangeIsMovedPastItsWindow) {
  const store::Revision published = Latest()->head.published;
  Window next = kFirst + 10;
  for (const Window before_next : {5, 1, 0}) {
    for (Request request :
         {Request{.changes = {Edit(2)}}, Request{.changes = {{"q"}}}, Request{.drain = {"ams-1"}},
          Request{.nodes = {{.address = "192.0.2.1:7000"}}}}) {
      time_.RunUntil(++next * kLength - 300 * kMillisecond);
      request.window = next - before_next;
      EXPECT_EQ(ConflictOf(request),
                fmt::format("it is too late for window {}; the earliest that was possible is {}",
                            *request.window, next + 1));
    }
  }
  EXPECT_EQ(Latest()->head.published, published);
  EXPECT_EQ(Submit({.changes = {Edit(2)}, .window = next + 1}).value().verdicts.at(0).first_window,
            next + 1);
}

TEST_F(ConflictTest, AWindowMustLeaveTimeForPrevious) {
  time_.RunUntil((kFirst + 10) * kLength);
  Request request{
      .changes = {TestChange("query p { let now = packets | reduce n = count(); previous(now) }")},
      .window = kFirst + 11};
  EXPECT_THAT(ConflictOf(request), testing::HasSubstr("too late"));
  request.window = kFirst + 12;
  EXPECT_EQ(Submit(request).value().verdicts.at(0).first_window, kFirst + 12);
}

TEST_F(ConflictTest, PruningSparesAQueryThatIsAboutToBeAnothers) {
  const auto of = [](const char* name, const char* team) {
    return TestChange(TestSource(fmt::format(R"({} [team = "{}"])", name, team)));
  };
  ASSERT_EQ(ConflictOf({.changes = {of("given", "red"), of("stale", "red")}}), "");
  ASSERT_EQ(ConflictOf({.changes = {of("given", "blue")}, .window = kFirst + 50}), "");
  const Answer answer = Submit({.changes = {of("kept", "red")},
                                .prune = true,
                                .by = {.label = "team", .label_value = "red", .nets = {"all"}}})
                            .value();
  std::vector<std::string> names;
  std::ranges::transform(answer.verdicts, std::back_inserter(names), &allocate::Verdict::name);
  EXPECT_THAT(names, testing::ElementsAre("kept", "stale"));
}

using TenantsTest = planner::PlannersTest;

TEST_F(TenantsTest, KnownBugALimitedTokenLeavesSomeBudgetForOthers) {
  cluster_.config.budget = 1'000;
  Start();
  const Request of_operator{.changes = {TestChange(TestSource("q"))}, .dry_run = true};
  ASSERT_EQ(Submit(of_operator).value().verdicts.at(0).why, "");
  Request of_tenant{
      .by = {.name = "ann", .label = "customer", .label_value = "a", .nets = {"all"}}};
  for (int i = 0; i < 200; ++i) {
    of_tenant.changes.push_back(
        TestChange(TestSource(fmt::format(R"(t{} [customer = "a"])", i), 100 + i)));
  }
  ASSERT_EQ(Submit(of_tenant).status(), absl::OkStatus());
  const allocate::Verdict verdict = Submit(of_operator).value().verdicts.at(0);
  KNOWN_BUG(EXPECT_NE(verdict.kind, allocate::Verdict::Kind::kRefused) << verdict.why);
}

}  // namespace
}  // namespace needlepoint::control
