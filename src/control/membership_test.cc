#include <gmock/gmock.h>

#include "base/known_bug.h"
#include "planner/test_planners.h"

namespace needlepoint::control {
namespace {

using allocate::Verdict;
using protocol::Role;
using testing::ElementsAre;
using Kind = Verdict::Kind;
using enum protocol::Sighting::Kind;

class MembershipTest : public planner::PlannersTest {
 protected:
  void SetUp() override { Start(); }

  Verdict Apply(const NodeChange& change) {
    const Verdict verdict = Submit({.nodes = {change}}).value().verdicts.at(0);
    time_.RunFor(2 * kLength);
    return verdict;
  }
  Verdict Remove(Role role, const std::string& id) {
    return Apply({.role = role, .id = id, .remove = true});
  }
  Verdict Rename(const std::string& from, const std::string& to, const std::string& at = "h:1") {
    return Apply({.role = Role::kSwitch, .id = to, .address = at, .replaces = from});
  }
  void Enroll(const protocol::Enroll& enroll) {
    Ask(enroll);
    time_.RunFor(2 * kLength);
  }
  // Stream node 0 finds what `sightings_` has, and the other nodes find nobody.
  void Ask(const protocol::Enroll& enroll) {
    sent_.clear();
    Node().Receive({}, enroll, 0);
    const auto* seek = sent_.empty() ? nullptr : std::get_if<protocol::Seek>(&sent_.back());
    if (seek == nullptr) return;
    const protocol::Sighting nobody{seek->address};
    Node().Receive({Role::kPlanner, 0}, nobody, 0);
    for (uint32_t id = 1; id < 4; ++id) Node().Receive({Role::kStream, id}, nobody, 0);
    const auto found = std::ranges::find(sightings_, nobody.address, &protocol::Sighting::address);
    Node().Receive({Role::kStream, 0}, found == sightings_.end() ? nobody : *found, 0);
  }
  Verdict Schedule(const NodeChange& change, Window window) {
    return Submit({.window = window, .nodes = {change}}).value().verdicts.at(0);
  }
  // Of the switch that has the seat for a file with that site.
  std::string SiteFor(const std::string& site) {
    const plan::Members members = Members();
    const std::optional<uint32_t> id = members.FindSeat("lon-1", "h:1", site, Latest()->plan->from);
    if (!id) return "no seat";
    if (members.switches[*id].IsRemoved()) return "removed";
    return members.topology.sites[members.topology.switches[*id].site];
  }
  plan::Members Members() { return Latest()->plan->members; }

  std::map<uint32_t, int> QueriesByOwner() {
    std::map<uint32_t, int> counts;
    for (const auto& query : Latest()->plan->queries) ++counts[query.owner];
    return counts;
  }

  std::vector<protocol::Sighting> sightings_;
};

protocol::Enroll ReturnAfterRestore() { return {.id = "lon-1", .address = "h:2", .returns = true}; }

TEST_F(MembershipTest, APlanSaysWhichTermsWereRequestedOnceAllNodesCanReadThat) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  EXPECT_EQ(Members().switches.at(2).requested_from, std::nullopt);
  ASSERT_TRUE(Submit({.level = plan::kRequestedTermLevel}).ok());
  Enroll(ReturnAfterRestore());
  EXPECT_EQ(Members().switches.at(3).requested_from, std::nullopt);
  Apply({Role::kSwitch, "lon-1", "h:3"});
  EXPECT_EQ(Members().switches.at(4).requested_from, Members().switches[4].terms.at(0).first);
  Remove(Role::kSwitch, "lon-1");
  Apply({Role::kSwitch, "lon-1", "h:3"});
  EXPECT_EQ(Members().switches[4].requested_from, Members().switches[4].terms.at(1).first);
}

TEST_F(MembershipTest, OnlyARequestMovesANameEvenFromAVacantAddress) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  Enroll({Role::kSwitch, "lon-1", "h:2"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
  Apply({Role::kSwitch, "lon-1", "h:2"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 3));
}

TEST_F(MembershipTest, ANameIsNotTakenWhileItMayStillAnswer) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  for (const bool hangs : {false, true}) {
    sightings_ = {{"h:1", hangs ? kHangs : kFound, hangs ? "" : "lon-1"}};
    for (const bool returns : {false, true}) {
      Enroll({.id = "lon-1", .address = "h:2", .returns = returns});
      EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
    }
  }
}

TEST_F(MembershipTest, ANameReturnsOnceAnotherSwitchAnswersWhereItHung) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  sightings_ = {{"h:1", kHangs}};
  Enroll(ReturnAfterRestore());
  sightings_ = {{"h:1", kFound, "par-1"}};
  Enroll(ReturnAfterRestore());
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 3));
}

