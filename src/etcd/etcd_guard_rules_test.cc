#include "etcd/etcd_guard_rules.h"

#include <gtest/gtest.h>

namespace needlepoint::etcd {
namespace {

const std::vector<std::string> kPeers = {"a", "b", "c"};
const std::vector<LoggedMember> kThree = {{10, "a"}, {11, "b"}, {12, "c"}};
const std::vector<LoggedMember> kFirstTwo = {{10, "a"}, {11, "b"}};
const std::vector<LoggedMember> kLastTwo = {{11, "b"}, {12, "c"}};
const GuardState kServing{.voting = true, .serving = true};

GuardState Stopped(const LogState& log) {
  return {.stop_id = log.id, .disk = {log}, .term = log.end.term};
}

TEST(GuardRulesTest, AnOldDiskOfAStoreThatWasOnceRestoredSupersedesNothing) {
  const uint64_t term = SupersedingTerm(kSecond, 0, 0);
  EXPECT_FALSE(IsSuperseded(2, {Stopped({{term, 9}, 10, kThree}), kServing, kServing}));
  EXPECT_TRUE(IsSuperseded(2, {Stopped({{term, 9}, 10, kFirstTwo}), kServing, kServing}));
}

TEST(GuardRulesTest, APairDoesNotStartBesideARestoredMember) {
  const uint64_t term = SupersedingTerm(kSecond, 0, 0);
  const GuardState restored = Stopped({{term, 4}, 7, {{7, "a"}}});
  const GuardStates without = {std::nullopt, Stopped({{3, 9}, 11, kLastTwo}),
                               Stopped({{3, 9}, 12, kLastTwo})};
  const auto starters = [](const GuardStates& now, const GuardStates& earlier) {
    return PlanRecovery(now, earlier, kPeers, /*rebuild=*/false).members;
  };
  EXPECT_EQ(starters(without, without), (std::vector<size_t>{1, 2}));
  GuardStates with = without;
  with[0] = restored;
  EXPECT_TRUE(starters(with, without).empty());
  EXPECT_EQ(starters(with, with), (std::vector<size_t>{0, 1}));
  with[0] = GuardState{.voting = true, .term = term};
  EXPECT_TRUE(starters(with, with).empty());
}

TEST(GuardRulesTest, TheFurthestLogStartsWithAMemberThatItCanReach) {
  const auto starters = [](uint64_t second, uint64_t third, bool rebuild) {
    const GuardStates all = {Stopped({{3, 9}, 10, kThree}), Stopped({{3, second}, 11, kThree}),
                             Stopped({{3, third}, 12, kThree})};
    return PlanRecovery(all, all, kPeers, rebuild, /*out_of_reach=*/1).members;
  };
  EXPECT_EQ(starters(8, 8, false), (std::vector<size_t>{0, 2}));
  EXPECT_EQ(starters(8, 7, false), (std::vector<size_t>{0, 2}));
  EXPECT_EQ(starters(9, 8, false), (std::vector<size_t>{0, 2, 1}));
  EXPECT_EQ(starters(7, 8, true), (std::vector<size_t>{0, 2}));
}

TEST(GuardRulesTest, AMemberThatIsCatchingUpStopsForItsWaitingPartner) {
  const GuardStates states = {Stopped({{3, 9}, 10, kFirstTwo}), GuardState{.voting = true},
                              std::nullopt};
  const auto must_stop = [&](const LogState& own) {
    return MustStop(
        states, 1, [&] { return own; }, kPeers, /*stuck=*/false);
  };
  EXPECT_TRUE(must_stop({}));
  EXPECT_TRUE(must_stop({{2, 5}, 11, kThree}));
  EXPECT_TRUE(must_stop({{2, 5}, 11, {{10, "a"}}}));
  // The waiting disk is the old one, and no comparison could follow.
  EXPECT_FALSE(must_stop({{3, 20}, 11, kThree}));
}

TEST(GuardRulesTest, AMemberThatHangsIsNoVoterOnceItWasRemoved) {
  const GuardStates states = {kServing, Stopped({{3, 9}, 11, kLastTwo}), kServing};
  const auto must_stop = [&](const std::vector<LoggedMember>& members) {
    const auto own = [&] { return LogState{{3, 9}, 12, members}; };
    return MustStop(states, 2, own, kPeers, /*stuck=*/false);
  };
  EXPECT_TRUE(must_stop(kLastTwo));
  EXPECT_FALSE(must_stop(kThree));
}

TEST(GuardRulesTest, NoTwoGuardsRemoveAVoterAtOnce) {
  const GuardState stopped = Stopped({{3, 9}, 11, kThree});
  GuardState removing = kServing;
  removing.removing = true;
  EXPECT_TRUE(MayRemoveVoter({kServing, stopped, kServing}, 1, 1));
  EXPECT_FALSE(MayRemoveVoter({removing, stopped, kServing}, 1, 1));
  EXPECT_FALSE(MayRemoveVoter({std::nullopt, stopped, kServing}, 1, 1));
  EXPECT_TRUE(MayRemoveVoter({removing, kServing, std::nullopt}, 0, 2));
  EXPECT_FALSE(MayRemoveVoter({removing, stopped, std::nullopt}, 0, 2));
  EXPECT_FALSE(MayRemoveVoter({removing, removing, std::nullopt}, 0, 2));
}

TEST(GuardRulesTest, ADiskOfAPairThatAnEarlierReleaseRestoredStopsNoStoreThatItFounded) {
  const LogEnd end{1'800'000'000'000, 9};
  EXPECT_FALSE(IsSuperseded(2, {Stopped({end, 10, kFirstTwo}), kServing, kServing}));
  EXPECT_TRUE(IsSuperseded(2, {Stopped({end, 10, {{10, "a"}}}), kServing, kServing}));
}

TEST(GuardRulesTest, AMemberThatWasCalledButHasNoRoomIsNoVoter) {
  GuardState full = Stopped({{3, 9}, 10, kThree});
  full.disk.full = true;
  GuardState caller = kServing;
  caller.invited = {full.stop_id};
  const auto own = [] { return LogState{{4, 20}, 11, kThree}; };
  EXPECT_TRUE(MustStop({full, caller, Stopped({{4, 20}, 12, kThree})}, 1, own, kPeers, false));
  EXPECT_FALSE(MustStop({full, caller, kServing}, 1, own, kPeers, false));
}

TEST(GuardRulesTest, AMemberStartsOverIfOnlyItsOwnFileSwells) {
  const auto is_swollen = [](std::vector<std::optional<int64_t>> bytes, size_t voters) {
    return IsSwollen(
        {.members = {{}, {}, {}}, .quota_bytes = 100}, [&](size_t member) { return bytes[member]; },
        [&](size_t member) { return member < voters; });
  };
  EXPECT_TRUE(is_swollen({60, 25, 25}, 3));
  EXPECT_TRUE(is_swollen({60, 25, std::nullopt}, 2));
  EXPECT_FALSE(is_swollen({60, 25, std::nullopt}, 3));
  EXPECT_FALSE(is_swollen({60, 25, 55}, 3));
  EXPECT_FALSE(is_swollen({40, 5, 5}, 3));
  // A learner's file is small while it copies the store.
  EXPECT_FALSE(is_swollen({60, 60, 5}, 2));
  EXPECT_TRUE(is_swollen({60, 25, 5}, 2));
}

}  // namespace
}  // namespace needlepoint::etcd
