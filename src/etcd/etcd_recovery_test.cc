// The guards' rule. tests/store_test.py tries it on real disks.
#include "etcd/etcd_recovery.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace needlepoint::etcd {
namespace {

using Members = std::vector<size_t>;
using Standing = LoggedMember::Standing;

const std::vector<LoggedMember> kThreeMembers = {{10, "a"}, {11, "b"}, {12, "c"}};
const std::vector<LoggedMember> kTwo = {{10, "a"}, {11, "b"}};
const Disk kEmpty;

Disk DiskOf(uint64_t id, LogEnd end, const std::vector<LoggedMember>& members = kThreeMembers) {
  return {{end, id, members}};
}

Recovery Plan(const Disks& disks, bool rebuild = false) {
  return PlanRecovery(disks, {"a", "b", "c"}, rebuild);
}

TEST(RecoveryTest, AllStartWhenTheyAgreeOrAreNew) {
  EXPECT_EQ(Plan({DiskOf(10, {3, 9}), DiskOf(11, {3, 9}), DiskOf(12, {3, 9})}).members,
            (Members{0, 1, 2}));
  EXPECT_EQ(Plan({kEmpty, DiskOf(11, {1, 3}), kEmpty}).members, (Members{0, 1, 2}));
  EXPECT_EQ(Plan({kEmpty, kEmpty, std::nullopt}).members, Members{});
}

TEST(RecoveryTest, ALaterTermBeatsALongerLog) {
  EXPECT_EQ(Plan({DiskOf(10, {2, 90}), DiskOf(11, {3, 9}), DiskOf(12, {2, 5})}).members,
            (Members{1, 0}));
}

TEST(RecoveryTest, AStoreThatAnEarlierReleaseBeganAnewBeatsADiskOfTheOneBefore) {
  const LogEnd end{1'800'000'000'000, 9};  // As 0.5.0 restored it.
  const auto starters = [](const Disk& disk) {
    return Plan({disk, DiskOf(11, {2, 9}), DiskOf(12, {2, 9})}).members;
  };
  EXPECT_EQ(starters(DiskOf(7, end, {{7, "a"}, {8, "b"}, {9, "c"}})), (Members{1, 2}));
  const Disk of_a_pair = DiskOf(7, end, {{7, "a"}, {8, "b"}});
  EXPECT_EQ(starters(of_a_pair), (Members{1, 2}));
  EXPECT_EQ(Plan({of_a_pair, DiskOf(11, {2, 9}), std::nullopt}).members, Members{});
  EXPECT_EQ(Plan({of_a_pair, DiskOf(8, end, of_a_pair.log.members), DiskOf(12, {2, 9})}).members,
            (Members{0, 1}));

  // Restores that are under way.
  EXPECT_EQ(starters(DiskOf(7, end, {{7, "a"}})), (Members{0, 1}));
  const uint64_t term = SupersedingTerm(1'800'000'000 * kSecond, 0, 0);
  EXPECT_EQ(starters(DiskOf(7, {term, 9}, {{7, "a"}, {8, "b"}})), (Members{0, 1}));
}

TEST(RecoveryTest, OnlyADiskOfAnotherStoreIsWorthKeeping) {
  const uint64_t term = SupersedingTerm(kSecond, 0, 0);
  EXPECT_TRUE(HoldsAnotherStore(DiskOf(10, {2, 9}), term));
  EXPECT_TRUE(HoldsAnotherStore(DiskOf(10, {term, 9}), 2));
  EXPECT_FALSE(HoldsAnotherStore(DiskOf(10, {term, 9}), term + 3));
  EXPECT_FALSE(HoldsAnotherStore(kEmpty, term));
}

// A local restore has emptied the other two disks.
TEST(RecoveryTest, ARestoreThatWasCutShortWhilePairingGoesOn) {
  Disk restored = DiskOf(10, {SupersedingTerm(kSecond, 0, 0), 9}, kTwo);
  restored.partner = 1;
  EXPECT_EQ(Plan({restored, kEmpty, kEmpty}).members, (Members{0, 1}));
}

TEST(RecoveryTest, AnIdentityThatWasRemovedDoesNotStart) {
  EXPECT_EQ(Plan({DiskOf(7, {2, 90}, {{7, "a"}}), DiskOf(11, {3, 9}), DiskOf(12, {2, 5})}).members,
            (Members{1, 2}));
}

TEST(RecoveryTest, NoQuorumCanFormWithoutTheFurthestLog) {
  const std::vector<LogEnd> ends = {{}, {2, 5}, {2, 6}, {3, 6}};
  for (size_t code = 1; code < 4 * 4 * 4; ++code) {
    const std::vector<LogEnd> logs = {ends[code % 4], ends[code / 4 % 4], ends[code / 16]};
    const Recovery recovery = Plan({DiskOf(10, logs[0]), DiskOf(11, logs[1]), DiskOf(12, logs[2])});
    ASSERT_EQ(recovery.members.empty(), std::ranges::count(logs, LogEnd{}) == 2);
    if (recovery.members.empty()) continue;
    const LogEnd furthest = std::ranges::max(logs);
    EXPECT_FALSE(recovery.rebuild);
    EXPECT_EQ(logs[recovery.members[0]], furthest);
    EXPECT_LE(std::ranges::count_if(recovery.members, [&](size_t i) { return logs[i] < furthest; }),
              1);
    for (const size_t starter : recovery.members) EXPECT_TRUE(logs[starter].HasData());
  }
}

TEST(RecoveryTest, TwoSufficeOnlyOnceTheThirdsRemovalIsCommitted) {
  const auto with_third = [](Standing standing) {
    std::vector<LoggedMember> members = kThreeMembers;
    members[2].standing = standing;
    return Plan({DiskOf(10, {3, 9}, members), DiskOf(11, {3, 5}, kTwo), std::nullopt}).members;
  };
  EXPECT_EQ(Plan({DiskOf(10, {3, 9}, kTwo), DiskOf(11, {2, 5}), std::nullopt}).members,
            (Members{0, 1}));
  EXPECT_EQ(with_third(Standing::kLearner), (Members{0, 1}));
  for (const Standing standing : {Standing::kJoining, Standing::kVoter, Standing::kLeaving}) {
    EXPECT_EQ(with_third(standing), Members{});
  }
  EXPECT_EQ(Plan({DiskOf(10, {3, 9}, kTwo), std::nullopt, DiskOf(12, {2, 5})}).members, Members{});
}

TEST(RecoveryTest, TheEmptyDiskOfAPairTakesACopy) {
  const Recovery recovery = Plan({kEmpty, DiskOf(11, {3, 9}, kTwo), std::nullopt});
  EXPECT_EQ(recovery.members, (Members{1, 0}));
  EXPECT_TRUE(recovery.rebuild);
}

// The pair may since have become the first and the third, and the first's disk may be old.
TEST(RecoveryTest, ADiskThatItsGuardWipedVouchesForNothing) {
  EXPECT_EQ(Plan({DiskOf(10, {3, 9}, kTwo), Disk{.rejoining = true}, std::nullopt}).members,
            Members{});
}

TEST(RecoveryTest, ASoleVoterWaitsForBothOthersAndThenForACopy) {
  const Disk sole = DiskOf(10, {3, 9}, {{10, "a"}});
  EXPECT_EQ(Plan({sole, kEmpty, std::nullopt}).members, Members{});
  EXPECT_TRUE(Plan({sole, kEmpty, kEmpty}).rebuild);
}

TEST(RecoveryTest, ALearnersDiskNeitherLeadsNorIsTakenForANewStore) {
  const Disk learner = DiskOf(12, {3, 9}, {{10, "a"}, {11, "b"}, {12, "c", Standing::kLearner}});
  EXPECT_EQ(Plan({DiskOf(10, {3, 8}, kTwo), DiskOf(11, {3, 8}, kTwo), learner}).members,
            (Members{0, 1}));
  EXPECT_EQ(Plan({kEmpty, kEmpty, learner}).members, Members{});
}

TEST(RecoveryTest, ADiskThatWasWipedForACopyVouchesForALogAtLeastAsFar) {
  const Disk copying{.rejoining = true, .copy_of = LogEnd{3, 9}};
  EXPECT_EQ(Plan({DiskOf(10, {4, 12}, kTwo), copying, std::nullopt}).members, (Members{0, 1}));
  EXPECT_EQ(Plan({DiskOf(10, {3, 8}, kTwo), copying, std::nullopt}).members, Members{});
}

TEST(RecoveryTest, ASoleVoterThatWasTakingAPartnerNeedsThatOneAndTakesNoOther) {
  Disk sole = DiskOf(10, {3, 9}, {{10, "a"}});
  sole.partner = 1;
  EXPECT_EQ(Plan({sole, kEmpty, std::nullopt}).members, (Members{0, 1}));
  EXPECT_EQ(Plan({sole, std::nullopt, kEmpty}).members, Members{});
  EXPECT_EQ(Plan({sole, DiskOf(11, {2, 5}), kEmpty}).members, (Members{0, 1}));
}

TEST(RecoveryTest, TwoTrustedDisksNeedNoThirdEvenIfOneWasRemoved) {
  Disk voter = DiskOf(10, {3, 9}, {{10, "a"}, {12, "c"}});
  Disk removed = DiskOf(11, {3, 5});
  voter.trusted = true;
  EXPECT_EQ(Plan({voter, removed, std::nullopt}).members, Members{});
  removed.trusted = true;
  const Recovery recovery = Plan({voter, removed, std::nullopt});
  EXPECT_EQ(recovery.members, (Members{0, 1}));
  EXPECT_TRUE(recovery.rebuild);
}

TEST(RecoveryTest, TrustedDisksBeginANewStoreOnlyIfAWriteMayBeLost) {
  Disks disks = {DiskOf(10, {3, 9}), DiskOf(11, {3, 9}), std::nullopt};
  disks[0]->trusted = disks[1]->trusted = true;
  EXPECT_TRUE(Plan(disks).rebuild && Plan(disks).on_trust);
  disks[2] = DiskOf(12, {3, 9});
  EXPECT_FALSE(Plan(disks).rebuild || Plan(disks).on_trust);
}

TEST(RecoveryTest, AFullDiskHoldsUpTheOthersOnlyIfItIsAhead) {
  Disk full = DiskOf(10, {3, 9});
  full.full = true;
  EXPECT_EQ(Plan({full, DiskOf(11, {3, 9}), DiskOf(12, {3, 8})}).members, (Members{1, 2, 0}));
  EXPECT_EQ(Plan({full, DiskOf(11, {3, 8}), DiskOf(12, {3, 8})}).members, (Members{0, 1}));
}

TEST(RecoveryTest, AVoterWhoseDiskIsFullIsNotCountedOnToStart) {
  Disk full = DiskOf(11, {3, 9}, kTwo);
  full.full = true;
  EXPECT_EQ(Plan({DiskOf(10, {3, 9}, kTwo), full, std::nullopt}).members, Members{});
  const Recovery recovery = Plan({DiskOf(10, {3, 9}, kTwo), full, DiskOf(12, {3, 5})});
  EXPECT_EQ(recovery.members, (Members{0, 2}));
  EXPECT_TRUE(recovery.rebuild);
}

TEST(RecoveryTest, ADiskOnWhichEtcdFailsHoldsUpTheOthersOnlyIfItIsAhead) {
  Disk failed = DiskOf(10, {3, 9});
  failed.failed = true;
  EXPECT_EQ(Plan({failed, DiskOf(11, {3, 9}), DiskOf(12, {3, 8})}).members, (Members{1, 2, 0}));
  EXPECT_EQ(Plan({failed, DiskOf(11, {3, 8}), DiskOf(12, {3, 8})}).members, (Members{0, 1}));
  failed.log.members = kTwo;
  const Recovery recovery = Plan({failed, DiskOf(11, {3, 9}, kTwo), std::nullopt});
  EXPECT_EQ(recovery.members, (Members{1, 0}));
  EXPECT_TRUE(recovery.rebuild);
}

TEST(RecoveryTest, ThePartnerIsOneThatHasRoom) {
  const Disk restored = DiskOf(10, {9'000, 1}, {{10, "a"}});
  Disk full;
  full.full = full.rejoining = true;
  EXPECT_EQ(Plan({restored, full, DiskOf(12, {3, 9})}).members, (Members{0, 2}));
  EXPECT_EQ(Plan({restored, full, kEmpty}).members, (Members{0, 2}));
}

TEST(RecoveryTest, DamagedDisksAreNotTakenForANewStore) {
  EXPECT_EQ(Plan({kEmpty, Disk{{.damaged = true}}, kEmpty}).members, Members{});
}

TEST(RecoveryTest, ANewStoreSupersedesTheOldOneWhateverTheClockSays) {
  const Nanos now = 1'800'000'000 * kSecond;
  const uint64_t first = SupersedingTerm(now, 7, 2);
  EXPECT_TRUE(Supersedes(first, 7));
  EXPECT_FALSE(Supersedes(first + 20, first));
  EXPECT_TRUE(Supersedes(first, SupersedingTerm(now, 7, 1)));
  EXPECT_TRUE(Supersedes(SupersedingTerm(now + kSecond, 0, 0), first));
  EXPECT_TRUE(Supersedes(SupersedingTerm(now / 2, first, 0), first));
}

}  // namespace
}  // namespace needlepoint::etcd
