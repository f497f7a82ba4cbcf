// The guard's rule. tests/store_test.py tries it on real disks.
#include "store/etcd_guard.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace needlepoint::store {
namespace {

using Members = std::vector<size_t>;

TEST(ChooseStartersTest, AllStartWhenTheyAgreeOrAreNew) {
  EXPECT_EQ(ChooseStarters({{3, 9}, {3, 9}, {3, 9}}, 0), (Members{0, 1, 2}));
  EXPECT_EQ(ChooseStarters({{}, {1, 3}, {}}, 0), (Members{0, 1, 2}));
}

TEST(ChooseStartersTest, ALaterTermBeatsALongerLog) {
  EXPECT_EQ(ChooseStarters({{2, 90}, {3, 9}, {2, 5}}, 0), (Members{1, 0}));
}

TEST(ChooseStartersTest, AnotherAttemptTriesTheOtherMember) {
  EXPECT_EQ(ChooseStarters({{2, 90}, {3, 9}, {2, 5}}, 1), (Members{1, 2}));
}

TEST(ChooseStartersTest, NoQuorumCanFormWithoutTheFurthestLog) {
  const std::vector<LogEnd> ends = {{}, {2, 5}, {2, 6}, {3, 6}};
  for (size_t code = 0; code < 4 * 4 * 4 * 3; ++code) {
    const std::vector<LogEnd> logs = {ends[code % 4], ends[code / 4 % 4], ends[code / 16 % 4]};
    const LogEnd furthest = std::ranges::max(logs);
    const Members starters = ChooseStarters(logs, code / 64);
    EXPECT_EQ(logs[starters.at(0)], furthest);
    EXPECT_LE(std::ranges::count_if(starters, [&](size_t i) { return logs[i] < furthest; }), 1);
    for (const size_t starter : starters) EXPECT_EQ(logs[starter].HasData(), furthest.HasData());
  }
}

}  // namespace
}  // namespace needlepoint::store
