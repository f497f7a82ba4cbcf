// tests/store_links_test.py tries these rules on real members.
#include "etcd/etcd_absences.h"

#include <gtest/gtest.h>

namespace needlepoint::etcd {
namespace {

// The guards of members 0 and 1, of which the first leads, while member 2 is absent.
class AbsencesTest : public testing::Test {
 protected:
  using Sighting = Absences::Sighting;
  static constexpr Sighting kUp{};
  static constexpr Sighting kSilent{MemberHealth::kDown};
  static constexpr Sighting kEnded{MemberHealth::kDown, true};
  static constexpr Sighting kHung{MemberHealth::kUnresponsive};

  void Pass(int seconds, Sighting by_first, Sighting by_second, Sighting of_each_other = kUp) {
    for (int second = 0; second < seconds; ++second) {
      now_ += kSecond;
      guards_[0].Observe({kUp, of_each_other, by_first}, leader_ == 0, now_);
      guards_[1].Observe({of_each_other, kUp, by_second}, leader_ == 1, now_);
      const Absences::Step step =
          guards_[leader_].Decide([this](size_t guard) { return guards_[guard].Verdicts(); });
      removed_ |= step.kind == Absences::Step::Kind::kRemove;
      if (step.kind != Absences::Step::Kind::kHandOver) continue;
      leader_ = step.third;
      ++hand_overs_;
    }
  }

  std::vector<Absences> guards_ = {Absences({.members = {{}, {}, {}}, .self = 0}),
                                   Absences({.members = {{}, {}, {}}, .self = 1})};
  size_t leader_ = 0;
  Nanos now_ = 0;
  int hand_overs_ = 0;
  bool removed_ = false;
};

TEST_F(AbsencesTest, TheMemberThatReachesBothOthersGetsToLead) {
  Pass(10, kEnded, kHung);
  EXPECT_EQ(leader_, 1U);
  Pass(600, kEnded, kUp);
  EXPECT_FALSE(removed_);
  EXPECT_EQ(hand_overs_, 1);
}

TEST_F(AbsencesTest, ASilentMemberIsRemovedOnceBothHaveMissedItForLong) {
  Pass(600, kSilent, kUp);
  leader_ = hand_overs_ = 0;
  Pass(39, kSilent, kSilent);
  EXPECT_FALSE(removed_);
  Pass(2, kSilent, kSilent);
  EXPECT_TRUE(removed_);
  EXPECT_EQ(hand_overs_, 0);
}

TEST_F(AbsencesTest, OneWhoseGuardHasEndedIsRemovedAtOnce) {
  Pass(1, kEnded, kEnded);
  EXPECT_TRUE(removed_);
}

TEST_F(AbsencesTest, OneThatHangsIsRemovedAfterItHasFollowedNeitherLeader) {
  Pass(42, kHung, kHung);
  EXPECT_TRUE(removed_);
  Pass(600, kHung, kHung);
  EXPECT_EQ(hand_overs_, 1);
}

TEST_F(AbsencesTest, OneThatRestartsBehindABrokenLinkIsRemovedSoThatItCanRejoin) {
  Pass(60, kSilent, kUp);
  Pass(10, kSilent, {.health = MemberHealth::kNoQuorum, .waiting = true});
  EXPECT_TRUE(removed_);
  EXPECT_EQ(leader_, 1U);
}

TEST_F(AbsencesTest, ALongCopyKeepsItsLeader) {
  const Sighting copying{.health = MemberHealth::kNoQuorum, .copying = true};
  Pass(240, copying, copying);
  EXPECT_EQ(hand_overs_, 0);
}

TEST_F(AbsencesTest, OneThatHasServedAndFindsNoLeaderIsRemovedAsSoon) {
  Pass(42, {MemberHealth::kNoQuorum}, {MemberHealth::kNoQuorum});
  EXPECT_TRUE(removed_);
}

TEST_F(AbsencesTest, TimeWithoutAQuorumDoesNotCount) {
  Pass(600, kSilent, kSilent, kSilent);
  Pass(5, kSilent, kSilent);
  EXPECT_FALSE(removed_);
}

}  // namespace
}  // namespace needlepoint::etcd