TEST_F(MembershipTest, ANameThatNoNodeCanReachDoesNotReturn) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  Node().Receive({}, ReturnAfterRestore(), 0);
  Node().Receive({Role::kPlanner, 0}, protocol::Sighting{"h:1", kUnreachable}, 0);
  time_.RunFor(3 * kLength);
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
}

TEST_F(MembershipTest, OneCallerThatIsCutOffDoesNotStopAReturn) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  sightings_ = {{"h:1", kUnreachable}};
  Enroll(ReturnAfterRestore());
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 3));
}

TEST_F(MembershipTest, AReturnNeedsOneNodeToHaveCalledButWaitsForNoDeadOne) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  for (const bool called : {false, true}) {
    Node().Receive({}, ReturnAfterRestore(), 0);
    if (called) Node().Receive({Role::kPlanner, 0}, protocol::Sighting{"h:1"}, 0);
    time_.RunFor(3 * kLength);
    EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, called ? 3 : 2));
  }
}

TEST_F(MembershipTest, ARemovedSwitchStaysOutAtAnyAddressUntilARequest) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  Remove(Role::kSwitch, "lon-1");
  Enroll({Role::kSwitch, "lon-1", "h:2"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1));
  Apply({Role::kSwitch, "lon-1", "h:2"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 3));
}

TEST_F(MembershipTest, KnownBugARemovedSwitchStaysOutThoughItSaysThatItReturns) {
  Apply({Role::kSwitch, "lon-1", "h:2"});
  Remove(Role::kSwitch, "lon-1");
  ASSERT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1));
  Enroll(ReturnAfterRestore());
  KNOWN_BUG(EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1)));
}

TEST_F(MembershipTest, ASecondProcessWithAMembersNameIsReportedUntilItStopsOrTakesOver) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  for (const bool moves : {false, true}) {
    Ask({Role::kSwitch, "lon-1", "h:2"});
    EXPECT_THAT(Node().enrollment().Problems(), ElementsAre(testing::HasSubstr("h:2")));
    if (moves) Apply({Role::kSwitch, "lon-1", "h:2"});
    if (!moves) time_.RunFor(11 * kSecond);
    EXPECT_THAT(Node().enrollment().Problems(), ElementsAre());
  }
}

TEST_F(MembershipTest, ARepeatedDrainGetsItsFirstAnswerAfterTheSwitchHasLeft) {
  const Request drain{.id = "retire", .drain = {"ams-1"}};
  const Window first = Submit(drain).value().from;
  Remove(Role::kSwitch, "ams-1");
  const absl::StatusOr<Answer> again = Submit(drain);
  ASSERT_TRUE(again.ok()) << again.status();
  EXPECT_EQ(again->from, first);
}

