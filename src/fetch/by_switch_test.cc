#include "fetch/by_switch.h"

#include <gtest/gtest.h>

#include <map>

namespace needlepoint::fetch {
namespace {

TEST(BySwitchTest, AgreesWithAMapAsItGrows) {
  constexpr uint32_t kSwitches = 211;
  BySwitch<int> values;
  std::map<uint32_t, int> expected;
  for (int turn = 0; turn < 300; ++turn) {
    const uint32_t s = turn * 37 % kSwitches;
    values.Get(s, 5) += turn;
    expected.try_emplace(s, 5).first->second += turn;
    for (uint32_t other = 0; other < 2 * kSwitches; ++other) {
      ASSERT_EQ(values.ValueOr(other, -1), expected.contains(other) ? expected[other] : -1);
    }
  }
  EXPECT_EQ((std::map<uint32_t, int>(values.begin(), values.end())), expected);
}

}  // namespace
}  // namespace needlepoint::fetch
