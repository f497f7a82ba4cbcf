#include "switch/catch_up.h"

#include <gtest/gtest.h>

namespace needlepoint::switches {
namespace {

TEST(CatchUp, NeitherAPauseNorAWindowsLastShortSlicesCountAsSlowness) {
  constexpr Nanos kEnd = 3 * kSecond;
  CatchUp catch_up(kEnd);
  for (int i = 0; i < 3; ++i) catch_up.NoteSlice(30 * kMillisecond, 15 * kMillisecond);
  for (int i = 0; i < 3; ++i) catch_up.NoteSlice(kMillisecond, 3 * kMillisecond);
  catch_up.NoteSlice(30 * kMillisecond, kEnd);
  EXPECT_FALSE(catch_up.ShouldGiveUp(kEnd + kSecond, 0, kEnd));
  EXPECT_TRUE(catch_up.ShouldGiveUp(kEnd + 2 * kSecond, 0, kEnd));
}

}  // namespace
}  // namespace needlepoint::switches
