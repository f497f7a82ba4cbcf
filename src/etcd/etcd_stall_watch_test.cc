// tests/store_links_test.py tries this rule on real members.
#include "etcd/etcd_stall_watch.h"

#include <gtest/gtest.h>

namespace needlepoint::etcd {
namespace {

// Zero if it never gives way.
int FailuresUntilItGivesWay(Stalls& stalls, uint64_t committed, bool has_read) {
  stalls.IsStill(committed);
  for (int failures = 1; failures < 100; ++failures) {
    if (stalls.IsStill(committed) && stalls.MustGiveWay(has_read)) return failures;
  }
  return 0;
}

TEST(StallsTest, ALeaderThatServesReadsGivesWayAtOnce) {
  Stalls stalls;
  for (int pause = 0; pause < 3; ++pause) EXPECT_EQ(FailuresUntilItGivesWay(stalls, 9, true), 1);
}

TEST(StallsTest, OneThatServesNoneGetsMoreTimeAfterEachPauseUntilItCommits) {
  Stalls stalls;
  for (const int failures : {2, 4, 8})
    EXPECT_EQ(FailuresUntilItGivesWay(stalls, 9, false), failures);
  EXPECT_EQ(FailuresUntilItGivesWay(stalls, 10, false), 2);
}

TEST(StallsTest, OneThatCommitsBetweenItsFailuresStays) {
  Stalls stalls;
  for (uint64_t committed = 1; committed < 10; ++committed) {
    EXPECT_FALSE(stalls.IsStill(committed));
    EXPECT_FALSE(stalls.MustGiveWay(false));
  }
}

}  // namespace
}  // namespace needlepoint::etcd