TEST_F(MembershipTest, OfTwoNewSwitchesWithOneNameTheFirstKeepsIt) {
  time_.RunFor(kLength);
  Ask({Role::kSwitch, "lon-1", "h:1"});
  Enroll({Role::kSwitch, "lon-1", "h:2"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
  EXPECT_EQ(Members().switches[2].address, "h:1");
}

TEST_F(MembershipTest, NoSwitchReplacesAnotherByItself) {
  Apply({Role::kSwitch, "lon-0", "h:1"});
  for (const std::string there : {"lon-0", "", "lon-1"}) {
    sightings_ = {{"h:1", there.empty() ? kVacant : kFound, there}};
    Enroll({Role::kSwitch, "lon-1", "h:1", "", "lon-0"});
    EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
  }
}

TEST_F(MembershipTest, ASwitchWhoseFileAddsASiteStillLeavesAsScheduled) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  Schedule({.role = Role::kSwitch, .id = "lon-1", .remove = true}, kFirst + 50);
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  EXPECT_THAT(Members().SwitchesIn(kFirst + 49), ElementsAre(0, 1, 3));
  EXPECT_THAT(Members().SwitchesIn(kFirst + 50), ElementsAre(0, 1));
}

TEST_F(MembershipTest, AQueryAboutASiteDoesNotKeepItsFirstSwitchOut) {
  Change(TestChange(R"(query half_open {
    let here = packets | filter site == "lon";
    let opens = here | filter tcp.flags & 0x12 == 0x02 | reduce syns = count() by ip.dst;
    let closes = here | filter tcp.flags & 0x05 != 0 | reduce ends = count() by ip.dst;
    opens | left join closes on ip.dst | filter syns - ends > 1000
  })"));
  const Verdict verdict = Apply({Role::kSwitch, "lon-1", "h:1", "lon"});
  EXPECT_EQ(verdict.kind, Kind::kAdmitted) << verdict.why;
}

TEST_F(MembershipTest, ASwitchWhoseFileAddsASiteStillJoinsAsScheduled) {
  Schedule({Role::kSwitch, "lon-1", "h:1"}, kFirst + 50);
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  EXPECT_THAT(Members().SwitchesIn(kFirst + 49), ElementsAre(0, 1));
  EXPECT_THAT(Members().SwitchesIn(kFirst + 50), ElementsAre(0, 1, 3));
  EXPECT_EQ(SiteFor("lon"), "lon");
}

TEST_F(MembershipTest, TwoSwitchesCanTradeAddresses) {
  Apply({Role::kSwitch, "a", "h:1"});
  Apply({Role::kSwitch, "b", "h:2"});
  EXPECT_EQ(Apply({Role::kSwitch, "a", "h:2"}).kind, Kind::kRefused);
  ASSERT_TRUE(Submit({.nodes = {{Role::kSwitch, "b", "h:1"}, {Role::kSwitch, "a", "h:2"}}}).ok());
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 4, 5));
  EXPECT_EQ(Members().FindSwitchAt("b", "h:1", ""), 4);
}

