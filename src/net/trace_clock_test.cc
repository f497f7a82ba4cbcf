#include "net/trace_clock.h"

#include <gtest/gtest.h>

namespace needlepoint::net {
namespace {

TEST(TraceClockTest, RunsAtItsSpeed) {
  const TraceClock clock{.wall_origin = 100 * kSecond, .trace_origin = 7 * kSecond, .speed = 4};
  EXPECT_EQ(clock.At(102 * kSecond), 15 * kSecond);
  EXPECT_EQ(clock.At(99 * kSecond), 3 * kSecond);
  EXPECT_EQ(clock.WallDuration(2 * kSecond), kSecond / 2);
}

TEST(TraceClockTest, JumpsOverSkippedWindows) {
  const TraceClock clock{.timeline = {{{0, 1}, {5'000, 5'000}, {9'000, 9'001}}}};
  constexpr int64_t kAround = TraceClock::kWindowsAroundJump;
  EXPECT_EQ(clock.At((1 + kAround) * kSecond), (1 + kAround) * kSecond);
  EXPECT_EQ(clock.At((2 + 2 * kAround) * kSecond), 5'000 * kSecond);
  EXPECT_EQ(clock.At((3 + 4 * kAround) * kSecond), 9'000 * kSecond);
}

}  // namespace
}  // namespace needlepoint::net
