#include "stream/timing.h"

#include <gtest/gtest.h>

namespace needlepoint::stream {
namespace {

TEST(Timing, KnownBugTheLatestRunLeavesAClientTimeToChangePlanners) {
  constexpr Nanos kLeavingAPlanner = 1'750 * kMillisecond;  // That has lost the store.
  const Timing timing(3 * kSecond);
  EXPECT_LE(timing.last_moment + kLeavingAPlanner, 2 * timing.window);
}

}  // namespace
}  // namespace needlepoint::stream