TEST_F(MembershipTest, TwoSwitchesCannotBothMoveToAnAddressThatStaysTaken) {
  Apply({Role::kSwitch, "a", "h:1"});
  Apply({Role::kSwitch, "b", "h:2"});
  Apply({Role::kSwitch, "c", "h:3"});
  const Answer answer =
      Submit({.nodes = {{Role::kSwitch, "a", "h:2"}, {Role::kSwitch, "b", "h:3"}}}).value();
  for (const Verdict& verdict : answer.verdicts) EXPECT_EQ(verdict.kind, Kind::kRefused);
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(MembershipTest, AStreamNodesMoveCannotBeScheduled) {
  Apply({Role::kStream, "5", "h:5"});
  EXPECT_EQ(Schedule({Role::kStream, "5", "h:9"}, kFirst + 50).kind, Kind::kRefused);
  EXPECT_EQ(Members().streams[5].address, "h:5");
  EXPECT_EQ(Apply({Role::kStream, "5", "h:9"}).kind, Kind::kAdmitted);
}

TEST_F(MembershipTest, ASwitchServesFromItsBoundaryAndKeepsItsIdWhenItReturns) {
  const NodeChange add{Role::kSwitch, "lon-1", "h:1"};
  const Window joined = Apply(add).first_window;
  EXPECT_EQ(Apply(add).kind, Kind::kUnchanged);
  const Window left = Remove(Role::kSwitch, "lon-1").first_window;
  EXPECT_EQ(Remove(Role::kSwitch, "lon-1").kind, Kind::kNotFound);
  EXPECT_TRUE(absl::IsInvalidArgument(Submit({.drain = {"lon-1"}}).status()));
  const Window back = Apply(add).first_window;

  const plan::Members members = Members();
  for (const Window window : {joined - 1, left, back - 1}) {
    EXPECT_THAT(members.SwitchesIn(window), ElementsAre(0, 1));
  }
  for (const Window window : {joined, left - 1, back}) {
    EXPECT_THAT(members.SwitchesIn(window), ElementsAre(0, 1, 2));
  }
}

TEST_F(MembershipTest, ASwitchThatMovesIsCountedOnceInEveryWindow) {
  Apply({Role::kSwitch, "lon-1", "old:1", "lon"});
  const Window moved = Apply({Role::kSwitch, "lon-1", "new:1"}).first_window;
  EXPECT_THAT(Members().SwitchesIn(moved - 1), ElementsAre(0, 1, 2));
  EXPECT_THAT(Members().SwitchesIn(moved), ElementsAre(0, 1, 3));
  EXPECT_EQ(Members().FindSwitchAt("lon-1", "new:1", "lon"), 3);
}

TEST_F(MembershipTest, ANodeThatStartsJoinsOnlyIfItWasNeverRemovedOrReplaced) {
  Enroll({Role::kSwitch, "lon-1", "old:1"});
  Enroll({Role::kStream, "5", "h:5"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
  EXPECT_THAT(Members().StreamsIn(kNever), ElementsAre(0, 1, 2, 3, 5));

  Apply({Role::kSwitch, "lon-1", "new:1"});
  Remove(Role::kStream, "5");
  Enroll({Role::kSwitch, "lon-1", "old:1"});
  Enroll({Role::kStream, "5", "h:5"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 3));
  EXPECT_THAT(Members().StreamsIn(kNever), ElementsAre(0, 1, 2, 3));
}

TEST_F(MembershipTest, AStreamNodeHasTheZoneThatItLastGaveFromItsAddress) {
  Enroll({.role = Role::kStream, .id = "4", .address = "h:1", .zone = "ams"});
  EXPECT_EQ(Members().streams.at(4).zone, "ams");
  Enroll({.role = Role::kStream, .id = "4", .address = "h:1", .zone = "fra"});
  Apply({Role::kStream, "4", "h:1"});
  EXPECT_EQ(store::ParseCatalog(FormatCatalog(Latest()->catalog))->members.value().streams[4].zone,
            "fra");
  Apply({Role::kStream, "4", "h:2"});
  EXPECT_EQ(Members().streams.at(4).zone, "");
}

TEST_F(MembershipTest, StreamNodesThatAskForTheSameIdAllJoin) {
  for (int repeat = 0; repeat < 2; ++repeat) {
    for (const char* address : {"a:1", "b:1", "c:1"}) {
      Node().Receive({}, protocol::Enroll{Role::kStream, "4", address}, 0);
    }
    time_.RunFor(kLength);
    EXPECT_THAT(Members().StreamsIn(kNever), ElementsAre(0, 1, 2, 3, 4, 5, 6));
    EXPECT_EQ(Members().streams[4].address, "a:1");
  }
  Enroll({Role::kStream, "4", "d:1", "", "a:1"});
  EXPECT_EQ(Members().streams[4].address, "d:1");
  EXPECT_EQ(Members().streams.size(), 7);
}

TEST_F(MembershipTest, QueriesMoveToNewNodesAndOffRemovedOnes) {
  for (int i = 0; i < 10; ++i) Change(TestChange(TestSource(fmt::format("q{}", i))));
  EXPECT_EQ(Apply({.address = "h:1"}).name, "4");
  EXPECT_EQ(QueriesByOwner(), (std::map<uint32_t, int>{{0, 2}, {1, 2}, {2, 2}, {3, 2}, {4, 2}}));
  EXPECT_EQ(plan::ConfigFor(cluster_.config, Members()).budget, cluster_.config.budget / 4 * 5);

  for (const char* id : {"0", "1", "3"}) EXPECT_EQ(Remove(Role::kStream, id).kind, Kind::kRemoved);
  for (const char* name : {"a", "b"}) Change(TestChange(TestSource(name)));
  EXPECT_EQ(QueriesByOwner(), (std::map<uint32_t, int>{{2, 6}, {4, 6}}));
  EXPECT_EQ(Apply({.address = "h:2"}).name, "5");
}

TEST_F(MembershipTest, AFilterOnSwitchesTakesInANewOne) {
  Change(TestChange(R"(query q { packets | filter switch contains "ams" | reduce n = count() })"));
  Apply({Role::kSwitch, "ams-2", "h:1"});
  const SharedSnapshot latest = Latest();
  EXPECT_EQ(latest->plan->queries.at(0).version, 1);
  std::vector<uint32_t> matched;
  for (const auto& range : latest->plan->program.tables.at(0).match.at(0).at(0).ranges) {
    for (uint32_t id = range.low; id <= range.high; ++id) matched.push_back(id);
  }
  EXPECT_THAT(matched, ElementsAre(0, 2));
}

TEST_F(MembershipTest, RefusesWhatCannotWork) {
  Apply({.address = "h:1"});
  EXPECT_EQ(Apply({Role::kSwitch, "lon-1", "h:1"}).kind, Kind::kRefused);
  EXPECT_EQ(Remove(Role::kSwitch, "ams-1").kind, Kind::kRemoved);
  EXPECT_EQ(Remove(Role::kSwitch, "fra-1").kind, Kind::kRefused);
  for (const NodeChange& bad :
       {NodeChange{.address = "no port"}, NodeChange{.role = Role::kSwitch, .address = "h:2"},
        NodeChange{.id = "first", .remove = true},
        NodeChange{.role = Role::kPlanner, .address = "h:2"}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(Submit({.nodes = {bad}}).status()));
  }
}

TEST_F(MembershipTest, ADrainFollowsItsSwitchAndNotItsAddress) {
  Apply({Role::kSwitch, "lon-1", "old:1"});
  ASSERT_TRUE(Submit({.drain = {"lon-1"}}).ok());
  Apply({Role::kSwitch, "lon-1", "new:1"});
  EXPECT_THAT(Latest()->plan->DrainedIn(kNever), ElementsAre(3));
  ASSERT_TRUE(Submit({.nodes = {{.role = Role::kSwitch, .id = "lon-1", .remove = true},
                                {Role::kSwitch, "lon-2", "new:1"}}})
                  .ok());
  EXPECT_THAT(Latest()->plan->drains, ElementsAre());
}

TEST_F(MembershipTest, ASwitchThatClaimsAnothersAddressRemovesNobody) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  for (const std::string name : {"lon-2", "ams-1"}) {
    EXPECT_EQ(
        Apply({.role = Role::kSwitch, .id = name, .address = "h:1", .only_if_new = true}).kind,
        Kind::kRefused);
  }
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
}

TEST_F(MembershipTest, OneRequestRenamesASwitch) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  ASSERT_TRUE(Submit({.nodes = {{Role::kSwitch, "lon-2", "h:1"},
                                {.role = Role::kSwitch, .id = "lon-1", .remove = true}}})
                  .ok());
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 3));
}

TEST_F(MembershipTest, ASwitchThatIsRenamedJoinsWithItsSiteAndDrain) {
  Apply({Role::kSwitch, "lon-0", "h:1", "lon"});
  ASSERT_TRUE(Submit({.drain = {"lon-0"}}).ok());
  Rename("lon-0", "lon-1");
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 3));
  EXPECT_EQ(Members().switches[2].terms[0].last + 1, Members().switches[3].terms[0].first);
  EXPECT_EQ(SiteFor(""), "lon");
  EXPECT_THAT(Latest()->plan->drains, ElementsAre(plan::Drain{"lon-1"}));
}

TEST_F(MembershipTest, OnlyANewNameAtTheSameAddressReplacesASwitch) {
  Apply({Role::kSwitch, "lon-1", "h:1"});
  EXPECT_EQ(Rename("lon-1", "ams-1").kind, Kind::kRefused);
  EXPECT_EQ(Rename("fra-1", "lon-2").kind, Kind::kRefused);
  EXPECT_EQ(Rename("lon-1", "lon-2", "h:2").kind, Kind::kRefused);
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
}

TEST_F(MembershipTest, ASwitchFollowsItsFileIntoAndOutOfSites) {
  for (const std::string site : {"lon", "", "lon", "par", ""}) {
    EXPECT_EQ(SiteFor(site), "no seat");
    Enroll({Role::kSwitch, "lon-1", "h:1", site});
    EXPECT_EQ(SiteFor(site), site.empty() ? "lon-1" : site);
    EXPECT_EQ(Members().SwitchesIn(kNever).size(), 3);
  }
}

TEST_F(MembershipTest, ASiteFromARequestHoldsUntilTheFileHasNamedIt) {
  Apply({Role::kSwitch, "lon-1", "h:1", "lon"});
  Enroll({Role::kSwitch, "lon-1", "h:1"});
  EXPECT_EQ(SiteFor(""), "lon");
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  EXPECT_THAT(Members().SwitchesIn(kNever), ElementsAre(0, 1, 2));
  Enroll({Role::kSwitch, "lon-1", "h:1"});
  EXPECT_EQ(SiteFor(""), "lon-1");
}

TEST_F(MembershipTest, AMoveByRequestGivesASwitchThatIsItsOwnSiteNoOther) {
  Enroll({Role::kSwitch, "old", "h:2"});
  Apply({Role::kSwitch, "old", "h:1"});
  Rename("old", "lon-1");
  EXPECT_EQ(SiteFor(""), "lon-1");
}

TEST_F(MembershipTest, ASiteFromARequestOutlastsAMove) {
  Enroll({Role::kSwitch, "lon-1", "h:2", "lon"});
  Apply({Role::kSwitch, "lon-1", "h:2", "par"});
  Apply({Role::kSwitch, "lon-1", "h:1"});
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  EXPECT_EQ(SiteFor("lon"), "par");
  EXPECT_EQ(SiteFor("rome"), "no seat");
}

TEST_F(MembershipTest, ASwitchThatMovesWithoutASiteTakesThatOfItsNewFile) {
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  Apply({Role::kSwitch, "lon-1", "h:2"});
  Enroll({Role::kSwitch, "lon-1", "h:2", "fra"});
  Apply({Role::kSwitch, "lon-1", "h:1"});
  EXPECT_EQ(SiteFor(""), "fra");
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  EXPECT_EQ(SiteFor("lon"), "lon");
}

TEST_F(MembershipTest, AFileUndoesNoRequest) {
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  Apply({Role::kSwitch, "lon-1", "h:1", "par"});
  Enroll({Role::kSwitch, "lon-1", "h:1", "lon"});
  EXPECT_EQ(SiteFor("lon"), "par");
  Enroll({Role::kSwitch, "lon-1", "h:1", "par"});
  Remove(Role::kSwitch, "lon-1");
  Enroll({Role::kSwitch, "lon-1", "h:1"});
  EXPECT_EQ(SiteFor(""), "removed");
  Enroll({Role::kSwitch, "lon-1", "h:1", "london"});
  EXPECT_EQ(SiteFor("london"), "removed");
}

TEST_F(MembershipTest, AScheduledChangeOfNodesHoldsUpNoOther) {
  const Window window = kFirst + 90;
  EXPECT_EQ(Schedule({Role::kSwitch, "lon-1", "h:1"}, window).first_window, window);
  EXPECT_EQ(Schedule({.role = Role::kSwitch, .id = "ams-1", .remove = true}, window).kind,
            Kind::kRemoved);
  EXPECT_EQ(Schedule({.address = "h:2"}, window).name, "4");
  EXPECT_LE(Change(TestChange(TestSource("urgent"))).first_window, kFirst + 3);
  ASSERT_TRUE(Submit({.drain = {"ams-1"}}).ok());
  EXPECT_THAT(Latest()->plan->DrainedIn(window - 1), ElementsAre(0));
  EXPECT_THAT(Members().SwitchesIn(window - 1), ElementsAre(0, 1));
  EXPECT_THAT(Members().SwitchesIn(window), ElementsAre(1, 2));
  EXPECT_THAT(Members().StreamsIn(window - 1), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(Members().StreamsIn(window), ElementsAre(0, 1, 2, 3, 4));
}

// A node stops when the oldest plan starts after its last window.
TEST_F(MembershipTest, APlanFollowsAScheduledRemoval) {
  Schedule({.role = Role::kSwitch, .id = "ams-1", .remove = true}, kFirst + 5);
  const int64_t plans = Latest()->head.sequence;
  for (Window window = kFirst; window < kFirst + 12; ++window) {
    for (int i = 0; i < 3; ++i) Node(i).Receive({}, protocol::UsageReport{.window = window}, 0);
    time_.RunFor(kLength);
  }
  EXPECT_GE(Latest()->head.from, kFirst + 5);
  EXPECT_EQ(Latest()->head.sequence, plans + 1);
}

TEST_F(MembershipTest, AnEarlierChangeTakesThePlaceOfAScheduledOne) {
  Apply({Role::kSwitch, "lon-1", "old:1"});
  Schedule({Role::kSwitch, "lon-1", "new:1"}, kFirst + 90);
  EXPECT_EQ(Apply({Role::kSwitch, "lon-2", "old:1"}).kind, Kind::kRefused);
  const Window left = Remove(Role::kSwitch, "lon-1").first_window;
  for (const Window window : {left, kNever}) {
    EXPECT_THAT(Members().SwitchesIn(window), ElementsAre(0, 1));
  }
  Schedule({Role::kSwitch, "lon-1", "new:1"}, kFirst + 90);
  const Window back = Apply({Role::kSwitch, "lon-1", "new:1"}).first_window;
  EXPECT_LT(back, kFirst + 20);
  EXPECT_THAT(Members().SwitchesIn(back), ElementsAre(0, 1, 3));
}

TEST_F(MembershipTest, NoWindowIsLeftWithoutASwitch) {
  Schedule({Role::kSwitch, "lon-1", "h:1"}, kFirst + 90);
  Remove(Role::kSwitch, "ams-1");
  const NodeChange remove{.role = Role::kSwitch, .id = "fra-1", .remove = true};
  EXPECT_EQ(Schedule(remove, kFirst + 89).kind, Kind::kRefused);
  EXPECT_EQ(Schedule(remove, kFirst + 90).kind, Kind::kRemoved);
}

TEST_F(MembershipTest, TheLastStreamIdUsesUpNoOther) {
  EXPECT_EQ(Apply({.id = "16383", .address = "h:1"}).kind, Kind::kAdmitted);
  EXPECT_EQ(Apply({Role::kSwitch, "lon-1", "h:2"}).kind, Kind::kAdmitted);
  EXPECT_EQ(Apply({.address = "h:3"}).name, "4");
}

class DrainPolicyTest : public planner::PlannersTest {
 protected:
  // The planners never hear one switch, and wait seven windows. So many results lack it too.
  bool IsDrainedIfMissingFrom(Window results) {
    cluster_.config.drain_after = 7 * kLength;
    cluster_.config.drain_most_percent = 50;
    silent_switches_ = {1};
    Start();
    Change(TestChange(TestSource("q")));
    for (Window window = kFirst; window < kFirst + 12; ++window) {
      query::Result result = TestResult("q", window);
      if (window < kFirst + results) {
        result.affected = {{.reason = query::Reason::kSwitchMissing, .switches = {"fra-1"}}};
      }
      time_.RunUntil((window + 1) * kLength + kLength / 10);
      PutResults(database_, {result}, window);
    }
    return !Latest()->catalog.drained_by_policy.empty();
  }
};

TEST_F(DrainPolicyTest, SparesASwitchThatHasLongBeenBack) {
  EXPECT_FALSE(IsDrainedIfMissingFrom(3));
}

TEST_F(DrainPolicyTest, KnownBugSparesASwitchThatTheLatestResultHasAgain) {
  KNOWN_BUG(EXPECT_FALSE(IsDrainedIfMissingFrom(5)));
}

}  // namespace
}  // namespace needlepoint::control
